package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

// Delivery is the part of a committed block that one cluster executes.
type Delivery struct {
	Header       *Header
	Attestations []*wire.Signature
	ShardBatches []*Batch
	CrossBatches []*Batch
}

// FrameBlockAttestation returns the message by which an orderer attests that a
// block is committed and on its disk.
func FrameBlockAttestation(blockHash Hash) []byte {
	return FrameMessage("block-attestation", blockHash[:])
}

// checkAttesters checks, without verifying a signature, that attestations are of at
// least f+1 ascending orderers of one cluster. It returns that cluster.
func (d *Directory) checkAttesters(attestations []*wire.Signature) (ClusterID, error) {
	if len(attestations) <= d.OrdererFaults {
		return ClusterID{}, fmt.Errorf("%d attestations, expected %d", len(attestations), d.OrdererFaults+1)
	}
	cluster := NodeID(attestations[0].GetSigner()).Cluster()
	for index, attestation := range attestations {
		if _, err := d.GetOrdererVerifier(NodeID(attestation.GetSigner())); err != nil {
			return cluster, err
		}
		if len(attestation.Signature) != crypto.SignatureSize {
			return cluster, fmt.Errorf("invalid signature of %s: length is %d bytes", NodeID(attestation.Signer), len(attestation.Signature))
		}
		if NodeID(attestation.GetSigner()).Cluster() != cluster || index > 0 && attestation.GetSigner() <= attestations[index-1].GetSigner() {
			return cluster, errors.New("attestations are not from ascending orderers of one cluster")
		}
	}
	return cluster, nil
}

// verifyAttestations checks that f+1 orderers of one cluster signed message, so that
// at least one signer is honest. It returns their signatures, and ignores any others.
func (d *Directory) verifyAttestations(generation uint32, message []byte, attestations []*wire.Signature) ([]*wire.Signature, error) {
	cluster, err := d.checkAttesters(attestations)
	if err != nil {
		return nil, err
	}
	generation = d.GetAttestingGeneration(cluster.Company, generation)
	first := attestations[:min(d.OrdererFaults+1, len(attestations))]
	err = d.VerifyOrdererSignatures(generation, message, first)
	if err == nil {
		return first, nil
	}
	valid := slices.DeleteFunc(slices.Clone(attestations), func(attestation *wire.Signature) bool {
		return len(attestations) == len(first) || d.VerifyOrdererSignatures(generation, message, []*wire.Signature{attestation}) != nil
	})
	if len(valid) < len(first) {
		return nil, err
	}
	return valid[:len(first)], nil
}

// CopySignature drops unknown fields, and the reference into a message buffer.
func CopySignature(signature *wire.Signature) *wire.Signature {
	return &wire.Signature{Signer: signature.GetSigner(), Signature: bytes.Clone(signature.GetSignature())}
}

// CopySignatures applies CopySignature to each of signatures.
func CopySignatures(signatures []*wire.Signature) []*wire.Signature {
	copies := make([]*wire.Signature, len(signatures))
	for index, signature := range signatures {
		copies[index] = CopySignature(signature)
	}
	return copies
}

// CopyDelivery drops unknown fields, and the references into a message buffer, whose size its sender chose.
func CopyDelivery(encoded *wire.Delivery) *wire.Delivery {
	return &wire.Delivery{
		Header: bytes.Clone(encoded.Header), Attestations: CopySignatures(encoded.Attestations),
		ShardBatches: copyBatches(encoded.ShardBatches), CrossBatches: copyBatches(encoded.CrossBatches),
	}
}

// copyBatches copies encoded into one buffer.
func copyBatches(encoded [][]byte) [][]byte {
	buffer, copies := bytes.Join(encoded, nil), make([][]byte, len(encoded))
	for index, batch := range encoded {
		copies[index], buffer = buffer[:len(batch):len(batch)], buffer[len(batch):]
	}
	return copies
}

// CheckBlockAttesters checks the form of a block's attestations for receiver, and verifies no signature.
func (d *Directory) CheckBlockAttesters(receiver ClusterID, header *Header, attestations []*wire.Signature) error {
	attester, err := d.checkAttesters(attestations)
	if err != nil {
		return fmt.Errorf("block %d: %w", header.Height, err)
	}
	if attester.Company != receiver.Company {
		return fmt.Errorf("block %d is attested by another company", header.Height)
	}
	return nil
}

// VerifyBlockAttestations returns f+1 valid ones of attestations, which show that receiver's company holds the committed block.
// It returns all of them if they are finalize votes; see Collection.AcceptsFinalization.
func (d *Directory) VerifyBlockAttestations(receiver ClusterID, header *Header, attestations []*wire.Signature) ([]*wire.Signature, error) {
	if err := d.CheckBlockAttesters(receiver, header, attestations); err != nil {
		return nil, err
	}
	if d.isValidFinalization(receiver.Company, header, attestations) {
		return attestations, nil
	}
	valid, err := d.verifyAttestations(header.GetGeneration(receiver.Company), FrameBlockAttestation(header.Hash), attestations)
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", header.Height, err)
	}
	return valid, nil
}

// VerifyDelivery checks that encoded is receiver's part of the committed block
// with the given header, which the caller parsed from encoded.Header. Parsing
// comes first so that the caller can drop a duplicate cheaply. The result
// points into encoded; see CopyDelivery. parsed may hold, in the order of the
// delivery's batches, those that the caller has already parsed, and nil for the others.
func (d *Directory) VerifyDelivery(
	collection *Collection, receiver ClusterID, header *Header, encoded *wire.Delivery, parsed ...*Batch,
) (*Delivery, error) {
	attestations, err := d.VerifyBlockAttestations(receiver, header, encoded.Attestations)
	if err != nil {
		return nil, err
	}
	encodedBatches, shardBatchCount := slices.Concat(encoded.ShardBatches, encoded.CrossBatches), len(encoded.ShardBatches)
	if len(encodedBatches) > MaxBatchesPerBlock {
		return nil, fmt.Errorf("%d batches exceed %d", len(encodedBatches), MaxBatchesPerBlock)
	}
	batches := make([]*Batch, len(encodedBatches))
	copy(batches, parsed)
	for index, encodedBatch := range encodedBatches {
		if batches[index] != nil && bytes.Equal(batches[index].Encoded, encodedBatch) {
			continue
		}
		batches[index], err = d.ParseBatch(collection, slices.Clip(encodedBatch))
		if err != nil {
			return nil, err
		}
	}
	delivery := &Delivery{
		Header: header, Attestations: attestations,
		ShardBatches: slices.Clip(batches[:shardBatchCount]), CrossBatches: batches[shardBatchCount:],
	}
	err = errors.Join(header.CheckSection(receiver.Shard, delivery.ShardBatches), header.CheckSection(d.ShardCount, delivery.CrossBatches))
	if err != nil {
		return nil, err
	}
	return delivery, nil
}

// BuildMessage returns the message that carries the delivery.
func (d *Delivery) BuildMessage() *wire.Message {
	return &wire.Message{Collection: d.Header.Collection, Body: &wire.Message_Delivery{Delivery: &wire.Delivery{
		Header:       d.Header.Encoded,
		Attestations: d.Attestations,
		ShardBatches: EncodeBatches(d.ShardBatches),
		CrossBatches: EncodeBatches(d.CrossBatches),
	}}}
}

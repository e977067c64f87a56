package submission

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// maxProofBytes bounds an encoded ReceiptProof, which holds a request and, encrypted and opened, a result.
const maxProofBytes = ledger.MaxSubmissionBytes + 3*ledger.MaxResultBytes

// fieldsPerOpening is the field count of a DependencyOpening, itself included.
const fieldsPerOpening = 7

// Disclosure selects the parts of a receipt that a proof opens.
type Disclosure struct {
	Request, Result, Position bool
	Dependencies              []ledger.CollectionID
}

// BuildProof returns an encoded ReceiptProof that opens only the parts in disclosure.
func (r *Receipt) BuildProof(disclosure Disclosure) []byte {
	proof := &wire.ReceiptProof{
		Statement:  r.message.Statement,
		Signature:  r.message.Signature,
		Reply:      r.message.Replies[r.index],
		ReplyIndex: r.message.FirstIndex + uint32(r.index),
		Path:       r.message.Paths[r.index],

		KeyCertificate: r.message.KeyCertificate,
	}
	if disclosure.Request {
		proof.ClientKey, proof.Transaction = r.input.clientKey, r.transaction.Encoded
		if staging := r.transaction.Staging; staging != nil && staging.Complete != nil {
			proof.Transaction = staging.Complete.Encoded
		}
	}
	tree := buildDependencyTree(r.dependencySeed, r.Vector)
	for index, position := range r.DependencyPositions {
		if id := r.Dependencies[index]; slices.Contains(disclosure.Dependencies, id) {
			proof.Dependencies = append(proof.Dependencies, &wire.DependencyOpening{
				Collection: uint64(id),
				Position:   position,
				Salt:       deriveDependencySalt(r.dependencySeed, index),
				Index:      uint32(index),
				Count:      uint32(len(r.DependencyPositions)),
				Path:       tree.BuildPath(index),
			})
		}
	}
	for part, isOpened := range [partCount]bool{disclosure.Request, disclosure.Result, disclosure.Position, len(proof.Dependencies) > 0} {
		committed := &wire.CommittedPart{Salt: r.input.getSalt(part), Data: r.input.getData(part, nil)}
		if !isOpened {
			hash := hashPart(committed.Salt, committed.Data)
			committed = &wire.CommittedPart{Hash: hash[:]}
		}
		proof.Parts = append(proof.Parts, committed)
	}
	return wire.Encode(proof)
}

// Disclosed is what a verified proof shows. A part that it does not open is zero.
type Disclosed struct {
	Collection   ledger.CollectionID
	Cluster      ledger.ClusterID
	ClientKey    []byte
	Transaction  []byte
	Result       *wire.Result
	Position     uint64
	Dependencies map[ledger.CollectionID]uint64
	// IsRequestWithheld is set if the proof opens a request that it does not prove.
	IsRequestWithheld bool
	// KeyGeneration is that of the release key that signed, which may be retired.
	KeyGeneration uint32
}

// VerifyProof checks an encoded ReceiptProof. directory must hold the signing cluster's keys.
func VerifyProof(directory *ledger.Directory, encoded []byte) (*Disclosed, error) {
	if len(encoded) > maxProofBytes {
		return nil, fmt.Errorf("proof of %d bytes exceeds %d", len(encoded), maxProofBytes)
	}
	var proof wire.ReceiptProof
	var statement wire.Statement
	var reply wire.Reply
	fieldLimit := fieldsPerOpening * (16 + ledger.MaxKeysPerTransaction + len(directory.Collections))
	if wire.ExceedsFieldLimit(&proof, encoded, fieldLimit) || proof.UnmarshalVT(encoded) != nil ||
		statement.UnmarshalVT(proof.Statement) != nil || reply.UnmarshalVT(proof.Reply) != nil {
		return nil, errors.New("proof is not a valid ReceiptProof message")
	}
	disclosed := &Disclosed{
		Collection: ledger.CollectionID(statement.Collection),
		Cluster:    ledger.ClusterID{Company: ledger.CompanyID(statement.Company), Shard: int(statement.Shard)},
	}
	if collection := directory.FindCollection(disclosed.Collection); collection != nil && !collection.HasMember(disclosed.Cluster.Company) {
		return nil, fmt.Errorf("signer is not a member of collection %q", collection.Name)
	}
	kind, partsErr := checkParts(proof.Parts, reply.Commitment)
	var err error
	disclosed.KeyGeneration, err = verifyStatementSignature(directory, disclosed.Cluster, &proof)
	err = errors.Join(err, checkInclusion(&statement, proof.Reply, uint64(proof.ReplyIndex), proof.Path), partsErr)
	if err == nil {
		err = disclosed.readParts(&proof)
	}
	if err == nil && kind == replyOfFormat1 {
		err = disclosed.checkFormat1Finality()
	}
	if err != nil {
		return nil, err
	}
	// The discovered keys are no part of the request, since every list that lets the calls execute gives the same result.
	if disclosed.Transaction = contract.RemoveDiscoveredKeys(disclosed.Transaction); !disclosed.isRequestReliable(kind) {
		disclosed.ClientKey, disclosed.Transaction = nil, nil
		disclosed.IsRequestWithheld = isPartOpened(proof.Parts[partRequest])
	}
	return disclosed, nil
}

// isRequestReliable reports whether the disclosed result, if any, belongs to the operations and not only to their encoding.
func (d *Disclosed) isRequestReliable(kind replyKind) bool {
	parse := contract.Parse
	if kind == replyOfFormat1 {
		parse = contract.ParseFormat1
	}
	transaction, err := parse(d.Transaction)
	return err == nil && contract.IsNormalEncoding(d.Transaction) && !transaction.MayDependOnDeclaredKeys(d.Result)
}

func isPartOpened(part *wire.CommittedPart) bool { return len(part.Salt) == saltSize }

// checkParts returns the kind of the reply whose commitment parts match. That is never replyNotFinal.
func checkParts(parts []*wire.CommittedPart, commitment []byte) (replyKind, error) {
	if len(parts) != partCount {
		return 0, fmt.Errorf("proof has %d parts, expected %d", len(parts), partCount)
	}
	var hashes [partCount]ledger.Hash
	for index, part := range parts {
		if isPartOpened(part) {
			hashes[index] = hashPart(part.Salt, part.Data)
		} else {
			copy(hashes[index][:], part.Hash)
		}
	}
	for _, kind := range [...]replyKind{replyFinal, replyOfFormat1} {
		if actual := combineParts(&hashes, kind); bytes.Equal(actual[:], commitment) {
			return kind, nil
		}
	}
	return 0, errors.New("parts do not match the commitment of a final reply")
}

// checkFormat1Finality requires that a proof with the request shows an executed transaction, since a commitment of
// format 1 does not. Only the reply to an executed transaction has dependency entries.
func (d *Disclosed) checkFormat1Finality() error {
	switch {
	case d.Result.GetVerdict() == wire.Verdict_VERDICT_NOT_EXECUTED:
		return errors.New("the transaction was not executed")
	case d.ClientKey == nil && d.Transaction == nil:
	case d.Result == nil && len(d.Dependencies) == 0:
		return errors.New("its signature is valid, but without the result a proof of format 1 does not show that this client " +
			"sent this request; repeat the transaction with its idempotency key for a new receipt")
	case d.Result.GetReason() == wire.Reason_REASON_CONTRACT_UPGRADED,
		d.Result.GetReason() == wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED && d.hasCall():
		return errors.New("the refusal of format 1 is not final: the call may have applied under another contract version")
	}
	return nil
}

func (d *Disclosed) hasCall() bool {
	transaction, err := contract.ParseFormat1(d.Transaction)
	return err == nil && transaction.HasCall()
}

// readParts fills d from the opened parts of proof, which passed checkParts.
func (d *Disclosed) readParts(proof *wire.ReceiptProof) error {
	if part := proof.Parts[partRequest]; isPartOpened(part) && string(proof.ClientKey) != withheldRequestKey {
		digest, hasKey := bytes.CutPrefix(part.Data, proof.ClientKey)
		if len(proof.ClientKey) != crypto.PublicKeySize || !hasKey || !contract.IsDigestOf(digest, proof.Transaction) {
			return errors.New("client key and transaction do not match the committed request")
		}
		if d.Transaction = proof.Transaction; !bytes.Equal(proof.ClientKey, UnrecordedClientKey[:]) {
			d.ClientKey = proof.ClientKey
		}
	}
	if part := proof.Parts[partResult]; isPartOpened(part) {
		if d.Result = new(wire.Result); d.Result.UnmarshalVT(part.Data) != nil {
			return errors.New("committed result is not a valid Result message")
		}
	}
	if part := proof.Parts[partPosition]; isPartOpened(part) && len(part.Data) == 8 {
		d.Position = binary.BigEndian.Uint64(part.Data)
	}
	d.Dependencies = make(map[ledger.CollectionID]uint64)
	for _, entry := range proof.Dependencies {
		leaf := encodeDependencyLeaf(entry.Salt, entry.Collection, entry.Position)
		root, err := merkle.ComputeRoot(leaf, uint64(entry.Index), uint64(entry.Count), entry.Path)
		if part := proof.Parts[partDependencies]; err != nil || !isPartOpened(part) || !bytes.Equal(root[:], part.Data) {
			return errors.New("dependency entry does not match the committed dependency root")
		}
		d.Dependencies[ledger.CollectionID(entry.Collection)] = entry.Position
	}
	return nil
}

package stream

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Batch is an encoded batch with its verified digest. It is immutable.
type Batch struct {
	Digest  ledger.Hash
	Encoded []byte
	// Origin is the orderer to whose quota the batch is charged while it is not committed.
	Origin ledger.NodeID
}

// NewBatch returns the part of batch that a stream carries.
func NewBatch(batch *ledger.Batch) *Batch {
	return &Batch{Digest: batch.Digest, Encoded: batch.Encoded, Origin: batch.Origin}
}

// Block is the part of a committed block that enters one cluster's firewall, with all of its batches.
type Block struct {
	Header                     []byte
	Attestations               []*wire.Signature
	ShardBatches, CrossBatches []*Batch
	// Urgency matters only to a Deferrer.
	Urgency Urgency
}

// NewBlock returns the part of delivery that a stream carries.
func NewBlock(delivery *ledger.Delivery) *Block {
	block := &Block{Header: delivery.Header.Encoded, Attestations: delivery.Attestations}
	for _, batch := range delivery.ShardBatches {
		block.ShardBatches = append(block.ShardBatches, NewBatch(batch))
	}
	for _, batch := range delivery.CrossBatches {
		block.CrossBatches = append(block.CrossBatches, NewBatch(batch))
	}
	return block
}

// CountBatchBytes returns the size of the block's batches.
func (b *Block) CountBatchBytes() (byteCount int) {
	for _, section := range [][]*Batch{b.ShardBatches, b.CrossBatches} {
		for _, batch := range section {
			byteCount += len(batch.Encoded)
		}
	}
	return byteCount
}

// ListDigests returns the concatenated digests of batches.
func ListDigests(batches []*Batch) []byte {
	digests := make([]byte, 0, len(batches)*len(ledger.Hash{}))
	for _, batch := range batches {
		digests = append(digests, batch.Digest[:]...)
	}
	return digests
}

// buildDelivery returns the block's delivery, with a digest in place of each batch that isOmitted selects.
func (b *Block) buildDelivery(isOmitted func(*Batch) bool) *wire.Delivery {
	delivery := &wire.Delivery{Header: b.Header, Attestations: b.Attestations}
	encodeSection := func(batches []*Batch) [][]byte {
		encoded := make([][]byte, len(batches))
		for index, batch := range batches {
			if isOmitted(batch) {
				delivery.OmittedDigests = append(delivery.OmittedDigests, batch.Digest[:]...)
			} else {
				encoded[index] = batch.Encoded
			}
		}
		return encoded
	}
	delivery.ShardBatches = encodeSection(b.ShardBatches)
	delivery.CrossBatches = encodeSection(b.CrossBatches)
	return delivery
}

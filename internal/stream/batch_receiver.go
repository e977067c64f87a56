package stream

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

const (
	digestBytes = len(ledger.Hash{})
	// maxRecentDigests bounds the delivered batches whose late copies a BatchReceiver recognizes.
	maxRecentDigests = ledger.MaxBatchesPerBlock
)

// BatchReceiver holds the batches that a node's outer neighbors have streamed in one collection,
// and puts them back into the deliveries that omit them. Each neighbor has its own quotas.
type BatchReceiver struct {
	parameters ledger.Parameters
	collection *ledger.Collection
	// sets is indexed like the outer tier. Equal batches share their bytes.
	sets []*batchSet
	// recent has the digests that deliveries have named, and whether each is known to be committed.
	recent      map[ledger.Hash]bool
	recentOrder Cache[ledger.Hash]
}

// NewBatchReceiver returns an empty receiver. quotas is from NewReceivedBatchQuotas.
func NewBatchReceiver(env node.Env, parameters ledger.Parameters, collection *ledger.Collection, quotas []*Quota) *BatchReceiver {
	r := &BatchReceiver{parameters: parameters, collection: collection, recent: map[ledger.Hash]bool{}}
	for _, quota := range quotas {
		r.sets = append(r.sets, newBatchSet(env, parameters, quota, receiverScale))
	}
	return r
}

func (r *BatchReceiver) findBatch(digest ledger.Hash) *Batch {
	for _, set := range r.sets {
		if batch := set.findBatch(digest); batch != nil {
			return batch
		}
	}
	return nil
}

// AddBatch stores a batch from an outer neighbor if its quotas have room. It returns the batch if
// this is its first copy, and an error only for misbehavior.
func (r *BatchReceiver) AddBatch(from ledger.NodeID, streamed *wire.StreamedBatch) (*Batch, error) {
	origin := ledger.NodeID(streamed.GetOrigin())
	if len(streamed.GetDigest()) != digestBytes || len(streamed.Batch) == 0 || len(streamed.Batch) > ledger.MaxBatchBytes {
		return nil, fmt.Errorf("streamed batch lacks a digest, or its size is outside 1..%d", ledger.MaxBatchBytes)
	}
	if origin.Role() != ledger.RoleOrderer || !r.collection.HasMember(origin.Cluster().Company) || !r.parameters.IsNode(origin) {
		return nil, fmt.Errorf("origin %s of a streamed batch is not a member's orderer", origin)
	}
	set, batch := r.sets[from.Index()], &Batch{Digest: ledger.Hash(streamed.Digest), Encoded: streamed.Batch, Origin: origin}
	isCommitted, wasDelivered := r.recent[batch.Digest]
	if isCommitted || !set.canAdd(batch) {
		return nil, nil
	}
	held := r.findBatch(batch.Digest)
	switch {
	case held != nil:
		batch.Encoded = held.Encoded
	case ledger.ComputeBatchDigest(batch.Encoded) != batch.Digest:
		return nil, errors.New("streamed batch does not match its digest")
	default:
		// The copy does not retain the frame, whose size the sender chose.
		batch.Encoded = bytes.Clone(batch.Encoded)
	}
	set.addBatch(batch)
	if held != nil || wasDelivered {
		return nil, nil
	}
	return batch, nil
}

// findOmitted returns the batches that delivery omits. isComplete is false if one of them is not held.
func (r *BatchReceiver) findOmitted(delivery *wire.Delivery) (omitted []*Batch, isComplete bool, err error) {
	omittedCount, byteCount := 0, 0
	for _, section := range [][][]byte{delivery.ShardBatches, delivery.CrossBatches} {
		for _, encoded := range section {
			byteCount += len(encoded)
			if len(encoded) == 0 {
				omittedCount++
			}
		}
	}
	batchCount := len(delivery.ShardBatches) + len(delivery.CrossBatches)
	if batchCount > ledger.MaxBatchesPerBlock || len(delivery.OmittedDigests) != omittedCount*digestBytes {
		return nil, false, fmt.Errorf("delivery has over %d batches, or not one digest for each omitted batch", ledger.MaxBatchesPerBlock)
	}
	for digest := range slices.Chunk(delivery.OmittedDigests, digestBytes) {
		batch := r.findBatch(ledger.Hash(digest))
		if batch == nil {
			return nil, false, nil
		}
		omitted, byteCount = append(omitted, batch), byteCount+len(batch.Encoded)
	}
	if byteCount > ledger.MaxBlockBytes {
		return nil, false, fmt.Errorf("delivery's batches have %d bytes, which exceeds %d", byteCount, ledger.MaxBlockBytes)
	}
	return omitted, true, nil
}

// AssembleBlock returns the unverified block of a delivery, or nil if an omitted batch is not held.
// Only its header and attestations point into delivery. Call MarkCommitted once it is verified.
func (r *BatchReceiver) AssembleBlock(delivery *wire.Delivery) (*Block, error) {
	omitted, isComplete, err := r.findOmitted(delivery)
	if !isComplete {
		return nil, err
	}
	batches := make([]*Batch, 0, len(delivery.ShardBatches)+len(delivery.CrossBatches))
	for _, encoded := range slices.Concat(delivery.ShardBatches, delivery.CrossBatches) {
		if len(encoded) == 0 {
			batches, omitted = append(batches, omitted[0]), omitted[1:]
		} else {
			batches = append(batches, &Batch{Digest: ledger.ComputeBatchDigest(encoded), Encoded: bytes.Clone(encoded)})
		}
	}
	shardCount := len(delivery.ShardBatches)
	return &Block{Header: delivery.Header, Attestations: delivery.Attestations, ShardBatches: batches[:shardCount], CrossBatches: batches[shardCount:]}, nil
}

// MarkCommitted drops every neighbor's copies of a verified block's batches, and refuses later ones.
func (r *BatchReceiver) MarkCommitted(block *Block) {
	for _, batch := range slices.Concat(block.ShardBatches, block.CrossBatches) {
		for _, set := range r.sets {
			set.removeBatch(batch.Digest)
		}
		r.addRecent(batch.Digest, true)
	}
}

// CompleteDelivery is for a node that verifies blocks later, in jobs. It returns delivery with the omitted
// batches in place, or nil if one is not held. It drops only the sender's copies, since the delivery may be forged.
func (r *BatchReceiver) CompleteDelivery(from ledger.NodeID, delivery *wire.Delivery) (*wire.Delivery, error) {
	omitted, isComplete, err := r.findOmitted(delivery)
	if err != nil {
		return nil, err
	}
	for digest := range slices.Chunk(delivery.OmittedDigests, digestBytes) {
		if r.sets[from.Index()].removeBatch(ledger.Hash(digest)) {
			r.addRecent(ledger.Hash(digest), false)
		}
	}
	if !isComplete {
		return nil, nil
	}
	batches := slices.Concat(delivery.ShardBatches, delivery.CrossBatches)
	for index, encoded := range batches {
		if len(encoded) == 0 {
			batches[index], omitted = omitted[0].Encoded, omitted[1:]
		}
	}
	shardCount := len(delivery.ShardBatches)
	return &wire.Delivery{
		Header: delivery.Header, Attestations: delivery.Attestations,
		ShardBatches: batches[:shardCount:shardCount], CrossBatches: batches[shardCount:],
	}, nil
}

// ForgetRecent frees the digests of the delivered batches. A late copy of one is then held until it expires.
func (r *BatchReceiver) ForgetRecent() {
	r.recent, r.recentOrder = map[ledger.Hash]bool{}, Cache[ledger.Hash]{}
}

func (r *BatchReceiver) addRecent(digest ledger.Hash, isCommitted bool) {
	if _, isKnown := r.recent[digest]; !isKnown {
		r.recentOrder.Append(digest)
	}
	r.recent[digest] = isCommitted
	if r.recentOrder.CountEntries() > maxRecentDigests {
		delete(r.recent, r.recentOrder.DropFirst())
	}
}

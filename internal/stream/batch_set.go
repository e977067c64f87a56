package stream

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

const (
	// expiryPeriod is the unit of a streamed batch's lifetime. The first period can be partial.
	expiryPeriod    = time.Second
	lifetimePeriods = 2
	// batchChargeBytes covers the bookkeeping of one batch.
	batchChargeBytes = 256
)

// A receiver keeps twice as many streamed batches, for twice as long, as its sender assumes.
const senderScale, receiverScale = 1, 2

// NewSentBatchQuotas returns, for each of a node's inner neighbors, the quota of the uncommitted
// batches that the node streams to it. All collections share the result.
func NewSentBatchQuotas(parameters ledger.Parameters, neighborCount int) []*Quota {
	return newBatchQuotas(senderScale*int(parameters.CheckpointBytes), neighborCount)
}

// NewReceivedBatchQuotas is NewSentBatchQuotas for the batches that outer neighbors stream to a node.
func NewReceivedBatchQuotas(parameters ledger.Parameters, neighborCount int) []*Quota {
	return newBatchQuotas(receiverScale*int(parameters.CheckpointBytes), neighborCount)
}

func newBatchQuotas(poolBytes, neighborCount int) (quotas []*Quota) {
	for range neighborCount {
		quotas = append(quotas, NewQuota(poolBytes/128, poolBytes))
	}
	return quotas
}

// batchSet holds the batches of one collection that have been streamed on one link, and that no
// delivery has named yet. Both ends of the link keep one.
type batchSet struct {
	account        *Account
	maxOriginBytes int
	bytesByOrigin  map[ledger.NodeID]int
	entries        map[ledger.Hash]*setEntry

	maxAgePeriods int
	expiryTimer   node.Timer
}

type setEntry struct {
	batch      *Batch
	agePeriods int
}

func newBatchSet(env node.Env, parameters ledger.Parameters, quota *Quota, scale int) *batchSet {
	s := &batchSet{
		account: quota.NewAccount(nil), maxOriginBytes: scale * int(parameters.CheckpointBytes/8),
		bytesByOrigin: map[ledger.NodeID]int{}, entries: map[ledger.Hash]*setEntry{},
		maxAgePeriods: lifetimePeriods * scale,
	}
	s.expiryTimer = env.NewTimer(s.removeExpired)
	return s
}

func (s *batchSet) findBatch(digest ledger.Hash) *Batch {
	if entry := s.entries[digest]; entry != nil {
		return entry.batch
	}
	return nil
}

// canAdd reports whether batch is new, and within the quotas.
func (s *batchSet) canAdd(batch *Batch) bool {
	return s.entries[batch.Digest] == nil && s.bytesByOrigin[batch.Origin] < s.maxOriginBytes &&
		s.account.HasRoomFor(batchChargeBytes+len(batch.Encoded))
}

func (s *batchSet) addBatch(batch *Batch) {
	s.entries[batch.Digest] = &setEntry{batch: batch}
	s.addBytes(batch.Origin, batchChargeBytes+len(batch.Encoded))
	node.StartTimer(s.expiryTimer, expiryPeriod)
}

func (s *batchSet) addBytes(origin ledger.NodeID, byteCount int) {
	s.bytesByOrigin[origin] += byteCount
	s.account.AddBytes(byteCount)
}

// removeBatch reports whether the set held the batch.
func (s *batchSet) removeBatch(digest ledger.Hash) bool {
	batch := s.findBatch(digest)
	if batch == nil {
		return false
	}
	s.addBytes(batch.Origin, -batchChargeBytes-len(batch.Encoded))
	delete(s.entries, digest)
	if len(s.entries) == 0 {
		s.expiryTimer.Stop()
	}
	return true
}

func (s *batchSet) removeAll() {
	for digest := range s.entries {
		s.removeBatch(digest)
	}
}

func (s *batchSet) removeExpired() {
	s.expiryTimer.Reset(expiryPeriod)
	for digest, entry := range s.entries {
		entry.agePeriods++
		if entry.agePeriods >= s.maxAgePeriods {
			s.removeBatch(digest)
		}
	}
}

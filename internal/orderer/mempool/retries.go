package mempool

import (
	"bytes"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// findUploadedBatch returns a large shared batch of this cluster with exactly these submissions, or nil. During an
// outage a client sends its submission to each orderer in turn, and each new batch would cross the slowest links again.
func (m *Mempool) findUploadedBatch(submissions []*ledger.Submission) *ledger.Batch {
	isMatch := func(batch *ledger.Batch) bool { return m.canReplaceUpload(batch, submissions) }
	switch {
	case !m.isShared():
	case m.pool == nil:
		return m.peerBatches.findOrderable(isMatch)
	default:
		for _, e := range m.pool.queue {
			if e.state == stateOrderable && e.body != nil && isMatch(e.body) {
				return e.body
			}
		}
	}
	return nil
}

// canReplaceUpload reports whether batch is a large one of this cluster with exactly these submissions.
func (m *member) canReplaceUpload(batch *ledger.Batch, submissions []*ledger.Submission) bool {
	return batch.Origin.Cluster() == m.Self.Cluster() && m.isLarge(&batch.BatchSummary) &&
		slices.EqualFunc(batch.Submissions, submissions, func(a, b *ledger.Submission) bool { return bytes.Equal(a.Encoded, b.Encoded) })
}

// peerBatches holds the large shared batches that the orderers of a cluster outside the seat have uploaded. A faulty
// origin could suppress a retry with a batch that no block can hold, so it returns only those that are still orderable.
type peerBatches struct {
	*member
	batches       []*ledger.Batch
	usageByOrigin map[ledger.NodeID]usage
	// deliveredHeights has, by digest, the recent batches that were delivered after minBaseHeight.
	deliveredHeights map[ledger.Hash]uint64
	minBaseHeight    uint64
}

func newPeerBatches(m *member) *peerBatches {
	return &peerBatches{
		member: m, usageByOrigin: map[ledger.NodeID]usage{}, deliveredHeights: map[ledger.Hash]uint64{},
		minBaseHeight: m.log.GetDelivered().Height,
	}
}

// isEligible selects the batches that a retry can match. It arrives without the other submissions of its first batch.
func (m *member) isEligible(batch *ledger.Batch) bool {
	return m.isShared() && batch.Origin.Cluster() == m.Self.Cluster() && len(batch.Submissions) == 1 && batch.ByteCount > maxSharedBodyBytes
}

func (p *peerBatches) addOffer(received offer) {
	for _, batch := range received.batches {
		if batch.Origin == received.sender && p.isEligible(batch) && !p.isFinished(batch, p.log.GetDelivered().Height) &&
			!p.usageByOrigin[batch.Origin].hasReached(outboxLimit) {
			p.batches, p.usageByOrigin[batch.Origin] = append(p.batches, batch), p.usageByOrigin[batch.Origin].add(&batch.BatchSummary)
		}
	}
}

func (p *peerBatches) isFinished(batch *ledger.Batch, deliveredHeight uint64) bool {
	return p.deliveredHeights[batch.Digest] > 0 || batch.IsExpiredAfter(deliveredHeight, p.minBaseHeight)
}

func (p *peerBatches) findOrderable(isMatch func(*ledger.Batch) bool) *ledger.Batch {
	for _, batch := range p.batches {
		if batch.BaseHeight <= p.log.GetDelivered().Height && isMatch(batch) {
			return batch
		}
	}
	return nil
}

func (p *peerBatches) noteDelivered(header *ledger.Header, batches []*ledger.Batch) {
	if header.Height%ledger.BatchLifetimeBlocks == 0 {
		maps.DeleteFunc(p.deliveredHeights, func(_ ledger.Hash, height uint64) bool { return height+ledger.BatchLifetimeBlocks < header.Height })
	}
	for _, batch := range batches {
		if p.isEligible(batch) {
			p.deliveredHeights[batch.Digest] = header.Height
		}
	}
	if header.EndsEpoch() {
		p.minBaseHeight = header.Height
	}
	p.batches = slices.DeleteFunc(p.batches, func(batch *ledger.Batch) bool {
		isFinished := p.isFinished(batch, header.Height)
		if isFinished {
			p.usageByOrigin[batch.Origin] = p.usageByOrigin[batch.Origin].subtract(&batch.BatchSummary)
		}
		return isFinished
	})
}

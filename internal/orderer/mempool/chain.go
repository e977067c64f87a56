package mempool

import (
	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/lanes"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ListDigests returns what a mempool must remember of a committed block. The digests of block.Batches come first, in their order.
func ListDigests(block *consensus.Block) *wire.BlockDigests {
	digests := &wire.BlockDigests{Height: block.Header.Height, Digests: ledger.JoinDigests(block.Batches)}
	for shard, section := range block.RemoteDigests {
		held := ledger.SelectSection(block.Batches, shard)
		for digest := range ledger.SplitDigests(section) {
			if len(held) > 0 && held[0].Digest == digest {
				held = held[1:]
			} else {
				digests.Digests = append(digests.Digests, digest[:]...)
			}
		}
	}
	for _, batch := range block.Batches {
		if batch.IsRecovery {
			digests.RecoveredOrderers = append(digests.RecoveredOrderers, uint32(batch.Origin))
		}
	}
	return digests
}

// orderedSet holds the batches of the last ledger.BatchLifetimeBlocks blocks. Any earlier batch has expired.
type orderedSet struct {
	blocks  []*wire.BlockDigests
	digests map[ledger.Hash]bool
	// recoveryHeights holds the height of each orderer's last recovery batch.
	recoveryHeights map[ledger.NodeID]uint64
}

func newOrderedSet() *orderedSet {
	return &orderedSet{digests: map[ledger.Hash]bool{}, recoveryHeights: map[ledger.NodeID]uint64{}}
}

func (s *orderedSet) addBlock(block *wire.BlockDigests) {
	for len(s.blocks) > 0 && s.blocks[0].Height+ledger.BatchLifetimeBlocks <= block.Height {
		for digest := range ledger.SplitDigests(s.blocks[0].Digests) {
			delete(s.digests, digest)
		}
		s.blocks = s.blocks[1:]
	}
	s.blocks = append(s.blocks, block)
	for digest := range ledger.SplitDigests(block.Digests) {
		s.digests[digest] = true
	}
	for _, orderer := range block.RecoveredOrderers {
		s.recoveryHeights[ledger.NodeID(orderer)] = block.Height
	}
}

// chain is the log through tip. It decides which batches and votes a child of tip may hold.
type chain struct {
	tip *ledger.Header
	// epochStart is the height of the last block that ended an epoch.
	epochStart             uint64
	committed, uncommitted *orderedSet
	// isReportValid is nil unless tip has lanes.
	isReportValid lanes.ReportFilter
}

// noBlocks is an empty set that is never modified.
var noBlocks = &orderedSet{}

func (m *member) buildChain(tip *ledger.Header, uncommitted []*consensus.Block) chain {
	c := chain{tip: tip, epochStart: m.log.GetCommittee().Genesis.Height, committed: m.ordered, uncommitted: noBlocks}
	if tip.EndsEpoch() {
		c.epochStart = tip.Height
	}
	if len(uncommitted) > 0 {
		c.uncommitted = newOrderedSet()
	}
	for _, block := range uncommitted {
		c.uncommitted.addBlock(ListDigests(block))
	}
	if tip.HasLanes() {
		c.isReportValid = m.newReportFilter(uncommitted)
	}
	return c
}

func (m *member) getCommittedChain() chain { return m.buildChain(m.log.GetCommitted(), nil) }

// isFinished reports whether a batch is ordered or has expired.
func (c chain) isFinished(summary *ledger.BatchSummary) bool {
	isOrdered := c.committed.digests[summary.Digest] || c.uncommitted.digests[summary.Digest]
	return isOrdered || summary.IsExpiredAfter(c.tip.Height, c.epochStart)
}

// canHold reports whether a child of tip is among the batch's valid blocks, and would be the first to hold it.
func (c chain) canHold(summary *ledger.BatchSummary) bool {
	return summary.BaseHeight <= c.tip.Height && !c.isFinished(summary)
}

// isWorthKeeping reports whether a batch is unfinished, and will be finished within two lifetimes.
func (c chain) isWorthKeeping(summary *ledger.BatchSummary) bool {
	return summary.BaseHeight <= c.tip.Height+ledger.BatchLifetimeBlocks && !c.isFinished(summary)
}

// isVoteValid reports whether a signed availability vote counts in a child of tip.
func (c chain) isVoteValid(vote *wire.AvailabilityVote) bool {
	signer := ledger.NodeID(vote.Signature.Signer)
	isVoid := vote.Height < max(c.committed.recoveryHeights[signer], c.uncommitted.recoveryHeights[signer])
	isExpired := vote.Height <= c.tip.Height && c.tip.Height-vote.Height >= ledger.BatchLifetimeBlocks
	return !isVoid && !isExpired
}

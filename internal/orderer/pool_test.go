package orderer

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func (c *testCluster) offerOverdue(log *collectionLog, sender ledger.NodeID, batch *ledger.Batch) {
	body := &wire.Message_Batches{Batches: &wire.Batches{Batches: [][]byte{batch.Encoded}, Overdue: true}}
	log.HandleMessage(sender, &wire.Message{Collection: uint64(log.collection.ID), Body: body})
}

// countBlocksUntilComplaint commits blocks of the given batches, two per leader
// timeout, while the subject holds another batch that the leader never orders.
func countBlocksUntilComplaint(c *testCluster, batches ...*ledger.Batch) (blockCount int) {
	c.Isolate(c.FindHost(c.subject.self), simnet.PartitionSilent)
	hasComplained := false
	c.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		hasComplained = hasComplained || message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_COMPLAIN
	}
	v := c.subject.voter
	c.offerOverdue(c.subject, c.subject.clusterPeers[0], c.buildBatch(privateName, 1, nil))
	for ; !hasComplained && blockCount < 100; blockCount++ {
		c.RunFor(v.replica.GetLeaderTimeout() / 2)
		c.subject.mempool.NoteCommitted(c.buildBlock(privateName, nil, batches...))
	}
	return blockCount
}

func TestOnlyFullBlocksExtendTimeoutAndOnlyTwicePerVoter(t *testing.T) {
	c := startCluster(t)
	baseCount := countBlocksUntilComplaint(c, c.buildBatch(privateName, 1<<20, nil))
	if baseCount > 3 {
		t.Errorf("complaint after %d blocks with room, expected at most 3", baseCount)
	}
	for limit, buildBatches := range map[string]func(*testCluster) []*ledger.Batch{
		"bytes": func(c *testCluster) []*ledger.Batch {
			return slices.Repeat([]*ledger.Batch{c.buildBatch(privateName, 1<<20, nil)}, 3)
		},
		"batches": func(c *testCluster) []*ledger.Batch {
			return slices.Repeat([]*ledger.Batch{c.buildBatch(privateName, 1, nil)}, ledger.MaxBatchesPerBlock)
		},
		"transactions": func(c *testCluster) []*ledger.Batch {
			return slices.Repeat([]*ledger.Batch{c.buildBatch(privateName, 1, setMaxTransactionCount)},
				ledger.MaxTransactionsPerBlock/ledger.MaxTransactionsPerSubmission)
		},
	} {
		c := startCluster(t)
		extensionCount := 2 * c.OrdererCount()
		if count := countBlocksUntilComplaint(c, buildBatches(c)...); count <= extensionCount || count > extensionCount+3 {
			t.Errorf("complaint after %d blocks at the limit of %s, expected %d extensions and one timeout", count, limit, extensionCount)
		}
	}
}

func TestSenderWithBacklogDoesNotFillTheBlock(t *testing.T) {
	c := startCluster(t)
	c.Isolate(c.FindHost(c.subject.self), simnet.PartitionSilent)
	for range 8 {
		c.offerOverdue(c.subject, c.subject.clusterPeers[0], c.buildBatch(privateName, 1<<20, nil))
	}
	late := c.buildBatch(privateName, 1<<20, nil)
	c.offerOverdue(c.subject, c.subject.clusterPeers[1], late)
	c.RunFor(10 * time.Millisecond)
	selected := c.subject.mempool.SelectContent(c.subject.history.committed, nil).Block.Batches
	if len(selected) != 3 || !slices.ContainsFunc(selected, func(batch *ledger.Batch) bool { return batch.Digest == late.Digest }) {
		t.Errorf("selected %d batches, expected 3 with the second sender's", len(selected))
	}
}

func TestUnreachableMinimumCausesNoComplaint(t *testing.T) {
	c := startCluster(t)
	batch := c.buildBatch(privateName, 1, c.setMinimum(largestName, 1<<60))
	for _, o := range c.orderers {
		c.offerOverdue(o.findLog(privateName), o.clusterPeers[0], batch)
	}
	if c.RunFor(time.Second); c.subject.mempool.FindBatch(batch.Digest) == nil {
		t.Fatal("the batch was not pooled")
	}
	c.RunFor(mempool.DeferralTimeout)
	if term := c.subject.voter.replica.GetTerm(); term != 1 || c.subject.mempool.FindBatch(batch.Digest) != nil {
		t.Errorf("term is %d, expected term 1 and an empty pool", term)
	}
}

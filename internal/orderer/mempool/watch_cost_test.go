package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// timeoutCounter is a mempool.Replica that counts the calls of GetLeaderTimeout.
type timeoutCounter struct {
	*testVoter
	callCount int
}

func (c *timeoutCounter) GetLeaderTimeout() time.Duration {
	c.callCount++
	return c.testVoter.GetLeaderTimeout()
}

// Each urgent batch makes a voter scan the entries whose verification it has postponed.
func TestUrgentBatchComputesTimeoutOncePerScan(t *testing.T) {
	const urgentCount, postponedCount = 20, 200
	countCallsPerUrgentBatch := func(postponedCount int) int {
		v := newTestVoter("maker")
		v.leader = v.Self.Cluster().Orderer(2)
		for _, peer := range v.Directory.ListOrderers(v.Self.Cluster())[1:] {
			v.network.AddHost(peer, new(simnet.Script).Build)
		}
		counter := &timeoutCounter{testVoter: v}
		v.SetReplica(counter)
		postponed := make([]*ledger.Batch, postponedCount)
		for index := range postponed {
			postponed[index] = v.findBatchFor(v.Self, true, false)
		}
		v.receiveBatches(t, postponed[0].Origin, wire.Fanout_FANOUT_TO_ALL, postponed...)
		counter.callCount = 0
		for range urgentCount {
			// A batch that its origin sends only to a voter that does not lead is urgent.
			batch := v.findBatchFor(v.Self, false, false)
			v.receiveBatches(t, batch.Origin, wire.Fanout_FANOUT_UNSPECIFIED, batch)
		}
		return counter.callCount / urgentCount
	}
	if shortCount, longCount := countCallsPerUrgentBatch(1), countCallsPerUrgentBatch(postponedCount); longCount > 2*shortCount {
		t.Errorf("an urgent batch computes the timeout %d times with %d postponed entries, and %d times with one", longCount, postponedCount, shortCount)
	}
}

// Each scan forwards the batches that have become urgent since the previous one.
func TestUrgentBatchesScanLongQueueAtBoundedRate(t *testing.T) {
	const blockedCount, urgentCount, maxScanCount = 150, 100, 20
	v := newTestVoter("maker")
	v.leader, v.ciphertextBytes, v.network.MaxJobDelay = v.Self.Cluster().Orderer(2), 64, time.Millisecond
	for _, peer := range v.Directory.ListOrderers(v.Self.Cluster())[1:] {
		v.network.AddHost(peer, new(simnet.Script).Build)
	}
	scanCount, forwardedCount := 0, 0
	v.network.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
		if batches := message.GetBatches().GetBatches(); to == v.leader && len(batches) > 0 {
			scanCount, forwardedCount = scanCount+1, forwardedCount+len(batches)
		}
	}
	for range blockedCount {
		batch := v.buildBatch(v.Self.Cluster(), 0, &wire.MinimumPosition{Collection: uint64(v.tip.Dependencies[0])})
		v.receiveBatches(t, batch.Origin, 0, batch)
	}
	for range urgentCount {
		batch := v.buildBatch(v.Self.Cluster(), 0)
		v.receiveBatches(t, batch.Origin, 0, batch)
	}
	if v.network.RunFor(100 * time.Millisecond); forwardedCount != urgentCount || scanCount > maxScanCount {
		t.Errorf("%d scans forwarded %d batches, expected at most %d scans for %d", scanCount, forwardedCount, maxScanCount, urgentCount)
	}
}

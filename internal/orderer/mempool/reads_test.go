package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// blockedGate finds no read executable.
type blockedGate struct{ checkCount int }

func (*blockedGate) NewRead(dependency ledger.CollectionID, _ *ledger.BatchSummary) ledger.DependencyRead {
	return ledger.DependencyRead{Dependency: dependency}
}

func (g *blockedGate) FindExecutableRange(ledger.DependencyRead) (ledger.HeightRange, bool) {
	g.checkCount++
	return ledger.HeightRange{}, false
}

func (*blockedGate) GetFreshHeight(ledger.CollectionID) uint64            { return 0 }
func (*blockedGate) FixFreshHeights(*ledger.DependencyRead)               {}
func (*blockedGate) NoteOverdueRead(ledger.DependencyRead, time.Duration) {}
func (*blockedGate) NoteOrderedRead(ledger.CollectionID, int)             {}

func TestAnnouncementsRecheckBacklogOfReadsAtBoundedRate(t *testing.T) {
	const announcementCount, maxCheckCount = 1000, 30_000
	for batchCount, minPassCount := range map[int]int{4: announcementCount, 1000: 12} {
		v, gate := newTestVoter("maker"), &blockedGate{}
		v.readGate = gate
		for range batchCount {
			batch := v.buildBatch(v.leader.Cluster(), 0, &wire.MinimumPosition{Collection: uint64(v.tip.Dependencies[0])})
			v.receiveBatches(t, batch.Origin, 0, batch)
		}
		gate.checkCount = 0
		for range announcementCount {
			v.RetryReads()
			v.network.RunFor(time.Millisecond)
		}
		if gate.checkCount < minPassCount*batchCount || gate.checkCount > maxCheckCount {
			t.Errorf("%d batches had %d checks in a second, expected %d to %d", batchCount, gate.checkCount, minPassCount*batchCount, maxCheckCount)
		}
	}
}

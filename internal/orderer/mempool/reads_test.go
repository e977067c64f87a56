package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// blockedGate counts the evaluations of reads, and finds none executable unless isOpen is set.
type blockedGate struct {
	isOpen     bool
	checkCount int
}

func (*blockedGate) NewRead(dependency ledger.CollectionID, _ *ledger.BatchSummary) ledger.DependencyRead {
	return ledger.DependencyRead{Dependency: dependency}
}

func (g *blockedGate) FindExecutableRange(ledger.DependencyRead) (ledger.HeightRange, ledger.ReadState) {
	if g.checkCount++; g.isOpen {
		return ledger.HeightRange{}, ledger.ReadExecutable
	}
	return ledger.HeightRange{}, ledger.ReadStalled
}

func (*blockedGate) LimitRange(_ ledger.CollectionID, executable ledger.HeightRange, _ map[ledger.CollectionID]uint64) (ledger.HeightRange, bool) {
	return executable, true
}

func (*blockedGate) GetFreshHeight(ledger.CollectionID) uint64                          { return 0 }
func (*blockedGate) ListFreshHeights(ledger.DependencyRead) map[ledger.CompanyID]uint64 { return nil }
func (*blockedGate) NoteOverdueRead(ledger.DependencyRead, time.Duration)               {}
func (*blockedGate) NoteOrderedRead(ledger.DependencyRead)                              {}

// newVoterWithReads returns a leader that holds batchCount batches with a read of the same dependency.
func newVoterWithReads(t *testing.T, gate *blockedGate, batchCount int) *timeoutCounter {
	v := &timeoutCounter{testVoter: newTestVoter("maker")}
	v.readGate = gate
	v.SetReplica(v)
	for range batchCount {
		batch := v.buildBatch(v.leader.Cluster(), 0, &wire.MinimumPosition{Collection: uint64(v.tip.Dependencies[0])})
		v.receiveBatches(t, batch.Origin, 0, batch)
	}
	return v
}

// Each pass over the blocked batches asks the gate once.
func TestAnnouncementsRecheckBacklogOfReadsAtBoundedRate(t *testing.T) {
	const announcementCount = 1000
	for batchCount, expected := range map[int]struct{ minPassCount, maxPassCount int }{4: {announcementCount, 1100}, 1000: {12, 30}} {
		gate := &blockedGate{}
		v := newVoterWithReads(t, gate, batchCount)
		gate.checkCount = 0
		for range announcementCount {
			v.RetryReads()
			v.network.RunFor(time.Millisecond)
		}
		if gate.checkCount < expected.minPassCount || gate.checkCount > expected.maxPassCount {
			t.Errorf("%d batches had %d checks in a second, expected %+v", batchCount, gate.checkCount, expected)
		}
	}
}

func TestEvaluationsOfReadsDoNotGrowWithBacklog(t *testing.T) {
	for name, states := range map[string]struct{ wasOpen, isOpen bool }{
		"blocked": {false, false}, "executable": {true, true}, "newly blocked": {true, false}, "newly executable": {false, true},
	} {
		countEvaluations := func(batchCount int) int {
			gate := &blockedGate{isOpen: states.wasOpen}
			v := newVoterWithReads(t, gate, batchCount)
			gate.isOpen, gate.checkCount, v.callCount = states.isOpen, 0, 0
			for range 10 {
				v.network.RunFor(100 * time.Millisecond)
				v.commitEmptyBlocksThrough(v.tip.Height + 1)
				if actual := len(v.SelectContent(v.tip, nil).Block.Batches); states.isOpen && actual != batchCount || !states.isOpen && actual != 0 {
					t.Fatalf("%s: the leader selects %d of %d batches", name, actual, batchCount)
				}
			}
			return gate.checkCount + v.callCount
		}
		if shortCount, longCount := countEvaluations(4), countEvaluations(400); longCount > 2*shortCount {
			t.Errorf("%s: reads and timeouts are evaluated %d times with 400 batches, and %d times with 4", name, longCount, shortCount)
		}
	}
}

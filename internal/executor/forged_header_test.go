package executor

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// The event loop reads a header's dependency vector before a job has verified the header.
func TestForgedHeaderWithAddedDependencyIsDropped(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	target := getExecutorID(0, 0)
	filter := target.Cluster().Filter(1, 0)
	for _, log := range []*testLog{w.all, w.private} {
		for _, added := range []ledger.CollectionID{12345, log.collection.ID, w.all.collection.ID, w.private.collection.ID} {
			forged := &wire.Header{
				Collection: uint64(log.collection.ID), Height: 1, FirstPosition: 1, ParentHash: log.header.Hash[:],
				Sections:          slices.Repeat([]*wire.SectionSummary{ledger.SummarizeSection(nil)}, w.Parameters.ShardCount+1),
				AddedDependencies: []uint64{uint64(added)},
				DependencyHeights: append(slices.Clone(log.header.DependencyHeights), 1), DependencyPositions: append(slices.Clone(log.header.DependencyPositions), 1),
			}
			require.Value(w.Parameters.ParseHeader(log.collection, wire.Encode(forged)))
			w.network.FindHost(target).GetMachine().HandleMessage(filter, &wire.Message{
				Collection: uint64(log.collection.ID), Body: &wire.Message_Delivery{Delivery: &wire.Delivery{Header: wire.Encode(forged)}},
			})
			w.network.RunFor(100 * time.Millisecond)
		}
	}
	w.commitRandomBlocks(4)
	w.checkAgainstModel()
}

func TestEventLoopVerifiesNoCopyAfterAnInvalidOne(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	target := getExecutorID(0, 0)
	w.all.appendBlock(nil)
	forged := w.buildDelivery(target.Cluster(), w.all.header, nil)
	forged.GetDelivery().Attestations[0].Signature[0] ^= 1
	for copyCount := 1; copyCount <= 2; copyCount++ {
		w.network.FindHost(target).GetMachine().HandleMessage(target.Cluster().Filter(1, 0), forged)
		reportedAtOnce := len(w.network.Misbehaviors)
		w.network.RunFor(100 * time.Millisecond)
		if reported := len(w.network.Misbehaviors); reportedAtOnce != 1 || reported != copyCount {
			t.Errorf("after copy %d there are %d reports at once and %d later, expected 1 and %d",
				copyCount, reportedAtOnce, reported, copyCount)
		}
	}
}

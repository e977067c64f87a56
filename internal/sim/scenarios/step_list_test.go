package scenarios

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/wire"
)

// The last executor edits its step list. An emptied executor must fetch each record once if the lists agree, and otherwise twice.
func TestRebuildWithRetentionFetchesRecordsOnceIfPeersAgree(t *testing.T) {
	for name, editList := range map[string]func(*wire.StepList){
		"honest":        nil,
		"omitted step":  func(list *wire.StepList) { list.Ends = list.Ends[1:] },
		"forged digest": func(list *wire.StepList) { list.Ends[0].Digest[0] ^= 1 },
		"later base":    func(list *wire.StepList) { list.Base.Height = list.Ends[0].Height },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 0, sim.NewTopology(1, 0, 2, 0, "a"))
			collection, emptied, lastPeer := s.FindCollection("a"), s.GetNode(firstCluster.Executor(0)), s.makeFaulty(firstCluster.Executor(4))
			s.startNodes()
			s.retainVersionsOf(collection)
			s.rewriteForRetentions(collection)
			s.requireTrue(s.getErasedPosition(collection) > 0, "no base is installed")
			var listedEnds []uint64
			fetchCounts, actualEnds := map[uint64]int{}, map[uint64]bool{}
			s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
				page := message.GetExecutor().GetRecordPage()
				for index, fragment := range page.GetFragments() {
					record, height := &wire.BlockRecord{}, page.Request.Height-uint64(index)
					require.NoError(t, record.UnmarshalVT(fragment))
					if fetchCounts[height]++; apply.StartsHorizonStep(height, record.Writes) {
						actualEnds[height-1] = true
					}
				}
				return false
			}
			lastPeer.setVariant(byzantine.Variant{Install: func(n *byzantine.Node) {
				n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
					list := message.GetExecutor().GetStepList()
					for _, end := range list.GetEnds() {
						listedEnds = append(listedEnds, end.Height)
					}
					if list != nil && editList != nil {
						editList(list)
					}
					return true
				}
			}})
			s.requireTrue(emptied.EraseDisk(), "%s exceeds the fault bound", emptied.ID)
			emptied.Restart()
			s.runUntil("readiness", func() bool { return emptied.GetStatus().Ready })
			s.isDropped = nil

			lowestHeight := slices.Min(slices.Collect(maps.Keys(fetchCounts)))
			delete(actualEnds, lowestHeight-1)
			slices.Sort(listedEnds)
			expectedEnds := slices.Sorted(maps.Keys(actualEnds))
			s.requireTrue(len(listedEnds) > 1 && slices.Equal(listedEnds, expectedEnds), "the listed steps end at %v, expected %v", listedEnds, expectedEnds)
			s.requireTrue((fetchCounts[lowestHeight] == 1) == (editList == nil), "block %d was fetched %d times", lowestHeight, fetchCounts[lowestHeight])
			position := s.getTip(collection).GetLastPosition()
			defer s.StartLoad(600 * time.Millisecond)()
			s.waitUntilErased(collection, position)
		})
	}
}

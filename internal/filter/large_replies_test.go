package filter

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
)

// newLargeReplyFixture returns two collections of small blocks with large replies, and no checkpoint.
func newLargeReplyFixture(filterFaults int) *fixture {
	spec := newStandardSpec(filterFaults)
	spec.suite, spec.checkpointBytes = fastcrypto.NewSuite(), 256<<10
	spec.blockCounts, spec.bodySizes = [2]int{150, 150}, [2]int{64 << 10, 64 << 10}
	return newFixture(spec)
}

// One orderer never acknowledges, so the filters cannot simply drop what every neighbor has.
func TestLargeRepliesUseBoundedMemory(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, newLargeReplyFixture(1), 1, map[ledger.NodeID]behavior{testCluster.Orderer(3): sendNothing})
	filters, initialBytes := listFilters(w.fixture), measureHeapBytes()
	for _, phase := range []string{"the replies", "a restart"} {
		w.requireCompletion(10 * time.Second)
		w.RunFor(2 * time.Second)
		for _, link := range w.links {
			link.transcript = nil
		}
		// The replies have 75 times the size of a checkpoint interval.
		if growth := (measureHeapBytes() - initialBytes) / len(filters); growth > 16*int(w.directory.CheckpointBytes) {
			t.Errorf("after %s, the heap has grown by %d bytes per filter", phase, growth)
		}
		for _, id := range filters {
			w.FindHost(id).Restart()
		}
	}
}

package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/records"
)

func TestRebuiltExecutorErasesLikeItsPeers(t *testing.T) {
	t.Parallel()
	require.NoError(t, compareRebuiltExecutor(t, 0, (*originFixture).installBase))
}

func TestExecutorThatIsRebuiltBeforeTheFirstBaseErasesLikeItsPeers(t *testing.T) {
	for name, checkpointCount := range map[string]int{"no snapshot": 0, "earlier snapshot": 12} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, compareRebuiltExecutor(t, checkpointCount, func(f *originFixture) {
				end := f.Network.GetElapsed() + 12*time.Second
				f.writeUntil("three steps", func() bool { return f.Network.GetElapsed() > end })
			}))
		})
	}
}

// compareRebuiltExecutor empties an executor after prepareCollection, and returns an error unless it then frees what its peers free.
// checkpointCount checkpoints precede the retention.
func compareRebuiltExecutor(t *testing.T, checkpointCount int, prepareCollection func(*originFixture)) error {
	s := newScenario(t, 0, newTopology(1, "a"))
	f := &originFixture{scenario: s, collection: s.FindCollection("a")}
	f.executors = s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleExecutor })
	rebuilt, peer := f.executors[0], f.executors[1]
	s.startNodes()
	s.passCheckpoints(f.collection, checkpointCount)
	s.retainVersions(16*time.Second, 1)
	prepareCollection(f)
	s.requireTrue(rebuilt.EraseDisk(), "%s exceeds the fault bound", rebuilt.ID)
	rebuilt.Restart()
	measureLogBytes := func(n *sim.Node) uint64 {
		store := records.NewStore(n.Store.Clone())
		s.requireNoError(store.Sync(uint64(f.collection.ID)))
		return store.MeasureLogBytes(uint64(f.collection.ID))
	}
	for range 4 {
		previousPosition := s.getStatus(peer.ID, f.collection).ErasedPosition
		f.writeUntil("the next base", func() bool { return s.getStatus(peer.ID, f.collection).ErasedPosition > previousPosition })
		actual, expected := s.getStatus(rebuilt.ID, f.collection).ErasedPosition, s.getStatus(peer.ID, f.collection).ErasedPosition
		if actualBytes, expectedBytes := measureLogBytes(rebuilt), measureLogBytes(peer); actual != expected || actualBytes > expectedBytes {
			return fmt.Errorf("the rebuilt executor has erased through position %d and has %d bytes, expected %d and at most %d", actual, actualBytes, expected, expectedBytes)
		}
	}
	return nil
}

package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
)

func TestRandomMembershipChangesKeepHistoryValid(t *testing.T) {
	for name, topology := range map[string]sim.Topology{
		"two shards":     newTopology(2, "a+b+c", "a+b", "b+c", "c"),
		"five companies": sim.NewTopology(1, 1, 0, 0, "a+b+c+d", "a+b+c", "b+c", "d+e"),
	} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, topology, func(s *scenario) {
				s.startNodes()
				stopLoad := s.StartLoad(time.Second)
				s.runFor(3 * time.Second)
				stopLoad()
				require.NoError(s.t, s.AwaitReceipts())
				require.NoError(s.t, s.RunMembershipChanges(3))
				s.requireTrue(s.Counters["change/member added"] > 0, "no member was added")
			})
		})
	}
}

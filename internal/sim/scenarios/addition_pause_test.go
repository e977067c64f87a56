package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
)

// From the join block on, a quorum of three members includes c, which has yet to install the exported state.
func TestKnownBugAdditionPausesCollectionOfTwoMembers(t *testing.T) {
	t.Parallel()
	checkWriteBeforeJoin := func(name, newcomerName string) error {
		s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, name, newcomerName))
		collection, newcomer := s.FindCollection(name), s.Topology.GetCompanyID(newcomerName)
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		joinCollection := require.Value(s.ApproveAddition(collection, newcomer))
		s.requireNoError(s.RunUntil(time.Minute, "the join block", func() bool { return s.getTip(collection).HasMember(newcomer) }))
		violation := s.checkWriteLatency(1, collection, 0, 30*time.Second)
		s.requireNoError(joinCollection())
		s.awaitReadiness(newcomer)
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		return violation
	}
	require.NoError(t, checkWriteBeforeJoin("a+b+c", "d"))
	require.ExpectFailure(t, checkWriteBeforeJoin("a+b", "c"), "has no receipt")
}

package scenarios

import (
	"testing"
	"time"
)

func TestLeaderTimeAdvancesAfterFutureTimestamp(t *testing.T) {
	runSeed(t, 0, newTopology(1, "a+b"), func(s *scenario) {
		collection := s.FindCollection("a+b")
		s.startNodes()
		s.newRawClient(1, 0).commitBlockWithClockError(collection, 29*time.Second)
		s.runFor(3 * time.Second)
		startedAt := s.Network.Now()
		s.commitBlocks(collection, 1)
		leaderTime := time.Unix(0, s.getTip(collection).GetLeaderTimeNs())
		s.requireTrue(leaderTime.After(startedAt) && leaderTime.Before(s.Network.Now()),
			"the leader time is %v, expected one between %v and %v", leaderTime, startedAt, s.Network.Now())
	})
}

package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

// starveNode stops a node for 200 to 500 ms at a time, with 60 ms in between, during the next 8 s.
func (s *scenario) starveNode(starved *sim.Node) {
	s.AvoidedOrderers = append(s.AvoidedOrderers, starved.ID)
	starved.Host.SetCPU(simnet.CPU{EventCost: 40 * time.Microsecond, SendCost: 80 * time.Microsecond, WorkFactor: 12})
	for start := time.Duration(0); start < 8*time.Second; start += 60 * time.Millisecond {
		s.Network.Schedule(start, starved.Host.Pause)
		start += time.Duration(200+s.Random.IntN(300)) * time.Millisecond
		s.Network.Schedule(start, starved.Host.Resume)
	}
}

// After the leader's crash, every quorum needs a voter that takes longer for its votes than the others' timeouts.
func TestStarvedVoterEndsNoTermAndLeadsNone(t *testing.T) {
	t.Parallel()
	for name, terms := range map[string]struct{ starved, expected uint64 }{"last in turn": {4, 2}, "next in turn": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, newSpeedTopology(2, "a"), func(s *scenario) {
				collection := s.FindCollection("a")
				s.UsesSDKRetries = true
				s.startOnVirtualMachines()
				leader := s.GetNode(s.getLeader(collection, 1))
				s.AvoidedOrderers = append(s.AvoidedOrderers, leader.ID)
				s.starveNode(s.GetNode(s.getLeader(collection, terms.starved)))
				s.runOpenLoad(collection, 100, 2*time.Second)
				leader.Crash(sim.KillProcess)
				report := s.MeasureLatency(s.runOpenLoad(collection, 100, 5*time.Second))
				s.t.Log(report)
				s.requireTerm(collection, terms.expected)
			})
		})
	}
}

package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
)

// startIdlePartners returns two companies with a shared collection, and the orderers of the second.
func startIdlePartners(t *testing.T) (*scenario, []ledger.NodeID) {
	s := newScenario(t, 0, newTopology(1, "a+b"))
	s.addIdleChecks()
	s.startNodes()
	s.writeToEachShard(s.FindCollection("a+b"), time.Second)
	s.runFor(time.Minute)
	s.requireUnready("")
	return s, s.Parameters.ListOrderers(ledger.ClusterID{Company: 2})
}

func TestIdleVoterThatIsCutOffFromPartnerIsNotReady(t *testing.T) {
	t.Parallel()
	const detectionTime = 5 * time.Second
	s, partners := startIdlePartners(t)
	voter := firstCluster.Orderer(0)
	s.cutLinks([]ledger.NodeID{voter}, partners[:1])
	s.runFor(detectionTime)
	s.requireUnready("")
	s.cutLinks([]ledger.NodeID{voter}, partners)
	s.runFor(detectionTime)
	s.requireUnready("orderers of b in a+b", voter)
	s.Network.Heal()
	s.runFor(detectionTime)
	s.requireUnready("")
}

func TestPartnersOutageLeavesVotersReady(t *testing.T) {
	t.Parallel()
	s, partners := startIdlePartners(t)
	requireReadyVoters := func(outage string) {
		s.requireTrue(!s.Network.RunUntil(30*time.Second, func() bool {
			return len(s.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster() == firstCluster && !n.GetStatus().Ready })) > 0
		}), "a node is not ready while the partner is %s", outage)
	}
	// Only one voter loses its connections to the paused processes.
	for _, id := range partners {
		s.GetNode(id).Host.Pause()
	}
	s.cutLinks([]ledger.NodeID{firstCluster.Orderer(0)}, partners)
	requireReadyVoters("paused")
	for _, id := range partners {
		s.GetNode(id).Crash(sim.KillProcess)
	}
	requireReadyVoters("stopped")
}

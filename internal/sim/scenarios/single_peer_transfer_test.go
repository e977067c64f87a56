package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
)

// One executor returns below the installed base, and another has stopped for good. It receives what a faulty peer
// sends in TestFaultyPeerMakesTransferSkipNoNeededVersion, but here the cluster has no receipt unless it fetches that base.
func TestTransferOfBaseNeedsOnlyOnePeer(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b+c", "a+b"))
	all, restarted := s.FindCollection("a+b+c"), s.GetNode(firstCluster.Executor(0))
	s.startNodes()
	s.retainVersionsOf(all)
	restarted.Crash(sim.KillProcess)
	s.requireNoError(s.RunUntil(5*time.Minute, "a base", func() bool { return s.getErasedPosition(all) > 0 }))
	s.GetNode(firstCluster.Executor(2)).Crash(sim.KillProcess)
	restarted.Restart()
	height := s.getTip(all).Height
	s.requireNoError(s.RunUntil(10*time.Minute, "the transfer", func() bool { return s.getStatus(restarted.ID, all).Height >= height }))
	s.requireApplied(s.submitAdd(1, all, 0))
}

// The returning executor needs the stable checkpoints of each reader on both shards. One reader has a base too.
func TestTransferOfBaseFromOnePeerChecksEveryReader(t *testing.T) {
	for name, erasesDisk := range map[string]bool{"restart": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 0, sim.NewTopology(2, 0, 1, 0, "a+b+c", "a+b", "a"))
			collections := []*ledger.Collection{s.FindCollection("a+b+c"), s.FindCollection("a+b")}
			restarted := s.GetNode(firstCluster.Executor(0))
			s.startNodes()
			for _, collection := range collections {
				s.retainVersionsOf(collection)
			}
			restarted.Crash(sim.KillProcess)
			for _, collection := range collections {
				s.requireNoError(s.RunUntil(5*time.Minute, "a base", func() bool { return s.getErasedPosition(collection) > 0 }))
			}
			if erasesDisk {
				s.requireTrue(restarted.EraseDisk(), "%s exceeds the fault bound", restarted.ID)
			}
			s.GetNode(firstCluster.Executor(2)).Crash(sim.KillProcess)
			restarted.Restart()
			for _, collection := range collections {
				height := s.getTip(collection).Height
				s.requireNoError(s.RunUntil(10*time.Minute, "the transfer", func() bool { return s.getStatus(restarted.ID, collection).Height >= height }))
			}
			s.requireApplied(s.submitCopy(1, s.FindCollection("a"), collections[0]))
		})
	}
}

package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

func TestCrossBatchesAreCertifiedThroughFaults(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, sim.NewTopology(2, 1, 0, 0, "a"), func(s *scenario) {
		collection := s.Collections[0]
		remote := s.getRemoteCluster(collection)
		s.startNodes()
		load := s.newLargeValueLoad(collection)
		certifiedCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool {
			var certificates wire.Availability
			s.requireNoError(certificates.UnmarshalVT(message.GetProposal().GetAvailability()))
			return len(certificates.Summaries) > 0
		})
		runBursts := func(fault string, expectsCertificates bool, maxLatency time.Duration) {
			*certifiedCount, load.maxLatency = 0, 0
			for range 3 {
				for range 20 {
					value := make([]byte, 100)
					draft := load.newDraft(fmt.Sprint(load.sentCount), newPutOf(load.findKey(remote.Shard), value), newPutOf(load.findKey(1-remote.Shard), value))
					draft.Cluster = remote
					sealed := load.sealDraft(collection, draft)
					load.script.Env.Send(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Submission{Submission: sealed.Encoded}}, remote.Orderer(0))
					load.sentAtByID[sealed.ID], load.sentCount = s.Network.GetElapsed(), load.sentCount+1
				}
				load.awaitAnswers()
			}
			s.requireTrue(load.rejectionCount == 0 && (*certifiedCount > 0) == expectsCertificates && load.maxLatency < maxLatency,
				"%s: %d rejections, %d proposals with certificates, and a latency of %v", fault, load.rejectionCount, *certifiedCount, load.maxLatency)
		}
		runBursts("no fault", true, maxLaneLatency)
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetAvailability() != nil }
		runBursts("lost votes", false, time.Second)
		s.isDropped = nil
		s.GetNode(remote.Orderer(1)).Crash(sim.KillProcess)
		s.GetNode(s.getLeader(collection, s.getTip(collection).Term)).Crash(sim.KillProcess)
		runBursts("killed leader and follower", true, time.Second)
	})
}

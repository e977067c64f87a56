package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// sendCrossBurst gives origin enough cross-shard submissions for a batch that its cluster certifies.
func (load *largeValueLoad) sendCrossBurst(collection *ledger.Collection, origin ledger.NodeID) {
	for range 20 {
		value, shard := make([]byte, 100), origin.Cluster().Shard
		draft := load.newDraft(fmt.Sprint(load.sentCount), newPutOf(load.findKey(shard), value), newPutOf(load.findKey(1-shard), value))
		draft.Cluster = origin.Cluster()
		sealed := load.sealDraft(collection, draft)
		load.script.Env.Send(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Submission{Submission: sealed.Encoded}}, origin)
		load.sentAtByID[sealed.ID], load.sentCount = load.Network.GetElapsed(), load.sentCount+1
	}
}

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
				load.sendCrossBurst(collection, remote.Orderer(0))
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

// The voters forward each batch and time the leader on it, and no certificate arrives.
func TestOriginThatWithholdsCrossBatchesEndsNoTerm(t *testing.T) {
	t.Parallel()
	runInBothFormats(t, sim.NewTopology(2, 1, 0, 0, "a"), func(s *scenario) {
		collection := s.Collections[0]
		origin := s.getRemoteCluster(collection).Orderer(0)
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		term, load := s.getTip(collection).Term, s.newLargeValueLoad(collection)
		s.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
			isWithheld := to.GetID() == s.getLeader(collection, term) || to.GetID().Cluster() == origin.Cluster()
			return from.GetID() != origin || message.GetBatches() == nil || !isWithheld
		}
		for range 20 {
			load.sendCrossBurst(collection, origin)
			s.runFor(150 * time.Millisecond)
		}
		load.awaitAnswers()
		s.requireTerm(collection, term)
		s.Network.OnDeliver = nil
	})
}

package scenarios

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// runFrequentBlocks submits a transaction to the voting cluster every 4 ms.
func (s *scenario) runFrequentBlocks(collection *ledger.Collection, duration time.Duration) {
	seat := collection.Committee[0]
	for end := s.Network.GetElapsed() + duration; s.Network.GetElapsed() < end; {
		s.submitAdd(seat.Company, collection, seat.Shard)
		s.runFor(4 * time.Millisecond)
	}
}

// The primary source sends each block within the follower's timeout, but fewer blocks than are committed.
func TestFollowerLeavesPrimarySourceThatPacesIt(t *testing.T) {
	require.SkipIfShort(t)
	for name, hasSeparateAttestations := range map[string]bool{"with attestations": true, "without attestations": false} {
		t.Run(name, func(t *testing.T) {
			runSeed(t, 1, newSpeedTopology(2, "a"), func(s *scenario) {
				collection := s.Collections[0]
				primary := s.getFollowingOrderer(s.getLeader(collection, 1))
				follower := s.getRemoteCluster(collection).Orderer(primary.Index())
				s.startNodes()
				withheld := map[uint64]*wire.Message{}
				original := s.Network.OnDeliver
				s.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
					// A filter's copy has the attestations, as has that of a follower in a busy shared collection.
					if delivery := message.GetDelivery(); delivery != nil && from.GetID().Cluster() == follower.Cluster() {
						withheld[require.Value(s.Parameters.ParseHeader(collection, delivery.Header)).Height] = proto.CloneOf(message)
					}
					// A further source would include the attestations in that collection.
					isToOtherVoter := to.GetID() != primary && to.GetID().Cluster() == primary.Cluster()
					if ack := message.GetAck(); ack != nil && !ack.Paused && from.GetID() == follower && isToOtherVoter {
						hasSeparateAttestations = true
					}
					return to.GetID() != follower || from.GetID() != primary && (hasSeparateAttestations || message.GetAttestations() == nil)
				}
				isPacing := true
				var sendNextBlock func()
				sendNextBlock = func() {
					if message := withheld[s.getStatus(follower, collection).Height+1]; message != nil {
						s.Network.FindHost(follower).GetMachine().HandleMessage(primary, message)
					}
					if isPacing {
						s.Network.Schedule(20*time.Millisecond, sendNextBlock)
					}
				}
				sendNextBlock()
				s.runFrequentBlocks(collection, 4*time.Second)
				height, tipHeight := s.getStatus(follower, collection).Height, s.getTip(collection).Height
				s.requireTrue(tipHeight > 400 && height+50 > tipHeight, "the follower is at height %d of %d", height, tipHeight)
				isPacing, s.Network.OnDeliver = false, original
			})
		})
	}
}

func TestVoterCatchesUpDespitePeerThatIgnoresBlockRequests(t *testing.T) {
	require.SkipIfShort(t)
	runSeed(t, 1, newSpeedTopology(1, "a"), func(s *scenario) {
		collection := s.Collections[0]
		silent := s.getFollowingOrderer(s.getLeader(collection, 1))
		returning := s.GetNode(s.getFollowingOrderer(silent))
		s.AvoidedOrderers = []ledger.NodeID{returning.ID}
		s.startNodes()
		returning.Crash(sim.KillProcess)
		s.runFrequentBlocks(collection, 4*time.Second)
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to == silent && message.GetBlockRequest() != nil
		}
		returning.Restart()
		s.runFrequentBlocks(collection, 3*time.Second)
		height, tipHeight := s.getStatus(returning.ID, collection).Height, s.getTip(collection).Height
		s.requireTrue(tipHeight > 700 && height+50 > tipHeight, "the returning voter is at height %d of %d", height, tipHeight)
	})
}

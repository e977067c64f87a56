package scenarios

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// startLaneLoad submits large writes of companies until the returned function is called, which waits for their receipts.
func (s *scenario) startLaneLoad(collection *ledger.Collection, companies ...ledger.CompanyID) (stop func()) {
	var writes []*sim.Transaction
	isStopped := false
	var submitNext func()
	submitNext = func() {
		if !isStopped {
			writes = append(writes, s.submitLanePut(companies[len(writes)/2%len(companies)], collection, len(writes)%2))
			s.Network.Schedule(100*time.Millisecond, submitNext)
		}
	}
	submitNext()
	return func() {
		isStopped = true
		s.awaitMaxLatency(writes)
	}
}

func TestLanesSurviveEmptiedDisksAndSeatChanges(t *testing.T) {
	require.SkipIfShort(t)
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		s.startNodes()
		stopLoad := s.startLaneLoad(collection, 1, 2)
		lane, seat := s.getLaneCluster(collection, 1), collection.Committee[0]
		s.replaceDisksInTurn(lane)
		s.replaceDisksInTurn(seat)
		s.requireTrue(s.GetOperator(1).MoveSeat(collection, lane.Shard), "the operator refused to move the seat")
		s.awaitEpoch(collection, 1)
		s.replaceDisksInTurn(seat)
		stopLoad()
		s.runFor(time.Second)
		foreignCount := s.countForeignBodies(collection)
		s.requireLaneLatency(s.runLaneLoad(collection, time.Second, 1, 2), maxLaneLatency)
		s.requireTrue(*foreignCount == 0, "the lanes have not resumed: %d messages carried a body to another shard", *foreignCount)
	}, "a+b")
}

// Only the seat has a body, since its lane was stopped. A faulty voter tells a returning one that the lane holds it.
func TestReturningVoterDoesNotBelieveOmittedBodies(t *testing.T) {
	require.SkipIfShort(t)
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		lane, seat := s.getLaneCluster(collection, 2), collection.Committee[1]
		z, emptied := s.makeFaulty(seat.Orderer(0)), s.GetNode(seat.Orderer(1))
		s.startNodes()
		s.stopCluster(lane)
		z.setVariant(s.findVariant(ledger.RoleOrderer, "omit-bodies"))
		s.awaitReceipt(s.submitLanePut(1, collection, lane.Shard))
		for s.getTip(collection).Height < ledger.BatchLifetimeBlocks+10 {
			s.awaitReceipt(s.submitAdd(1, collection, seat.Shard))
		}
		s.awaitReceipt(s.submitLanePut(1, collection, lane.Shard))

		// The faulty voter is honest in all else, so the emptied one can recover. It gets blocks and history only from that voter.
		s.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
			return to != emptied.Host || from.GetID() == z.ID || message.GetBlocks() == nil && message.GetHistoryPage() == nil
		}
		fetchedCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
			return to == emptied.ID && slices.ContainsFunc(message.GetBatches().GetBatches(), func(body []byte) bool { return len(body) > laneDocumentBytes })
		})
		s.restartOnStore(emptied.ID, memorykv.New())
		s.runUntil("the wait for the lane", func() bool {
			return strings.Contains(s.getStatus(emptied.ID, collection).WaitingFor, "to confirm that they hold their batches")
		})
		s.requireTrue(*fetchedCount > 0, "the voter has committed the recent block without its body")
		emptied.Crash(sim.KillProcess)
		emptied.Restart()
		s.runFor(5 * time.Second)
		s.requireNotReady(emptied, collection)
		s.Network.OnDeliver = nil
		s.restartNodes()
		s.runUntil("readiness", func() bool { return emptied.GetStatus().Ready })
	}, "a+b")
}

// The standby's cluster has missed a body, and the partners' voters have only its digest.
func TestStandbyFetchesBodiesFromItsLane(t *testing.T) {
	runLaneScenario(t, func(s *scenario, shared *ledger.Collection) {
		private := s.FindCollection("a")
		reader := private.Committee[0]
		s.requireTrue(reader == s.getLaneCluster(shared, 1), "one cluster has both seats")
		s.startNodes()
		s.stopCluster(shared.Committee[0])
		for _, isMissed := range []bool{true, false} {
			s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
				return isMissed && to.Cluster().Company == 1 && message.GetBatches().GetInLane()
			}
			write := s.submitLanePut(2, shared, reader.Shard)
			s.awaitReceipt(write)
			s.runFor(2 * time.Second)
			s.requireReadSeesWrite(s.submitShardRead(1, private, shared, reader.Shard), write)
		}
		s.restartNodes()
	}, "a+b+c+d", "a")
}

// A restored company's clusters get the later batches from their partners' lanes. The plan expects none of them in the seat's backup.
func TestRestoredSiteRefillsItsLanes(t *testing.T) {
	require.SkipIfShort(t)
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		s.startNodes()
		s.awaitMaxLatency(s.runLaneLoad(collection, time.Second, 1, 2))
		backup := s.backUpTiers(1, ledger.RoleExecutor, ledger.RoleOrderer)
		s.awaitMaxLatency(s.runLaneLoad(collection, time.Second, 1, 2))
		// The seat's backup is later than the lane's, and has only the digests of that lane's later batches.
		voter := collection.Committee[0].Orderer(0)
		backup[voter] = s.backUpTiers(1, ledger.RoleOrderer)[voter]
		s.awaitMaxLatency(s.runLaneLoad(collection, time.Second, 1, 2))
		s.requireNoError(s.restoreSite(1, backup))
		s.requireAnswers(1, collection)
	}, "a+b")
}

// A company that closes the collection alone has no partner that could supply what its seat has only as a digest.
func TestSoleClosureNeedsTheLanesOwnStores(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newLaneTopology("a+b"))
	collection := s.FindCollection("a+b")
	lane, voter := s.getLaneCluster(collection, 1), collection.Committee[0].Orderer(0)
	s.startNodes()
	s.awaitReceipt(s.submitLanePut(2, collection, lane.Shard))
	s.awaitReceipt(s.submitLanePut(2, collection, voter.Cluster().Shard))
	s.awaitReceipt(s.submitAdd(2, collection, lane.Shard)) // The seat has the body of a small batch.
	s.runFor(time.Second)
	s.stopCompany(1)
	s.ChangeMembership(collection, newClosure(1))
	directory := s.GetOperator(1).Member.Directory
	report := require.Value(orderer.ReportCollection(s.GetNode(voter).Store, directory, voter, directory.FindCollection(collection.ID)))
	s.requireTrue(report.RequiredHeights[lane.Shard] == 1, "the required heights are %v, expected 1 in shard %d", report.RequiredHeights, lane.Shard)
}

// A member lags while the others change the membership and prune their logs.
func TestLanesWithChangesOfMembersAndRetention(t *testing.T) {
	require.SkipIfShort(t)
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		s.BusyBytesPerSecond = 1
		s.startNodes()
		stopLoad := s.startLaneLoad(collection, 1, 2)
		s.addMember(collection, 4)
		s.requireNoError(s.GetOperator(4).ReissueProfiles())
		s.requireAnswers(4, collection)
		lagging, others := s.splitOrderers(4)
		s.Network.Partition(lagging, others, simnet.PartitionNoticed)
		s.runFor(2 * time.Second)
		// The lagging member catches up from the remaining ones, and approves the removal.
		s.stopCompany(3)
		s.Network.Heal()
		s.removeAllBut(collection, 1, 2, 4)
		s.runUntil("the updates", func() bool {
			return s.GetOperator(1).IsIdle() && s.GetOperator(2).IsIdle() && s.GetOperator(4).IsIdle()
		})
		stopLoad()
		s.requireAnswers(4, collection)
		s.retainLogs(1, 2, 4)
		s.passLogRetention(collection)
		s.requireTrue(s.getStatus(s.getLaneCluster(collection, 1).Orderer(0), collection).FirstHeight > 1, "the lane has deleted no block")
		s.replaceDisksInTurn(s.GetCommittee(collection).GetCluster(1))
		s.requireLaneLatency(s.runLaneLoad(collection, time.Second, 1, 2, 4), time.Second)
		s.restartNodes()
		s.closeAlone(3, collection)
	}, "a+b+c", "a+d")
}

package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// approveDependencies completes the updates with which companies approve their missing dependencies, and issues new profiles.
func (s *scenario) approveDependencies(companies ...ledger.CompanyID) {
	s.t.Helper()
	for _, company := range companies {
		o := s.GetOperator(company)
		o.ApproveDependencies()
		s.requireNoError(s.RunUntil(time.Minute, "the updates", o.IsIdle))
		s.requireNoError(o.ReissueProfiles())
	}
	s.runFor(5 * time.Second)
}

func (s *scenario) requireApplied(t *sim.Transaction) {
	s.t.Helper()
	s.requireNoError(s.RunUntil(sim.ReceiptTimeout, "a receipt", func() bool { return t.Receipt != nil }))
	s.requireTrue(t.Receipt.Result.Verdict == wire.Verdict_VERDICT_APPLIED, "the transaction was refused: %s", t.Receipt.Result.Reason)
}

// d lags in all while it joins orders, whose join block names a later block of all.
func TestReadOfJoinBlockWaitsForTheBlocksThatItNames(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c+d", "a+b", "d"))
	all, orders, private := s.FindCollection("a+b+c+d"), s.FindCollection("a+b"), s.FindCollection("d")
	s.startNodes()
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return to.Cluster().Company == 4 && message.Collection == uint64(all.ID)
	}
	s.commitBlocks(all, 3)
	s.requireApplied(s.submitCopy(1, orders, all))
	s.requireNoError(require.Value(s.ApproveAddition(orders, 4))())
	s.approveDependencies(4)
	read := s.submitCopy(4, private, orders)
	s.runFor(10 * time.Second)
	s.requireTrue(read.Receipt == nil, "the read was ordered before d had the block of all that orders names")
	s.requireApplied(s.submitAdd(4, private, 0))
	s.isDropped = nil
	s.requireApplied(read)
	position, _ := read.Receipt.FindPosition(all.ID)
	s.requireTrue(position >= 3, "the read has position %d of all, expected at least the 3 that orders has read", position)
}

// The leader of d's private collection lacks the update with all, which the block of orders in its vector names.
func TestLeaderWithoutNewDependencyDoesNotProposeIt(t *testing.T) {
	for index := range 4 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c", "a+b", "d"))
			all, orders, private := s.FindCollection("a+b+c"), s.FindCollection("a+b"), s.FindCollection("d")
			s.startNodes()
			s.commitBlocks(all, 3)
			s.requireApplied(s.submitCopy(1, orders, all))
			s.addMember(orders, 4)
			s.approveDependencies(4)
			s.requireApplied(s.submitCopy(4, private, orders))
			late := s.GetNode(private.Committee[0].Orderer(index))
			config, directory := late.Config, late.Directory
			s.addMember(all, 4)
			late.Config, late.Directory = config, directory
			late.Crash(sim.KillProcess)
			late.Restart()
			o := s.GetOperator(4)
			o.ApproveChanges(o.Member.ListDependencyChanges()...)
			o.UpdateNodes(func(n *sim.Node) bool { return n != late })
			s.requireNoError(o.ReissueProfiles())
			s.requireApplied(s.submitCopy(4, private, all))
		})
	}
}

// One orderer of b gets no update, and learns of c from the join block.
func TestOrdererWithoutAddedMemberWaitsForItsUpdate(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b", "b", "c"))
	shared, private := s.FindCollection("a+b"), s.FindCollection("b")
	late := s.GetNode(shared.Committee[1].Orderer(3))
	config, directory, factory, isUpdated := late.Config, late.Directory, late.Factory, false
	late.Factory = pinConfiguration(factory, config, directory, &isUpdated)
	s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		s.requireTrue(isUpdated || from != late.ID || to.Cluster().Company != 3, "%s sent %T to a company that it lacks", from, message.Body)
	})
	s.startNodes()
	joinCollection := require.Value(s.ApproveAddition(shared, 3))
	s.requireNoError(s.RunUntil(time.Minute, "the join block", func() bool { return s.getStatus(late.ID, shared).Epoch == 1 }))
	write := s.submitAdd(2, shared, 0)
	for range 10 {
		s.runFor(time.Second)
		late.GetStatus()
	}
	s.requireApplied(s.submitAdd(2, private, 0))
	s.requireNoError(joinCollection())
	s.requireApplied(write)
	s.requireApplied(s.submitAdd(1, shared, 0))
	isUpdated = true
	late.Crash(sim.KillProcess)
	late.Restart()
	s.awaitReadiness(2)
}

// A faulty orderer of b offers a batch whose minimum names a collection that a shares with c.
func TestMinimumOutsideTheVectorHasNoEffect(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b", "a+c"))
	orders := s.FindCollection("a+b")
	origin := s.GetNode(orders.Committee[1].Orderer(3))
	s.makeFaulty(origin.ID)
	s.startNodes()
	s.commitBlocks(orders, 1)
	term := s.getTip(orders).Term
	batch := s.encodeUnauthorizedBatch(orders, origin.ID, &wire.MinimumPosition{Collection: uint64(s.FindCollection("a+c").ID)})
	voters := slices.DeleteFunc(slices.Clone(s.GetCommittee(orders).Voters), func(id ledger.NodeID) bool { return id == origin.ID })
	origin.Host.GetEnv().Send(&wire.Message{Collection: uint64(orders.ID), Body: &wire.Message_Batches{Batches: &wire.Batches{Batches: [][]byte{batch}}}}, voters...)
	s.runFor(5 * time.Second)
	s.commitBlocks(orders, 1)
	tip := s.getTip(orders)
	s.requireTrue(tip.GetLastPosition() == 3 && tip.Term == term, "the log is at position %d in term %d, expected 3 in term %d", tip.GetLastPosition(), tip.Term, term)
}

// pinConfiguration returns a factory whose machines get config and directory until isUpdated is set.
func pinConfiguration(factory daemon.MachineFactory, config *wire.NodeConfig, directory *ledger.Directory, isUpdated *bool) daemon.MachineFactory {
	return func(env node.Env, latestConfig *wire.NodeConfig, latestDirectory *ledger.Directory, store kv.Store) (node.Machine, error) {
		if *isUpdated {
			return factory(env, latestConfig, latestDirectory, store)
		}
		return factory(env, config, directory, store)
	}
}

// encodeUnauthorizedBatch returns a batch of one submission, which has a valid signature but no credential.
func (s *scenario) encodeUnauthorizedBatch(collection *ledger.Collection, origin ledger.NodeID, minimums ...*wire.MinimumPosition) []byte {
	company := origin.Cluster().Company
	envelope := &wire.Envelope{Collection: uint64(collection.ID), Company: uint32(company), TransactionCount: 1, Expiry: s.Network.Now().Unix() + 60, Minimums: minimums}
	submission := ledgertest.BuildSubmission(s.GetDirectory(company).Suite, envelope, 1, make([]byte, 1))
	return wire.Encode(&wire.Batch{Origin: uint32(origin), BaseHeight: s.getTip(collection).Height, Submissions: [][]byte{submission}})
}

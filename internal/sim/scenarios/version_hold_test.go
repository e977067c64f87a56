package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// retainVersionsOf gives only collection a retention of two seconds.
func (s *scenario) retainVersionsOf(collection *ledger.Collection) {
	s.setVersionRetention(collection, 2*time.Second)
}

// setVersionRetention has every member approve retention for collection alone, and waits for its commit.
func (s *scenario) setVersionRetention(collection *ledger.Collection, retention time.Duration) {
	for _, company := range collection.ListMembers() {
		o := s.GetOperator(company)
		o.ApproveChanges(ledger.NewRetentionChange(collection.ID, &wire.VersionRetention{Revision: 1, Seconds: uint64(retention / time.Second)}))
		o.UpdateNodes(func(*sim.Node) bool { return true })
		s.runUntil("the updates", o.IsIdle)
	}
	s.runUntil("the retention", func() bool { return s.getCommittedTip(collection).VersionRetention != nil })
}

// passRetentions rewrites the record that submitCopy reads, and causes checkpoints for several retentions.
func (s *scenario) passRetentions(collection *ledger.Collection) {
	for range 12 {
		s.commitBlocks(collection, 1)
		s.passCheckpoints(collection, 1)
		s.runFor(time.Second)
	}
}

// checkLateStart lets a read all in dependent while late lacks dependent, and requires that late executes it after startLate.
func (s *scenario) checkLateStart(all, dependent *ledger.Collection, late ledger.CompanyID, startLate func()) {
	s.commitBlocks(all, 1)
	read := s.submitCopy(1, dependent, all)
	s.passRetentions(all)
	hasHolds := s.getCommittedTip(all).GetRules().HasVersionHolds
	s.requireTrue((read.Receipt != nil) == hasHolds, "the read has the receipt %v before the late member has started", read.Receipt)
	if blockers := s.getStatus(s.GetCommittee(all).GetCluster(1).Orderer(0), all).HoldBlockers; hasHolds {
		s.requireTrue(slices.Equal(blockers, s.Topology.Companies[late-1:late]), "the hold waits for %q, expected the late member", blockers)
	}
	s.requireApplied(s.submitAdd(1, dependent, 0))
	startLate()
	s.requireApplied(read)
	s.requireNoError(s.GetOperator(late).ReissueProfiles())
	s.requireApplied(s.submitAdd(late, dependent, 0))

	position, executor := s.getCommittedTip(all).GetLastPosition(), ledger.ClusterID{Company: late}.Executor(0)
	for count := 0; s.getStatus(executor, all).ErasedPosition < position; count++ {
		s.requireTrue(count < 40, "position %d is not erased after the hold, and the status is %+v", position, s.getStatus(executor, all))
		s.passCheckpoints(all, 1)
		s.requireApplied(s.submitCopy(1, dependent, all))
		s.passCheckpoints(dependent, 1)
		s.runFor(time.Second)
	}
}

func TestAddedMemberThatJoinsLateExecutesEveryRead(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e", "a+b+c")
		all, orders := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c")
		s.retainVersionsOf(all)
		joinCollection := require.Value(s.ApproveAddition(orders, 4))
		s.waitUntilJoinBlock(orders)
		s.checkLateStart(all, orders, 4, func() { s.requireNoError(joinCollection()) })
	})
}

func (s *scenario) waitUntilJoinBlock(collection *ledger.Collection) {
	s.runUntil("the join block", func() bool { return s.getCommittedTip(collection).GetLastAddedMember() != nil })
}

// startWithLateFounder starts the nodes, of which those of d lack a+b+c+d until the result is called.
func (s *scenario) startWithLateFounder() (updateFounder func()) {
	all, orders, late := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d"), s.GetOperator(4)
	ordersAgreement := late.Member.GetAgreement(orders.ID)
	setAgreements := func(agreements ...provision.Agreement) {
		late.Member = require.Value(late.Member.Join(late.Environment, late.Member.EncodeOrdererDirectory().Companies, agreements))
		late.UpdateNodes(func(*sim.Node) bool { return true })
	}
	setAgreements(late.Member.GetAgreement(all.ID))
	s.runUntil("the configurations without orders", late.IsIdle)
	// The transport drops the messages of an unknown collection.
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		n := s.GetNode(to)
		return n != nil && n.Directory.FindCollection(ledger.CollectionID(message.Collection)) == nil
	}
	s.startNodes()
	return func() { setAgreements(late.Member.GetAgreement(all.ID), ordersAgreement) }
}

func TestFounderThatUpdatesLateExecutesEveryRead(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		t.Parallel()
		topology := sim.NewTopology(1, 1, 0, 0, "a+b+c+d+e", "a+b+c+d")
		topology.Format = format
		s := newScenario(t, 0, topology)
		all, orders, updateFounder := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d"), s.startWithLateFounder()
		s.retainVersionsOf(all)
		s.checkLateStart(all, orders, 4, updateFounder)
	})
}

// requireReadAfterHold loses the requests for a hold at first. A closure could then leave the late member's copy without one.
func (s *scenario) requireReadAfterHold(all, dependent *ledger.Collection, makeMemberLate func()) {
	isDropped := s.isDropped
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return message.GetVersionHold() != nil || isDropped != nil && isDropped(to, message)
	}
	s.retainVersionsOf(all)
	makeMemberLate()
	read := s.submitCopy(1, dependent, all)
	s.runFor(3 * time.Second)
	s.requireTrue(!s.getCommittedTip(all).HoldsVersions(), "the hold has started without a request")
	s.requireTrue(read.Receipt == nil, "the read was ordered before the hold")
	s.isDropped = isDropped
	s.requireApplied(read)
}

func TestReadWaitsForTheHoldOfAnAddedMember(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e", "a+b+c")
		orders := s.FindCollection("a+b+c")
		s.requireReadAfterHold(s.FindCollection("a+b+c+d+e"), orders, func() {
			require.Value(s.ApproveAddition(orders, 4))
			s.waitUntilJoinBlock(orders)
		})
	})
}

// The read is the collection's first transaction.
func TestReadWaitsForTheHoldOfAFounder(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 0, 0, "a+b+c+d+e", "a+b+c+d"))
	s.startWithLateFounder()
	s.requireReadAfterHold(s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d"), func() {})
}

func TestHoldNeedsMoreThanOneOrderersWord(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c+d+e", "a+b+c"))
	all, orders := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c")
	faulty := s.ListNodes(func(n *sim.Node) bool { return n.ID == n.ID.Cluster().Orderer(3) })
	for _, n := range faulty {
		s.makeFaulty(n.ID)
	}
	sendRequests := func(isRequested bool) {
		for _, n := range faulty {
			body := &wire.Message_VersionHold{VersionHold: &wire.VersionHold{IsRequested: isRequested}}
			voters := slices.DeleteFunc(slices.Clone(s.GetCommittee(all).Voters), func(id ledger.NodeID) bool { return id == n.ID })
			n.Host.GetEnv().Send(&wire.Message{Collection: uint64(all.ID), Body: body}, voters...)
		}
		s.runFor(time.Second)
		s.commitBlocks(all, 2)
		s.runFor(time.Second)
		s.requireTrue(s.getCommittedTip(all).HoldsVersions() != isRequested, "the faulty orderers have toggled the hold")
	}
	s.startNodes()
	s.retainVersionsOf(all)
	sendRequests(true)
	require.Value(s.ApproveAddition(orders, 4))
	s.waitUntilJoinBlock(orders)
	s.commitBlocks(orders, 1)
	s.runUntil("the hold", func() bool { return s.getCommittedTip(all).HoldsVersions() })
	sendRequests(false)

	// The hold outlasts the requesters' restarts, and ends with the late member's removal.
	for _, company := range []ledger.CompanyID{1, 2, 3} {
		s.stopCompany(company)
		s.restartNodes()
		s.runFor(3 * time.Second)
		sendRequests(false)
	}
	s.removeAllBut(orders, 1, 2, 3)
	s.runUntil("the end of the hold", func() bool { return !s.getCommittedTip(all).HoldsVersions() })
}

// The other orderers restart while d is down, and have no record of its start, as after an upgrade from v0.3.0.
func TestOutageOfAStartedMemberDelaysNoRead(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e", "a+b+c+d")
		all, orders := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d")
		s.retainVersionsOf(all)
		s.commitBlocks(orders, 1)
		s.runFor(2 * time.Second)
		s.stopCompany(4)
		for _, company := range []ledger.CompanyID{1, 2, 3} {
			n := s.GetNode(ledger.ClusterID{Company: company}.Orderer(0))
			n.Crash(sim.KillProcess)
			var batch kv.Batch
			batch.DeleteRange([]byte{'w'}, []byte{'x'})
			s.requireNoError(n.Store.Apply(&batch))
			n.Restart()
		}
		s.requireApplied(s.submitCopy(1, orders, all))
	})
}

// The collection is empty, so only the saved record distinguishes d from a founder that has not started.
func TestOutageOfAStartedMemberDelaysNoFirstRead(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e", "a+b+c+d")
		all, orders := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d")
		s.retainVersionsOf(all)
		s.runFor(2 * time.Second)
		s.stopCompany(4)
		for _, company := range []ledger.CompanyID{1, 2, 3} {
			n := s.GetNode(ledger.ClusterID{Company: company}.Orderer(0))
			n.Crash(sim.KillProcess)
			n.Restart()
		}
		s.requireApplied(s.submitCopy(1, orders, all))
	})
}

// e joins after the approval of the retention, so its orderers without a seat have never connected to another company.
func TestHoldStartsAndEndsWithSeveralShards(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(3, 0, 0, 0, "a+b+c+d", "a+b+c", "e"))
	all, orders := s.FindCollection("a+b+c+d"), s.FindCollection("a+b+c")
	s.startNodes()
	s.retainVersionsOf(all)
	s.joinCollection(all, 5)
	joinCollection := require.Value(s.ApproveAddition(orders, 4))
	s.waitUntilJoinBlock(orders)
	s.commitBlocks(orders, 1)
	s.runUntil("the hold", func() bool { return s.getCommittedTip(all).HoldsVersions() })
	s.requireNoError(joinCollection())
	s.runUntil("the end of the hold", func() bool { return !s.getCommittedTip(all).HoldsVersions() })
}

// An added member has approved no retention. Its orderers must refuse a replay like its executors, before they discard their checkpoints.
func TestAddedMemberRefusesAReplayUnderARetention(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b", "c")
		collection := s.FindCollection("a+b")
		s.retainVersionsOf(collection)
		s.joinCollection(collection, 3)
		err := daemon.CheckReplay(s.GetNode(ledger.ClusterID{Company: 3}.Orderer(0)).Directory)
		s.requireTrue(err != nil && daemon.CheckReplay(s.GetDirectory(3)) == nil, "the check of the replay gives %v, expected a refusal only after the addition", err)
	})
}

func TestRetentionThatFollowsAReadIsHeldForALateMember(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e", "a+b+c")
		s.requireNoError(s.checkReadBeforeRetention())
	})
}

// checkReadBeforeRetention returns an error unless d, which joins orders late, executes a read from before the retention of all.
func (s *scenario) checkReadBeforeRetention() error {
	all, orders := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c")
	joinCollection := require.Value(s.ApproveAddition(orders, 4))
	s.waitUntilJoinBlock(orders)
	s.commitBlocks(all, 1)
	s.requireApplied(s.submitCopy(1, orders, all))
	s.retainVersionsOf(all)
	s.passRetentions(all)
	s.requireNoError(joinCollection())
	s.requireNoError(s.GetOperator(4).ReissueProfiles())
	return s.checkReceipt(s.submitAdd(4, orders, 0))
}

// The removal ends the hold, so d could not execute the read.
func TestMemberThatIsOmittedBeforeItStartsGetsNoBlock(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e", "a+b+c")
		all, orders := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c")
		s.retainVersionsOf(all)
		joinCollection := require.Value(s.ApproveAddition(orders, 4))
		s.waitUntilJoinBlock(orders)
		joinHeight := s.getCommittedTip(orders).Height
		s.commitBlocks(all, 1)
		s.requireApplied(s.submitCopy(1, orders, all))
		s.removeAllBut(orders, 1, 2, 3)
		s.passRetentions(all)
		s.requireNoError(joinCollection())
		s.runFor(20 * time.Second)
		s.requireTrue(s.getStatus(ledger.ClusterID{Company: 4}.Orderer(0), orders).Height == joinHeight, "d has got blocks")
		s.closeAlone(4, orders)
		s.requireNoError(s.GetOperator(4).ReissueProfiles())
		s.readIncrementCount(4, orders)
	})
}

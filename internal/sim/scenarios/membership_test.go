package scenarios

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/wire"
)

// runMembershipScenario is runScenario without the final checks, which expect one log for all members of a descriptor.
func runMembershipScenario(t *testing.T, topology sim.Topology, steps func(*scenario)) {
	require.SkipIfShort(t)
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			steps(newScenario(t, seed, topology))
		})
	}
}

func newClosure(approvers ...ledger.CompanyID) *ledger.MembershipChange {
	return &ledger.MembershipChange{Approvers: approvers, Closes: true}
}

func newRemoval(remaining ...ledger.CompanyID) *ledger.MembershipChange {
	return &ledger.MembershipChange{Approvers: remaining}
}

func (s *scenario) listCompanyNodes(companies ...ledger.CompanyID) []*sim.Node {
	return s.ListNodes(func(n *sim.Node) bool { return slices.Contains(companies, n.ID.Cluster().Company) })
}

func (s *scenario) stopCompany(company ledger.CompanyID) {
	for _, n := range s.listCompanyNodes(company) {
		n.Crash(sim.KillProcess)
	}
}

// awaitMembershipChange waits until all nodes of the approvers are ready, and their orderers have delivered change.
func (s *scenario) awaitMembershipChange(collection *ledger.Collection, change *ledger.MembershipChange) {
	s.t.Helper()
	isBehind := func(n *sim.Node) bool {
		if n.IsByzantine() {
			return false
		}
		status := s.getStatus(n.ID, collection)
		hasChange := status.IsClosed || !change.Closes && len(status.RemovedMembers)+len(change.Approvers) == len(collection.Committee)
		return !s.GetOperator(n.ID.Cluster().Company).IsIdle() || !n.GetStatus().Ready || n.ID.Role() == ledger.RoleOrderer && !hasChange
	}
	for deadline := s.Network.GetElapsed() + sim.ConvergenceTimeout; slices.ContainsFunc(s.listCompanyNodes(change.Approvers...), isBehind); {
		if s.runFor(250 * time.Millisecond); s.Network.GetElapsed() > deadline {
			s.t.Fatalf("the change of membership is incomplete:\n%s", s.DescribeState())
		}
	}
}

// readIncrementCount returns how often submitAdd has applied on shard 0, as company's executors see it.
func (s *scenario) readIncrementCount(company ledger.CompanyID, collection *ledger.Collection) int {
	s.t.Helper()
	read := s.getClient(company).Submit(s.newArrival(workload.Get, collection, workload.NewBalanceKey(s.findRecord(0))))[0]
	s.awaitReceipt(read)
	return require.Value(strconv.Atoi(string(read.Receipt.Result.Values[0].Data))) - sim.InitialBalance
}

// startIncrements submits increments of companies. The returned function stops that, and returns how many have applied.
func (s *scenario) startIncrements(collection *ledger.Collection, companies []ledger.CompanyID) (stop func() (appliedCount int)) {
	var increments []*sim.Transaction
	isStopped := false
	var submitNext func()
	submitNext = func() {
		if !isStopped {
			increments = append(increments, s.submitAdd(companies[len(increments)%len(companies)], collection, 0))
			s.Network.Schedule(time.Duration(s.Random.IntN(600))*time.Millisecond, submitNext)
		}
	}
	submitNext()
	return func() (appliedCount int) {
		isStopped = true
		for _, increment := range increments {
			s.awaitReceipt(increment)
			if result := &increment.Receipt.Result; result.Verdict == wire.Verdict_VERDICT_APPLIED {
				appliedCount++
			} else {
				s.requireTrue(result.Reason == wire.Reason_REASON_COLLECTION_CLOSED, "an increment was refused: %s", result.Reason)
			}
		}
		return appliedCount
	}
}

func TestMembershipChangeKeepsEveryConfirmedWrite(t *testing.T) {
	for name, test := range map[string]struct {
		collection string
		change     *ledger.MembershipChange
		format     ledger.Format
		// isStopped applies to the last member.
		isStopped, hasFaults bool
	}{
		"partner is gone":            {collection: "a+b", change: newClosure(1), isStopped: true},
		"partner of v0.4.0":          {collection: "a+b", change: newClosure(1), format: ledger.Format2},
		"closure with faults":        {collection: "a+b", change: newClosure(1, 2), hasFaults: true},
		"one of four leaves":         {collection: "a+b+c+d", change: newClosure(1), hasFaults: true},
		"removal of stopped member":  {collection: "a+b+c", change: newRemoval(1, 2), format: ledger.Format2, isStopped: true},
		"removal with faults":        {collection: "a+b+c", change: newRemoval(1, 2), hasFaults: true},
		"removal from a live quorum": {collection: "a+b+c+d", change: newRemoval(1, 2, 3)},
	} {
		t.Run(name, func(t *testing.T) {
			topology := newTopology(2, test.collection)
			topology.Format = test.format
			runMembershipScenario(t, topology, func(s *scenario) {
				collection, change := s.FindCollection(test.collection), test.change
				last := ledger.CompanyID(len(collection.Committee))
				if test.format == ledger.Format2 {
					for _, n := range s.listCompanyNodes(last) {
						n.SetWireVersion(wire.Version4)
					}
				}
				s.startNodes()
				s.awaitReceipt(s.submitAdd(last, collection, 0))
				stopIncrements, stopFaults := s.startIncrements(collection, change.Approvers), func() {}
				if s.runFor(time.Second); test.isStopped {
					s.stopCompany(last)
				} else if test.hasFaults {
					stopFaults = s.StartFaults()
				}
				s.ChangeMembership(collection, change)
				s.runFor(time.Duration(s.Random.IntN(10)) * time.Second)
				if stopFaults(); test.hasFaults {
					s.restartNodes()
				}
				s.awaitMembershipChange(collection, change)
				outsiderMessageCount := s.countMessages(func(from, to ledger.NodeID, message *wire.Message) bool {
					return message.Collection == uint64(collection.ID) && change.HasApprover(from.Cluster().Company) && !change.HasApprover(to.Cluster().Company)
				})
				appliedCount := 1 + stopIncrements()
				for _, n := range s.listCompanyNodes(change.Approvers...) {
					n.Crash(sim.KillProcess)
					n.Restart()
				}
				s.awaitMembershipChange(collection, change)
				s.readIncrementCount(1, collection) // An old disk counts as a fault until the next block.
				s.runFor(time.Second)
				s.eraseDisksInTurn(collection.Committee[0].Orderer(0), getFollowingCluster(collection).Orderer(1), firstCluster.Executor(0))
				late := s.submitAdd(1, collection, 0, 1)
				if s.awaitReceipt(late); !change.Closes {
					appliedCount++
				}
				for _, company := range change.Approvers {
					count := s.readIncrementCount(company, collection)
					s.requireTrue(count == appliedCount, "company %d has %d increments, expected %d", company, count, appliedCount)
				}
				s.requireTrue(*outsiderMessageCount == 0, "the other members got %d messages after the change", *outsiderMessageCount)
			})
		})
	}
}

func TestMembershipChangeToleratesByzantineVoters(t *testing.T) {
	for name, change := range map[string]*ledger.MembershipChange{"closure": newClosure(1, 2), "removal": newRemoval(1, 2)} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, newTopology(1, "a+b+c"), func(s *scenario) {
				collection, variants := s.FindCollection("a+b+c"), byzantine.ListVariants(ledger.RoleOrderer)
				for _, seat := range collection.Committee {
					s.Random.Shuffle(len(variants), func(a, b int) { variants[a], variants[b] = variants[b], variants[a] })
					s.GetNode(seat.Orderer(s.Random.IntN(4))).RunVariants(time.Second, slices.Clone(variants[:3])...)
				}
				s.startNodes()
				stopIncrements := s.startIncrements(collection, change.Approvers)
				s.runFor(2 * time.Second)
				s.ChangeMembership(collection, change)
				s.awaitMembershipChange(collection, change)
				appliedCount := stopIncrements()
				for _, company := range change.Approvers {
					count := s.readIncrementCount(company, collection)
					s.requireTrue(count == appliedCount, "company %d has %d increments, expected %d", company, count, appliedCount)
				}
			})
		})
	}
}

// Only c receives the finalize votes of a block, and gives its client a receipt.
func TestMembershipChangeIncludesPrivatelyFinalizedBlock(t *testing.T) {
	for name, change := range map[string]*ledger.MembershipChange{"closure": newClosure(1), "removal": newRemoval(1, 2)} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, newTopology(1, "a+b+c"), func(s *scenario) {
				collection := s.FindCollection("a+b+c")
				s.startNodes()
				s.awaitReceipt(s.submitAdd(3, collection, 0))
				s.runFor(time.Second)
				s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
					return to.Cluster().Company != 3 && (message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_FINALIZE || message.GetStatus() != nil)
				}
				s.awaitReceipt(s.submitAdd(3, collection, 0))
				s.stopCompany(3)
				s.runFor(20 * time.Millisecond)
				s.requireTrue(s.getStatus(firstCluster.Orderer(0), collection).Position == 1, "a has committed the block")
				s.isDropped = nil
				s.ChangeMembership(collection, change)
				s.awaitMembershipChange(collection, change)
				s.requireTrue(s.readIncrementCount(1, collection) == 2, "a lacks the write that c has confirmed")
			})
		})
	}
}

// b approves the closure, and stops once a has left the ordinary terms. Later it returns, and closes its own log.
func TestClosureIsRepeatedWithoutFailedApprover(t *testing.T) {
	runMembershipScenario(t, newTopology(1, "a+b"), func(s *scenario) {
		collection := s.FindCollection("a+b")
		s.startNodes()
		s.awaitReceipt(s.submitAdd(2, collection, 0))
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
			return message.Collection == uint64(collection.ID) && message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_FINALIZE
		}
		proposals := s.recordProposals(collection)
		s.ChangeMembership(collection, newClosure(1, 2))
		s.runUntil("the closure's proposal", func() bool { return slices.ContainsFunc(*proposals, (*ledger.Header).IsClosed) })
		s.runFor(time.Duration(s.Random.IntN(2)) * time.Second)
		s.stopCompany(2)
		s.runFor(time.Second)
		s.isDropped = nil
		for company := range ledger.CompanyID(2) {
			s.ChangeMembership(collection, newClosure(company+1))
			s.awaitMembershipChange(collection, newClosure(company+1))
			s.requireTrue(s.readIncrementCount(company+1, collection) == 1, "company %d lacks the write", company+1)
			s.restartNodes()
		}
	})
}

func TestCollectionThatNeverStartedIsClosed(t *testing.T) {
	runMembershipScenario(t, newTopology(1, "a+b"), func(s *scenario) {
		collection := s.FindCollection("a+b")
		s.Start()
		s.stopCompany(2)
		s.ChangeMembership(collection, newClosure(1))
		s.awaitMembershipChange(collection, newClosure(1))
		s.requireTrue(s.GetOperator(1).ReplaceOrderer(s.GetNode(firstCluster.Orderer(2))), "the replacement exceeds the fault bound")
		s.awaitMembershipChange(collection, newClosure(1))
		s.requireTrue(s.readIncrementCount(1, collection) == 0, "the genesis has changed")
	})
}

func (s *scenario) requireReadRejected(collection, source *ledger.Collection) {
	s.t.Helper()
	const counter = "client/REJECTION_REASON_DEPENDENCY_CLOSED"
	earlierCount, read := s.Counters[counter], s.submitCopy(1, collection, source)
	s.runFor(2 * time.Second)
	s.requireTrue(read.Receipt == nil && s.Counters[counter] > earlierCount, "the read of %s in %s was not rejected", source.Name, collection.Name)
	s.awaitReceipt(s.submitAdd(1, collection, 0))
}

func TestDependentsReadOnlyWhileAllTheirMembersRemain(t *testing.T) {
	for _, format := range []ledger.Format{ledger.Format2, ledger.Format3} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			topology := newTopology(1, "a+b+c", "a+b", "a+c", "a")
			topology.Format = format
			runMembershipScenario(t, topology, func(s *scenario) {
				all, remaining, removed := s.FindCollection("a+b+c"), s.FindCollection("a+b"), s.FindCollection("a+c")
				s.startNodes()
				s.awaitReceipt(s.submitAdd(1, all, 0))
				s.awaitReceipt(s.submitCopy(3, removed, all))
				s.ChangeMembership(all, newRemoval(1, 2))
				s.awaitMembershipChange(all, newRemoval(1, 2))
				endHeight := s.GetCommittee(all).Genesis.Height
				announcementCount := s.countMessages(func(from, to ledger.NodeID, message *wire.Message) bool {
					return from.Cluster().Company != 3 && to.Cluster().Company == 3 && message.GetAnnouncements() != nil
				})
				unanswered := s.submitCopy(3, removed, all)
				s.awaitReceipt(s.submitAdd(1, all, 0))
				read := s.submitCopy(1, remaining, all)
				s.awaitReceipt(read)
				position, _ := read.Receipt.FindPosition(all.ID)
				s.requireTrue(position > s.GetCommittee(all).Genesis.GetLastPosition(), "a+b read position %d, from before the removal", position)
				s.requireReadRejected(removed, all)
				headers := s.ListHeaders(removed)
				s.requireTrue(headers[len(headers)-1].DependencyHeights[0] < endHeight && *announcementCount == 0, "c has learned of a later block")
				// The voters of format 2 do not know which blocks read.
				s.requireTrue(unanswered.Receipt == nil || format == ledger.Format2, "a+c has executed a read of outdated records")

				s.ChangeMembership(all, newClosure(1, 2))
				s.awaitMembershipChange(all, newClosure(1, 2))
				s.readIncrementCount(1, all)
				s.requireReadRejected(remaining, all)
				s.requireReadRejected(s.FindCollection("a"), all)
			})
		})
	}
}

// The others can order a read of all in the dependent without a, at a position that a's own last blocks could take.
func TestLeavingMemberClosesDependentFirst(t *testing.T) {
	runMembershipScenario(t, sim.NewTopology(1, 0, 0, 0, "a+b+c+d+e", "a+b+c+d"), func(s *scenario) {
		all, dependent := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d")
		s.startNodes()
		_, err := s.GetOperator(1).Member.ApproveChange(s.GetOperator(1).Environment, newClosure(1).EncodeChange(all.ID, nil))
		s.requireTrue(err != nil, "a has approved leaving all before it approved closing the dependent")
		s.stopCompany(2)
		s.ChangeMembership(dependent, newClosure(1, 2))
		s.ChangeMembership(all, newClosure(1))
		s.runUntil("the updates", s.GetOperator(1).IsIdle)
		s.runFor(10 * time.Second)
		s.requireTrue(!s.getStatus(firstCluster.Orderer(0), all).IsClosed, "a has left all, although its dependent is open")
		s.ChangeMembership(dependent, newClosure(1))
		s.awaitMembershipChange(all, newClosure(1))
		s.readIncrementCount(1, dependent)
	})
}

// Nobody tells d of its removal. It needs no answer of the others, and has lost one orderer's disk and another's key.
func TestRemovedMemberClosesItsOwnLog(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		t.Run(fmt.Sprint("replaced=", isReplaced), func(t *testing.T) {
			runMembershipScenario(t, newTopology(1, "a+b+c+d"), func(s *scenario) {
				collection := s.FindCollection("a+b+c+d")
				s.startNodes()
				s.awaitReceipt(s.submitAdd(4, collection, 0))
				s.ChangeMembership(collection, newRemoval(1, 2, 3))
				s.awaitMembershipChange(collection, newRemoval(1, 2, 3))
				refused, lost := s.submitAdd(4, collection, 0), s.GetNode(collection.Committee[3].Orderer(s.Random.IntN(4)))
				if s.awaitReceipt(s.submitAdd(1, collection, 0)); isReplaced {
					s.GetOperator(4).ReplaceOrderer(lost)
				} else {
					lost.EraseDisk()
					lost.Restart()
				}
				s.ChangeMembership(collection, newClosure(4))
				s.awaitMembershipChange(collection, newClosure(4))
				s.awaitReceipt(refused)
				s.requireTrue(s.readIncrementCount(4, collection) == 1 && s.readIncrementCount(2, collection) == 2, "a write has passed between the logs")
			})
		})
	}
}

// precedesRemoval reports whether the first epoch of collection has ended, and message shows only blocks before that end, and no voter's state.
func (s *scenario) precedesRemoval(collection *ledger.Collection, message *wire.Message) bool {
	committee := s.GetCommittee(collection)
	if committee.Epoch == 0 || message.Epoch != 0 {
		return false
	}
	end := committee.Genesis
	isLater := func(votes *wire.Votes) bool { return votes.GetHeight() >= end.Height || votes.GetTerm() >= end.Term }
	if status := message.GetStatus(); len(status.GetCertificates()) == 1 {
		last := status.Certificates[0]
		return !isLater(last) && proto.Equal(status, &wire.Status{
			Request: status.Request, Term: last.Term, CommittedHeight: last.Height, NotarizedTerm: last.Term, NotarizedHeight: last.Height, Certificates: status.Certificates,
		})
	}
	return message.GetBlocks() != nil && !slices.ContainsFunc(message.GetBlocks().Blocks, func(block *wire.Block) bool {
		return isLater(block.Certificate) || require.Value(s.Parameters.ParseHeader(collection, block.Header)).Height >= end.Height
	})
}

// Every orderer of c pretends to be a voter of both epochs, and asks a's voters for later content.
func TestRemovedMemberGetsNothingLater(t *testing.T) {
	runMembershipScenario(t, newTopology(2, "a+b+c", "a+c"), func(s *scenario) {
		collection, dependent := s.FindCollection("a+b+c"), s.FindCollection("a+c")
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		answerCount := s.countMessages(func(from, to ledger.NodeID, message *wire.Message) bool {
			return from.Cluster().Company != 3 && to.Cluster().Company == 3 && (message.Collection == uint64(collection.ID) || message.GetAnnouncements() != nil) &&
				!s.precedesRemoval(collection, message)
		})
		sendRequests := func() {
			orderers := s.ListNodes(func(n *sim.Node) bool {
				return n.ID.Role() == ledger.RoleOrderer && n.ID.Cluster() == collection.Committee[0]
			})
			for _, sender := range s.Parameters.ListOrderers(collection.Committee[2]) {
				for _, message := range []*wire.Message{
					{Body: &wire.Message_Status{Status: &wire.Status{Request: 2}}},
					{Body: &wire.Message_BlockRequest{BlockRequest: &wire.BlockRequest{FirstHeight: 1}}},
					{Epoch: 1, Body: &wire.Message_BlockRequest{BlockRequest: &wire.BlockRequest{FirstHeight: 1}}},
					{Collection: uint64(dependent.ID), Body: &wire.Message_AnnouncementRequest{
						AnnouncementRequest: &wire.AnnouncementRequest{Dependency: uint64(collection.ID), Height: 1 << 40},
					}},
				} {
					message.Collection = cmp.Or(message.Collection, uint64(collection.ID))
					for _, orderer := range orderers {
						s.GetNode(sender).Host.GetEnv().Send(fetchtest.MarkQuery(message), orderer.ID)
					}
				}
			}
			s.runFor(100 * time.Millisecond)
		}
		s.ChangeMembership(collection, newRemoval(1, 2))
		for s.GetCommittee(collection).Epoch == 0 && s.Network.GetElapsed() < time.Minute {
			sendRequests()
		}
		s.awaitMembershipChange(collection, newRemoval(1, 2))
		s.requireTrue(*answerCount > 0, "c got no answer while it was a member")
		*answerCount = 0
		for range 2 {
			s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
			sendRequests()
		}
		s.requireTrue(*answerCount == 0, "c got %d messages after its removal", *answerCount)
	})
}

// The others commit a block that only one of a's voters receives. That voter is then cut off.
func TestLeavingMemberAwaitsEveryVoter(t *testing.T) {
	runMembershipScenario(t, newTopology(1, "a+b+c+d"), func(s *scenario) {
		collection, informed := s.FindCollection("a+b+c+d"), s.GetNode(firstCluster.Orderer(0))
		s.startNodes()
		s.isDropped = func(to ledger.NodeID, _ *wire.Message) bool { return to.Cluster() == firstCluster && to != informed.ID }
		s.awaitReceipt(s.submitAdd(2, collection, 0))
		s.runFor(3 * time.Second)
		informed.Crash(sim.KillProcess)
		s.ChangeMembership(collection, newClosure(1))
		s.runUntil("the updates", s.GetOperator(1).IsIdle)
		s.isDropped = nil
		s.runFor(10 * time.Second)
		informed.Restart()
		s.awaitMembershipChange(collection, newClosure(1))
		s.requireTrue(s.readIncrementCount(1, collection) == 1, "a lacks the block that its voter has committed")
	})
}

// A faulty voter of a reports no block, and then passes the others' finalized block to a voter that has also reported.
func TestLeavingVoterCommitsNothingAboveItsReport(t *testing.T) {
	runMembershipScenario(t, newTopology(1, "a+b+c+d"), func(s *scenario) {
		collection, faulty, victim := s.FindCollection("a+b+c+d"), s.GetNode(firstCluster.Orderer(0)), firstCluster.Orderer(1)
		s.startNodes()
		s.isDropped = func(to ledger.NodeID, _ *wire.Message) bool { return to.Cluster() == firstCluster }
		s.awaitReceipt(s.submitAdd(2, collection, 0))
		var answers []*wire.Message
		s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
			if from == collection.Committee[1].Orderer(0) && to == faulty.ID && (message.GetBlocks() != nil || message.GetStatus().GetAnswerTo() == 2) {
				answers = append(answers, message)
			}
		})
		for _, request := range []*wire.Message{
			{Body: &wire.Message_Status{Status: &wire.Status{Request: 2}}}, {Body: &wire.Message_BlockRequest{BlockRequest: &wire.BlockRequest{FirstHeight: 1}}},
		} {
			request.Collection = uint64(collection.ID)
			faulty.Host.GetEnv().Send(fetchtest.MarkQuery(request), collection.Committee[1].Orderer(0))
		}
		s.runUntil("the answers of b", func() bool { return len(answers) == 2 })
		for _, seat := range collection.Committee[1:] {
			s.stopCompany(seat.Company)
		}
		s.runFor(time.Second)
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
			return message.Collection == uint64(collection.ID) && message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_FINALIZE
		}
		proposals := s.recordProposals(collection)
		s.ChangeMembership(collection, newClosure(1))
		s.runUntil("the closure's proposal", func() bool { return slices.ContainsFunc(*proposals, (*ledger.Header).IsClosed) })
		for range 10 {
			for _, answer := range answers {
				faulty.Host.GetEnv().Send(answer, victim)
				s.runFor(100 * time.Millisecond)
			}
		}
		s.requireTrue(s.getStatus(victim, collection).Position == 0, "the voter has committed a block that the closure omits")
	})
}

// The members announce nothing about the closed collection, which the dependency's last block names.
func TestDependencyStaysReadableAfterItsOwnDependencyCloses(t *testing.T) {
	runMembershipScenario(t, sim.NewTopology(1, 0, 0, 0, "a+b+c+d+e", "a+b+c+d", "a+b"), func(s *scenario) {
		all, dependency, closure := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d"), newClosure(1, 2, 3, 4, 5)
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, all, 0))
		s.awaitReceipt(s.submitCopy(1, dependency, all))
		s.ChangeMembership(all, closure)
		s.awaitMembershipChange(all, closure)
		for _, n := range s.Nodes {
			n.Crash(sim.KillProcess)
			n.Restart()
		}
		s.awaitReceipt(s.submitCopy(1, s.FindCollection("a+b"), dependency))
	})
}

// The last approver receives the closure only after all others have committed it, and have ended their exchange with it.
func TestApproverThatMissedClosureCatchesUp(t *testing.T) {
	for name, test := range map[string]struct {
		collection   string
		closure      *ledger.MembershipChange
		missesWrites bool
		isDropped    func(*wire.Message) bool
	}{
		"finalization": {"a+b", newClosure(1, 2), false, func(message *wire.Message) bool {
			return message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_FINALIZE || len(message.GetStatus().GetCertificates()) > 0
		}},
		"large block": {"a+b+c+d", newClosure(1, 2, 3, 4), true, func(*wire.Message) bool { return true }},
	} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, newTopology(1, test.collection), func(s *scenario) {
				collection, last := s.FindCollection(test.collection), slices.Max(test.closure.Approvers)
				s.startNodes()
				isDropped := func(to ledger.NodeID, message *wire.Message) bool {
					return to.Cluster().Company == last && to.Role() == ledger.RoleOrderer && test.isDropped(message)
				}
				if test.missesWrites {
					s.isDropped = isDropped
				}
				put := s.newArrival(workload.Put, collection, workload.NewDocumentKey(0))
				put.Document = make([]byte, ledger.MaxValueBytes)
				s.awaitReceipt(s.getClient(1).Submit(put)[0])
				s.awaitReceipt(s.submitAdd(1, collection, 0))
				s.runFor(time.Second)
				s.isDropped = isDropped
				s.ChangeMembership(collection, test.closure)
				s.awaitMembershipChange(collection, newClosure(test.closure.Approvers[:last-1]...))
				s.runFor(time.Second)
				s.requireTrue(!s.getStatus(ledger.ClusterID{Company: last}.Orderer(0), collection).IsClosed, "company %d has not missed the closure", last)

				s.isDropped = nil
				s.awaitMembershipChange(collection, test.closure)
				s.requireTrue(s.readIncrementCount(last, collection) == 1, "company %d lacks the write", last)
				s.runUntil("quiescence", s.Network.IsQuiescent)
			})
		})
	}
}

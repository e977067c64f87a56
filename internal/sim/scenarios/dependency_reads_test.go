package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// submitShardRead copies, within one shard, the balance of source that submitAdd increments there.
func (s *scenario) submitShardRead(company ledger.CompanyID, collection, source *ledger.Collection, shard int) *sim.Transaction {
	key := workload.NewBalanceKey(s.findRecord(shard))
	arrival := s.newArrival(workload.Copy, collection, key)
	arrival.Source, arrival.SourceKey = s.newArrival(workload.Get, source).Collection, key
	return s.getClient(company).Submit(arrival)[0]
}

func (s *scenario) countComplaints(collection *ledger.Collection) *int {
	return s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool {
		return message.Collection == uint64(collection.ID) && message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_COMPLAIN
	})
}

func (s *scenario) stopCluster(cluster ledger.ClusterID) {
	for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster() == cluster }) {
		n.Crash(sim.KillProcess)
	}
}

// findClusterWithoutSeat returns a cluster of company 1 that votes in none of collections.
func (s *scenario) findClusterWithoutSeat(collections ...*ledger.Collection) ledger.ClusterID {
	cluster := ledger.ClusterID{Company: 1}
	for slices.ContainsFunc(collections, func(c *ledger.Collection) bool { return c.Committee[0] == cluster }) {
		cluster.Shard++
	}
	return cluster
}

func (s *scenario) requireReadSeesWrite(read, write *sim.Transaction) {
	s.t.Helper()
	s.awaitReceipt(read)
	s.requireTrue(*read.Entry.SourcePosition >= write.Receipt.Position, "read at position %d, expected %d", *read.Entry.SourcePosition, write.Receipt.Position)
}

// requireOnlyReadWaits runs 8 s, which outlasts the deferral of a batch, with writes of company 1 on shard of collection.
func (s *scenario) requireOnlyReadWaits(read *sim.Transaction, collection *ledger.Collection, shard int) {
	s.t.Helper()
	complaintCount := s.countComplaints(collection)
	for range 16 {
		latency := s.awaitReceipt(s.submitAdd(1, collection, shard))
		s.requireTrue(latency < maxFaultFreeLatency, "a transaction without a read took %v", latency)
		s.runFor(500 * time.Millisecond)
	}
	s.requireTrue(read.Receipt == nil && *complaintCount == 0, "the read has the receipt %v, after %d complaints", read.Receipt, *complaintCount)
}

func (s *scenario) requirePendingWork(cluster ledger.ClusterID, collection *ledger.Collection, expected string) {
	s.t.Helper()
	var reports []string
	for _, id := range s.Parameters.ListOrderers(cluster) {
		reports = append(reports, s.getStatus(id, collection).PendingWork)
	}
	s.requireTrue(strings.Contains(strings.Join(reports, "\n"), expected), "the orderers report %q, expected %q", reports, expected)
}

func TestStaleReadInFirstBlockOfTermIsRefused(t *testing.T) {
	for name, restartsVoters := range map[string]bool{"running voters": false, "restarted voters": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newTopology(1, "a+b", "a"), func(s *scenario) {
				shared, private := s.FindCollection("a+b"), s.FindCollection("a")
				z := s.makeFaulty(s.getLeader(private, 1))
				s.startNodes()
				// The other company writes, so that no minimum names the position.
				write := s.submitAdd(2, shared, 0)
				s.awaitReceipt(write)
				s.runFor(2 * time.Second)
				z.setVariant(byzantine.NewHeaderForgery(func(_ *ledger.Collection, header *wire.Header) {
					clear(header.DependencyHeights)
					clear(header.DependencyPositions)
				}))
				if restartsVoters {
					s.stopCluster(private.Committee[0])
					s.restartNodes()
					s.runFor(400 * time.Millisecond)
				}
				proposals := s.recordProposals(private)
				s.requireReadSeesWrite(s.submitCopy(1, private, shared), write)
				forged := (*proposals)[0]
				s.requireTrue(forged.Height == 1 && forged.CountTransactions() == 1 && forged.DependencyHeights[0] == 0, "Z proposed %v", forged)
			})
		})
	}
}

func TestUndeclaredReadIsNotExecuted(t *testing.T) {
	runScenario(t, newTopology(2, "a+b", "a"), func(s *scenario) {
		shared, private := s.FindCollection("a+b"), s.FindCollection("a")
		s.startNodes()
		c := s.newRawClient(1, 0)
		c.awaitApplied(c.sendDraft(shared, c.newDraft("recall", newPayment(c.findKey(0)))), 0)
		for shard := range 2 {
			draft := c.newDraft(string(c.findKey(shard)), newRead(shared.ID, c.findKey(0)), newPayment(c.findKey(shard)))
			c.awaitNotExecuted(c.sendDraft(private, draft), 0, wire.Reason_REASON_UNDECLARED_READ)
			draft.Minimums = []*wire.MinimumPosition{{Collection: uint64(shared.ID)}}
			values := c.awaitApplied(c.sendDraft(private, draft), 0).Result.Values
			s.requireTrue(string(values[0].Data) == "1" && string(values[1].Data) == "1", "the declared copy returned %v", values)
		}
	})
}

// Member b holds a block of the dependency that a lacks. Neither company's read may fall back to a's position.
func TestReadWaitsForMemberThatLagsInDependency(t *testing.T) {
	runScenario(t, sim.NewTopology(1, 1, 0, 0, "a+b+c+d", "a+b+c", "a+b"), func(s *scenario) {
		all, triple, pair := s.FindCollection("a+b+c+d"), s.FindCollection("a+b+c"), s.FindCollection("a+b")
		s.startNodes()
		s.awaitReceipt(s.submitAdd(3, all, 0))
		s.awaitReceipt(s.submitCopy(1, pair, all))
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to.Cluster().Company == 1 && message.Collection == uint64(all.ID) && message.GetAnnouncements() == nil
		}
		write := s.submitAdd(3, all, 0)
		s.awaitReceipt(write)
		s.runFor(time.Second)
		reads := []*sim.Transaction{s.submitCopy(1, pair, all), s.submitCopy(2, pair, all)}
		s.requireOnlyReadWaits(reads[0], pair, 0)
		s.requireTrue(reads[1].Receipt == nil, "b's read was ordered at a position that a lacks")
		otherWrite := s.submitAdd(3, triple, 0)
		s.awaitReceipt(otherWrite)
		s.requireReadSeesWrite(s.submitCopy(1, pair, triple), otherWrite)
		for _, seat := range pair.Committee {
			s.requirePendingWork(seat, pair, "the orderers of a's shard 0 to deliver the latest blocks of a+b+c+d")
		}
		s.isDropped = nil
		for _, read := range reads {
			s.requireReadSeesWrite(read, write)
		}
	})
}

// A shard of a is down, so its other shards cannot pass a cross section of the dependency. Then b confirms a recall.
func TestReadBehindStalledCrossSectionWaitsOutsideLog(t *testing.T) {
	runScenario(t, sim.NewTopology(3, 1, 0, 0, "a+b", "a"), func(s *scenario) {
		shared, private := s.FindCollection("a+b"), s.FindCollection("a")
		stopped := s.findClusterWithoutSeat(shared, private)
		running := ledger.ClusterID{Company: 1, Shard: (stopped.Shard + 1) % 3}
		s.startNodes()
		s.awaitReceipt(s.submitAdd(2, shared, running.Shard, stopped.Shard))
		s.runFor(time.Second)
		s.stopCluster(stopped)

		// The stopped shard has announced the earlier cross section, and restarts of the others do not lose that.
		for _, n := range s.ListNodes(func(n *sim.Node) bool {
			return n.IsRunning() && n.ID.Role() == ledger.RoleOrderer && n.ID.Cluster().Company == 1
		}) {
			n.Crash(sim.KillProcess)
			n.Restart()
			s.runFor(time.Second)
		}
		write := s.submitAdd(2, shared, running.Shard)
		s.awaitReceipt(write)
		s.requireReadSeesWrite(s.submitShardRead(1, private, shared, running.Shard), write)

		s.awaitReceipt(s.submitAdd(2, shared, running.Shard, stopped.Shard))
		recall := s.submitAdd(2, shared, running.Shard)
		s.awaitReceipt(recall)
		read := s.submitShardRead(1, private, shared, running.Shard)
		s.requireOnlyReadWaits(read, private, running.Shard)
		s.requirePendingWork(running, private, fmt.Sprintf("shard %d to deliver the latest blocks of a+b", stopped.Shard))
		s.restartNodes()
		s.requireReadSeesWrite(read, recall)
	})
}

// Each read would otherwise become a batch that holds its part of the origin's quota until the dependency resumes.
func TestOriginFormsNoBatchesForStalledDependency(t *testing.T) {
	topology := sim.NewTopology(3, 1, 0, 0, "a+b", "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	runSeed(t, 0, topology, func(s *scenario) {
		shared, private := s.FindCollection("a+b"), s.FindCollection("a")
		stopped := s.findClusterWithoutSeat(shared, private)
		shard := (stopped.Shard + 1) % 3
		s.startNodes()
		s.stopCluster(stopped)
		s.awaitReceipt(s.submitAdd(2, shared, shard, stopped.Shard))
		c := s.newRawClient(1, 0)
		const readCount = 2000
		for range readCount {
			draft := c.newDraft("read", newRead(shared.ID, c.findKey(shard)))
			draft.Minimums = []*wire.MinimumPosition{{Collection: uint64(shared.ID)}}
			c.sendDraft(private, draft)
			s.runFor(5 * time.Millisecond)
		}
		isOtherReason := func(reason wire.RejectionReason) bool {
			return reason != wire.RejectionReason_REJECTION_REASON_MINIMUM_NOT_REACHED
		}
		s.requireTrue(len(c.rejections) == readCount && !slices.ContainsFunc(c.rejections, isOtherReason),
			"%d of %d reads were rejected, with %v", len(c.rejections), readCount, slices.Compact(slices.Clone(c.rejections)))
		c.awaitApplied(c.sendDraft(private, c.newDraft("payment", newPayment(c.findKey(shard)))), 0)
		s.restartNodes()
		s.runFor(5 * time.Second)
		s.requireTrue(s.getTip(private).GetLastPosition() < readCount/20, "the origin had put %d reads in batches", s.getTip(private).GetLastPosition())
	})
}

// Z gets no announcement, so as a leader it orders no read. It also announces false progress to the next leader.
func TestFaultyOrdererCannotBlockReads(t *testing.T) {
	for name, announced := range map[string]uint64{"zero": 0, "unreached": 1 << 60} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.NewTopology(2, 1, 0, 0, "a+b+c", "a+b"), func(s *scenario) {
				all, pair := s.FindCollection("a+b+c"), s.FindCollection("a+b")
				z := s.makeFaulty(s.getLeader(pair, 1))
				s.AvoidedOrderers = []ledger.NodeID{s.getLeader(pair, 1)}
				s.startNodes()
				z.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetAnnouncements() == nil }
				z.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
					for _, each := range message.GetAnnouncements().GetAnnouncements() {
						each.UsableHeight, each.RequiredHeight, each.ExchangedHeight = announced, announced, announced
					}
					return true
				}
				read := s.submitCopy(1, pair, all)
				for range 40 {
					s.submitAdd(3, all, 0, 1)
					s.submitAdd(2, pair, 0)
					s.runFor(50 * time.Millisecond)
				}
				s.requireTrue(read.Receipt != nil && s.getTip(pair).Term == 2, "the read has the receipt %v in term %d", read.Receipt, s.getTip(pair).Term)
			})
		})
	}
}

func TestAnnouncementShowsNoReadOfAnotherCollection(t *testing.T) {
	runSeed(t, 0, sim.NewTopology(2, 1, 0, 0, "a+b+c", "a+b"), func(s *scenario) {
		all, pair, outsider := s.FindCollection("a+b+c"), s.FindCollection("a+b"), ledger.ClusterID{Company: 3}.Orderer(0)
		s.startNodes()
		var answers []string
		s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
			if to == outsider && message.GetAnnouncements() != nil {
				answers = append(answers, fmt.Sprint(from, message))
			}
		})
		fetchAnnouncements := func() []string {
			s.runFor(time.Second)
			answers = nil
			body := &wire.Message_AnnouncementRequest{AnnouncementRequest: &wire.AnnouncementRequest{Dependency: uint64(all.ID)}}
			s.GetNode(outsider).Host.GetEnv().Send(&wire.Message{Collection: uint64(all.ID), Body: body}, s.GetCommittee(pair).Voters...)
			s.runFor(time.Second)
			return slices.Sorted(slices.Values(answers))
		}
		s.awaitReceipt(s.submitAdd(3, all, 0, 1))
		s.runFor(time.Second)
		s.awaitReceipt(s.submitAdd(3, all, 0))
		before := fetchAnnouncements()
		s.awaitReceipt(s.submitCopy(1, pair, all))
		after := fetchAnnouncements()
		s.requireTrue(len(before) == 8 && slices.Equal(before, after), "c gets %q before the read in a+b, and %q after it", before, after)
	})
}

func TestStandbyResumesAfterResetDuringFetch(t *testing.T) {
	runScenario(t, sim.NewTopology(2, 1, 0, 0, "a+b+c+d", "a+b+c", "a+b", "b+c", "c+d", "a", "b"), func(s *scenario) {
		all, private := s.FindCollection("a+b+c+d"), s.FindCollection("a")
		standby := private.Committee[0]
		s.requireTrue(standby != all.Committee[0], "one cluster has both seats")
		s.startNodes()
		s.stopCluster(all.Committee[0])
		var write *sim.Transaction
		for range 100 {
			write = s.submitAdd(2, all, standby.Shard)
			s.awaitReceipt(write)
		}
		s.submitShardRead(1, private, all, standby.Shard)
		s.runUntil("a fetched block", func() bool { return s.getStatus(standby.Orderer(0), all).Height > 0 })
		for _, id := range s.Parameters.ListOrderers(standby) {
			s.GetNode(id).Crash(sim.ResetMachine)
			s.GetNode(id).Restart()
		}
		s.awaitReceipt(s.submitShardRead(1, private, all, standby.Shard))
		s.runFor(time.Second)
		s.requireReadSeesWrite(s.submitShardRead(1, private, all, standby.Shard), write)
	})
}

// The leader has just delivered the write, which may therefore have its receipt. The other member is still delivering it.
func TestReadDoesNotSkipTheLatestBlockOfADependency(t *testing.T) {
	runScenario(t, sim.NewTopology(1, 1, 0, 0, "a+b+c+d", "a+b"), func(s *scenario) {
		all, pair := s.FindCollection("a+b+c+d"), s.FindCollection("a+b")
		leader := s.getLeader(pair, 1)
		company := leader.Cluster().Company
		s.startNodes()
		s.awaitReceipt(s.submitCopy(company, pair, all))
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to.Cluster().Company == 3-company && message.Collection == uint64(all.ID) &&
				message.GetAnnouncements() == nil && message.GetAnnouncementRequest() == nil
		}
		write := s.submitAdd(3, all, 0)
		s.runUntil("the write at the leader", func() bool { return s.getStatus(leader, all).Position > 0 })
		read := s.submitCopy(company, pair, all)
		s.runFor(100 * time.Millisecond)
		s.isDropped = nil
		s.awaitReceipt(write)
		s.requireReadSeesWrite(read, write)
	})
}

// The simulated network has no heartbeats, so the second partition stands for the transport's timeout.
func TestReadCompletesOnceConnectionsToSilentSeatTimeOut(t *testing.T) {
	runScenario(t, sim.NewTopology(2, 1, 0, 0, "a+b+c+d", "a+b+c", "a+b", "b+c", "c+d", "a", "b"), func(s *scenario) {
		all, private := s.FindCollection("a+b+c+d"), s.FindCollection("a")
		shard, seat := private.Committee[0].Shard, s.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster() == all.Committee[0] })
		s.startNodes()
		s.Isolate(seat, simnet.PartitionSilent)
		write := s.submitAdd(2, all, shard)
		s.awaitReceipt(write)
		c := s.newRawClient(1, 0)
		draft := c.newDraft("read", newRead(all.ID, c.findKey(shard)))
		draft.Minimums = []*wire.MinimumPosition{{Collection: uint64(all.ID), Position: write.Receipt.Position}}
		c.sendDraft(private, draft)
		s.runFor(5 * time.Second)
		s.requireTrue(len(c.rejections) == 1, "the read during the silent partition has the rejections %v", c.rejections)

		s.Isolate(seat, simnet.PartitionNoticed)
		s.runFor(100 * time.Millisecond)
		c.awaitApplied(c.sendDraft(private, draft), 0)
	})
}

func TestFrequentReadsRenewOnlyEndingSubscriptions(t *testing.T) {
	runSeed(t, 0, sim.NewTopology(2, 1, 0, 0, "a+b+c", "a+b"), func(s *scenario) {
		all, pair := s.FindCollection("a+b+c"), s.FindCollection("a+b")
		s.startNodes()
		observed := s.getFollowingOrderer(s.getLeader(pair, 1))
		requestCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
			return to == observed && message.GetAnnouncementRequest() != nil
		})
		const blockCount = 60
		var reads []*sim.Transaction
		for range blockCount {
			s.submitAdd(3, all, 0)
			reads = append(reads, s.submitCopy(1, pair, all))
			s.runFor(60 * time.Millisecond)
		}
		latency := s.awaitMaxLatency(reads)
		t.Logf("%d requests, latency %v", *requestCount, latency)
		s.requireTrue(*requestCount <= blockCount/8, "%d requests for %d blocks of the dependency", *requestCount, blockCount)
	})
}

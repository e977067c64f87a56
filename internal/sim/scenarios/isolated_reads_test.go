package scenarios

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// isolateCompany cuts company a off, and returns a write of b to shared that has a receipt.
func (s *scenario) isolateCompany(shared *ledger.Collection, shard int) *sim.Transaction {
	s.awaitReceipt(s.submitAdd(2, shared, shard))
	s.runFor(time.Second)
	isolated, others := s.splitOrderers(1)
	s.Network.Partition(isolated, others, simnet.PartitionNoticed)
	write := s.submitAdd(2, shared, shard)
	s.awaitReceipt(write)
	return write
}

// Company a reaches no other member, and cannot learn that b has a later receipt. With two shards, another cluster votes on its private collection.
func TestIsolatedMemberReadsNoStalePosition(t *testing.T) {
	for shardCount := 1; shardCount <= 2; shardCount++ {
		for _, restartsCompany := range []bool{false, true} {
			t.Run(fmt.Sprintf("shards=%d restart=%v", shardCount, restartsCompany), func(t *testing.T) {
				t.Parallel()
				runSeed(t, 0, sim.NewTopology(shardCount, 1, 0, 0, "a+b+c+d", "a"), func(s *scenario) { s.checkReadDuringIsolation(restartsCompany) })
			})
		}
	}
}

// submitStaleRead is submitShardRead for company 1, with a submission that allows stale reads.
func (s *scenario) submitStaleRead(collection, source *ledger.Collection, shard int) *sim.Transaction {
	client := s.getClient(1)
	client.AllowsStaleReads = true
	defer func() { client.AllowsStaleReads = false }()
	return s.submitShardRead(1, collection, source, shard)
}

// requireOwnPosition requires that read takes no longer than without a fault, and sees exactly the write before missed.
func (s *scenario) requireOwnPosition(read, missed *sim.Transaction) {
	s.t.Helper()
	latency := s.awaitReceipt(read)
	s.requireTrue(latency <= maxFaultFreeLatency, "the read took %v", latency)
	position := *read.Entry.SourcePosition
	s.requireTrue(position > 0 && position < missed.Receipt.Position, "the read has position %d, expected the one before %d", position, missed.Receipt.Position)
}

// Of two shards, one has its batches in a remote section, so that the voters see only their summaries.
func TestReadThatAllowsStaleDataPassesWaitingRead(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, sim.NewTopology(2, 1, 0, 0, "a+b+c+d", "a"), func(s *scenario) {
		shared, private := s.FindCollection("a+b+c+d"), s.FindCollection("a")
		s.startNodes()
		write := s.isolateCompany(shared, 0)
		s.runFor(time.Second)
		complaintCount := s.countComplaints(private)
		waiting := []*sim.Transaction{s.submitShardRead(1, private, shared, 0), s.submitShardRead(1, private, shared, 1)}
		// The first rounds precede the origins' rejections of the waiting reads.
		for round := range 24 {
			s.requireOwnPosition(s.submitStaleRead(private, shared, round%2), write)
			s.runFor(250 * time.Millisecond)
		}
		s.requireTrue(waiting[0].Receipt == nil && waiting[1].Receipt == nil, "a read that allows no stale data has a receipt")
		s.requireTrue(*complaintCount == 0, "%d complaints about the leader", *complaintCount)
		s.Network.Heal()
		for _, read := range waiting {
			s.requireReadSeesWrite(read, write)
		}
	})
}

// No submission of format 3 can choose, and programs for v0.3.0 rely on reads that succeed during an outage.
func TestIsolatedMemberReadsItsOwnPositionInFormat3(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(2, 1, 0, 0, "a+b+c+d", "a")
	topology.Format = ledger.Format3
	runSeed(t, 0, topology, func(s *scenario) {
		shared, private := s.FindCollection("a+b+c+d"), s.FindCollection("a")
		s.startNodes()
		write := s.isolateCompany(shared, 0)
		s.runFor(time.Second)
		for shard := range 2 {
			s.requireOwnPosition(s.submitShardRead(1, private, shared, shard), write)
			s.requireOwnPosition(s.submitStaleRead(private, shared, shard), write)
		}
		s.Network.Heal()
	})
}

func (s *scenario) checkReadDuringIsolation(restartsCompany bool) {
	shared, private := s.FindCollection("a+b+c+d"), s.FindCollection("a")
	shard := private.Committee[0].Shard
	s.requireTrue(s.Parameters.ShardCount == 1 || shared.Committee[0] != private.Committee[0], "one cluster has both seats")
	s.startNodes()
	write := s.isolateCompany(shared, shard)
	s.runFor(time.Minute)
	if restartsCompany {
		for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster().Company == 1 }) {
			n.Crash(sim.KillProcess)
			n.Restart()
		}
		s.awaitReceipt(s.submitAdd(1, private, shard))
	}
	read := s.submitShardRead(1, private, shared, shard)
	s.requireOnlyReadWaits(read, private, shard)
	s.Network.Heal()
	s.requireReadSeesWrite(read, write)
}

// The faulty leader of a's private collection notices no partition, and ignores the other voters' bounds.
func TestVotersOfIsolatedMemberAcceptNoStaleRead(t *testing.T) {
	runSeed(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c+d", "a"), func(s *scenario) {
		shared, private := s.FindCollection("a+b+c+d"), s.FindCollection("a")
		leader := s.getLeader(private, 1)
		z := s.makeFaulty(leader)
		s.startNodes()
		z.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool {
			for _, each := range message.GetAnnouncements().GetAnnouncements() {
				each.DeferralHeight = 0
			}
			return true
		}
		s.awaitReceipt(s.submitAdd(2, shared, 0))
		isolated, others := s.splitOrderers(1)
		s.Network.Partition([]*simnet.Host{s.GetNode(leader).Host}, others, simnet.PartitionSilent)
		s.Network.Partition(slices.DeleteFunc(isolated, func(h *simnet.Host) bool { return h.GetID() == leader }), others, simnet.PartitionNoticed)
		write := s.submitAdd(2, shared, 0)
		s.awaitReceipt(write)
		proposals := s.recordProposals(private)
		read := s.submitCopy(1, private, shared)
		s.runFor(5 * time.Second)
		s.requireTrue(len(*proposals) > 0 && (*proposals)[0].CountTransactions() == 1, "Z has not proposed the read")
		s.Network.Heal()
		s.requireReadSeesWrite(read, write)
	})
}

// The cluster that votes on a's private collection loses only its links to a's seat of the dependency, which keeps committing.
func TestClusterWithoutItsSeatReadsNoStalePosition(t *testing.T) {
	for _, name := range []string{"a+b", "a+b+c+d"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSeed(t, 0, sim.NewTopology(2, 1, 0, 0, name, "a"), func(s *scenario) {
				shared, private := s.FindCollection(name), s.FindCollection("a")
				reader := private.Committee[0]
				s.requireTrue(reader != shared.Committee[0], "one cluster has both seats")
				listHosts := func(cluster ledger.ClusterID) (hosts []*simnet.Host) {
					for _, id := range s.Parameters.ListOrderers(cluster) {
						hosts = append(hosts, s.GetNode(id).Host)
					}
					return hosts
				}
				s.startNodes()
				s.Network.Partition(listHosts(reader), listHosts(shared.Committee[0]), simnet.PartitionNoticed)
				for range 2 {
					var write *sim.Transaction
					for range 80 {
						write = s.submitAdd(2, shared, reader.Shard)
						s.awaitReceipt(write)
					}
					s.runFor(2 * time.Second)
					s.requireReadSeesWrite(s.submitShardRead(1, private, shared, reader.Shard), write)
				}
				s.Network.Heal()
			})
		})
	}
}

// The seat has too many running orderers for a standby, and too few for a quorum of its cluster.
func TestSeatWithStoppedOrderersStillShowsIsolation(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, sim.NewTopology(2, 1, 0, 0, "a+b+c+d", "a"), func(s *scenario) {
		shared, private := s.FindCollection("a+b+c+d"), s.FindCollection("a")
		shard := private.Committee[0].Shard
		s.startNodes()
		s.runFor(time.Second)
		for index := range 2 {
			s.GetNode(shared.Committee[0].Orderer(index)).Crash(sim.KillProcess)
		}
		write := s.isolateCompany(shared, shard)
		read := s.submitShardRead(1, private, shared, shard)
		s.requireOnlyReadWaits(read, private, shard)
		s.Network.Heal()
		s.requireReadSeesWrite(read, write)
	})
}

// The reading cluster misses many blocks while it is down. After its start, it first hears nothing from its seat, and then gets no block for a second.
func TestRestartedClusterReadsNoStalePosition(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, sim.NewTopology(2, 1, 0, 0, "a+b+c+d", "a"), func(s *scenario) {
		shared, private := s.FindCollection("a+b+c+d"), s.FindCollection("a")
		reader := private.Committee[0]
		s.startNodes()
		s.awaitReceipt(s.submitAdd(2, shared, reader.Shard))
		s.stopCluster(reader)
		write := s.submitAdd(2, shared, reader.Shard)
		s.awaitReceipt(write)
		s.runFor(5 * time.Second)
		isSeatSilent := true
		s.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
			isFromSeat := from.GetID().Role() == ledger.RoleOrderer && from.GetID().Cluster() == shared.Committee[0] && to.GetID().Cluster() == reader
			return !isFromSeat || !isSeatSilent && message.GetAnnouncements() != nil
		}
		s.restartNodes()
		s.awaitReceipt(s.submitAdd(1, private, reader.Shard))
		read := s.submitShardRead(1, private, shared, reader.Shard)
		s.runFor(time.Second)
		isSeatSilent = false
		s.runFor(time.Second)
		s.Network.OnDeliver = func(_, _ *simnet.Host, _ *wire.Message) bool { return true }
		s.requireReadSeesWrite(read, write)
	})
}

// c is cut off before its seat counts, so a and b remain a quorum of the three members.
func TestIsolatedJoiningMemberAnnouncesNoFreshHeight(t *testing.T) {
	s, pair, joinCollection := startAddition(t, sim.NewTopology(2, 1, 0, 0, "a+b", "c"), "a+b")
	s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetApprovals() != nil }
	isIsolated, announcerSet := false, map[ledger.NodeID]bool{}
	s.SendObservers = append(s.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
		for _, each := range message.GetAnnouncements().GetAnnouncements() {
			if isIsolated && each.Dependency == uint64(pair.ID) && each.MinFreshHeight == math.MaxUint64 {
				announcerSet[from] = true
			}
		}
	})
	s.Network.Schedule(15*time.Second, func() {
		isolated, others := s.splitOrderers(3)
		s.Network.Partition(isolated, others, simnet.PartitionNoticed)
		isIsolated = s.getTip(pair).IsJoining(3)
	})
	s.Network.Schedule(17*time.Second, func() {
		isIsolated, s.isDropped = false, nil
		s.Network.Heal()
	})
	joinCollection()
	seat := s.Parameters.ListOrderers(s.GetCommittee(pair).GetCluster(3))
	s.requireTrue(slices.Equal(slices.Sorted(maps.Keys(announcerSet)), seat), "%v announce an isolation, expected %v", announcerSet, seat)
}

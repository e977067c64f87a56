package scenarios

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

// The cluster that votes on a's private collection cannot reach a's seat of the dependency. One orderer of b reaches only
// that cluster, and so gives it an old block as the latest. The answers of b's other orderers are lost until the end.
func TestStandbyNeedsMoreThanOnePartnerOrderersWord(t *testing.T) {
	runSeed(t, 0, sim.NewTopology(2, 1, 0, 0, "a+b", "a"), func(s *scenario) {
		shared, private := s.FindCollection("a+b"), s.FindCollection("a")
		listHosts := func(cluster ledger.ClusterID) (hosts []*simnet.Host) {
			for _, id := range s.Parameters.ListOrderers(cluster) {
				hosts = append(hosts, s.GetNode(id).Host)
			}
			return hosts
		}
		reader := private.Committee[0]
		s.requireTrue(reader != shared.Committee[0], "one cluster has both seats")
		s.startNodes()
		seat, partner := listHosts(shared.Committee[0]), listHosts(shared.Committee[1])
		s.Network.Partition(listHosts(reader), slices.Concat(seat, partner[:3]), simnet.PartitionNoticed)
		s.Network.Partition(partner[3:], slices.Concat(seat, partner[:3]), simnet.PartitionNoticed)
		write := s.submitAdd(2, shared, reader.Shard)
		s.awaitReceipt(write)
		s.runFor(2 * time.Second)
		read := s.submitShardRead(1, private, shared, reader.Shard)
		s.runFor(3 * time.Second)
		s.Network.Heal()
		s.requireReadSeesWrite(read, write)
	})
}

// A paused orderer keeps its connections, so only the fetcher's score shows that it is no candidate for the next witness.
func TestStandbyReadsBesidePausedOrdererOfEachPartner(t *testing.T) {
	const maxLatency = 8 * time.Second
	runSeed(t, 0, sim.NewTopology(2, 1, 0, 0, "a+b+c+d", "a"), func(s *scenario) {
		shared, private := s.FindCollection("a+b+c+d"), s.FindCollection("a")
		reader := private.Committee[0]
		s.requireTrue(reader != shared.Committee[0], "one cluster has both seats")
		s.startNodes()
		write := s.submitAdd(2, shared, reader.Shard)
		s.awaitReceipt(write)
		for _, id := range s.Parameters.ListOrderers(shared.Committee[0]) {
			s.GetNode(id).Crash(sim.KillProcess)
		}
		s.requireReadSeesWrite(s.submitShardRead(1, private, shared, reader.Shard), write)
		for _, partner := range shared.Committee[1:] {
			s.GetNode(partner.Orderer(0)).Host.Pause()
		}
		for range 12 {
			s.runFor(1500 * time.Millisecond)
			read := s.submitShardRead(1, private, shared, reader.Shard)
			latency := s.awaitReceipt(read)
			s.requireTrue(latency < maxLatency, "a read took %s of simulated time, expected under %s", latency, maxLatency)
			s.requireReadSeesWrite(read, write)
		}
	})
}

// startStandby returns a's private collection and its dependency after the crash of a's seat of the dependency.
func (s *scenario) startStandby() (private, shared *ledger.Collection) {
	private, shared = s.FindCollection("a"), s.FindCollection("a+b+c+d")
	s.requireTrue(private.Committee[0] != shared.Committee[0], "one cluster has both seats")
	s.startNodes()
	s.awaitReceipt(s.submitAdd(2, shared, private.Committee[0].Shard))
	for _, id := range s.Parameters.ListOrderers(shared.Committee[0]) {
		s.GetNode(id).Crash(sim.KillProcess)
	}
	return private, shared
}

func TestStandbyFollowsAPartnersChangeOfSeat(t *testing.T) {
	runSeed(t, 0, sim.NewTopology(2, 1, 0, 0, "a+b+c+d", "a"), func(s *scenario) {
		private, shared := s.startStandby()
		shard := private.Committee[0].Shard
		s.requireTrue(s.GetOperator(2).MoveSeat(shared, 1-shared.Committee[1].Shard), "b's seat has not moved")
		s.runUntil("the next epoch", func() bool { return len(s.getCommittedTip(shared).SeatVersions) > 0 })
		s.runUntil("the updates", s.GetOperator(2).IsIdle)
		write := s.submitAdd(3, shared, shard)
		s.awaitReceipt(write)
		s.runFor(2 * time.Second)
		s.requireReadSeesWrite(s.submitShardRead(1, private, shared, shard), write)
	})
}

// checkStandbyRead returns an error unless a's read of the dependency shared has a receipt within 20 s, while c writes to shared
// five times per second. The read must see c's preceding write.
func (s *scenario) checkStandbyRead(private, shared *ledger.Collection) error {
	shard := private.Committee[0].Shard
	write := s.submitAdd(3, shared, shard)
	s.awaitReceipt(write)
	s.runFor(2 * time.Second)
	read := s.submitShardRead(1, private, shared, shard)
	for step := 0; step < 100 && read.Receipt == nil; step++ {
		s.submitAdd(3, shared, shard)
		s.runFor(200 * time.Millisecond)
	}
	if read.Receipt == nil {
		return errors.New("the read has no receipt after 20 s")
	}
	s.requireReadSeesWrite(read, write)
	return nil
}

// See journal/bugs/stalled-reads/standby-stops-at-partners-seat-change.md.
func TestKnownBugStandbyStopsAtSeatChangeWithClosingBlock(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(2, 1, 0, 0, "a+b+c+d", "a"))
	private, shared := s.startStandby()
	s.dropFirstEpochEndFinalization(shared)
	s.requireTrue(s.GetOperator(2).MoveSeat(shared, 1-shared.Committee[1].Shard), "b's seat has not moved")
	s.runUntil("the next epoch", func() bool { return len(s.getCommittedTip(shared).SeatVersions) > 0 })
	s.runUntil("the updates", s.GetOperator(2).IsIdle)
	s.requireTrue(s.Counters["event/epoch end proved by a closing block"] > 0, "the epoch has ended without a closing block")
	s.isDropped = nil
	violation := s.checkStandbyRead(private, shared)
	s.awaitReceipt(s.submitAdd(1, private, private.Committee[0].Shard)) // Only reads stall.
	require.ExpectFailure(t, violation, "the read has no receipt")
}

// setRoundTripToPartners delays the messages between the orderers of reader and the partners' voters of shared.
func (s *scenario) setRoundTripToPartners(reader ledger.ClusterID, shared *ledger.Collection, roundTrip time.Duration) {
	delayed := simnet.Conditions{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2}
	for _, partner := range shared.Committee[1:] {
		for _, from := range s.Parameters.ListOrderers(partner) {
			for _, to := range s.Parameters.ListOrderers(reader) {
				s.Network.SetConditions(s.GetNode(from).Host, s.GetNode(to).Host, delayed)
				s.Network.SetConditions(s.GetNode(to).Host, s.GetNode(from).Host, delayed)
			}
		}
	}
}

// The answers of f+1 orderers of a partner take longer than a read stays fresh, unless they overlap.
func TestStandbyReadsFromDistantPartners(t *testing.T) {
	runSeed(t, 0, sim.NewTopology(2, 2, 0, 0, "a+b+c+d", "a"), func(s *scenario) {
		private, shared := s.startStandby()
		reader := private.Committee[0]
		s.setRoundTripToPartners(reader, shared, 400*time.Millisecond)
		// The first answers overlap by chance, since the fetcher has yet to measure the round trip.
		for range 4 {
			write := s.submitAdd(3, shared, reader.Shard)
			s.awaitReceipt(write)
			s.runFor(2 * time.Second)
			s.requireReadSeesWrite(s.submitShardRead(1, private, shared, reader.Shard), write)
		}
	})
}

// See journal/bugs/stalled-reads/standby-is-too-far-from-partners.md.
func TestKnownBugStandbyReadsStallAtRoundTripAboveFreshnessBound(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(2, 1, 0, 0, "a+b+c+d", "a"))
	private, shared := s.startStandby()
	s.requireNoError(s.checkStandbyRead(private, shared))
	s.setRoundTripToPartners(private.Committee[0], shared, 2*time.Second)
	// Some reads succeed by chance.
	var violation error
	for readCount := 0; readCount < 20 && violation == nil; readCount++ {
		violation = s.checkStandbyRead(private, shared)
	}
	s.awaitReceipt(s.submitAdd(1, private, private.Committee[0].Shard)) // Only reads stall.
	require.ExpectFailure(t, violation, "the read has no receipt")
}

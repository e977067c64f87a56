package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// See journal/bugs/stalled-reads/waiting-reads-keep-voters-overloaded.md.

// The voters of each cluster take turns of 400 ms, and announce only in the first 160 ms of each. No announcement's lifetime then has those of 2f+1.
func TestReadIsOrderedAlthoughVotersAnnounceAtDifferentTimes(t *testing.T) {
	const turnDuration, announcingDuration = 400 * time.Millisecond, 160 * time.Millisecond
	for _, variant := range []struct {
		format           ledger.Format
		isDependencyBusy bool
	}{{ledger.Format3, false}, {ledger.Format4, false}, {ledger.Format4, true}} {
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) {
			t.Parallel()
			topology := newSpeedTopology(1, "a+b+c", "a+b")
			topology.Format = variant.format
			runSeed(t, 0, topology, func(s *scenario) {
				all, pair := s.FindCollection("a+b+c"), s.FindCollection("a+b")
				s.startNodes()
				isSlow := true
				s.Network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
					elapsed := s.Network.GetElapsed()
					isOwnTurn := int(elapsed/turnDuration)%s.Parameters.OrdererCount() == from.GetID().Index()
					return !isSlow || message.GetAnnouncements() == nil || isOwnTurn && elapsed%turnDuration < announcingDuration
				}
				write := s.submitAdd(3, all, 0)
				s.awaitReceipt(write)
				s.runFor(2 * time.Second)
				read := s.submitCopy(1, pair, all)
				for end := s.Network.GetElapsed() + 6*time.Second; read.Receipt == nil && s.Network.GetElapsed() < end; s.runFor(100 * time.Millisecond) {
					if variant.isDependencyBusy {
						s.submitAdd(3, all, 0)
					}
				}
				s.requireTrue(read.Receipt != nil, "the read has no receipt")
				s.requireReadSeesWrite(read, write)
				rejectionCount := s.Counters["client/"+wire.RejectionReason_REJECTION_REASON_MINIMUM_NOT_REACHED.String()]
				s.requireTrue(rejectionCount == 0, "origins rejected the read %d times", rejectionCount)
				isSlow = false
			})
		})
	}
}

// The client sends its submission to each orderer in turn, at least every 2 s.
func TestRetriesFormOneBatchAtEachOrigin(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, newSpeedTopology(1, "a+b"), func(s *scenario) {
		shared := s.FindCollection("a+b")
		s.startNodes()
		leader := s.getLeader(shared, 1).Cluster().Company
		s.Network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
			return message.GetBatches() == nil || from.GetID().Cluster().Company == leader
		}
		write := s.submitAdd(3-leader, shared, 0)
		digests := map[ledger.Hash]bool{}
		s.SendObservers = append(s.SendObservers, func(_, _ ledger.NodeID, message *wire.Message) {
			batches, err := s.Parameters.ParseBatches(shared, message.GetBatches().GetBatches())
			s.requireNoError(err)
			for _, batch := range batches {
				if batch.Origin.Cluster().Company != leader {
					digests[batch.Digest] = true
				}
			}
		})
		// These writes raise the base height, so that a later batch has another digest.
		for range 15 {
			s.submitAdd(leader, shared, 0)
			s.runFor(time.Second)
		}
		s.requireTrue(write.Receipt == nil, "the write was ordered without an offer")
		s.requireTrue(len(digests) == s.Parameters.OrdererCount(), "%d batches hold one submission", len(digests))
		s.Network.OnDeliver = nil
		s.awaitReceipt(write)
	})
}

// The voters of three companies need 4 ms for each event. Four collections read a fifth for 10 s.
func TestBacklogOfReadsDrainsAtOverloadedVoters(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const transactionCount, period, drainTime = 300, time.Second / 30, 10 * time.Second
	s := newScenario(t, 0, newSpeedTopology(1, "a+b+c+d", "a+b", "c+d", "a", "b"))
	s.startOnVirtualMachines()
	all := s.FindCollection("a+b+c+d")
	for company := range ledger.CompanyID(3) {
		s.setOrdererEventCost(ledger.ClusterID{Company: company + 1}, 4*time.Millisecond)
	}
	var transactions []*sim.Transaction
	for index := range transactionCount {
		collection := s.Collections[index%len(s.Collections)]
		if company := collection.Committee[s.Random.IntN(len(collection.Committee))].Company; collection == all {
			transactions = append(transactions, s.submitAdd(company, all, 0))
		} else {
			transactions = append(transactions, s.submitCopy(company, collection, all))
		}
		s.runFor(period)
	}
	s.requireBacklogDrains(transactions, drainTime)
}

package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// At normalPutInterval, the puts need about a quarter of the uplink.
const normalPutInterval = time.Second * 5 / 6

// sharedUplinkLoad puts 256 KiB in each shared collection of company 1 in turn, over uplinks of 20 Mbit/s.
// Like the SDK, it repeats an unanswered submission at the other orderers.
type sharedUplinkLoad struct {
	*largeValueLoad
	collections []*ledger.Collection
	uplink      *simnet.Bottleneck
	// countBytes covers all uplinks, and neededBytes is one copy of each value for each other member.
	countBytes  func() int
	neededBytes int
}

func runSharedUplinkScenario(t *testing.T, shardCount int, run func(*sharedUplinkLoad)) {
	require.SkipIfShort(t)
	names := []string{"a+b", "a+c", "a+d", "a+b+c", "a+b+d", "a+c+d", "a+b+c+d"}
	topology := newBandwidthTopology(names...)
	topology.ShardCount = shardCount
	runInBothFormats(t, topology, func(s *scenario) {
		s.startNodes()
		load := &sharedUplinkLoad{largeValueLoad: s.newLargeValueLoad(nil)}
		for _, name := range names {
			load.collections = append(load.collections, s.FindCollection(name))
			s.awaitReceipt(s.submitAdd(1, s.FindCollection(name), 0))
		}
		s.runFor(100 * time.Second) // The start counts as a reconnection.
		countOtherBytes := s.limitUplinks(s.FindCollection("a+b+c+d"), 20)
		own, others := s.splitOrderers(1)
		load.uplink = s.Network.LimitBandwidth(own, others, 20*bytesPerMegabit)
		load.countBytes = func() int { return load.uplink.TransferredBytes + countOtherBytes() }
		run(load)
	})
}

func (l *sharedUplinkLoad) offerLoad(duration, putInterval time.Duration) {
	for range duration / putInterval {
		collection, firstIndex := l.collections[l.sentCount%len(l.collections)], l.sentCount
		sealed := l.sealDraft(collection, l.newDraft(fmt.Sprint(l.sentCount), buildLargePuts(1)...))
		message := &wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Submission{Submission: sealed.Encoded}}
		l.sentAtByID[sealed.ID] = l.Network.GetElapsed()
		for attempt := range l.Parameters.OrdererCount() {
			l.Network.Schedule(time.Duration(attempt)*2*time.Second, func() {
				if _, isUnanswered := l.sentAtByID[sealed.ID]; isUnanswered {
					l.script.Env.Send(message, sealed.Cluster.Orderer((firstIndex+attempt)%l.Parameters.OrdererCount()))
				}
			})
		}
		l.sentCount++
		l.neededBytes += ledger.MaxValueBytes * (len(collection.Committee) - 1)
		l.submitAdd(1, l.collections[3*l.sentCount%len(l.collections)], 0)
		l.runFor(putInterval)
	}
}

// requireRecovery offers the normal load. After timeout, that must be the only load.
func (l *sharedUplinkLoad) requireRecovery(timeout time.Duration) {
	l.offerLoad(timeout, normalPutInterval)
	l.t.Logf("%d puts are unanswered, and the uplinks carried %d MiB, of %d needed", len(l.sentAtByID), l.countBytes()>>20, l.neededBytes>>20)
	l.requireTrue(len(l.sentAtByID) <= 2, "%d of %d puts are unanswered after %v", len(l.sentAtByID), l.sentCount, timeout)
	earlierBytes := l.countBytes()
	l.neededBytes, l.rejectionCount = 0, 0
	l.offerLoad(10*time.Second, normalPutInterval)
	carriedBytes := l.countBytes() - earlierBytes
	l.requireTrue(l.rejectionCount == 0 && carriedBytes < l.neededBytes*3/2,
		"after the recovery, %d puts were rejected, and the uplinks carried %d bytes, of %d needed", l.rejectionCount, carriedBytes, l.neededBytes)
}

func TestCollectionsOnOneUplinkRecoverFromCongestion(t *testing.T) {
	runSharedUplinkScenario(t, 1, func(load *sharedUplinkLoad) {
		load.uplink.SetBandwidth(bytesPerMegabit)
		load.offerLoad(20*time.Second, normalPutInterval)
		load.uplink.SetBandwidth(20 * bytesPerMegabit)
		load.requireRecovery(30 * time.Second)
	})
}

// The overload offers twice the uplink's bandwidth.
func TestCollectionsOnOneUplinkRecoverFromOverload(t *testing.T) {
	runSharedUplinkScenario(t, 1, func(load *sharedUplinkLoad) {
		load.offerLoad(15*time.Second, 100*time.Millisecond)
		load.requireRecovery(40 * time.Second)
	})
}

func TestCollectionsOnOneUplinkRecoverFromPartition(t *testing.T) {
	for shardCount := 1; shardCount <= 2; shardCount++ {
		runSharedUplinkScenario(t, shardCount, func(load *sharedUplinkLoad) {
			own, others := load.splitOrderers(1)
			load.Network.Partition(own, others, simnet.PartitionNoticed)
			load.offerLoad(20*time.Second, normalPutInterval)
			load.Network.Heal()
			load.requireRecovery(20 * time.Second)
		})
	}
}

// runSlowDownlinkScenario puts 20 MiB at twice the downlink of the leader's member. The other three members are a quorum.
func runSlowDownlinkScenario(t *testing.T, checkResult func(*largeValueLoad)) {
	require.SkipIfShort(t)
	runInBothFormats(t, newBandwidthTopology("a+b+c+d"), func(s *scenario) {
		s.startNodes()
		collection := s.FindCollection("a+b+c+d")
		getLeaderCompany := func() ledger.CompanyID { return s.getLeader(collection, s.getTip(collection).Term).Cluster().Company }
		if s.awaitReceipt(s.submitAdd(1, collection, 0)); getLeaderCompany() == 1 {
			own, others := s.splitOrderers(1)
			s.Network.Partition(own, others, simnet.PartitionNoticed)
			s.awaitReceipt(s.submitAdd(2, collection, 0))
			s.Network.Heal()
		}
		s.runFor(100 * time.Second) // The start counts as a reconnection.
		s.requireTrue(getLeaderCompany() != 1, "the leader is in the origins' company")
		slow, others := s.splitOrderers(getLeaderCompany())
		downlink := s.Network.LimitBandwidth(others, slow, 2*bytesPerMegabit)
		load := s.newLargeValueLoad(collection)
		load.sendPuts(80, 2)
		load.awaitAnswers()
		checkResult(load)
		downlink.SetBandwidth(100 * bytesPerMegabit) // The final checks require every member to catch up.
	})
}

func TestSlowDownlinkOfLeadersMemberDoesNotStallUploads(t *testing.T) {
	runSlowDownlinkScenario(t, func(load *largeValueLoad) {
		load.requireTrue(load.maxLatency < 10*time.Second, "the maximum latency is %v, expected less than 10s", load.maxLatency)
	})
}

// Even one copy of every value for each of the four voters would take less than 6 minutes.
func TestMemberWithSlowDownlinkCatchesUp(t *testing.T) {
	runSlowDownlinkScenario(t, func(load *largeValueLoad) {
		load.runFor(10 * time.Minute)
		require.NoError(t, load.AwaitConvergence())
	})
}

package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

const bytesPerMegabit = 125_000

func newBandwidthTopology(collections ...string) sim.Topology {
	topology := sim.NewTopology(1, 1, 0, 0, collections...)
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	return topology
}

// runInBothFormats covers the route of large batches in format 4, which has no lanes, and that in the current format.
func runInBothFormats(t *testing.T, topology sim.Topology, steps func(*scenario)) {
	t.Run("current format", func(t *testing.T) {
		t.Parallel()
		runSeed(t, 0, topology, steps)
	})
	t.Run("format 4", func(t *testing.T) {
		t.Parallel()
		released := topology
		released.Format = ledger.Format4
		runSeed(t, 0, released, steps)
	})
}

// splitOrderers returns the orderers of company, and those of the other companies.
func (s *scenario) splitOrderers(company ledger.CompanyID) (own, others []*simnet.Host) {
	for _, n := range s.Nodes {
		switch id := n.Host.GetID(); {
		case id.Role() != ledger.RoleOrderer:
		case id.Cluster().Company == company:
			own = append(own, n.Host)
		default:
			others = append(others, n.Host)
		}
	}
	return own, others
}

// limitUplinks limits what each member's orderers send to other members, and returns a counter of those bytes.
func (s *scenario) limitUplinks(collection *ledger.Collection, megabits int) (countBytes func() int) {
	var uplinks []*simnet.Bottleneck
	for _, seat := range collection.Committee {
		own, others := s.splitOrderers(seat.Company)
		uplinks = append(uplinks, s.Network.LimitBandwidth(own, others, megabits*bytesPerMegabit))
	}
	return func() (byteCount int) {
		for _, uplink := range uplinks {
			byteCount += uplink.TransferredBytes
		}
		return byteCount
	}
}

func buildLargePuts(count int) (puts []*wire.Operation) {
	for index := range count {
		put := &wire.Put{Key: fmt.Append(nil, "document", index), Value: make([]byte, ledger.MaxValueBytes)}
		puts = append(puts, &wire.Operation{Kind: &wire.Operation_Put{Put: put}})
	}
	return puts
}

func TestLargeTransactionCrossesEachSlowLinkOnce(t *testing.T) {
	const putCount = 7
	for _, name := range []string{"a+b", "a+b+c", "a+b+c+d"} {
		for _, company := range []ledger.CompanyID{1, 2} {
			t.Run(fmt.Sprint(name, " from company ", company), func(t *testing.T) {
				runInBothFormats(t, newBandwidthTopology(name), func(s *scenario) {
					collection := s.FindCollection(name)
					s.startNodes()
					s.awaitReceipt(s.submitAdd(company, collection, 0))
					countBytes, c := s.limitUplinks(collection, 10), s.newRawClient(company, 0)
					sealed := c.sendDraft(collection, c.newDraft("large", buildLargePuts(putCount)...))
					s.runFor(time.Minute)
					neededBytes := putCount * ledger.MaxValueBytes * (len(collection.Committee) - 1)
					s.requireTrue(countBytes() < neededBytes*5/4, "the uplinks carried %d bytes, of %d needed", countBytes(), neededBytes)
					c.awaitApplied(sealed, 0)
					s.requireTerm(collection, 1)
				})
			})
		}
	}
}

// The puts arrive four times as fast as the uplink carries them.
func TestLargeValuesOnSaturatedUplinkCauseNoLeaderChange(t *testing.T) {
	const putCount = 60
	runInBothFormats(t, newBandwidthTopology("a+b+c"), func(s *scenario) {
		collection := s.FindCollection("a+b+c")
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		countBytes, load := s.limitUplinks(collection, 100), s.newLargeValueLoad(collection)
		load.sendPuts(putCount, 100)
		load.awaitAnswers()
		s.requireTerm(collection, 1)
		neededBytes := 2 * putCount * ledger.MaxValueBytes
		s.requireTrue(load.rejectionCount == 0 && countBytes() < neededBytes*5/4,
			"%d rejections, and the uplinks carried %d bytes, of %d needed", load.rejectionCount, countBytes(), neededBytes)
	})
}

// sendSmallPuts sends one batch per put, each of which the leader must send to the voters itself.
func (l *largeValueLoad) sendSmallPuts(putCount, valueBytes int, lifetime time.Duration) {
	put := &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: l.findKey(0), Value: make([]byte, valueBytes)}}}
	for index := range putCount {
		draft := l.newDraft(fmt.Sprint(index), put)
		draft.Expiry = draft.Now.Add(lifetime)
		sealed := l.sealDraft(l.collection, draft)
		message := &wire.Message{Collection: uint64(l.collection.ID), Body: &wire.Message_Submission{Submission: sealed.Encoded}}
		l.script.Env.Send(message, sealed.Cluster.Orderer(index%l.Parameters.OrdererCount()))
		l.sentAtByID[sealed.ID] = l.Network.GetElapsed()
		l.runFor(10 * time.Millisecond)
	}
}

// One proposal with the whole backlog would need 13 s of the leader's uplink.
func TestBacklogOfSmallBatchesCommitsOverSlowLinks(t *testing.T) {
	require.SkipIfShort(t)
	runInBothFormats(t, newBandwidthTopology("a+b"), func(s *scenario) {
		collection := s.FindCollection("a+b")
		s.startNodes()
		s.limitUplinks(collection, 10)
		load := s.newLargeValueLoad(collection)
		load.sendSmallPuts(1000, 7<<10, rawLifetime)
		s.requireNoError(s.RunUntil(3*time.Minute, "an answer to every put", func() bool { return len(load.sentAtByID) == 0 }))
		s.requireTrue(load.rejectionCount == 0, "%d puts were rejected", load.rejectionCount)
	})
}

func TestBatchesAreRepeatedByDigestDuringOutageAndThenExpire(t *testing.T) {
	const putCount, valueBytes = 100, 1 << 10
	runInBothFormats(t, newBandwidthTopology("a+b+c"), func(s *scenario) {
		collection := s.FindCollection("a+b+c")
		s.startNodes()
		// The absent member is neither the origin's nor the leader's.
		absentCompany := ledger.CompanyID(3)
		if s.getLeader(collection, 1).Cluster().Company == absentCompany {
			absentCompany = 2
		}
		absent, present := s.splitOrderers(absentCompany)
		s.Network.Partition(absent, present, simnet.PartitionNoticed)
		load := s.newLargeValueLoad(collection)
		load.sendSmallPuts(putCount, valueBytes, time.Minute)
		s.runFor(10 * time.Second)
		bodyCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool {
			return len(message.GetBatches().GetBatches()) > 0
		})
		s.runFor(90 * time.Second)
		offerCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool { return message.GetBatches() != nil })
		s.runFor(10 * time.Second)
		s.requireTrue(*bodyCount == 0 && *offerCount == 0 && load.rejectionCount == putCount,
			"%d repetitions had bodies, %d followed the expiry, and %d puts were rejected", *bodyCount, *offerCount, load.rejectionCount)
		s.Network.Heal()
		s.awaitReceipt(s.submitAdd(1, collection, 0))
	})
}

func TestReturningMemberFetchesBlocksOverSlowLinkWithFewCopies(t *testing.T) {
	require.SkipIfShort(t)
	const putCount = 120
	runInBothFormats(t, newBandwidthTopology("a+b+c+d"), func(s *scenario) {
		collection := s.FindCollection("a+b+c+d")
		s.startNodes()
		returning, others := s.splitOrderers(4)
		s.Network.Partition(returning, others, simnet.PartitionNoticed)
		load := s.newLargeValueLoad(collection)
		load.sendPuts(putCount, 20)
		load.awaitAnswers()
		downlink := s.Network.LimitBandwidth(others, returning, 100*bytesPerMegabit)
		s.Network.Heal()
		s.awaitTransfer(downlink, len(returning)*putCount*ledger.MaxValueBytes, func() bool {
			return !slices.ContainsFunc(returning, func(host *simnet.Host) bool {
				return s.getStatus(host.GetID(), collection).Height < s.getTip(collection).Height
			})
		})
	})
}

// awaitTransfer requires isFinished before link has carried twice neededBytes.
func (s *scenario) awaitTransfer(link *simnet.Bottleneck, neededBytes int, isFinished func() bool) {
	s.t.Helper()
	for deadline := s.Network.GetElapsed() + time.Hour; !isFinished(); s.runFor(100 * time.Millisecond) {
		s.requireTrue(link.TransferredBytes < 2*neededBytes && s.Network.GetElapsed() < deadline,
			"the transfer is unfinished after %d bytes, of %d needed", link.TransferredBytes, neededBytes)
	}
	s.t.Logf("the link carried %d bytes, of %d needed", link.TransferredBytes, neededBytes)
}

// replaceDiskBehindSlowLink empties a node whose downlink has 10 Mbit/s, and waits until it is ready.
func (s *scenario) replaceDiskBehindSlowLink(id ledger.NodeID, neededBytes int) {
	s.t.Helper()
	emptied := s.GetNode(id)
	s.requireTrue(emptied.EraseDisk(), "%s exceeds the fault bound", id)
	downlink := s.Network.LimitBandwidth(s.Network.ListHosts(), []*simnet.Host{emptied.Host}, 10*bytesPerMegabit)
	emptied.Restart()
	s.awaitTransfer(downlink, neededBytes, func() bool { return emptied.GetStatus().Ready })
}

func TestEmptiedOrdererBackfillsOverSlowLinkWithFewCopies(t *testing.T) {
	require.SkipIfShort(t)
	const putCount = 80
	runSeed(t, 0, newBandwidthTopology("a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		load := s.newLargeValueLoad(collection)
		load.sendPuts(putCount, 20)
		for s.getTip(collection).Height < 2*putCount+ledger.BatchLifetimeBlocks {
			s.awaitReceipt(s.submitAdd(1, collection, 0))
		}
		s.replaceDiskBehindSlowLink(collection.Committee[0].Orderer(3), putCount*ledger.MaxValueBytes)
	})
}

func TestEmptiedExecutorCopiesManyCollectionsOverSlowLinkWithFewCopies(t *testing.T) {
	require.SkipIfShort(t)
	const putCount = 4
	names := []string{"a"}
	for _, partner := range []string{"+b", "+c", "+d", "+e", "+f"} {
		for _, name := range names {
			names = append(names, name+partner)
		}
	}
	topology := sim.NewTopology(1, 0, 1, 0, names...)
	topology.CheckpointBytes = 1 << 20
	runSeed(t, 0, topology, func(s *scenario) {
		s.startNodes()
		c := s.newRawClient(1, 0)
		for _, collection := range s.Collections {
			c.awaitApplied(c.sendDraft(collection, c.newDraft("large", buildLargePuts(putCount)...)), 0)
		}
		s.runFor(5 * time.Second)
		// A transfer reads the record of its checkpoint twice.
		s.replaceDiskBehindSlowLink(ledger.ClusterID{Company: 1}.Executor(0), 2*len(names)*putCount*ledger.MaxValueBytes)
	})
}

func TestEmptiedFollowerFetchesPrivateBatchesOverSlowLinkWithFewCopies(t *testing.T) {
	require.SkipIfShort(t)
	const putsPerShard = 120
	topology := newBandwidthTopology("a")
	topology.ShardCount = 2
	runSeed(t, 0, topology, func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		load := s.newLargeValueLoad(collection)
		load.sendPuts(2*putsPerShard, 40)
		load.awaitAnswers()
		s.replaceDiskBehindSlowLink(s.getRemoteCluster(collection).Orderer(3), putsPerShard*ledger.MaxValueBytes)
	})
}

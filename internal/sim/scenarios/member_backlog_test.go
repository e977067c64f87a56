package scenarios

import (
	"encoding/binary"
	"errors"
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

// Five puts of 256 KiB a second take about a quarter of the member's downlink.
func TestMemberCatchesUpUnderLoadAfterPartition(t *testing.T) {
	require.SkipIfShort(t)
	runInBothFormats(t, newBandwidthTopology("a+b+c+d"), func(s *scenario) {
		s.startNodes()
		collection := s.FindCollection("a+b+c+d")
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		member, others := s.splitOrderers(4)
		downlink := s.Network.LimitBandwidth(others, member, 50*bytesPerMegabit)
		load := s.newLargeValueLoad(collection)
		s.Network.Partition(member, others, simnet.PartitionNoticed)
		load.sendPuts(50, 5)
		s.Network.Heal()
		getLag := func() int {
			return int(s.getTip(collection).Height) - int(s.getStatus(member[0].GetID(), collection).Height)
		}
		initialLag := getLag()
		load.sendPuts(150, 5)
		var violation error
		if lag := getLag(); lag > initialLag/2 {
			violation = fmt.Errorf("the member lags by %d blocks after the partition, and by %d blocks 30 s later", initialLag, lag)
		}
		require.NoError(t, violation)
		downlink.SetBandwidth(1000 * bytesPerMegabit) // The final checks require every member to catch up.
	})
}

// memberBacklog is a load during which company 4 has missed blocks.
type memberBacklog struct {
	*largeValueLoad
	member, others []*simnet.Host
	downlink       *simnet.Bottleneck
}

// runMemberBacklogScenario calls sendBacklog while company 4 is partitioned, and then run.
func runMemberBacklogScenario(t *testing.T, downlinkMegabits int, sendBacklog, run func(*memberBacklog)) {
	runShardedBacklogScenario(t, 1, downlinkMegabits, sendBacklog, run)
}

func runShardedBacklogScenario(t *testing.T, shardCount, downlinkMegabits int, sendBacklog, run func(*memberBacklog)) {
	require.SkipIfShort(t)
	topology := newBandwidthTopology("a+b+c+d")
	topology.ShardCount = shardCount
	runInBothFormats(t, topology, func(s *scenario) {
		s.startNodes()
		b := &memberBacklog{largeValueLoad: s.newLargeValueLoad(s.FindCollection("a+b+c+d"))}
		s.awaitReceipt(s.submitAdd(1, b.collection, 0))
		b.member, b.others = s.splitOrderers(4)
		b.downlink = s.Network.LimitBandwidth(b.others, b.member, downlinkMegabits*bytesPerMegabit)
		s.Network.Partition(b.member, b.others, simnet.PartitionNoticed)
		sendBacklog(b)
		s.Network.Heal()
		run(b)
		s.Network.Heal()
	})
}

// checkLag returns an error if one of voters lags by more than maxLag blocks.
func (b *memberBacklog) checkLag(voters []*simnet.Host, maxLag uint64) error {
	for _, voter := range voters {
		if height, tipHeight := b.getStatus(voter.GetID(), b.collection).Height, b.getTip(b.collection).Height; height+maxLag < tipHeight {
			return fmt.Errorf("%s is at height %d of %d, and the downlink has carried %d MiB", voter.GetID(), height, tipHeight, b.downlink.TransferredBytes>>20)
		}
	}
	return nil
}

// Two puts a second take about a fifth of the downlink. Each fault affects the member's first voter, or those of the other members.
func TestMemberCatchesUpUnderLoadDespiteFaultyVoter(t *testing.T) {
	for name, injectFault := range map[string]func(*memberBacklog){
		"disconnected from other members": func(b *memberBacklog) { b.Network.Partition(b.member[:1], b.others, simnet.PartitionNoticed) },
		"disconnected from all voters": func(b *memberBacklog) {
			b.Network.Partition(b.member[:1], slices.Concat(b.others, b.member[1:]), simnet.PartitionNoticed)
		},
		"forwards no block": func(b *memberBacklog) {
			b.Network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
				return from != b.member[0] || message.GetBlocks() == nil
			}
		},
		"forwards no batch": func(b *memberBacklog) {
			b.Network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
				return from != b.member[0] || message.GetBatches() == nil
			}
		},
		"claims everything and fetches nothing": func(b *memberBacklog) {
			b.Network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
				if blocks := message.GetBatchFetch().GetBlocks(); len(blocks) > 0 && slices.Contains(b.member[1:], from) {
					claim := &wire.FetchControl{Action: wire.FetchAction_FETCH_ACTION_CLAIM, Id: binary.LittleEndian.Uint64(blocks[0].Digests)}
					body := &wire.Message_FetchControl{FetchControl: claim}
					from.GetMachine().HandleMessage(b.member[0].GetID(), &wire.Message{Collection: message.Collection, Body: body})
				}
				isRelease := message.GetFetchControl().GetAction() == wire.FetchAction_FETCH_ACTION_RELEASE
				return from != b.member[0] || message.GetBatchFetch() == nil && !isRelease
			}
		},
		"sources are silent": func(b *memberBacklog) {
			b.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
				return to.Index() == 0 && (message.GetBlockRequest() != nil || message.GetBatchFetch() != nil)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runMemberBacklogScenario(t, 20, func(b *memberBacklog) { b.sendPuts(20, 2) }, func(b *memberBacklog) {
				original := b.Network.OnDeliver
				injectFault(b)
				for seconds := 0; seconds < 60 && b.checkLag(b.member[1:], 1) != nil; seconds++ {
					b.sendPuts(2, 2)
				}
				t.Logf("%d puts were sent", b.sentCount)
				require.NoError(t, b.checkLag(b.member[1:], 1))
				b.Network.OnDeliver = original
			})
		})
	}
}

// requireFewCopies bounds all bytes on the downlink to 1.3 times putCount values.
func (b *memberBacklog) requireFewCopies(putCount int) {
	b.t.Helper()
	ratio := float64(b.downlink.TransferredBytes) / float64(putCount*ledger.MaxValueBytes)
	b.t.Logf("the downlink has carried %.2f times the values", ratio)
	b.requireTrue(ratio <= 1.3, "the downlink has carried too many copies")
}

// Four puts a second take 80% of the downlink.
func TestMemberCatchesUpWhileFifthOfDownlinkIsFree(t *testing.T) {
	runMemberBacklogScenario(t, 10, func(b *memberBacklog) { b.sendPuts(8, 4) }, func(b *memberBacklog) {
		b.downlink.SetBandwidth(5 * ledger.MaxValueBytes)
		for seconds := 0; seconds < 60 && b.checkLag(b.member, 1) != nil; seconds++ {
			b.sendPuts(4, 4)
		}
		require.NoError(t, b.checkLag(b.member, 1))
		b.requireFewCopies(b.sentCount)
	})
}

// The puts take 63% of the downlink, so they must not cross it both as batches and in fetched blocks.
func TestMemberCatchesUpWhileLoadTakesMostOfDownlink(t *testing.T) {
	const backlogCount = 15
	for shardCount := 1; shardCount <= 2; shardCount++ {
		runShardedBacklogScenario(t, shardCount, 10, func(b *memberBacklog) { b.sendPuts(backlogCount, 3) }, func(b *memberBacklog) {
			b.sendPuts(90, 3)
			require.NoError(t, b.checkLag(b.member, 2))
			b.requireFewCopies(b.sentCount)
		})
	}
}

// The block takes 15 s on the downlink, so a copy for each of the four voters would take one minute.
func TestMemberFetchesLargeBlockOnceOverSlowDownlink(t *testing.T) {
	for shardCount := 1; shardCount <= 2; shardCount++ {
		runShardedBacklogScenario(t, shardCount, 1, func(b *memberBacklog) {
			b.sendDraft(b.collection, b.newDraft("large", buildLargePuts(7)...))
			b.runFor(time.Second)
		}, func(b *memberBacklog) {
			b.runFor(30 * time.Second)
			require.NoError(t, b.checkLag(b.member, 0))
			b.requireFewCopies(7)
			b.downlink.SetBandwidth(100 * bytesPerMegabit) // The final checks require every member to catch up.
		})
	}
}

// Two puts a second, to four collections in turn, take about a quarter of the downlink.
func TestMemberCatchesUpUnderLoadOnSeveralCollections(t *testing.T) {
	require.SkipIfShort(t)
	const backlogCount = 5
	names := []string{"a+b+c+d", "a+b+d+e", "a+c+d+e", "a+b+c+d+e"}
	runInBothFormats(t, newBandwidthTopology(names...), func(s *scenario) {
		s.startNodes()
		b := &memberBacklog{largeValueLoad: s.newLargeValueLoad(nil)}
		sendRounds := func(roundCount int) {
			for _, name := range slices.Repeat(names, roundCount) {
				b.collection = s.FindCollection(name)
				b.sendPuts(1, 2)
			}
		}
		for _, name := range names {
			s.awaitReceipt(s.submitAdd(1, s.FindCollection(name), 0))
		}
		b.member, b.others = s.splitOrderers(4)
		b.downlink = s.Network.LimitBandwidth(b.others, b.member, 16*bytesPerMegabit)
		s.Network.Partition(b.member, b.others, simnet.PartitionNoticed)
		sendRounds(backlogCount)
		s.Network.Heal()
		sendRounds(20)
		var violation error
		for _, name := range names {
			b.collection = s.FindCollection(name)
			violation = errors.Join(violation, b.checkLag(b.member, 1))
		}
		require.NoError(t, violation)
		b.requireFewCopies(b.sentCount)
	})
}

func TestRestartedMemberSpendsLittleOfItsDownlinkOnStatus(t *testing.T) {
	runMemberBacklogScenario(t, 2, func(b *memberBacklog) {
		for _, voter := range b.member {
			b.GetNode(voter.GetID()).Crash(sim.KillProcess)
		}
		b.sendPuts(30, 10)
		b.restartNodes()
	}, func(b *memberBacklog) {
		b.runFor(time.Minute)
		require.NoError(t, b.checkLag(b.member, 0))
		b.requireFewCopies(b.sentCount)
	})
}

// The first epoch ends with a closing block, and large blocks precede and follow it.
func TestMemberFetchesBatchesAcrossEpochEnd(t *testing.T) {
	require.SkipIfShort(t)
	topology := newBandwidthTopology("a+b+c+d")
	topology.ShardCount = 2
	runSeed(t, 0, topology, func(s *scenario) {
		s.startNodes()
		b := &memberBacklog{largeValueLoad: s.newLargeValueLoad(s.FindCollection("a+b+c+d"))}
		b.member, b.others = s.splitOrderers(4)
		b.downlink = s.Network.LimitBandwidth(b.others, b.member, 50*bytesPerMegabit)
		s.Network.Partition(b.member, b.others, simnet.PartitionNoticed)
		b.sendPuts(5, 10)
		s.dropFirstEpochEndFinalization(b.collection)
		s.GetOperator(1).MoveSeat(b.collection, getFollowingCluster(b.collection).Shard)
		s.awaitEpoch(b.collection, 1)
		s.isDropped = nil
		b.sendPuts(5, 10)
		s.Network.Heal()
		s.runFor(5 * time.Second)
		require.NoError(t, b.checkLag(b.member, 0))
	})
}

package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// startWorldWithHolders returns the orderers of a following cluster, of which only the first holderCount run.
func startWorldWithHolders(t *testing.T, faultBound, holderCount int) (w *World, orderers []*Node) {
	w = startWorld(t, NewTopology(2, faultBound, 0, 1, "a"))
	cluster := ledger.ClusterID{Company: 1, Shard: 1 - w.Collections[0].Committee[0].Shard}
	for _, id := range w.Parameters.ListOrderers(cluster) {
		orderers = append(orderers, w.GetNode(id))
	}
	for _, stopped := range orderers[holderCount:] {
		stopped.Crash(KillProcess)
	}
	return w, orderers
}

// runUntilCheckpointVote returns the height of the first checkpoint for which orderer votes.
func runUntilCheckpointVote(t *testing.T, w *World, orderer *Node) (height uint64) {
	w.SendObservers = append(w.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
		if vote := message.GetCheckpoint(); vote != nil && from == orderer.ID && height == 0 {
			height = require.Value(ledger.ParseStatement(w.Collections[0].ID, from.Cluster(), vote.Statement)).Height
		}
	})
	for height == 0 {
		w.Clients[0].Submit(w.DrawArrival(w.Clients[0]))
		require.NoError(t, w.RunFor(200*time.Millisecond))
		if w.Network.GetElapsed() > 5*time.Minute {
			t.Fatal("no checkpoint left the firewall")
		}
	}
	return height
}

// replaceDisk also restarts the filters, and the stopped nodes.
func replaceDisk(t *testing.T, w *World, emptied *Node) {
	for _, filter := range listTiers(w, 1, 2) {
		filter.Crash(KillProcess)
	}
	require.NoError(t, w.RunUntil(time.Second, "the fault budget", emptied.EraseDisk))
	w.restartNodes()
}

func getCheckpointHeight(n *Node) uint64 { return n.GetStatus().Collections[0].CheckpointHeight }

// At f=2, one holder loses its disk, a second one denies the checkpoint, and a third one is cut off.
func TestEmptyOrdererGetsStableCheckpointDespiteFaultyHolder(t *testing.T) {
	require.SkipIfShort(t)
	for _, holderCount := range []int{3, 4} {
		t.Run(fmt.Sprint(holderCount, " holders"), func(t *testing.T) {
			w, orderers := startWorldWithHolders(t, 2, holderCount)
			emptied, faulty, cutOff := orderers[0], orderers[1], orderers[2]
			faulty.MakeByzantine(faulty.Factory)
			runUntilCheckpointVote(t, w, cutOff)
			require.NoError(t, w.RunFor(time.Second))
			stableHeight := getCheckpointHeight(cutOff)
			if holderCount == 4 && stableHeight == 0 {
				t.Fatal("2f holders did not make the checkpoint stable")
			}
			// Without releases, the other orderers cannot form the checkpoint again.
			w.Network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
				if answer := message.GetCatchUpAnswer(); answer != nil && from == faulty.Host {
					answer.Checkpoint, answer.HeldCheckpointHeight = nil, 0
				}
				hasCheckpoint := message.GetCheckpoint() != nil || message.GetProbe().GetCheckpoint() != nil
				return from != cutOff.Host && message.GetRelease() == nil && (from != faulty.Host || !hasCheckpoint)
			}
			replaceDisk(t, w, emptied)
			require.NoError(t, w.RunUntil(time.Minute, "readiness", func() bool { return emptied.GetStatus().Ready }))
			if height := getCheckpointHeight(emptied); height < stableHeight {
				t.Fatalf("the orderer is ready with checkpoint height %d, expected at least %d", height, stableHeight)
			}
			w.Network.OnDeliver = nil
			require.NoError(t, w.Finish())
		})
	}
}

// Only the orderer that loses its disk has combined the attestations. The other holder has just its own vote.
func TestEmptyOrdererIsNotReadyWithoutCheckpointThatHolderHasOnlyVotedFor(t *testing.T) {
	w, orderers := startWorldWithHolders(t, 1, 2)
	emptied, holder := orderers[0], orderers[1]
	w.Network.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		return to != holder.Host || message.GetCheckpoint() == nil && message.GetAck().GetCheckpoint() == nil
	}
	stableHeight := runUntilCheckpointVote(t, w, holder)
	require.NoError(t, w.RunUntil(time.Second, "the checkpoint", func() bool { return getCheckpointHeight(emptied) > 0 }))
	w.Network.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
		return message.GetCheckpoint() == nil && message.GetRelease() == nil
	}
	replaceDisk(t, w, emptied)
	require.NoError(t, w.RunFor(10*time.Second))
	if emptied.GetStatus().Ready {
		t.Fatalf("the orderer is ready with checkpoint height %d, expected %d", getCheckpointHeight(emptied), stableHeight)
	}
	w.Network.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool { return message.GetRelease() == nil }
	require.NoError(t, w.RunUntil(time.Minute, "readiness with the checkpoint", func() bool {
		return emptied.GetStatus().Ready && getCheckpointHeight(emptied) >= stableHeight
	}))
	w.Network.OnDeliver = nil
	require.NoError(t, w.Finish())
}

// During one orderer's recovery, two other holders lose their disks in turn, and it hears them only while they are empty.
func TestEmptyOrdererDoesNotCountAnswersOfEmptyPeers(t *testing.T) {
	require.SkipIfShort(t)
	w, orderers := startWorldWithHolders(t, 2, 4)
	emptied := orderers[0]
	runUntilCheckpointVote(t, w, emptied)
	require.NoError(t, w.RunFor(time.Second))
	var checkpointReceiver *simnet.Host
	w.Network.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		hasCheckpoint := cmp.Or(message.GetCheckpoint(), message.GetCatchUpAnswer().GetCheckpoint(), message.GetAck().GetCheckpoint()) != nil
		return message.GetRelease() == nil && (to == checkpointReceiver || !hasCheckpoint)
	}
	replaceDisk(t, w, emptied)
	for _, holder := range orderers[1:3] {
		replaceDisk(t, w, holder)
		require.NoError(t, w.RunFor(time.Second))
		checkpointReceiver = holder.Host
		require.NoError(t, w.RunFor(5*time.Second))
	}
	if emptied.GetStatus().Ready {
		t.Fatalf("the orderer is ready with checkpoint height %d", getCheckpointHeight(emptied))
	}
	w.Network.OnDeliver = nil
	require.NoError(t, w.Finish())
}

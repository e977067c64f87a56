package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// The only voter for a checkpoint loses its disk and recovers. The one peer that has its vote then gets the checkpoint too.
func TestVoteFromLostDiskMakesNoCheckpointStable(t *testing.T) {
	w, orderers := startWorldWithHolders(t, 1, 4)
	emptied, receiver := orderers[0], orderers[1]
	releaseReceiver := emptied.Host
	w.Network.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		if !slices.ContainsFunc(orderers, func(n *Node) bool { return n.Host == to }) {
			return true
		}
		if vote := message.GetCheckpoint(); vote != nil {
			return to == receiver.Host && vote.ReleaseSignature == nil
		}
		return message.GetRelease() == nil || to == releaseReceiver
	}
	runUntilCheckpointVote(t, w, emptied)
	require.NoError(t, w.RunFor(100*time.Millisecond))
	releaseReceiver = nil
	replaceDisk(t, w, emptied)
	require.NoError(t, w.RunUntil(time.Minute, "readiness", func() bool { return emptied.GetStatus().Ready }))
	releaseReceiver = receiver.Host
	runUntilCheckpointVote(t, w, receiver)
	require.NoError(t, w.RunFor(time.Second))
	if height := getCheckpointHeight(receiver); height > 0 {
		t.Fatalf("checkpoint %d became stable with 1 holder, expected 2", height)
	}
	w.Network.OnDeliver = nil
	require.NoError(t, w.Finish())
}

// During one orderer's recovery, all other holders lose their disks in turn, and it hears each only while that one is empty.
func TestEmptyOrdererDoesNotCombineAnswersOfPeersThatWereEmptyInTurn(t *testing.T) {
	require.SkipIfShort(t)
	w, orderers := startWorldWithHolders(t, 2, 4)
	emptied := orderers[0]
	runUntilCheckpointVote(t, w, emptied)
	require.NoError(t, w.RunFor(time.Second))
	stableHeight := getCheckpointHeight(emptied)
	var checkpointReceiver *simnet.Host
	w.Network.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		proof := cmp.Or(message.GetCheckpoint(), message.GetCatchUpAnswer().GetCheckpoint(), message.GetAck().GetCheckpoint())
		return message.GetRelease() == nil && (to == checkpointReceiver || proof == nil)
	}
	replaceDisk(t, w, emptied)
	for _, holder := range slices.Repeat(orderers[1:4], 2) {
		replaceDisk(t, w, holder)
		require.NoError(t, w.RunFor(2*time.Second))
		checkpointReceiver = holder.Host
		require.NoError(t, w.RunUntil(2*time.Minute, "readiness", func() bool { return holder.GetStatus().Ready }))
		if emptied.GetStatus().Ready {
			t.Fatalf("the orderer is ready with checkpoint height %d, expected %d", getCheckpointHeight(emptied), stableHeight)
		}
	}
	w.Network.OnDeliver = nil
	require.NoError(t, w.Finish())
}

package sim

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/votelog"
	"pinegate.example/cordon/internal/wire"
)

func scrubBodies(n *Node) (err error) {
	scrubber := votelog.NewScrubber(n.Store)
	for isFinished := false; !isFinished && err == nil; {
		isFinished, err = scrubber.VerifyNext(1 << 20)
	}
	return err
}

// damageAndRepairBodies stops an orderer, edits its first segment, and repairs it as the daemon does.
func damageAndRepairBodies(t *testing.T, n *Node, edit func(content []byte) []byte) {
	const name = "batches-00000001"
	n.Crash(KillProcess)
	original := require.Value(n.Store.GetFiles().Open(name))
	content := make([]byte, original.GetSize())
	require.NoError(t, original.ReadAt(content, 0))
	damaged := require.Value(n.Store.GetFiles().Create(name))
	require.NoError(t, errors.Join(damaged.Append(edit(content)), damaged.Sync()))
	segment, _ := batchlog.FindDamagedSegment(scrubBodies(n))
	require.NoError(t, errors.Join(orderer.RepairSegment(n.Store, n.Directory, segment), scrubBodies(n)))
}

func TestOrderersWithDamagedBodiesKeepVotingWhileTheirPeerRecovers(t *testing.T) {
	require.SkipIfShort(t)
	w := startWorld(t, NewTopology(1, 1, 0, 0, "a"))
	orderers := listTiers(w, 0, 0)
	// Small bodies reach their segment only in groups of 256 KiB.
	for _, n := range orderers {
		for require.NoError(t, w.runLoad(20)); require.Value(n.Store.GetFiles().Open("batches-00000001")).GetSize() < 128<<10; {
			require.NoError(t, w.runLoad(MinTransactionCount))
		}
	}
	require.NoError(t, w.AwaitConvergence())
	damageAndRepairBodies(t, orderers[0], func(content []byte) []byte { return content[:len(content)/2] })
	damageAndRepairBodies(t, orderers[1], func(content []byte) []byte {
		content[100] ^= 1
		return content
	})
	for _, emptied := range orderers[2:] {
		if !emptied.EraseDisk() {
			t.Fatal("the fault budget refused one empty disk")
		}
		w.restartNodes()
		require.NoError(t, w.runLoad(20))
		require.NoError(t, w.AwaitConvergence())
	}
	replayFromOneOrderer(t, w, orderers[0])
}

// replayFromOneOrderer makes the executor compute its state from the blocks of source alone, and finishes w.
func replayFromOneOrderer(t *testing.T, w *World, source *Node) {
	for _, n := range w.Nodes {
		if n.Crash(KillProcess); n.Store != nil {
			require.NoError(t, daemon.RewindStore(n.Store, n.ID.Role(), n.Directory))
		}
	}
	w.Network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		return message.GetDelivery() == nil && message.GetDeliveries() == nil || from == source.Host || from.GetID().Role() != ledger.RoleOrderer
	}
	w.restartNodes()
	require.NoError(t, w.AwaitConvergence())
	w.Network.OnDeliver = nil
	require.NoError(t, w.Finish())
}

package catchup

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
)

// The peer is always two checkpoints behind, and then returns with an old disk.
func TestHolderIsConfirmedByLaggingPeerButNotByItsReplacedDisk(t *testing.T) {
	cluster, script := ledger.ClusterID{Company: 1}, &simnet.Script{}
	network, peer := simnet.New(1, ledger.Parameters{ShardCount: 1, ExecutorFaults: 1}), cluster.Executor(1)
	network.AddHost(cluster.Executor(0), script.Build)
	var lastNonce uint64
	tracker := NewHolderTracker(script.Env, []ledger.NodeID{peer, cluster.Executor(2)}, 1, func(nonce uint64, _ ...ledger.NodeID) {
		lastNonce = nonce
	})
	tracker.Start(0)
	for peerHeight := range uint64(100) {
		tracker.AdvanceHeight(peerHeight + 2)
		network.RunFor(20 * time.Millisecond)
		if tracker.RecordAnswer(peer, lastNonce, peerHeight); !tracker.IsConfirmed() {
			t.Fatalf("the holder is unconfirmed with its peer at height %d", peerHeight)
		}
	}
	staleNonce := lastNonce
	tracker.HandleLinkEvent(peer)
	tracker.RecordAnswer(peer, lastNonce, 0)
	tracker.RecordAnswer(peer, staleNonce, 1000)
	if network.RunFor(time.Second); tracker.IsConfirmed() {
		t.Error("an answer from before the new connection confirmed the holder")
	}
}

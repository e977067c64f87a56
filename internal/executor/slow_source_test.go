package executor

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestTransferLeavesPeerThatAnswersJustBeforeEachTimeout(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	lagging, slowPeer, fastPeer := w.network.FindHost(getExecutorID(0, 0)), getExecutorID(0, 1), getExecutorID(0, 2)
	lagging.Crash()
	w.commitLargeBlocks(16)
	w.waitUntilIdle()
	delay := 900 * time.Millisecond
	pageCounts := map[ledger.NodeID]int{}
	w.network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		if message.GetExecutor().GetRecordPage() != nil {
			pageCounts[from.GetID()]++
			w.network.SetConditions(w.network.FindHost(slowPeer), lagging, simnet.Conditions{MinDelay: delay, MaxDelay: delay})
		}
		return true
	}
	lagging.Restart()
	w.checkAgainstModel()
	slowCount, fastCount := pageCounts[slowPeer], pageCounts[fastPeer]
	t.Logf("the slow peer sent %d pages, and the fast peer %d", slowCount, fastCount)
	if slowCount == 0 || slowCount > fastCount {
		t.Error("expected the transfer to start at the slow peer, and to get most pages from the fast one")
	}
}

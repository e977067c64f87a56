package update

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
)

func TestReloadWaitsForRequiredLinksUnlessTheirPeersHaveFailed(t *testing.T) {
	peers := []string{"a-s1-executor0", "a-s1-executor1"}
	for name, test := range map[string]struct {
		earlierDown, unresponsive, moved []string
		expectsWait                      bool
	}{
		"not yet connected":       {expectsWait: true},
		"down before the update":  {earlierDown: peers},
		"stopped meanwhile":       {unresponsive: peers},
		"moved to silent address": {unresponsive: peers, moved: peers, expectsWait: true},
		"moved while down":        {earlierDown: peers, moved: peers, expectsWait: true},
		"one failed, one moved":   {unresponsive: peers, moved: peers[:1], expectsWait: true},
	} {
		// A state transfer raises the height without any filter.
		before, after := buildStatus(10, "", 1), buildStatus(10, "", 1)
		before.Network.DownPeers, after.Network.UnresponsivePeers = test.earlierDown, test.unresponsive
		after.Network.LinkShortages = []transport.LinkShortage{{MissingCount: 1, Disconnected: peers}}
		tracker := newReloadTracker(before, ledger.RoleExecutor)
		tracker.movedPeers = test.moved
		for ; after.Collections[0].Height < 13; after.Collections[0].Height++ {
			if wait := tracker.observeStatus(after); (wait != "") != test.expectsWait {
				t.Errorf("%s: at height %d, the node waits for %q", name, after.Collections[0].Height, wait)
			}
		}
	}
}

// A node never dials outward, so an outer neighbor that has been absent since its start is neither down nor unresponsive.
func TestReloadDoesNotWaitForUnmovedPeersThatNeverConnected(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		tracker := newReloadTracker(buildStatus(10, "", 0), ledger.RoleFilter)
		after := buildStatus(10, "", 0)
		if isMoved {
			tracker.movedPeers = after.Network.LinkShortages[0].Disconnected
		}
		if wait := tracker.observeStatus(after); (wait != "") != isMoved {
			t.Errorf("with isMoved %t, the node waits for %q", isMoved, wait)
		}
	}
}

package update

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
)

func TestRepeatedReloadDoesNotWaitForCollectionAtItsJoinBlock(t *testing.T) {
	for height, expectsWait := range map[uint64]bool{40: false, 41: true} {
		status := buildStatus(height, "a probe from an outer neighbor", 1)
		tracker := newReloadTracker(omitUnstartedCollections(*status, map[string]uint64{"a": 41}), ledger.RoleFilter)
		if wait := tracker.observeStatus(status); (wait != "") != expectsWait {
			t.Errorf("at height %d, the node waits for %q", height, wait)
		}
	}
}

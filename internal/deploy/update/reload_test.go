package update

import (
	"testing"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
)

func buildStatus(height uint64, waitingFor string, innerConnectionCount int) *host.Status {
	status := &host.Status{}
	status.Collections = []node.CollectionStatus{{Name: "a", Height: height, WaitingFor: waitingFor}}
	status.Network.InnerConnectionCount = innerConnectionCount
	return status
}

func TestDisconnectedNodeHasNotResumed(t *testing.T) {
	for name, test := range map[string]struct{ before, disconnected, resumed *host.Status }{
		"blocks from before the reload": {buildStatus(10, "", 0), buildStatus(12, "a filter", 0), buildStatus(13, "a filter", 0)},
		"no inner connection":           {buildStatus(10, "", 2), buildStatus(12, "", 0), buildStatus(12, "", 1)},
	} {
		tracker := newReloadTracker(test.before)
		for range 2 {
			if tracker.observeStatus(test.disconnected) == "" {
				t.Errorf("%s: the node counts as working", name)
			}
		}
		if wait := tracker.observeStatus(test.resumed); wait != "" {
			t.Errorf("%s: the resumed node waits for %s", name, wait)
		}
	}
}

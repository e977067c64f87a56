package update

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/unixsocket"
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

// serveStatus imitates the node id in directory, which answers with encodedStatus until the test ends.
func serveStatus(t *testing.T, directory string, id ledger.NodeID, encodedStatus string) (configPath, socketPath string) {
	configPath, socketPath = filepath.Join(directory, "config.json"), filepath.Join(directory, "admin.sock")
	require.NoError(t, config.SaveNodeConfig(configPath, transporttest.NewConsortium(t).BuildNodeConfig(t, id)))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, encodedStatus)
	}))
	require.NoError(t, server.Listener.Close())
	server.Listener = require.Value(unixsocket.Listen(socketPath))
	server.Start()
	t.Cleanup(server.Close)
	return configPath, socketPath
}

func TestNodeThatStillLacksItsLinksIsNotReportedAsWorking(t *testing.T) {
	directory, id := t.TempDir(), transporttest.Maker.Filter(0, 0)
	network := transport.Statistics{LinkShortages: []transport.LinkShortage{{MissingCount: 1, Disconnected: []string{"a-s0-row1-filter0"}}}}
	after := host.Status{LoadedAt: time.Unix(1, 0), Network: network}
	configPath, socketPath := serveStatus(t, directory, id, string(require.Value(json.Marshal(after))))
	pending := pendingReload{Node: id, Before: &host.Status{NewestFormat: ledger.Format4, Network: network}}
	outcome, err := pending.awaitOutcome(t.Context(), configPath, socketPath, directory)
	if !strings.Contains(string(outcome), "not ready without a connection to 1 of [a-s0-row1-filter0]") || err != nil {
		t.Errorf("the outcome is %q and the error %v", outcome, err)
	}
}

func TestNodeThatWasUnreadyIsNotReportedAsWorking(t *testing.T) {
	directory, id := t.TempDir(), transporttest.Maker.Filter(0, 0)
	configPath, socketPath := serveStatus(t, directory, id, `{"ready":true,"loaded_at":"2027-01-01T00:00:00Z"}`)
	pending := pendingReload{Node: id, Before: &host.Status{}}
	if outcome, err := pending.awaitOutcome(t.Context(), configPath, socketPath, directory); outcome != OutcomeLoaded || err != nil {
		t.Errorf("for a node that was ready, the outcome is %q and the error %v", outcome, err)
	}
	pending.Before.SetUnreadyCause("its clock differs")
	if outcome, err := pending.awaitOutcome(t.Context(), configPath, socketPath, directory); !strings.Contains(string(outcome), "its clock differs") || err != nil {
		t.Errorf("for a node that was not ready, the outcome is %q and the error %v", outcome, err)
	}
}

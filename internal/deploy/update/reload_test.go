package update

import (
	"path/filepath"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

func buildStatus(height uint64, waitingFor string, innerConnectionCount int) *host.Status {
	status := &host.Status{}
	status.Collections = []node.CollectionStatus{{Name: "a", Height: height, WaitingFor: waitingFor}}
	if innerConnectionCount == 0 {
		status.Network.LinkShortages = []transport.LinkShortage{{MissingCount: 1, Disconnected: []string{"a-s0-row1-filter0"}}}
	}
	return status
}

func TestDisconnectedNodeHasNotResumed(t *testing.T) {
	for name, test := range map[string]struct{ before, disconnected, resumed *host.Status }{
		"blocks from before the reload": {buildStatus(10, "", 1), buildStatus(12, "a filter", 1), buildStatus(13, "a filter", 1)},
		"no inner connection":           {buildStatus(10, "", 2), buildStatus(12, "", 0), buildStatus(12, "", 1)},
	} {
		tracker := newReloadTracker(test.before, ledger.RoleFilter)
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

func TestReloadWaitsForNoPartnerThatWasDownBefore(t *testing.T) {
	for _, wasDown := range []bool{false, true} {
		before, after := buildStatus(10, "", 1), buildStatus(10, "a quorum of votes", 1)
		before.Collections[0].LacksPartners, after.Collections[0].LacksPartners = wasDown, true
		after.Collections[0].Leader = "a-s0-orderer0"
		if wait := newReloadTracker(before, ledger.RoleOrderer).observeStatus(after); (wait == "") != wasDown {
			t.Errorf("the partner was down before the reload: %t, and the node waits for %q", wasDown, wait)
		}
	}
}

func TestOrdererWithExpiredCertificateWaitsForNoQuorum(t *testing.T) {
	for _, validity := range []time.Duration{-time.Second, time.Second} {
		before := buildStatus(10, "", 1)
		before.Time = time.Unix(1000, 0)
		before.CertificateExpiry = before.Time.Add(validity)
		if wait := newReloadTracker(before, ledger.RoleOrderer).observeStatus(buildStatus(10, "a quorum of votes", 1)); (wait == "") != (validity < 0) {
			t.Errorf("the earlier certificate was valid for another %s, and the node waits for %q", validity, wait)
		}
	}
}

func TestReloadWaitsForNoPausedPartner(t *testing.T) {
	peers := []string{"b-s0-orderer0", "b-s0-orderer1", "b-s0-orderer2"}
	for pausedCount, expectsWait := range []bool{true, true, false} {
		before, after := buildStatus(10, "", 1), buildStatus(10, "a quorum of votes", 1)
		after.Collections[0].LacksPartners, after.Collections[0].Leader = true, "a-s0-orderer0"
		before.Network.DownPeers, after.Network.DownPeers, after.Network.UnresponsivePeers = peers[2:], peers, peers[:pausedCount]
		if wait := newReloadTracker(before, ledger.RoleOrderer).observeStatus(after); (wait != "") != expectsWait {
			t.Errorf("%d of the 2 lost peers are paused, and the node waits for %q", pausedCount, wait)
		}
	}
}

func TestReloadWaitsForUnresponsivePartnerOnlyAtNewAddress(t *testing.T) {
	buildConfig := func(address string) *wire.NodeConfig {
		return &wire.NodeConfig{
			Directory: &wire.Directory{Companies: []*wire.Company{{Id: 2, Name: "b"}}},
			Peers:     []*wire.Endpoint{{Node: uint32(ledger.ClusterID{Company: 2}.Orderer(0)), Address: address}},
		}
	}
	for address, expectsWait := range map[string]bool{"127.0.0.1:1": false, "127.0.0.1:2": true} {
		before, after := buildStatus(10, "", 1), buildStatus(10, "a quorum of votes", 1)
		after.Collections[0].LacksPartners, after.Collections[0].Leader = true, "a-s0-orderer0"
		after.Network.DownPeers, after.Network.UnresponsivePeers = []string{"b-s0-orderer0"}, []string{"b-s0-orderer0"}
		tracker := newReloadTracker(before, ledger.RoleOrderer)
		tracker.movedPeers = listMovedPeers(buildConfig("127.0.0.1:1"), buildConfig(address))
		if wait := tracker.observeStatus(after); (wait != "") != expectsWait {
			t.Errorf("the partner's address is %s, and the node waits for %q", address, wait)
		}
	}
}

func TestLaterUpdateAwaitsPeersThatEarlierOneDisconnected(t *testing.T) {
	peers := []string{"b-s0-orderer0", "b-s0-orderer1"}
	connected, disconnected := buildStatus(10, "", 1), buildStatus(10, "a quorum of votes", 1)
	disconnected.Collections[0].LacksPartners, disconnected.Collections[0].Leader = true, "a-s0-orderer0"
	disconnected.Network.DownPeers, disconnected.Network.UnresponsivePeers = peers, peers
	path := filepath.Join(t.TempDir(), "moved-peers")
	// Only the first update changes an address.
	for index, before := range []host.Status{*connected, *disconnected, *disconnected} {
		movedPeers := trackMovedPeers(path, &before, [][]string{peers, nil, nil}[index])
		tracker := newReloadTracker(&before, ledger.RoleOrderer)
		if tracker.movedPeers = movedPeers; tracker.observeStatus(disconnected) == "" {
			t.Errorf("the disconnected orderer counts as working after update %d", index)
		}
		if wait := tracker.observeStatus(connected); wait != "" {
			t.Errorf("after update %d, the connected orderer waits for %s", index, wait)
		}
	}
}

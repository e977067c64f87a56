package update

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/wire"
)

const pollPeriod = 20 * time.Millisecond

// startReload makes process pid load its configuration, and returns its status from before.
func startReload(ctx context.Context, pid int, socketPath string) (*host.Status, error) {
	before, err := host.FetchStatus(ctx, socketPath)
	if err := errors.Join(err, syscall.Kill(pid, syscall.SIGHUP)); err != nil {
		return nil, fmt.Errorf("the update is applied, but the node may not have loaded it: %w", err)
	}
	return before, nil
}

// awaitReload waits until the node, whose status was before, has loaded revision and works again.
func awaitReload(ctx context.Context, socketPath string, revision uint64, before *host.Status, tracker *reloadTracker) error {
	wait := "it to load the configuration; see its log"
	for ctx.Err() == nil {
		status, err := host.FetchStatus(ctx, socketPath)
		// A resharing changes the configuration, but not its revision.
		if err == nil && status.Revision >= revision && !status.LoadedAt.Equal(before.LoadedAt) {
			if wait = tracker.observeStatus(status); wait == "" {
				return nil
			}
		}
		time.Sleep(pollPeriod)
	}
	return fmt.Errorf("the update is applied, but update no other node of this cluster yet: waiting for %s: %w", wait, ctx.Err())
}

// reloadTracker waits for each collection that the node had. A new one may wait for other companies.
type reloadTracker struct {
	// heights has the collections that have not resumed, each with the height that it must pass unless it is idle.
	heights           map[string]uint64
	hasObservedStatus bool
	// needsLinks is false if the node cannot connect until its peers have their updates too.
	needsLinks bool
	// lackedPartners has the collections that other companies' outages had stopped before the reload.
	lackedPartners map[string]bool
	// earlierDownPeers has Network.DownPeers from before the reload, and the required peers that had never connected.
	earlierDownPeers []string
	// movedPeers is the result of listMovedPeers.
	movedPeers []string
	// excusedShortage describes links that the last status lacked for another reason than the update, or is empty.
	excusedShortage string
}

func newReloadTracker(before *host.Status, role ledger.Role) *reloadTracker {
	t := &reloadTracker{
		heights: map[string]uint64{}, lackedPartners: map[string]bool{}, needsLinks: true,
		earlierDownPeers: before.Network.DownPeers,
	}
	for _, shortage := range before.Network.LinkShortages {
		t.earlierDownPeers = slices.Concat(t.earlierDownPeers, shortage.Disconnected)
	}
	if isExpiredOrderer(before, role) {
		return t
	}
	for _, collection := range before.Collections {
		t.lackedPartners[collection.Name] = collection.LacksPartners
		t.heights[collection.Name] = collection.Height
	}
	return t
}

// omitUnstartedCollections returns status without the waiting collections that are below their entry of firstHeights.
// Those may need the updates of other nodes or companies first.
func omitUnstartedCollections(status host.Status, firstHeights map[string]uint64) *host.Status {
	status.Collections = slices.DeleteFunc(slices.Clone(status.Collections), func(collection node.CollectionStatus) bool {
		return collection.Height < firstHeights[collection.Name] && collection.WaitingFor != ""
	})
	return &status
}

// listFirstHeights returns, by collection, the first block that the node at configPath receives.
func listFirstHeights(configPath string) (map[string]uint64, error) {
	nodeConfig, err := config.ReadNodeConfig(configPath)
	if err != nil {
		return nil, err
	}
	directory, err := ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite())
	if err != nil {
		return nil, err
	}
	heights := map[string]uint64{}
	for _, collection := range directory.Collections {
		heights[collection.Name] = collection.GetFirstHeight()
	}
	return heights, nil
}

// isExpiredOrderer reports whether status is of an orderer whose certificate has expired. Those of its peers expire
// with it, so after its update it has no quorum until 2f of them are updated too.
func isExpiredOrderer(status *host.Status, role ledger.Role) bool {
	return role == ledger.RoleOrderer && status.CertificateExpiry.Before(status.Time)
}

// observeStatus takes a status from after the reload, and describes what the node still waits for, or returns "".
func (t *reloadTracker) observeStatus(status *host.Status) (wait string) {
	t.excusedShortage = ""
	for _, shortage := range status.Network.LinkShortages {
		// The update is not at fault if the node would lack the links even with all peers that it can have affected.
		affected := slices.DeleteFunc(slices.Clone(shortage.Disconnected), func(peer string) bool { return t.hasPeerFailed(status, peer) })
		if t.needsLinks && len(affected) >= shortage.MissingCount {
			wait = shortage.String()
		} else {
			t.excusedShortage = shortage.String()
		}
	}
	for _, collection := range status.Collections {
		height, isAwaited := t.heights[collection.Name]
		// A follower names no leader. It has no links to the partners that its reload could have broken.
		if collection.LacksPartners && (t.lackedPartners[collection.Name] || collection.Leader == "" || t.hasLostOnlyFailedPeers(status)) {
			isAwaited = false
		}
		// If the other members no longer answer, the collection resumes only once 2f+1 orderers have the closure.
		isAwaited = isAwaited && !collection.IsClosing
		if !t.hasObservedStatus {
			// The node went on with its old configuration between the earlier status and the reload.
			height = max(height, collection.Height)
		}
		if isAwaited && collection.WaitingFor != "" && collection.Height <= height {
			t.heights[collection.Name], wait = height, collection.WaitingFor+" in collection "+collection.Name
		} else {
			delete(t.heights, collection.Name)
		}
	}
	t.hasObservedStatus = true
	return wait
}

// hasPeerFailed reports whether peer is disconnected for another reason than an update of this node.
func (t *reloadTracker) hasPeerFailed(status *host.Status, peer string) bool {
	return !slices.Contains(t.movedPeers, peer) && (slices.Contains(t.earlierDownPeers, peer) || slices.Contains(status.Network.UnresponsivePeers, peer))
}

// hasLostOnlyFailedPeers detects an outage that the earlier status could not show, since it began later or a paused peer
// kept its connections. An update can make a peer unresponsive only by changing its address.
func (t *reloadTracker) hasLostOnlyFailedPeers(status *host.Status) bool {
	unresponsive := status.Network.UnresponsivePeers
	return len(unresponsive) > 0 && !slices.ContainsFunc(status.Network.DownPeers, func(peer string) bool {
		return !t.hasPeerFailed(status, peer) && !slices.Contains(t.earlierDownPeers, peer)
	})
}

// listMovedPeers names the peers that have another address in later than in earlier.
func listMovedPeers(earlier, later *wire.NodeConfig) (names []string) {
	addresses, companyNames := map[uint32]string{}, map[ledger.CompanyID]string{}
	for _, peer := range earlier.Peers {
		addresses[peer.GetNode()] = peer.GetAddress()
	}
	for _, company := range later.Directory.GetCompanies() {
		companyNames[ledger.CompanyID(company.GetId())] = company.GetName()
	}
	for _, peer := range later.Peers {
		if address, isKnown := addresses[peer.GetNode()]; isKnown && address != peer.GetAddress() {
			id := ledger.NodeID(peer.GetNode())
			names = append(names, id.FormatName(companyNames[id.Cluster().Company]))
		}
	}
	return names
}

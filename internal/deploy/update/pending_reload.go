package update

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/storage/durable"
)

// pendingReload replaces an applied update in its directory until the node works again. It has no secret.
type pendingReload struct {
	Node     ledger.NodeID `json:"node"`
	Revision uint64        `json:"revision"`
	// Before is the node's status from before the reload, or nil if no reload has started.
	Before *host.Status `json:"before"`
	// NeedsExecutors is set if the node cannot work until the other nodes have their updates too.
	NeedsExecutors bool `json:"needs_executors"`
	// NeedsRestart is the result of daemon.NeedsRestart, which a repetition cannot compute.
	NeedsRestart bool `json:"needs_restart,omitempty"`
	// MovedPeers is the result of listMovedPeers, which a repetition cannot compute.
	MovedPeers []string `json:"moved_peers,omitempty"`
}

func getPendingReloadPath(updateDirectory string) string {
	return filepath.Join(updateDirectory, "pending-reload.json")
}

// IsUnfinished reports whether updateDirectory has an update, or what an unfinished call of Apply has left of one.
func IsUnfinished(updateDirectory string) bool {
	_, updateErr := os.Stat(filepath.Join(updateDirectory, envelope.FileName))
	_, reloadErr := os.Stat(getPendingReloadPath(updateDirectory))
	return updateErr == nil || reloadErr == nil
}

// saveFile ignores errors, since a full disk must not prevent the deletion of the update's secrets.
func (p pendingReload) saveFile(updateDirectory string) {
	if content, err := json.Marshal(p); err == nil {
		_ = durable.ReplaceFile(getPendingReloadPath(updateDirectory), content, 0o600)
	}
}

func loadPendingReload(updateDirectory string) (pending pendingReload, err error) {
	content, err := os.ReadFile(getPendingReloadPath(updateDirectory))
	if err == nil {
		err = json.Unmarshal(content, &pending)
	}
	return pending, err
}

// awaitOutcome waits until the node works again, and then deletes the file of saveFile.
func (p pendingReload) awaitOutcome(ctx context.Context, configPath, socketPath, updateDirectory string) (Outcome, error) {
	firstHeights, err := listFirstHeights(configPath)
	if err != nil {
		return "", err
	}
	outcome, before := OutcomeLoaded, *omitUnstartedCollections(*p.Before, firstHeights)
	if isExpiredOrderer(p.Before, p.Node.Role()) {
		outcome = OutcomeNeedsPeers
	} else if p.NeedsExecutors {
		outcome, before.Collections = OutcomeNeedsExecutors, nil
	}
	// The record is beside the configuration, since a later update has another directory.
	path := configPath + ".moved-peers"
	movedPeers := trackMovedPeers(path, &before, p.MovedPeers)
	tracker := newReloadTracker(&before, p.Node.Role())
	tracker.movedPeers, tracker.needsLinks = movedPeers, outcome == OutcomeLoaded
	if err := awaitReload(ctx, socketPath, p.Revision, &before, tracker); err != nil {
		if len(p.MovedPeers) == 0 && !durable.IsAbsent(path) {
			err = fmt.Errorf("%w; an earlier update changed the addresses of the peers in %s, so delete that file only if they are down", err, path)
		}
		return outcome, err
	}
	if outcome == OutcomeLoaded && tracker.excusedShortage != "" {
		outcome = Outcome("the node has loaded it, but is not ready without " + tracker.excusedShortage + "; start those peers or repair its network before you stop another")
	} else if outcome == OutcomeLoaded && before.UnreadyCause != "" {
		// The reload has restarted the node's timeouts, so its status may not show yet whether the cause remains.
		outcome = Outcome("the node has loaded it, but was not ready before: " + before.UnreadyCause + "; repair that before you stop or update another")
	}
	return outcome, errors.Join(os.RemoveAll(path), os.RemoveAll(getPendingReloadPath(updateDirectory)))
}

// trackMovedPeers returns movedPeers and those of earlier updates after which the node has not worked. The file at path
// lists the peers that were connected until their addresses changed. It edits before, so that they count as no outage.
func trackMovedPeers(path string, before *host.Status, movedPeers []string) []string {
	var disconnected []string
	if content, err := os.ReadFile(path); err == nil {
		disconnected = strings.Fields(string(content))
	}
	downPeers := slices.DeleteFunc(slices.Clone(before.Network.DownPeers), func(peer string) bool { return slices.Contains(disconnected, peer) })
	if len(downPeers) < len(before.Network.DownPeers) {
		before.Network.DownPeers, before.Collections = downPeers, slices.Clone(before.Collections)
		for index := range before.Collections {
			before.Collections[index].LacksPartners = false
		}
	}
	for _, peer := range movedPeers {
		if !slices.Contains(downPeers, peer) && !slices.Contains(disconnected, peer) {
			disconnected = append(disconnected, peer)
		}
	}
	if len(disconnected) > 0 {
		_ = durable.ReplaceFile(path, []byte(strings.Join(disconnected, "\n")), 0o600) // A full disk must not prevent the wait.
	}
	return append(disconnected, movedPeers...)
}

// resumeReload finishes a call of Apply that was interrupted, or timed out, after it had deleted the update.
func resumeReload(ctx context.Context, configPath, updateDirectory string) (Outcome, error) {
	path := getPendingReloadPath(updateDirectory)
	pending, err := loadPendingReload(updateDirectory)
	if err != nil {
		return "", fmt.Errorf("load %s: %w", path, err)
	}
	nodeConfig, err := config.LoadNodeConfig(configPath)
	if err != nil {
		return "", err
	}
	if pending.Node != ledger.NodeID(nodeConfig.Node) || pending.Revision != nodeConfig.Revision {
		return "", fmt.Errorf("update %s was applied and deleted, but %s is of another node or revision", updateDirectory, configPath)
	}
	pid, err := daemon.FindLockHolder(nodeConfig.DataDirectory)
	if err != nil {
		return "", err
	}
	if pid == 0 {
		return OutcomeStopped, os.Remove(path)
	}
	if pending.Before == nil {
		return OutcomeNeedsRestart, os.Remove(path)
	}
	return pending.awaitOutcome(ctx, configPath, nodeConfig.AdminSocket, updateDirectory)
}

package update

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

const pollPeriod = 20 * time.Millisecond

// Outcome says when a node uses an update that was applied.
type Outcome string

// The outcomes.
const (
	OutcomeLoaded       Outcome = "the node has loaded it and is working again"
	OutcomeStopped      Outcome = "the node is stopped, and will load it when it starts"
	OutcomeNeedsRestart Outcome = "its addresses changed, so restart the node"
)

// Apply applies and deletes the update in updateDirectory. If the node at configPath is running,
// Apply makes it load the result, and waits until it works again or ctx is done.
func Apply(ctx context.Context, configPath, updateDirectory string) (Outcome, error) {
	update, err := config.LoadNodeUpdate(updateDirectory)
	if err != nil {
		return "", err
	}
	stored, err := config.ReadNodeConfig(configPath)
	if err != nil {
		return "", err
	}
	merged, err := mergeConfig(stored, update)
	if err != nil {
		return "", fmt.Errorf("update %s: %w", updateDirectory, err)
	}
	paths, err := config.LoadNodeConfig(configPath)
	if err != nil {
		return "", err
	}
	if err := checkNewCollections(stored, update, paths.DataDirectory); err != nil {
		return "", fmt.Errorf("update %s: %w", updateDirectory, err)
	}
	if err := writeIncoming(paths.DataDirectory, updateDirectory, merged, update.NewCollections); err != nil {
		return "", err
	}
	if err := config.RewriteNodeConfig(configPath, merged); err != nil {
		return "", err
	}
	if err := removeUpdate(updateDirectory, update); err != nil {
		return "", fmt.Errorf("the update is applied, but must still be deleted, and the node sent SIGHUP: %w", err)
	}
	switch pid, err := daemon.FindLockHolder(paths.DataDirectory); {
	case err != nil || pid == 0:
		return OutcomeStopped, err
	case daemon.NeedsRestart(stored, merged):
		return OutcomeNeedsRestart, nil
	default:
		return OutcomeLoaded, reloadNode(ctx, pid, paths.AdminSocket, merged.Revision)
	}
}

func removeUpdate(directory string, update *wire.NodeUpdate) error {
	err := os.Remove(filepath.Join(directory, config.UpdateName))
	for _, id := range update.NewCollections {
		err = errors.Join(err, os.RemoveAll(config.GetUpdateGenesisPath(directory, id)))
	}
	return errors.Join(err, durable.SyncPath(directory))
}

// reloadNode waits for each collection that the node had. A new one may wait for other companies.
func reloadNode(ctx context.Context, pid int, socketPath string, revision uint64) error {
	before, err := host.FetchStatus(ctx, socketPath)
	if err := errors.Join(err, syscall.Kill(pid, syscall.SIGHUP)); err != nil {
		return fmt.Errorf("the update is applied, but the node may not have loaded it: %w", err)
	}
	heights := map[string]uint64{}
	for _, collection := range before.Collections {
		// One that has never started may be waiting for other companies already.
		if collection.Height > 0 || collection.WaitingFor == "" {
			heights[collection.Name] = collection.Height
		}
	}
	wait := "it to load the configuration; see its log"
	for ctx.Err() == nil {
		status, err := host.FetchStatus(ctx, socketPath)
		// A resharing changes the configuration, but not its revision.
		if err == nil && status.Revision >= revision && !status.LoadedAt.Equal(before.LoadedAt) {
			if wait = removeResumed(heights, status); wait == "" {
				return nil
			}
		}
		time.Sleep(pollPeriod)
	}
	return fmt.Errorf("the update is applied, but update no other node of this cluster yet: waiting for %s: %w", wait, ctx.Err())
}

// removeResumed removes the collections that are idle or past their entry of heights, and describes another's wait.
func removeResumed(heights map[string]uint64, status *host.Status) (wait string) {
	for _, collection := range status.Collections {
		if height, isAwaited := heights[collection.Name]; isAwaited && collection.WaitingFor != "" && collection.Height <= height {
			wait = collection.WaitingFor + " in collection " + collection.Name
		} else {
			delete(heights, collection.Name)
		}
	}
	return wait
}

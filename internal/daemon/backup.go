package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/backup"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// readinessTimeout bounds a backup's wait for the status of a starting or paused node.
const readinessTimeout = time.Minute

// BackupResult describes a backup that was updated.
type BackupResult struct {
	Report *wire.StoreReport
	// WrittenBytes is the part of StoreBytes that the backup lacked.
	StoreBytes, WrittenBytes int64
	// IsCurrent is set by UpdateBackup if the node was ready. Any other may lack the transactions of any period, so its backup does not count in the metrics.
	IsCurrent bool
}

// UpdateBackup brings the backup directory at outputPath up to the store of the node at configPath, which may be running.
// If an executor lacks records of a collection that the backup does not have yet, it backs up the others and returns records.ErrIncomplete.
func UpdateBackup(ctx context.Context, configPath, outputPath string) (result BackupResult, _ error) {
	c, err := loadConfiguration(configPath)
	if err != nil {
		return result, err
	}
	wasReady := c.isNodeReady(ctx)
	if result, err = c.updateBackup(ctx, outputPath); err != nil {
		return result, err
	}
	if names := c.listOmittedCollections(result.Report); len(names) > 0 {
		return result, fmt.Errorf("backup %s now has every collection except %q, since %w; repeat the command once it has them, or use another executor",
			outputPath, names, records.ErrIncomplete)
	}
	if result.IsCurrent = wasReady; !wasReady {
		return result, nil
	}
	markerPath, startedAt := c.getBackupMarkerPath(), time.Unix(0, result.Report.TimeNs)
	if err := errors.Join(durable.ReplaceFile(markerPath, nil, 0o600), os.Chtimes(markerPath, startedAt, startedAt)); err != nil {
		return result, fmt.Errorf("the backup is complete, but the node's metrics will not show it: %w", err)
	}
	return result, nil
}

func (c configuration) isNodeReady(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	status, err := host.FetchStatus(ctx, c.config.AdminSocket)
	return err == nil && status.Ready
}

func (c configuration) updateBackup(ctx context.Context, outputPath string) (result BackupResult, _ error) {
	err := c.useBackupSource(ctx, func(openStream backup.StreamOpener) error {
		directory, err := backup.OpenForUpdate(outputPath)
		if err != nil {
			return err
		}
		defer directory.Close()
		result.WrittenBytes, err = directory.Update(ctx, openStream, func(report *wire.StoreReport) error { return c.checkReplacement(directory.GetReport(), report) })
		if err != nil {
			return fmt.Errorf("update backup %s: %w", outputPath, err)
		}
		result.Report, result.StoreBytes = directory.GetReport(), directory.CountBytes()
		return nil
	})
	return result, err
}

// useBackupSource calls use with the source of the node's store, whether or not the node runs. use must close each stream.
func (c configuration) useBackupSource(ctx context.Context, use func(backup.StreamOpener) error) error {
	if ledger.NodeID(c.config.Node).Role() == ledger.RoleFilter {
		return errors.New("a filter has no store to back up")
	}
	if err := checkUser(c.config.DataDirectory); err != nil {
		return err
	}
	lock, err := findLock(c.config.DataDirectory)
	if err != nil {
		return err
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	return use(func(request io.Reader) (io.ReadCloser, error) {
		if lock.Pid != 0 && lock.Len != commandLockLength {
			return requestBackupStream(ctx, c.config.AdminSocket, request)
		}
		reader, writer := io.Pipe()
		sender.Go(func() { writer.CloseWithError(c.writeStoppedStream(writer, request)) })
		return reader, nil
	})
}

// getBackupMarkerPath returns the empty file whose modification time is that of the node's last backup, or "" for a filter.
func (c configuration) getBackupMarkerPath() string {
	if ledger.NodeID(c.config.Node).Role() == ledger.RoleFilter {
		return ""
	}
	return filepath.Clean(c.config.DataDirectory) + ".last-backup"
}

func (c configuration) writeStoppedStream(output io.Writer, request io.Reader) error {
	return c.useStoppedStore(func(store *pebblekv.Store) error {
		return c.useStoreCopy(store, nil, func(source backup.Source) error { return backup.WriteStream(output, request, source) })
	})
}

func requestBackupStream(ctx context.Context, socketPath string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://node"+backupPath, body)
	if err != nil {
		return nil, err
	}
	response, err := host.NewAdminClient(socketPath).Do(request)
	if err != nil {
		return nil, fmt.Errorf("the running node does not answer: %w", err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusNotFound {
		return nil, errors.New("the node runs an earlier version of the program; restart it with this one")
	}
	cause, _ := io.ReadAll(response.Body)
	return nil, fmt.Errorf("the node made no backup: %s", bytes.TrimSpace(cause))
}

// checkBackupTier returns kv.ErrForeignStore unless report is of a node with this one's ledger, cluster and role.
func (c configuration) checkBackupTier(report *wire.StoreReport) error {
	self, source, authorityKey := ledger.NodeID(c.config.Node), ledger.NodeID(report.GetNode()), findOwnCompany(c.config).AuthorityKey
	if source.Cluster() != self.Cluster() || source.Role() != self.Role() || !bytes.Equal(report.GetAuthorityKey(), authorityKey) {
		return fmt.Errorf("%w: it is a backup of %.80q under the authority key %.8x, and this node is %s under %.8x",
			kv.ErrForeignStore, report.GetNodeName(), report.GetAuthorityKey(), c.directory.FormatNodeName(self), authorityKey)
	}
	return nil
}

// checkReplacement keeps a store from replacing a backup that has transactions which the store lacks. earlier may be nil.
func (c configuration) checkReplacement(earlier, later *wire.StoreReport) error {
	if earlier == nil {
		return nil
	}
	if err := c.checkBackupTier(earlier); err != nil {
		return err
	}
	for _, held := range earlier.Collections {
		collection := c.directory.FindCollection(ledger.CollectionID(held.Collection))
		if collection != nil && collection.Restarts.IsLost(held.Position) {
			return fmt.Errorf("it has transactions through %s:%d that a restore has abandoned; keep it, and use a new directory", held.Name, held.Position)
		}
		if !slices.ContainsFunc(later.GetCollections(), func(reached *wire.CollectionReport) bool {
			return reached.Collection == held.Collection && reached.Position >= held.Position
		}) {
			return fmt.Errorf("it has %s:%d, which this node has not reached or cannot restore yet; repeat the command once it is ready", held.Name, held.Position)
		}
	}
	return nil
}

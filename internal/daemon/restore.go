package daemon

import (
	"archive/zip"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"pinegate.example/cordon/internal/backup"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// Restore fills the empty data directory of the stopped node at configPath from a backup of its cluster and tier. The node
// then knows that its store is old: an orderer votes, and an executor is ready, only after a recovery.
func Restore(ctx context.Context, configPath, backupPath string) error {
	c, err := loadConfiguration(configPath)
	if err != nil {
		return err
	}
	info, err := os.Stat(backupPath)
	if err != nil {
		return err
	}
	if info.IsDir() {
		err = c.restoreDirectory(ctx, backupPath)
	} else {
		err = c.restoreArchive(backupPath)
	}
	if err != nil {
		return fmt.Errorf("restore %s: %w", backupPath, err)
	}
	return nil
}

func (c configuration) restoreDirectory(ctx context.Context, path string) error {
	directory, err := backup.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := c.checkBackupTier(directory.GetReport()); err != nil {
		return err
	}
	for _, held := range directory.GetReport().Collections {
		collection := c.directory.FindCollection(ledger.CollectionID(held.Collection))
		if collection != nil && collection.Restarts.ExcludesState(held.Height, held.Position) && durable.IsAbsent(GetRestorePlanPath(c.config.DataDirectory)) {
			return fmt.Errorf("block %d of collection %q: %w; use a later backup, or an empty data directory", held.Height, held.Name, ledger.ErrAbandoned)
		}
	}
	return c.installStore(func(stagingPath string) error { return directory.ExtractFiles(ctx, stagingPath) })
}

// restoreArchive reads the ZIP file that v0.2.0 and v0.1.0 wrote. Its comment names the node.
func (c configuration) restoreArchive(path string) error {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return fmt.Errorf("it is not a complete backup: %w", err)
	}
	defer func() { _ = archive.Close() }()
	expected := fmt.Sprintf("%s of consortium %x", c.directory.FormatNodeName(ledger.NodeID(c.config.Node)), c.directory.ConsortiumID)
	if archive.Comment != expected {
		return fmt.Errorf("it is a backup of %.200q, expected %q", archive.Comment, expected)
	}
	return c.installStore(func(stagingPath string) error { return os.CopyFS(stagingPath, archive) })
}

func (c configuration) installStore(extractFiles func(stagingPath string) error) error {
	dataDirectory := c.config.DataDirectory
	lockFile, err := acquireCommandLock(dataDirectory)
	if err != nil {
		return err
	}
	defer func() { _ = lockFile.Close() }()
	if _, err := os.Lstat(dataDirectory); err == nil {
		// The store belongs on the volume that a symbolic link points to.
		if dataDirectory, err = filepath.EvalSymlinks(dataDirectory); err != nil {
			return fmt.Errorf("%s must point to an empty directory: %w", c.config.DataDirectory, err)
		}
	}
	// The store gets its name only when it is complete and has no votes.
	return fillEmptyDirectory(dataDirectory, func(stagingPath string) error {
		if err := extractFiles(stagingPath); err != nil {
			return err
		}
		return c.prepareRestoredStore(stagingPath)
	})
}

// fillEmptyDirectory atomically gives directory, which is no symbolic link, the content that write creates.
func fillEmptyDirectory(directory string, write func(stagingPath string) error) error {
	if !isRenamable(directory) {
		// That store may be from another backup or from a salvage, so this is no success.
		if !durable.IsAbsent(filepath.Join(directory, installingName)) {
			return cmp.Or(finishMountedReplacement(directory, formatInnerQuarantinePath(directory)),
				errors.New("the data directory now has the complete store of the restore or recovery that was interrupted; start the node"))
		}
		if names, err := listStoreEntries(directory); err != nil || len(names) > 0 {
			return cmp.Or(err, errors.New("the data directory must be empty; move its content aside first"))
		}
		return replaceMountedStore(directory, formatInnerQuarantinePath(directory), write)
	}
	if entries, err := os.ReadDir(directory); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, errors.New("the data directory must be empty; move it aside first"))
	}
	if err := errors.Join(os.RemoveAll(durable.GetStagingPath(directory)), discardSuccessor(directory+successorSuffix)); err != nil {
		return err
	}
	staged, err := durable.StageDirectory(directory, write)
	if err != nil {
		return err
	}
	// Unlike os.Rename, the system call replaces an empty directory, so a symbolic link never lacks its target.
	if err := syscall.Rename(staged.StagingPath, directory); err != nil {
		return fmt.Errorf("rename %s to %s: %w", staged.StagingPath, directory, err)
	}
	return durable.SyncPath(filepath.Dir(directory))
}

func (c configuration) prepareRestoredStore(directory string) error {
	store, err := pebblekv.OpenBackup(directory, selectStoreOptions(c.config))
	if err != nil {
		return err
	}
	if err := errors.Join(c.adoptPeerStore(store), c.checkStoreOwner(store)); err != nil {
		return errors.Join(err, store.Close())
	}
	if ledger.NodeID(c.config.Node).Role() == ledger.RoleOrderer {
		err = orderer.DiscardVotes(store)
	} else {
		recordStore := records.NewStore(store)
		for _, collection := range c.directory.Collections {
			err = errors.Join(err, recordStore.SetRecovering(uint64(collection.ID), true))
		}
	}
	return errors.Join(err, store.Close())
}

func selectStoreOptions(nodeConfig *wire.NodeConfig) pebblekv.Options {
	if ledger.NodeID(nodeConfig.Node).Role() == ledger.RoleExecutor {
		return pebblekv.RecordOptions()
	}
	return pebblekv.LogOptions()
}

package daemon

import (
	"archive/zip"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// describeOwner identifies the node whose store a backup holds.
func (c configuration) describeOwner() string {
	return fmt.Sprintf("%s of consortium %x", c.directory.FormatNodeName(ledger.NodeID(c.config.Node)), c.directory.ConsortiumID)
}

// Restore fills the empty data directory of the stopped node at configPath from a backup. The node
// then knows that its store is old: an orderer votes, and an executor is ready, only after a recovery.
func Restore(configPath, archivePath string) error {
	c, err := loadConfiguration(configPath)
	if err != nil {
		return err
	}
	archive, err := zip.OpenReader(archivePath)
	if err != nil {
		return fmt.Errorf("%s is not a complete backup: %w", archivePath, err)
	}
	defer func() { _ = archive.Close() }()
	if archive.Comment != c.describeOwner() {
		return fmt.Errorf("%s is a backup of %.200q, expected %q", archivePath, archive.Comment, c.describeOwner())
	}
	dataDirectory := c.config.DataDirectory
	lockFile, err := acquireLock(dataDirectory)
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
	if err := fillEmptyDirectory(dataDirectory, func(stagingPath string) error { return c.extractStore(archive, stagingPath) }); err != nil {
		return fmt.Errorf("restore %s: %w", archivePath, err)
	}
	return nil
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

func (c configuration) extractStore(archive fs.FS, directory string) error {
	if err := os.CopyFS(directory, archive); err != nil {
		return err
	}
	store, err := pebblekv.OpenBackup(directory, selectStoreOptions(c.config))
	if err != nil {
		return err
	}
	if err := c.checkStoreOwner(store); err != nil {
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

package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/migrate"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
)

const (
	quarantineInfix   = ".corrupt-"
	unconvertedPrefix = "unconverted-"
	// successorSuffix marks a complete store beside the data directory that it replaces.
	successorSuffix = "." + successorName
	// maxQuarantineCount keeps a failing disk from filling up with corrupt stores.
	maxQuarantineCount = 8
	minRepairInterval  = time.Hour
	// corruptionVariable passes the cause of a quarantine to the next process image.
	corruptionVariable = "CORDON_STORE_CORRUPTION"
)

func (d *daemon) openStore() (*pebblekv.Store, error) {
	options := selectStoreOptions(d.config)
	options.FileMemoryBytes = d.budget.storeBytes
	options.Logger, options.OnFatal = d.logger, d.handleFatalStorageError
	store, err := openCheckedStore(d.config.DataDirectory, options)
	if err == nil && ledger.NodeID(d.config.Node).Role() == ledger.RoleOrderer {
		if err := startSyncMarker(d.config.DataDirectory, store); err != nil {
			d.logger.Warn("running without a sync marker", "cause", err)
		}
	}
	return store, err
}

// convertRecords converts an executor's store of format 1. It opens the store without compactions,
// which would only rewrite entries that are about to be deleted, and stop the store at a damaged one.
func (d *daemon) convertRecords(ctx context.Context) error {
	options := pebblekv.RecordOptions()
	options.Logger, options.OnFatal, options.DisablesCompactions = d.logger, d.handleFatalStorageError, true
	store, err := pebblekv.Open(d.config.DataDirectory, options)
	if err != nil {
		return err
	}
	preserveStore := func() (string, error) {
		path := filepath.Join(d.config.DataDirectory, unconvertedPrefix+formatTime(time.Now()))
		if err := store.WriteBackup(path); err != nil {
			return "", err
		}
		return path, durable.SyncTree(path)
	}
	err = migrate.ConvertRecords(ctx, store, migrate.Options{
		Limits: records.ComputeLimits(d.budget.storeBytes), Logger: d.logger, PreserveStore: preserveStore, InstallImport: d.installImport,
	})
	return errors.Join(err, store.Close())
}

func formatTime(instant time.Time) string { return instant.UTC().Format("20060102T150405.000000Z") }

// handleFatalStorageError does not return. The store cannot be closed any more,
// so continuing after corruption takes a new process image, which keeps the
// process ID and the lock. That image quarantines the store, because this one may still create files by their paths.
func (d *daemon) handleFatalStorageError(err error) {
	if errors.Is(err, kv.ErrCorrupt) {
		err = errors.Join(err, d.restartProcess(err))
	}
	d.logger.Error("stopping", "cause", err)
	d.log.Flush()
	os.Exit(1)
}

func (d *daemon) restartProcess(corruption error) error {
	executable, err := findOwnExecutable()
	if err == nil {
		_, err = unix.FcntlInt(d.lockFile.Fd(), unix.F_SETFD, 0) // Clears close-on-exec.
	}
	if err == nil {
		d.log.Flush()
		environment := append(os.Environ(), corruptionVariable+"="+corruption.Error())
		err = syscall.Exec(executable, os.Args, environment) //nolint:gosec // The process's own arguments.
	}
	return fmt.Errorf("restart with an empty store: %w", err)
}

// finishRestart completes an interrupted replacement of the store, and quarantines one that the previous process image found corrupt.
func (d *daemon) finishRestart() error {
	if err := finishRenamedReplacement(resolveLinkTarget(d.config.DataDirectory)); err != nil {
		return err
	}
	if err := finishMountedReplacement(d.config.DataDirectory, formatInnerQuarantinePath(d.config.DataDirectory)); err != nil {
		return err
	}
	if err := removeUnfinishedStores(resolveLinkTarget(d.config.DataDirectory)); err != nil {
		return err
	}
	cause, isRestarted := os.LookupEnv(corruptionVariable)
	if !isRestarted {
		return nil
	}
	d.releaseReserves(repairReserveName, records.HistoryReserveName)
	return errors.Join(os.Unsetenv(corruptionVariable), d.quarantineStore(errors.New(cause)))
}

// removeUnfinishedStores deletes what a killed restore or repair has staged for directory. No retention would erase those records.
func removeUnfinishedStores(directory string) (err error) {
	for _, path := range []string{durable.GetStagingPath(directory), durable.GetStagingPath(filepath.Join(directory, successorName))} {
		if !durable.IsAbsent(path) {
			err = errors.Join(err, os.RemoveAll(path), durable.SyncPath(filepath.Dir(path)))
		}
	}
	return err
}

// findOwnExecutable returns a path that, on Linux, survives the deletion or upgrade of the binary.
func findOwnExecutable() (string, error) {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe", nil
	}
	return os.Executable()
}

// repairStore discards only the damaged part of the store if it can, and otherwise all of it.
// Damage that soon follows a repair is too widespread to be repaired file by file. The first damage to each
// genesis table is exempt, because a quarantine drops a damaged genesis, whose intact chunks may be the last copies.
// So is the first to each segment of bodies, because a peer's recovery reads them all, and needs this orderer's votes.
func (d *daemon) repairStore(cause error) error {
	d.releaseReserves(repairReserveName, records.HistoryReserveName)
	var discard func(kv.Store) error
	followsRepair, isExempt := time.Since(d.repairedAt) < minRepairInterval, false
	if file, found := records.FindDamagedFile(cause); found {
		discard = file.Discard
		if isExempt = file.IsGenesisTable() && !slices.Contains(d.repairedGenesisTables, file); isExempt {
			d.repairedGenesisTables = append(d.repairedGenesisTables, file)
		}
	} else if segment, found := batchlog.FindDamagedSegment(cause); found {
		discard = func(store kv.Store) error {
			d.unlinkKeptSegment(segment)
			return orderer.RepairSegment(store, d.directory, segment)
		}
		if isExempt = !slices.Contains(d.repairedSegments, segment); isExempt {
			d.repairedSegments = append(d.repairedSegments, segment)
		}
	}
	if discard == nil || followsRepair && !isExempt {
		return d.quarantineStore(cause)
	}
	// An exempt file keeps its intact parts, and a copy for each one would soon reach maxQuarantineCount.
	return d.discardOrQuarantine(cause, discard, !followsRepair)
}

// isDiskFull reports whether err says nothing about the store's content, so that a later start can repeat the step.
func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (d *daemon) discardOrQuarantine(cause error, discard func(kv.Store) error, keepsCopy bool) error {
	destination, err := d.discardFile(discard, keepsCopy)
	d.repairedAt = time.Now()
	if isDiskFull(err) {
		// A quarantine would free no space, and cost an orderer its votes.
		return fmt.Errorf("%w; free disk space for the repair, and start the node again: %w", cause, err)
	}
	if err != nil {
		return d.quarantineStore(errors.Join(cause, err))
	}
	d.logger.Error("store is corrupt; continuing without the damaged part", "cause", cause, "copied_to", destination)
	return nil
}

// discardFile first keeps a copy of the store, which consists mostly of hard links, if keepsCopy is set.
func (d *daemon) discardFile(discard func(kv.Store) error, keepsCopy bool) (destination string, err error) {
	store, err := d.openStore()
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if !keepsCopy {
		return "", discard(store)
	}
	if _, destination, err = chooseQuarantinePath(d.config.DataDirectory); err != nil {
		return "", err
	}
	if err := errors.Join(store.WriteBackup(destination), durable.SyncTree(destination)); err != nil {
		return "", errors.Join(err, os.RemoveAll(destination))
	}
	if err = discard(store); isDiskFull(err) {
		// The next start makes another copy.
		return "", errors.Join(err, os.RemoveAll(destination))
	}
	return destination, err
}

// quarantineStore replaces the data directory, which is corrupt because of cause, with an empty one.
func (d *daemon) quarantineStore(cause error) error {
	destination, err := moveDirectoryAside(d.config.DataDirectory, d.salvageFiles)
	if err != nil {
		return fmt.Errorf("%w; keep %s, which may have the last copies of records or votes, and start the node again once it can move that aside: %w",
			cause, d.config.DataDirectory, err)
	}
	d.logger.Error("store is corrupt; continuing from an empty one", "cause", cause, "moved_to", destination)
	return nil
}

// chooseQuarantinePath returns the data directory without symbolic links, and an unused name beside it, or in a mount point.
func chooseQuarantinePath(dataDirectory string) (directory, destination string, err error) {
	if directory, err = filepath.EvalSymlinks(dataDirectory); err != nil {
		return "", "", err
	}
	prefix := directory + quarantineInfix
	if !isRenamable(directory) {
		prefix = filepath.Join(directory, innerQuarantinePrefix)
	}
	siblings, err := os.ReadDir(filepath.Dir(prefix))
	if err != nil {
		return "", "", err
	}
	quarantineCount := 0
	for _, sibling := range siblings {
		if strings.HasPrefix(sibling.Name(), filepath.Base(prefix)) {
			quarantineCount++
		}
	}
	if quarantineCount >= maxQuarantineCount {
		return "", "", fmt.Errorf("%d corrupt stores %s* exist already", quarantineCount, prefix)
	}
	return directory, prefix + formatTime(time.Now()), nil
}

// salvageFiles creates a store in path, with what the node's peers may need from the corrupt one.
func (d *daemon) salvageFiles(path string) error {
	if ledger.NodeID(d.config.Node).Role() != ledger.RoleExecutor {
		return errors.Join(d.salvageVotes(path), d.adoptSegments(path))
	}
	store, err := pebblekv.Open(path, pebblekv.RecordOptions())
	if err != nil {
		return err
	}
	recordStore, source := records.NewStore(store), files.NewDiskDirectory(d.config.DataDirectory)
	for _, collection := range d.directory.Collections {
		err = errors.Join(err, recordStore.Salvage(source, uint64(collection.ID), func(root records.GenesisRoot) bool {
			return d.isGenesisRoot(collection, root)
		}))
	}
	return errors.Join(err, store.Close())
}

// moveDirectoryAside replaces dataDirectory with one that prepareSuccessor has filled, and returns the new path of the old one.
func moveDirectoryAside(dataDirectory string, prepareSuccessor func(path string) error) (string, error) {
	directory, destination, err := chooseQuarantinePath(dataDirectory)
	if err != nil {
		return "", err
	}
	if !isRenamable(directory) {
		return destination, replaceMountedStore(directory, destination, prepareSuccessor)
	}
	if err := os.RemoveAll(durable.GetStagingPath(directory)); err != nil {
		return "", err
	}
	successor := directory + successorSuffix
	if err := durable.ReplaceDirectory(successor, prepareSuccessor); err != nil {
		return "", err
	}
	if err := os.Rename(directory, destination); err != nil {
		return "", errors.Join(err, discardSuccessor(successor))
	}
	// Without the sync, a power loss could bring the old store back after votes from the new one.
	return destination, renameAndSync(successor, directory)
}

// finishRenamedReplacement installs the successor that an interrupted moveDirectoryAside left. If directory exists,
// it discards the successor instead, whose votes become stale once the node runs.
func finishRenamedReplacement(directory string) error {
	successor := directory + successorSuffix
	if durable.IsAbsent(directory) && !durable.IsAbsent(successor) {
		return renameAndSync(successor, directory)
	}
	return discardSuccessor(successor)
}

// discardSuccessor deletes successor and its staging directory, whose hard links keep deleted segments allocated.
// It renames successor first, so that an interrupted deletion leaves no incomplete store under that name.
func discardSuccessor(successor string) error {
	stagingPath := durable.GetStagingPath(successor)
	if !durable.IsAbsent(successor) {
		if err := errors.Join(os.RemoveAll(stagingPath), renameAndSync(successor, stagingPath)); err != nil {
			return err
		}
	}
	// On a read-only file system, as around a mount point, os.RemoveAll fails even for an absent path.
	if durable.IsAbsent(stagingPath) {
		return nil
	}
	return os.RemoveAll(stagingPath)
}

func renameAndSync(source, destination string) error {
	return errors.Join(os.Rename(source, destination), durable.SyncPath(filepath.Dir(destination)))
}

// resolveLinkTarget follows path while it is a symbolic link. Unlike filepath.EvalSymlinks, it accepts an absent target.
func resolveLinkTarget(path string) string {
	const maxLinkCount = 40
	for range maxLinkCount {
		// filepath.Dir and Join would remove a ".." that follows a link.
		parent, name := filepath.Split(strings.TrimRight(path, "/"))
		parent, err := filepath.EvalSymlinks(parent + ".")
		if err != nil {
			break
		}
		path = filepath.Join(parent, name)
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if path = target; !filepath.IsAbs(target) {
			path = parent + "/" + target
		}
	}
	return path
}

package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pinegate.example/cordon/internal/storage/durable"
)

// A data directory that is a mount point cannot be renamed, and has no hard links to its siblings. Its store is
// therefore replaced entry by entry, in steps that the next start finishes after a crash.
const (
	// successorName is a complete store, while the entries of the old one move to a quarantine.
	successorName = "successor"
	// installingName is that store, while its entries move into the data directory.
	installingName = "successor.installing"
	// innerQuarantinePrefix starts the name of a corrupt store inside the data directory.
	innerQuarantinePrefix = "store" + quarantineInfix
)

// isMountPoint relies on rename comparing the mounts before it looks up the source. Unlike a comparison
// of device numbers, that also detects a bind mount.
var isMountPoint = func(directory string) bool {
	const absentName = ".cordon-absent"
	return errors.Is(os.Rename(filepath.Join(directory, absentName), filepath.Join(filepath.Dir(directory), absentName)), syscall.EXDEV)
}

// isRenamable is false for a mount point, and for a directory whose parent is not writable, which is treated like one.
func isRenamable(directory string) bool {
	return !isMountPoint(directory) && unix.Access(filepath.Dir(directory), unix.W_OK) == nil
}

// listStoreEntries returns the names in directory that belong to its current store.
func listStoreEntries(directory string) (names []string, err error) {
	entries, err := os.ReadDir(directory)
	otherNames := []string{"lost+found", successorName, durable.GetStagingPath(successorName)}
	for _, entry := range entries {
		if name := entry.Name(); !slices.Contains(otherNames, name) && !strings.HasPrefix(name, innerQuarantinePrefix) {
			names = append(names, name)
		}
	}
	return names, err
}

func moveStoreEntries(source, destination string) error {
	names, err := listStoreEntries(source)
	for index := 0; err == nil && index < len(names); index++ {
		err = errors.Join(os.MkdirAll(destination, 0o700), os.Rename(filepath.Join(source, names[index]), filepath.Join(destination, names[index])))
	}
	if err != nil || len(names) == 0 {
		return err
	}
	return errors.Join(durable.SyncPath(destination), durable.SyncPath(source))
}

// replaceMountedStore replaces the store in directory with the one that write creates, and moves any old one to quarantinePath.
func replaceMountedStore(directory, quarantinePath string, write func(path string) error) error {
	if err := durable.ReplaceDirectory(filepath.Join(directory, successorName), write); err != nil {
		return err
	}
	return finishMountedReplacement(directory, quarantinePath)
}

// finishMountedReplacement does nothing unless directory has a complete successor.
func finishMountedReplacement(directory, quarantinePath string) error {
	successor, installing := filepath.Join(directory, successorName), filepath.Join(directory, installingName)
	if !durable.IsAbsent(successor) {
		if err := moveStoreEntries(directory, quarantinePath); err != nil {
			return err
		}
		if err := errors.Join(os.Rename(successor, installing), durable.SyncPath(directory)); err != nil {
			return err
		}
	}
	if durable.IsAbsent(installing) {
		return nil
	}
	if err := moveStoreEntries(installing, directory); err != nil {
		return err
	}
	return errors.Join(os.Remove(installing), durable.SyncPath(directory))
}

func formatInnerQuarantinePath(directory string) string {
	return filepath.Join(directory, innerQuarantinePrefix+formatTime(time.Now()))
}

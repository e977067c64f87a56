package daemon

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/records"
)

var measureFreeBytes = func(path string) (uint64, error) {
	return files.NewDiskDirectory(path).MeasureFreeBytes()
}

// listEntries omits what it cannot read.
func listEntries(directory string) (infos []fs.FileInfo) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			infos = append(infos, info)
		}
	}
	return infos
}

// shrinkKeptStores makes room for the history that an executor fetches after a repair. It runs before each start of the node.
func (d *daemon) shrinkKeptStores() {
	directory, err := filepath.EvalSymlinks(d.config.DataDirectory)
	salvage := slices.DeleteFunc(listEntries(directory), func(info fs.FileInfo) bool { return !records.IsSalvagedSegment(info.Name()) })
	if err != nil || len(salvage) == 0 {
		return
	}
	for _, prefix := range []string{directory + quarantineInfix, filepath.Join(directory, innerQuarantinePrefix)} {
		for _, info := range listEntries(filepath.Dir(prefix)) {
			if path := filepath.Join(filepath.Dir(prefix), info.Name()); strings.HasPrefix(path, prefix) {
				d.shrinkKeptStore(path, salvage)
			}
		}
	}
}

// shrinkKeptStore acts if the corrupt store at path has hard links to salvage, and the free space is below twice its size.
// It then deletes those links, which would keep a fetched segment allocated, and the index.
func (d *daemon) shrinkKeptStore(path string, salvage []fs.FileInfo) {
	isSalvaged := func(info fs.FileInfo) bool {
		return slices.ContainsFunc(salvage, func(segment fs.FileInfo) bool { return os.SameFile(info, segment) })
	}
	infos, storeBytes := listEntries(path), uint64(0)
	for _, info := range infos {
		storeBytes += uint64(info.Size())
	}
	freeBytes, err := measureFreeBytes(path)
	if err != nil || freeBytes >= 2*storeBytes || !slices.ContainsFunc(infos, isSalvaged) {
		return
	}
	// The links are deleted last, so that the next start repeats an interrupted call.
	for _, isSelected := range []func(fs.FileInfo) bool{func(info fs.FileInfo) bool { return records.IsIndexTable(info.Name()) }, isSalvaged} {
		for _, info := range infos {
			if isSelected(info) {
				err = errors.Join(err, os.Remove(filepath.Join(path, info.Name())))
			}
		}
	}
	if err != nil {
		d.logger.Error("freeing the space of a corrupt store failed", "path", path, "cause", err)
		return
	}
	d.logger.Warn("deleted the index and the salvaged segments of a corrupt store", "path", path, "free_bytes", freeBytes)
}

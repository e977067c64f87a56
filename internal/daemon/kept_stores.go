package daemon

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/votelog"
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

func sumSizes(infos []fs.FileInfo) (byteCount uint64) {
	for _, info := range infos {
		byteCount += uint64(info.Size())
	}
	return byteCount
}

// adoptSegments lets an orderer's new store in path share the corrupt one's segments, unless the free space exceeds
// measureLargestStore by a quarter and the write-ahead logs. They may hold the last copy of a batch, so they cannot be deleted.
func (d *daemon) adoptSegments(path string) error {
	freeBytes, err := measureFreeBytes(d.config.DataDirectory)
	lacksSpace := err == nil && freeBytes < measureLargestStore(d.config.DataDirectory)*5/4+maxWriteAheadBytes
	if !lacksSpace || d.directory.OrdererFaults == 0 {
		return nil
	}
	options := pebblekv.LogOptions()
	options.Logger = d.logger
	store, err := pebblekv.Open(path, options)
	if err != nil {
		return err
	}
	d.logger.Warn("reading the corrupt store's segments, to reuse their space", "free_bytes", freeBytes)
	return errors.Join(votelog.AdoptSegments(store, files.NewDiskDirectory(d.config.DataDirectory)), store.Close())
}

// shrinkKeptStores makes room for the history and the index that an executor writes after a repair. It runs before each start of the node.
func (d *daemon) shrinkKeptStores() {
	directory, err := filepath.EvalSymlinks(d.config.DataDirectory)
	salvage := slices.DeleteFunc(listEntries(directory), func(info fs.FileInfo) bool { return !records.IsSalvagedSegment(info.Name()) })
	if err != nil {
		return
	}
	for _, path := range listKeptStores(directory) {
		d.shrinkKeptStore(path, salvage)
	}
}

// measureLargestStore includes the kept stores, because the current one may have only a part of the log yet.
func measureLargestStore(dataDirectory string) uint64 {
	byteCount := sumSizes(listEntries(dataDirectory))
	for _, path := range listKeptStores(resolveLinkTarget(dataDirectory)) {
		byteCount = max(byteCount, sumSizes(listEntries(path)))
	}
	return byteCount
}

// listKeptStores returns the corrupt stores of directory, which is no symbolic link.
func listKeptStores(directory string) []string {
	return append(listPathsWithPrefix(directory+quarantineInfix), listPathsWithPrefix(filepath.Join(directory, innerQuarantinePrefix))...)
}

func listPathsWithPrefix(prefix string) (paths []string) {
	parent, namePrefix := filepath.Split(prefix)
	for _, info := range listEntries(parent + ".") {
		if strings.HasPrefix(info.Name(), namePrefix) {
			paths = append(paths, parent+info.Name())
		}
	}
	return paths
}

// listEarlierStores returns the corrupt and the unconverted stores. The node creates none while its machine runs.
func listEarlierStores(dataDirectory string) []string {
	directory := resolveLinkTarget(dataDirectory)
	paths := append(listKeptStores(directory), listPathsWithPrefix(filepath.Join(directory, unconvertedPrefix))...)
	// A link may replace a directory that had corrupt stores beside it.
	link := strings.TrimRight(dataDirectory, "/")
	if _, err := os.Readlink(link); err == nil {
		return append(listPathsWithPrefix(link+quarantineInfix), paths...)
	}
	return paths
}

// withholdErasures reports no erasure while one of earlierStores exists. Only the operator may delete that, since it can have the last copy of a block.
func withholdErasures(status *node.Status, earlierStores []string) {
	paths := slices.DeleteFunc(slices.Clone(earlierStores), durable.IsAbsent)
	for index := range status.Collections {
		if collection := &status.Collections[index]; collection.ErasedPosition > 0 && len(paths) > 0 {
			collection.ErasedPosition, collection.KeptStores = 0, paths
		}
	}
}

// shrinkKeptStore acts if the free space is below twice the size of the corrupt store at path. It then deletes that store's
// hard links to salvage, which would keep a fetched segment allocated, and its index, which the value log can restore.
func (d *daemon) shrinkKeptStore(path string, salvage []fs.FileInfo) {
	isSalvaged := func(info fs.FileInfo) bool {
		return slices.ContainsFunc(salvage, func(segment fs.FileInfo) bool { return os.SameFile(info, segment) })
	}
	isIndex := func(info fs.FileInfo) bool { return records.IsIndexTable(info.Name()) }
	infos := listEntries(path)
	freeBytes, err := measureFreeBytes(path)
	if err != nil || freeBytes >= 2*sumSizes(infos) || !slices.ContainsFunc(infos, isSalvaged) && !slices.ContainsFunc(infos, isIndex) {
		return
	}
	// The links are deleted last, so that the next start repeats an interrupted call.
	for _, isSelected := range []func(fs.FileInfo) bool{isIndex, isSalvaged} {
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

// unlinkKeptSegment precedes the rewrite of a damaged segment. If the free space is below twice the size of the store, it deletes
// the links to that file in the copies that earlier repairs have kept. Each repaired segment would otherwise take its space twice.
// The rewrite keeps every intact body that those copies name. A quarantined store may name others, and keeps its link.
func (d *daemon) unlinkKeptSegment(segment uint32) {
	directory := resolveLinkTarget(d.config.DataDirectory)
	infos := listEntries(directory)
	index := slices.IndexFunc(infos, func(info fs.FileInfo) bool {
		name, _ := files.ParseDiskName(info.Name())
		number, isSegment := batchlog.ParseSegmentName(name)
		return isSegment && number == segment
	})
	freeBytes, err := measureFreeBytes(directory)
	if index < 0 || err != nil || freeBytes >= 2*sumSizes(infos) {
		return
	}
	for _, keptPath := range listKeptStores(directory) {
		path := filepath.Join(keptPath, infos[index].Name())
		if kept, err := os.Stat(path); err == nil && os.SameFile(kept, infos[index]) && pebblekv.IsBackup(keptPath) {
			d.logger.Warn("deleting the kept copy of a damaged segment", "path", path, "free_bytes", freeBytes)
			_ = os.Remove(path) // The rewrite reports a lack of space.
		}
	}
}

package records

import (
	"errors"
	"math"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// A repair that discards an installed base keeps its files as salvage, until the collection is complete again.

// salvageSnapshotFiles adds the collection's files of kind in source to its salvage in destination.
// A damaged one does not replace earlier salvage.
func salvageSnapshotFiles(destination, source files.Directory, collection uint64, kind string) error {
	series := newFileSeries(kindSalvagedSnapshot, collection)
	names, sourceError := source.List(string(newFileSeries(kind, collection)))
	salvagedNames, err := destination.List(string(series))
	err = errors.Join(sourceError, err)
	for index := 0; err == nil && index < len(names); index++ {
		file, _ := parseFileName(names[index])
		if name := series.formatName(file.number); !slices.Contains(salvagedNames, name) || isIntactTable(source, names[index]) {
			err = ignoreCorruption(files.Import(destination, name, source, names[index]))
		}
	}
	return err
}

func isIntactTable(directory files.Directory, name string) bool {
	file, err := directory.Open(name)
	return err == nil && cutFile(file, math.MaxUint64, 0, kv.Entry{}, func(int, []byte, *kv.Entry) bool { return true }) == nil
}

// HasSalvagedSnapshot reports whether an open collection has files of a snapshot that a repair has discarded. It does not block.
func (s *Store) HasSalvagedSnapshot(collection uint64) bool {
	return s.findCollection(collection).hasSalvagedSnapshot.Load()
}

// IsGenesisReplaced reports whether an open collection has a salvaged snapshot, and no copy of the genesis table with chunkIndex.
// That is what a repair leaves of a store with a base.
func (s *Store) IsGenesisReplaced(collection uint64, chunkIndex int) (bool, error) {
	if !s.HasSalvagedSnapshot(collection) {
		return false, nil
	}
	file, err := openTableCopy(s.backend.GetFiles(), collection, chunkIndex)
	if file == nil {
		return err == nil, err
	}
	return false, file.Close()
}

// DropSalvagedSnapshots deletes the files for which HasSalvagedSnapshot holds. The collection must have synced its genesis or
// its base, and every later block through a stable checkpoint.
func (s *Store) DropSalvagedSnapshots(collection uint64) error {
	c := s.findCollection(collection)
	kept := &c.keptSnapshots
	kept.mutex.Lock()
	defer kept.mutex.Unlock()
	for ; len(kept.salvagedNames) > 0; kept.salvagedNames = kept.salvagedNames[1:] {
		if err := c.directory.Remove(kept.salvagedNames[0]); err != nil {
			return err
		}
	}
	if c.hasSalvagedSnapshot.Swap(false) {
		c.noteDroppedSalvage()
	}
	return nil
}

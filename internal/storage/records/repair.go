package records

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// DamagedFile is a file whose loss costs only a part of one collection.
type DamagedFile struct {
	kind               string
	collection, number uint64
}

// FindDamagedFile returns the file that cause reports as corrupt, if Discard can remove it.
func FindDamagedFile(cause error) (file DamagedFile, found bool) {
	corruption, found := errors.AsType[*files.CorruptionError](cause)
	if !found {
		return file, false
	}
	file, found = parseFileName(corruption.FileName)
	return file, found && slices.Contains([]string{kindGenesis, kindChunks, kindIndex, kindValues, kindSnapshot}, file.kind)
}

// IsGenesisTable reports whether the file holds imported records, which no log can restore.
func (f DamagedFile) IsGenesisTable() bool { return f.kind == kindGenesis }

func parseFileName(name string) (file DamagedFile, isValid bool) {
	parts := strings.Split(name, "-")
	if len(parts) != 3 {
		return file, false
	}
	collection, collectionError := strconv.ParseUint(parts[1], 16, 64)
	number, numberError := strconv.ParseUint(parts[2], 16, 62)
	return DamagedFile{parts[0], collection, number}, collectionError == nil && numberError == nil
}

// Discard makes backend independent of the file, while no Store uses backend. The next Store builds a
// discarded index again from the value log. After the loss of any other file, the collection is that of an
// old disk, and recovers the rest from its peers. It keeps the discarded files as salvage until then.
//
// The kv.Store changes first and atomically, so a crash leaves at worst the same damage to be found again.
func (f DamagedFile) Discard(backend kv.Store) error {
	if f.kind == kindSnapshot && f.number&chunkListTableIndex == chunkListTableIndex {
		// The list follows from the tables.
		return backend.GetFiles().Remove(newFileSeries(f.kind, f.collection).formatName(f.number))
	}
	var batch kv.Batch
	if f.kind != kindIndex {
		batch.Set(buildMetadataKey(metadataRecovering, f.collection), 0, nil)
	}
	store := NewStore(backend)
	switch f.kind {
	case kindGenesis:
		firstChunk := int(f.number) * chunksPerTable
		if err := store.salvageGenesisTable(f.collection, firstChunk, &batch); err != nil {
			return err
		}
		batch.Delete(buildMetadataKey(metadataGenesisRoot, f.collection), 0)
		batch.DeleteRange(buildChunkBoundsKey(f.collection, firstChunk), buildChunkBoundsKey(f.collection, firstChunk+chunksPerTable))
	case kindChunks:
		if err := store.rewriteChunkFiles(f.collection); err != nil {
			return err
		}
	case kindIndex:
		batch.Delete(buildMetadataKey(metadataManifest, f.collection), 0)
	default:
		return f.discardLogEnd(store, &batch)
	}
	return store.commitMetadata(&batch)
}

// discardLogEnd commits batch, and removes the segments from a damaged one on, or from the installation of a damaged
// snapshot on. A log must not keep a progress record past a snapshot while it loses the history before that snapshot,
// so a removal that reaches fetched history continues to the snapshot's installation.
func (f DamagedFile) discardLogEnd(store *Store, batch *kv.Batch) error {
	history, err := store.loadHistoryState(f.collection)
	if err != nil {
		return err
	}
	for _, kind := range [...]byte{metadataSnapshot, metadataSnapshotChunk, metadataSnapshotTable} {
		prefix := buildMetadataKey(kind, f.collection)
		batch.DeleteRange(prefix, kv.GetPrefixEnd(prefix))
	}
	if base := findBase(history); f.kind == kindSnapshot && (history.Gap == nil || base != nil && base.Height != f.number>>snapshotTableBits) {
		return store.commitMetadata(batch)
	}
	directory, series := store.backend.GetFiles(), newFileSeries(kindValues, f.collection)
	names, err := directory.List(string(series))
	if err != nil {
		return err
	}
	if f.kind == kindSnapshot && findBase(history) != nil {
		if err := salvageSnapshotFiles(directory, directory, f.collection, kindSnapshot); err != nil {
			return err
		}
		// The base has replaced the tables of the genesis.
		prefix := buildMetadataKey(metadataChunkBounds, f.collection)
		batch.DeleteRange(prefix, kv.GetPrefixEnd(prefix))
		batch.Delete(buildMetadataKey(metadataGenesisRoot, f.collection), 0)
	}
	// Every earlier segment was synced before the one at logEnd was created.
	logEnd := f.selectLogEnd(history, names)
	batch.Delete(buildMetadataKey(metadataManifest, f.collection), 0)
	batch.Set(buildMetadataKey(metadataSyncedEnd, f.collection), 0, encodeNumber(logEnd))
	names = slices.DeleteFunc(names, func(name string) bool { return name < series.formatName(logEnd) })
	if err := salvageSegments(directory, directory, f.collection, names); err != nil {
		return err
	}
	err = store.commitMetadata(batch)
	for index := len(names) - 1; err == nil && index >= 0; index-- {
		err = directory.Remove(names[index])
	}
	if err == nil && logEnd > 0 && logEnd == uint64(history.LogStart) {
		err = createEmptySegment(directory, series.formatName(logEnd))
	}
	if err != nil {
		return err
	}
	// Until this write, a start finds that the log is shorter than the history requires.
	return store.setMetadata(buildMetadataKey(metadataHistory, f.collection), wire.Encode(history))
}

func createEmptySegment(directory files.Directory, name string) error {
	file, err := directory.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// selectLogEnd returns the start of the first segment to remove, and takes the undone installations out of history.
func (f DamagedFile) selectLogEnd(history *wire.HistoryState, segmentNames []string) uint64 {
	if findBase(history) != nil && f.kind == kindSnapshot {
		history.Reset() // No block is of any use without the base.
		return 0
	}
	logEnd := max(f.number, uint64(history.LogStart))
	for _, written := range slices.Backward(history.LogRanges) {
		if isDamaged := f.kind == kindSnapshot && history.Gap != nil; !isDamaged && uint64(written.End) <= logEnd {
			break
		}
		history.Gap, history.LogRanges, logEnd = nil, history.LogRanges[:len(history.LogRanges)-1], 0
		for _, name := range segmentNames {
			segment, _ := parseFileName(name)
			if segment.number <= uint64(written.Start) && (f.kind == kindSnapshot || segment.number <= f.number) {
				logEnd = segment.number
			}
		}
	}
	return logEnd
}

// DiscardBlocks returns a collection to its genesis, while no Store uses backend.
func DiscardBlocks(backend kv.Store, collection uint64) error {
	return discardBlocks(backend, collection, true)
}

// DiscardUnverifiedBlocks is DiscardBlocks for blocks whose state digest may be wrong, so that no replay is compared with it.
func DiscardUnverifiedBlocks(backend kv.Store, collection uint64) error {
	return discardBlocks(backend, collection, false)
}

func discardBlocks(backend kv.Store, collection uint64, keepsDigest bool) error {
	if err := NewStore(backend).saveReplayTarget(collection, keepsDigest); err != nil {
		return err
	}
	return DamagedFile{kind: kindValues, collection: collection}.Discard(backend)
}

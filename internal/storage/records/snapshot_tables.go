package records

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/storage/table"
)

// The tables of an installed base are the only copy of its records, and the store may no longer be able to compute it.
// It therefore also serves a snapshot from the installed tables, or from those that a repair has kept as salvage.
// That needs nothing from the kv.Store: the chunks follow from the entries, and a file beside the tables has their hashes.

// chunkListTableIndex is the table index in the name of the file that has the chunk list as its only frame.
const chunkListTableIndex = 1<<snapshotTableBits - 1

func formatSnapshotFileName(kind string, collection, height uint64, tableIndex int) string {
	return newFileSeries(kind, collection).formatName(height<<snapshotTableBits | uint64(tableIndex))
}

// keptSnapshots caches what has been read from the tables of a collection's snapshots.
type keptSnapshots struct {
	mutex sync.Mutex
	// salvagedNames lists the files of kindSalvagedSnapshot.
	salvagedNames []string
	byHeight      map[uint64]*keptSnapshot
}

// keptSnapshot reads the chunks of one snapshot from its tables.
type keptSnapshot struct {
	collection        *collection
	height, chunkCost uint64
	// list lacks the hashes of the later tables unless isListComplete.
	list           ChunkList
	isListComplete bool
	// chunkStarts has the key and position of the first entry of some chunks, by index.
	chunkStarts map[int]kv.Entry
}

// cutChunks visits the chunks of one table from chunkIndex on, which begins at start, until visit returns false.
// visit owns each chunk. next is the first entry of the following one, or nil, and is valid during visit.
func cutChunks(t *table.Table, chunkCost uint64, chunkIndex int, start kv.Entry, visit func(index int, chunk []byte, next *kv.Entry) bool) error {
	iterator := &snapshotIterator{}
	iterator.Reset(table.Run{t})
	for stored := iterator.Seek(start.Key, cmp.Or(start.Version, kv.LatestVersion)); stored != nil; chunkIndex++ {
		var encoder snapshot.ChunkEncoder
		for ; stored != nil && !encoder.IsFull(chunkCost, chunkIndex); stored = iterator.Next() {
			data, exists, err := decodeInlineReference(stored.Value)
			if err != nil || len(stored.Key) == 0 {
				return errInvalidReference
			}
			encoder.AddEntry(&snapshot.Entry{Key: stored.Key, Data: data, Position: stored.Version, IsDeleted: !exists, OmittedCount: iterator.omittedCount})
		}
		// Damage that follows a complete chunk must not fail it.
		if iterator.GetError() != nil && !encoder.IsFull(chunkCost, chunkIndex) {
			break
		}
		if !visit(chunkIndex, encoder.Chunk, stored) {
			return nil
		}
	}
	return iterator.GetError()
}

// cutFile is cutChunks for a table that is not open.
func cutFile(file files.File, chunkCost uint64, chunkIndex int, start kv.Entry, visit func(int, []byte, *kv.Entry) bool) error {
	t, err := table.Open(file, table.NewCache(0))
	if err == nil {
		err = cutChunks(t, chunkCost, chunkIndex, start, visit)
	}
	return errors.Join(err, file.Close())
}

// getInstalledTables returns the tables of the snapshot at height, if that is the installed one.
func (c *collection) getInstalledTables(height uint64) (tables table.Run, isInstalled bool) {
	current := c.view.Load()
	return current.snapshotTables, current.history.GetGap() != nil && current.history.Gap.Snapshot.GetHeight() == height
}

// openSnapshotFile opens a file of the installed snapshot or of a salvaged one.
func (c *collection) openSnapshotFile(height uint64, tableIndex int) (files.File, error) {
	kind := kindSalvagedSnapshot
	if _, isInstalled := c.getInstalledTables(height); isInstalled {
		kind = kindSnapshot
	}
	return c.directory.Open(formatSnapshotFileName(kind, c.id, height, tableIndex))
}

// cutTable is cutChunks for the table with chunkIndex. The error is ErrNoSnapshot for damaged or missing salvage.
func (k *keptSnapshot) cutTable(chunkIndex int, visit func(int, []byte, *kv.Entry) bool) error {
	c, tableIndex := k.collection, chunkIndex/chunksPerTable
	for chunkIndex%chunksPerTable != 0 && k.chunkStarts[chunkIndex].Key == nil {
		chunkIndex--
	}
	if tables, isInstalled := c.getInstalledTables(k.height); isInstalled && tableIndex < len(tables) {
		return cutChunks(tables[tableIndex], k.chunkCost, chunkIndex, k.chunkStarts[chunkIndex], visit)
	}
	file, err := c.openSnapshotFile(k.height, tableIndex)
	if err == nil {
		err = cutFile(file, k.chunkCost, chunkIndex, k.chunkStarts[chunkIndex], visit)
	}
	if errors.Is(err, kv.ErrCorrupt) {
		return ErrNoSnapshot
	}
	return err
}

// hasTable reports whether the table with tableIndex exists.
func (k *keptSnapshot) hasTable(tableIndex int) bool {
	c := k.collection
	if tables, isInstalled := c.getInstalledTables(k.height); isInstalled {
		return tableIndex < len(tables)
	}
	return slices.Contains(c.keptSnapshots.salvagedNames, formatSnapshotFileName(kindSalvagedSnapshot, c.id, k.height, tableIndex))
}

// completeList reads the list's file. If that is damaged, or an earlier release has written none, it hashes one more table.
func (k *keptSnapshot) completeList() error {
	if k.isListComplete {
		return nil
	}
	if len(k.list) == 0 {
		payloads, err := readFrames(k.collection.openSnapshotFile(k.height, chunkListTableIndex))
		if err != nil {
			return err
		}
		if k.isListComplete = len(payloads) == 1; k.isListComplete {
			k.list = payloads[0]
			return nil
		}
	}
	list, tableIndex := slices.Clip(k.list), countTables(k.list)
	err := k.cutTable(tableIndex*chunksPerTable, func(_ int, chunk []byte, _ *kv.Entry) bool {
		list = appendChunkHash(list, chunk)
		return true
	})
	if err != nil {
		return err
	}
	if k.list, k.isListComplete = list, !k.hasTable(tableIndex+1) || list.GetChunkCount() != (tableIndex+1)*chunksPerTable; k.isListComplete {
		return nil
	}
	return ErrSalvageUnscanned
}

// visitKeptSnapshot calls visit once the snapshot at height has its chunk list.
func (s *Store) visitKeptSnapshot(collection, height, chunkCost uint64, visit func(*keptSnapshot) error) error {
	c, err := s.getCollection(collection)
	if err != nil {
		return err
	}
	kept := &c.keptSnapshots
	kept.mutex.Lock()
	defer kept.mutex.Unlock()
	if kept.byHeight[height] == nil {
		kept.byHeight[height] = &keptSnapshot{collection: c, height: height, chunkCost: chunkCost, chunkStarts: map[int]kv.Entry{}}
	}
	maps.DeleteFunc(kept.byHeight, func(_ uint64, k *keptSnapshot) bool { return !k.hasTable(0) && !k.hasTable(chunkListTableIndex) })
	k := kept.byHeight[height]
	if k == nil {
		return ErrNoSnapshot
	}
	if err := k.completeList(); err != nil {
		return err
	}
	return visit(k)
}

// ReadKeptChunkList returns the unverified chunk list of the installed or a salvaged snapshot at height, whose
// wire.Snapshot.ChunkCost is chunkCost. The error may be ErrNoSnapshot or ErrSalvageUnscanned.
func (s *Store) ReadKeptChunkList(collection, height, chunkCost uint64) (list ChunkList, err error) {
	err = s.visitKeptSnapshot(collection, height, chunkCost, func(k *keptSnapshot) error {
		list = slices.Clone(k.list)
		return nil
	})
	return list, err
}

// ReadKeptChunk is ReadKeptChunkList for one chunk of that list.
func (s *Store) ReadKeptChunk(collection, height, chunkCost uint64, chunkIndex int) (chunk []byte, err error) {
	err = s.visitKeptSnapshot(collection, height, chunkCost, func(k *keptSnapshot) error {
		if chunkIndex < 0 || chunkIndex >= k.list.GetChunkCount() {
			return ErrNoSnapshot
		}
		err := k.cutTable(chunkIndex, func(index int, cut []byte, next *kv.Entry) bool {
			if chunk = cut; next != nil {
				k.chunkStarts[index+1] = kv.Entry{Key: bytes.Clone(next.Key), Version: next.Version}
			}
			return index < chunkIndex
		})
		if err == nil && !k.list.hasChunkHash(chunkIndex, chunk) {
			return ErrNoSnapshot
		}
		return err
	})
	return chunk, err
}

// ReadSnapshotTablePage is ReadTablePage for the installed or a salvaged snapshot at height.
func (s *Store) ReadSnapshotTablePage(collection, height uint64, chunkIndex, pageIndex int) ([]byte, error) {
	c, err := s.getCollection(collection)
	if err != nil {
		return nil, err
	}
	return c.readSnapshotTableCopy(height, chunkIndex, int64(pageIndex)*TablePageBytes, TablePageBytes)
}

func (c *collection) readSnapshotTableCopy(height uint64, chunkIndex int, offset, maxBytes int64) ([]byte, error) {
	file, err := c.openSnapshotFile(height, chunkIndex/chunksPerTable)
	if err != nil {
		return nil, ignoreCorruption(err)
	}
	return readDamagedCopy(file, offset, maxBytes)
}

// CombineTableCopies is Store.CombineTableCopies for the table of the receiver's snapshot with chunkIndex.
func (r *SnapshotReceiver) CombineTableCopies(chunkIndex int, copies [][]byte, faultBound int) (chunksByIndex map[int][]byte, _ error) {
	ownCopy, err := r.collection.readSnapshotTableCopy(r.snapshot.Height, chunkIndex, 0, MaxTableBytes)
	if err != nil {
		return nil, err
	}
	firstChunk := chunkIndex - chunkIndex%chunksPerTable
	chunkCount := min(chunksPerTable, r.list.GetChunkCount()-firstChunk)
	visitSubsets(nil, append(slices.Clip(copies), ownCopy), faultBound, func(subset [][]byte) bool {
		chunks := map[int][]byte{}
		file, _ := newMemorySource(kindSnapshot, combineFrames(subset)).Open(kindSnapshot)
		// The count of the verified chunks shows any failure.
		_ = cutFile(file, r.snapshot.ChunkCost, firstChunk, kv.Entry{}, func(index int, chunk []byte, _ *kv.Entry) bool {
			isListed := r.list.hasChunkHash(index, chunk)
			if isListed {
				chunks[index] = chunk
			}
			return isListed && len(chunks) < chunkCount
		})
		if len(chunks) == chunkCount {
			chunksByIndex = chunks
		}
		return chunksByIndex == nil
	})
	return chunksByIndex, nil
}

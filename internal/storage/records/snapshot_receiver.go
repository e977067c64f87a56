package records

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/storage/table"
	"pinegate.example/cordon/internal/wire"
)

// snapshotTableBits is the width of a table's index in its file's number. The bits above are the snapshot's height.
const snapshotTableBits = 16

func (c *collection) formatSnapshotTableName(height uint64, tableIndex int) string {
	return formatSnapshotFileName(kindSnapshot, c.id, height, tableIndex)
}

// SnapshotReceiver writes the untrusted chunks of a certified snapshot to tables. It is safe for concurrent
// use. Like a GenesisReceiver, it buffers chunks until those of one table are complete.
type SnapshotReceiver struct {
	collection *collection
	snapshot   *wire.Snapshot
	list       ChunkList

	mutex sync.Mutex
	// buffered is by chunk index, and isWritten by table index.
	buffered  [][]byte
	isWritten []bool
}

// NewSnapshotReceiver starts or resumes receiving the trusted snapshot, and deletes any other that is not
// installed. It returns ErrInvalidChunk unless the untrusted list has the snapshot's root. At most one receiver per
// collection may be in use.
func (s *Store) NewSnapshotReceiver(collection uint64, certified *wire.Snapshot, list ChunkList) (*SnapshotReceiver, error) {
	if !hasRoot(list, certified) {
		return nil, fmt.Errorf("%w: chunk list does not match the snapshot at block %d", ErrInvalidChunk, certified.Height)
	}
	c, err := s.getCollection(collection)
	if err != nil {
		return nil, err
	}
	c.abandonStreams(func(s *chunkStream) bool { return s.isOfInstaller })
	r := &SnapshotReceiver{
		collection: c, snapshot: certified, list: slices.Clone(list),
		buffered: make([][]byte, list.GetChunkCount()), isWritten: make([]bool, countTables(list)),
	}
	err = c.removeReceivedSnapshots(func(height uint64) bool { return height != certified.Height })
	if err == nil {
		err = s.writeFrames(c.formatSnapshotTableName(certified.Height, chunkListTableIndex), list)
	}
	for index := 0; index < len(r.isWritten) && err == nil; index++ {
		_, r.isWritten[index], err = s.getMetadata(r.buildTableKey(index))
	}
	return r, err
}

func (r *SnapshotReceiver) buildTableKey(tableIndex int) []byte {
	return r.collection.buildSnapshotKey(metadataSnapshotTable, r.snapshot.Height, uint64(tableIndex))
}

// ListMissingChunks returns, in ascending order, the indexes that AddChunk still needs.
func (r *SnapshotReceiver) ListMissingChunks() (missing []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, chunk := range r.buffered {
		if chunk == nil && !r.isWritten[index/chunksPerTable] {
			missing = append(missing, index)
		}
	}
	return missing
}

// AddChunk verifies and retains a missing chunk. ErrInvalidChunk means that the sender misbehaved and nothing
// changed; any other error is local and ends the receiver's use.
func (r *SnapshotReceiver) AddChunk(index int, chunk []byte) error {
	if !r.list.hasChunkHash(index, chunk) {
		return fmt.Errorf("%w: chunk %d does not match the snapshot at block %d", ErrInvalidChunk, index, r.snapshot.Height)
	}
	c, tableIndex := r.collection, index/chunksPerTable
	group := r.bufferChunk(index, chunk)
	if group == nil {
		return nil
	}
	name := c.formatSnapshotTableName(r.snapshot.Height, tableIndex)
	err := writeTable(c.directory, name, true, func(writer *table.Writer) error { return addSnapshotEntries(writer, group) })
	if err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isWritten[tableIndex] = true
	return c.store.setUnsyncedMetadata(r.buildTableKey(tableIndex), nil)
}

func (r *SnapshotReceiver) bufferChunk(index int, chunk []byte) (group [][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.buffered[index] = chunk
	return takeCompleteGroup(r.buffered, index-index%chunksPerTable)
}

// addSnapshotEntries gives each entry a value of its reference and then its OmittedCount in one byte.
func addSnapshotEntries(writer *table.Writer, chunks [][]byte) (err error) {
	var stored kv.Entry
	for index := 0; index < len(chunks) && err == nil; index++ {
		err = snapshot.VisitEntries(chunks[index], func(entry *snapshot.Entry) error {
			tag := byte(tagData)
			if entry.IsDeleted {
				tag = tagTombstone
			}
			stored.Key, stored.Version = entry.Key, entry.Position
			stored.Value = append(append(append(stored.Value[:0], tag), entry.Data...), byte(entry.OmittedCount))
			return writer.AddEntry(&stored)
		})
	}
	return err
}

// Install durably makes the snapshot readable, once every chunk's AddChunk has returned. stored is the
// collection's progress, which precedes the snapshot, and digest is the state digest of the snapshot's block.
// The blocks between them are added to the collection's history gap. A base needs neither argument, and replaces that gap.
func (r *SnapshotReceiver) Install(stored *wire.ChainPoint, digest []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Contains(r.isWritten, false) {
		return fmt.Errorf("%w: chunks of block %d are missing", ErrNoSnapshot, r.snapshot.Height)
	}
	return r.collection.updateGap(func(earlier *wire.HistoryGap) *wire.HistoryGap {
		isBase := r.snapshot.Base != nil
		if installed := earlier.GetSnapshot(); installed.GetHeight() >= r.snapshot.Height && (!isBase || installed.Base != nil) {
			return earlier
		}
		end := &wire.ChainPoint{Height: r.snapshot.Height, Position: r.snapshot.Position, Digest: bytes.Clone(digest)}
		if isBase {
			earlier, stored = nil, &wire.ChainPoint{}
		} else if stored.Height < earlier.GetSnapshot().GetHeight() {
			stored = earlier.SnapshotEnd
		}
		installed := &wire.HistoryGap{Snapshot: r.snapshot, TableCount: uint32(len(r.isWritten)), SnapshotEnd: end}
		return buildGap(installed, append(slices.Clip(earlier.GetMissingRanges()), &wire.BlockRange{Base: stored, Last: end}))
	})
}

// RemoveReceivedSnapshots deletes the tables of the snapshots through maxHeight, except the installed one.
func (s *Store) RemoveReceivedSnapshots(collection, maxHeight uint64) error {
	c, err := s.getCollection(collection)
	if err != nil {
		return err
	}
	return c.removeReceivedSnapshots(func(height uint64) bool { return height <= maxHeight })
}

func (c *collection) removeReceivedSnapshots(isUnused func(height uint64) bool) error {
	c.historyMutex.Lock()
	defer c.historyMutex.Unlock()
	installedHeight, forgottenHeight := c.view.Load().history.GetGap().GetSnapshot().GetHeight(), uint64(math.MaxUint64)
	names, err := c.directory.List(string(newFileSeries(kindSnapshot, c.id)))
	for index := 0; index < len(names) && err == nil; index++ {
		file, _ := parseFileName(names[index])
		height := file.number >> snapshotTableBits
		if height == installedHeight || !isUnused(height) {
			continue
		}
		if height != forgottenHeight {
			var batch kv.Batch
			batch.DeleteRange(c.buildSnapshotKey(metadataSnapshotTable, height), c.buildSnapshotKey(metadataSnapshotTable, height+1))
			forgottenHeight, err = height, c.store.commitMetadata(&batch)
		}
		if err == nil {
			err = c.directory.Remove(names[index])
		}
	}
	return err
}

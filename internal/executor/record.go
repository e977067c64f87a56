package executor

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/executor/release"
	"pinegate.example/cordon/internal/executor/statedigest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// progress is the state after a block, as in wire.ExecutorProgress.
type progress struct {
	logPoint
	sequence   uint64
	digest     ledger.Hash
	generation uint32
	format     ledger.Format
	logCost    uint64
	// schedule is read-only. It is that of the record at scheduleHeight, or nil.
	schedule       *wire.SnapshotSchedule
	scheduleHeight uint64
}

func (p progress) encode() []byte {
	return wire.Encode(&wire.ExecutorProgress{
		Height: p.height, Position: p.position, Sequence: p.sequence, Digest: p.digest[:], Generation: p.generation,
		LogCost: p.logCost, ScheduleHeight: p.scheduleHeight,
	})
}

// loadProgress returns the stored progress, or that of the genesis.
func (w *worker) loadProgress(genesisRoot records.GenesisRoot) (progress, error) {
	encoded, found, err := w.store.GetProgress(uint64(w.collection.ID))
	genesis := ledger.NewGenesisHeader(w.collection)
	var stored wire.ExecutorProgress
	if found && (stored.UnmarshalVT(encoded) != nil || len(stored.Digest) != len(ledger.Hash{})) {
		return progress{}, fmt.Errorf("%w: progress record", kv.ErrInconsistent)
	}
	// After a repair, a restore or a crash in a state transfer, the progress may precede the checkpoint that scheduled
	// the base. No block executes there, and the records that the progress names may be deleted.
	if base := w.getBase(); err != nil || !found || stored.Height < base.GetBase().GetHeight() {
		return progress{logPoint: getLogPoint(genesis), digest: genesisRoot, generation: w.getGeneration(genesis), format: genesis.GetFormat()}, err
	}
	loaded := progress{
		logPoint: logPoint{stored.Height, stored.Position, genesis.Hash}, sequence: stored.Sequence, digest: ledger.Hash(stored.Digest),
		generation: stored.Generation, logCost: stored.LogCost, scheduleHeight: stored.ScheduleHeight, format: genesis.GetFormat(),
	}
	if stored.Height > 0 {
		record, err := w.loadRecordWithoutWrites(stored.Height)
		if err != nil {
			return progress{}, err
		}
		loaded.headerHash, loaded.format = record.ParsedHeader.Hash, record.ParsedHeader.GetFormat()
	}
	if stored.ScheduleHeight > 0 {
		record, err := w.loadRecordWithoutWrites(stored.ScheduleHeight)
		if err != nil {
			return progress{}, err
		}
		loaded.schedule = record.Snapshots
	}
	return loaded, nil
}

// loadRecordWithoutWrites returns the record of a stored block, without its digest.
func (w *worker) loadRecordWithoutWrites(height uint64) (*release.Record, error) {
	encoded, _, err := w.store.GetBlockWithoutWrites(uint64(w.collection.ID), height)
	if err != nil {
		return nil, err
	}
	return w.releases.ParseRecord(encoded, ledger.Hash{})
}

func (w *worker) getGeneration(header *ledger.Header) uint32 {
	return header.GetGeneration(w.cluster.Company)
}

// getProgress returns the progress after r. It has the log cost and the schedule only if r is a checkpoint's.
func (w *worker) getProgress(r *release.Record) progress {
	header := r.ParsedHeader
	reached := progress{
		logPoint: getLogPoint(header), sequence: r.Sequence, digest: r.Digest, generation: w.getGeneration(header), format: header.GetFormat(),
	}
	if r.Snapshots != nil {
		reached.logCost, reached.schedule, reached.scheduleHeight = r.Snapshots.LogCost, proto.CloneOf(r.Snapshots), header.Height
	}
	return reached
}

// addVersions adds a block's encoded writes to batch, with the dependency vector of their transactions.
func (w *worker) addVersions(batch *records.Batch, header *ledger.Header, writes []byte) {
	batch.PutEncodedWrites(header.Height, writes)
	if len(writes) > 0 && header.VectorDelta != nil {
		batch.PutVectorDelta(header.FirstPosition, header.VectorDelta)
	} else if len(writes) > 0 && len(header.DependencyPositions) > 0 {
		batch.PutDependencyPositions(header.FirstPosition, header.DependencyPositions)
	}
}

// addRecord adds a record and its release numbers to batch.
func (w *worker) addRecord(batch *records.Batch, record *release.Record) {
	height := record.ParsedHeader.Height
	batch.PutBlock(height, record.Encoded)
	for offset := range w.releases.CountReleases(record.ParsedHeader, len(record.BundleStatement) > 0) {
		batch.PutReleaseHeight(record.Sequence-offset, height)
	}
}

var recordBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// storeBlock writes a signed block's versions, its record and the progress atomically. At a checkpoint
// it then syncs the store and signs the checkpoint. It may be repeated after records.ErrNoSnapshot.
func (r *blockRun) storeBlock(parent progress) error {
	w, header := r.worker, r.Block.Header
	record := w.releases.BuildRecord(r.Run, r.bundle, parent.digest, r.sequence)
	logCost, err := r.scheduleSnapshots(record, parent)
	if err != nil {
		return err
	}
	buffer := recordBufferPool.Get().(*[]byte)
	defer recordBufferPool.Put(buffer)
	writes := r.GetEncodedWrites()
	record.Encoded = wire.Encode(&record.BlockRecord)
	*buffer = records.AppendRecord((*buffer)[:0], record.Encoded, writes)
	if record.Digest, err = statedigest.Compute(*buffer); err != nil {
		return err
	}
	if err := w.checkReplayedDigest(header.Height, record.Digest); err != nil {
		return err
	}
	stored, err := w.writeBlock(record, writes, parent, logCost, r.StartsHorizonStep)
	if r.stored = &stored; err == nil && w.directory.IsCheckpoint(header) {
		r.newShares = append(r.newShares, w.releases.SignCheckpoint(record))
	}
	return err
}

// writeBlock writes the block after parent, through which the log has logCost, and syncs the store at a checkpoint.
func (w *worker) writeBlock(record *release.Record, writes []byte, parent progress, logCost uint64, startsHorizonStep bool) (progress, error) {
	header, stored := record.ParsedHeader, w.getProgress(record)
	if record.Snapshots == nil {
		stored.logCost, stored.schedule, stored.scheduleHeight = logCost, parent.schedule, parent.scheduleHeight
	}
	err := w.store.Update(uint64(w.collection.ID), func(batch *records.Batch) {
		if startsHorizonStep {
			batch.StartSegments()
		}
		w.addVersions(batch, header, writes)
		w.addRecord(batch, record)
		if record.Bundle != nil {
			batch.PutBundle(header.Height, record.Bundle)
		}
		batch.PutProgress(stored.encode())
	})
	if err == nil && w.directory.IsCheckpoint(header) {
		err = w.store.Sync(uint64(w.collection.ID))
	}
	return stored, err
}

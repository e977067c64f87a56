package votelog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/kv"
)

const (
	// Writes that nobody waits for are flushed at either limit, and synced at the second.
	maxBufferedBytes = 256 << 10
	maxBufferedAge   = time.Second
	// scheduledSyncDelay is how long ScheduleSync waits for a sync that another write needs.
	scheduledSyncDelay = 40 * time.Millisecond
	// congestedBytes of buffered writes mean that the disk is slower than the network.
	congestedBytes = 64 << 20
)

// segmentLengthKey has the synced length of each segment, with the segment's number as its version.
var segmentLengthKey = []byte{'s'}

// scrubbedSegmentKey has the number of the last segment that the scrub has finished.
var scrubbedSegmentKey = []byte{'x'}

// Log buffers writes in order, and runs at most one flush at a time. Call it only from the event loop.
// A failed write stops the node.
type Log struct {
	env    node.Env
	store  kv.Store
	bodies *batchlog.Log
	copies bodyCopies
	// closedSegmentLengths holds the synced lengths of the segments of earlier runs.
	closedSegmentLengths []uint32
	// adoptedBodies is empty, except between AdoptSegments and FinishAdoption.
	adoptedBodies batchlog.BodyIndex
	// buffer holds the records that no flush has taken, and flushing those of the running flush.
	buffer, flushing *kv.Batch
	isFlushing       bool
	// flushLag compares flushCount, the number of finished flushes, with that of the started ones.
	flushLag   *node.LagMonitor
	flushCount uint64
	// isWritingCopied is true while a job beside the flushes writes copied bodies to their segment.
	isWritingCopied bool
	// startTimer has no delay. It starts a flush after the other events of the round, whose writes then share the sync.
	startTimer, ageTimer node.Timer

	// writeCount numbers the writes; the first syncedCount are durable. ScheduleSync covers the first scheduledCount.
	writeCount, syncedCount, scheduledCount uint64
	waiters                                 []syncWaiter
}

type syncWaiter struct {
	writeCount uint64
	then       func()
}

// Open returns the log in store.
func Open(env node.Env, store kv.Store) (*Log, error) {
	// After a crash of the process alone, the store can show writes that are not durable yet.
	if err := store.Sync(); err != nil {
		return nil, fmt.Errorf("sync the log: %w", err)
	}
	l := &Log{env: env, store: store, buffer: &kv.Batch{}, flushing: &kv.Batch{}}
	lengths, err := readSegmentLengths(store)
	if err == nil {
		l.bodies, err = batchlog.Open(store.GetFiles(), lengths, batchlog.DefaultSegmentBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("open the batch log: %w", err)
	}
	l.closedSegmentLengths = lengths
	if err := l.indexAdoptedBodies(); err != nil {
		return nil, fmt.Errorf("index the adopted segments: %w", err)
	}
	l.flushLag = node.NewLagMonitor(env, node.ContributionTimeout)
	l.startTimer = env.NewTimer(l.startFlush)
	l.ageTimer = env.NewTimer(func() { l.AwaitSync(l.writeCount, func() {}) })
	return l, nil
}

func readSegmentLengths(store kv.Store) (lengths []uint32, err error) {
	err = store.Scan(segmentLengthKey, kv.GetPrefixEnd(segmentLengthKey), func(entry kv.Entry) bool {
		length, _ := binary.Uvarint(entry.Value)
		lengths = append(lengths, uint32(length))
		return true
	})
	slices.Reverse(lengths)
	return lengths, err
}

func setSegmentLength(records *kv.Batch, segment, length uint32) {
	records.Set(segmentLengthKey, uint64(segment), binary.AppendUvarint(nil, uint64(length)))
}

// SetRecord writes one version of key, which must not start with 's', 'w', 'x' or 'y'.
func (l *Log) SetRecord(key []byte, version uint64, value []byte) {
	l.buffer.Set(key, version, value)
	l.writeCount++
	l.scheduleFlush()
}

// DeleteRecord removes one version of key.
func (l *Log) DeleteRecord(key []byte, version uint64) {
	l.buffer.Delete(key, version)
	l.writeCount++
	l.scheduleFlush()
}

// DeleteRecords removes every version of the keys in [start, end). GetRecord may return them until they are synced.
func (l *Log) DeleteRecords(start, end []byte) {
	l.buffer.DeleteRange(start, end)
	l.writeCount++
	l.scheduleFlush()
}

// GetRecord returns exactly one version of key. The caller owns the value.
func (l *Log) GetRecord(key []byte, version uint64) (value []byte, found bool, err error) {
	isBuffered := false
	for _, batch := range []*kv.Batch{l.flushing, l.buffer} {
		for operation := range batch.All() {
			if operation.Version == version && bytes.Equal(operation.Key, key) {
				value, found, isBuffered = operation.Value, operation.Kind == kv.OperationSet, true
			}
		}
	}
	if isBuffered {
		return bytes.Clone(value), found, nil
	}
	entry, found, err := l.store.Get(key, version)
	return entry.Value, found && entry.Version == version, err
}

// AppendBody writes a body, which is durable once the next record is.
func (l *Log) AppendBody(body []byte) batchlog.Location {
	if location, found := l.bodies.FindBody(l.adoptedBodies, body); found {
		return location
	}
	location := l.bodies.AppendBody(body)
	l.copies.addBody(location, body)
	return location
}

// ReadBody returns a body, which the caller must not modify.
func (l *Log) ReadBody(location batchlog.Location) ([]byte, error) {
	if l.isOnlyInStore(location) {
		return readBodyCopy(l.store, location)
	}
	return l.bodies.ReadBody(location)
}

// PrepareRead returns a function that does ReadBody, and may run off the event loop.
func (l *Log) PrepareRead(location batchlog.Location) func() ([]byte, error) {
	if l.isOnlyInStore(location) {
		return func() ([]byte, error) { return readBodyCopy(l.store, location) }
	}
	return l.bodies.PrepareRead(location)
}

// IsCongested reports whether the caller should take no data that it can ask for again.
func (l *Log) IsCongested() bool { return l.countBufferedBytes() >= congestedBytes }

// IsStalled reports whether the running flush has taken over node.ContributionTimeout.
func (l *Log) IsStalled() bool { return l.flushLag.IsLagging() }

func (l *Log) countBufferedBytes() int { return l.buffer.GetSizeBytes() + l.copies.appendedBytes }

// CountWrites returns the number of records that have been set or deleted.
func (l *Log) CountWrites() uint64 { return l.writeCount }

// AwaitSync calls then once the first writeCount writes are durable, at once if they are.
func (l *Log) AwaitSync(writeCount uint64, then func()) {
	if writeCount <= l.syncedCount {
		then()
		return
	}
	l.waiters = append(l.waiters, syncWaiter{writeCount, then})
	l.scheduleFlush()
}

// ScheduleSync makes the earlier writes durable with the next flush, which starts at most scheduledSyncDelay after the running one ends.
func (l *Log) ScheduleSync() {
	if l.scheduledCount <= l.syncedCount {
		l.ageTimer.Stop()
	}
	l.scheduledCount = l.writeCount
	l.scheduleFlush()
}

func (l *Log) scheduleFlush() {
	switch {
	case l.isFlushing:
	case len(l.waiters) > 0 || l.countBufferedBytes() >= maxBufferedBytes:
		node.StartTimer(l.startTimer, 0)
	case l.scheduledCount > l.syncedCount:
		node.StartTimer(l.ageTimer, scheduledSyncDelay)
	case l.writeCount > l.syncedCount:
		node.StartTimer(l.ageTimer, maxBufferedAge)
	}
}

func (l *Log) startFlush() {
	canCopy := l.copies.canCopyAppended()
	if !canCopy && l.isWritingCopied {
		return
	}
	l.ageTimer.Stop()
	l.buffer, l.flushing, l.isFlushing = l.flushing, l.buffer, true
	bodies, records := &batchlog.Flush{}, l.flushing
	if canCopy {
		l.copies.copyAppended(records)
		l.startWritingCopied()
	} else {
		l.copies.deleteCopies(records, len(l.copies.copied))
		l.copies, bodies = bodyCopies{isDisabled: l.copies.isDisabled}, l.bodies.StartFlush()
	}
	for segment, length := range bodies.ListSegmentLengths() {
		setSegmentLength(records, segment, length)
	}
	writeCount, needsSync, startedAt := l.writeCount, len(l.waiters) > 0 || l.scheduledCount > l.syncedCount, l.env.Now()
	l.flushLag.NoteProgress(l.flushCount, l.flushCount+1)
	var err error
	l.env.RunAsync(func() {
		if err = bodies.Write(); err == nil && records.Len() > 0 {
			err = l.store.Apply(records)
		}
		if err == nil && needsSync {
			err = l.store.Sync()
		}
	}, func() {
		if err != nil {
			l.env.Fail(fmt.Errorf("write the log: %w", err))
			return
		}
		l.flushCount++
		l.flushLag.NoteProgress(l.flushCount, l.flushCount)
		l.bodies.FinishFlush(bodies)
		records.Reset()
		if needsSync {
			l.env.RecordLatency(node.StageSync, l.env.Now().Sub(startedAt))
			l.notifyWaiters(writeCount)
		}
		l.isFlushing = false
		l.scheduleFlush()
	})
}

func (l *Log) notifyWaiters(syncedCount uint64) {
	waiters := l.waiters
	l.syncedCount, l.waiters = syncedCount, nil
	for _, waiter := range waiters {
		l.AwaitSync(waiter.writeCount, waiter.then)
	}
}

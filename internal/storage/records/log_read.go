package records

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// findSegment returns the segment that holds all bytes of pointer.
func (l *segmentedLog) findSegment(pointer logPointer) (segment, error) {
	segments := l.listSegments()
	index := sort.Search(len(segments), func(index int) bool { return segments[index].start > pointer.offset }) - 1
	if index < 0 && pointer.offset < l.prunedEnd.Load() {
		return segment{}, ErrHistoryMissing // The reader's view precedes the base.
	}
	if index < 0 || pointer.getEnd() > segments[index].getEnd() {
		return segment{}, fmt.Errorf("%w: %s* lack %d bytes at offset %d", kv.ErrCorrupt, l.series, pointer.length, pointer.offset)
	}
	return segments[index], nil
}

// verifyData checks the bytes that were read for pointer.
func (l *segmentedLog) verifyData(buffer []byte, pointer logPointer) error {
	if files.ComputeChecksum(buffer) != pointer.checksum {
		return files.NewCorruptionError(l.findSegmentName(pointer.offset), "checksum mismatch at log offset %d", pointer.offset)
	}
	return nil
}

// readPointer returns the verified bytes of an encoded logPointer in new memory.
func (l *segmentedLog) readPointer(encodedPointer []byte) ([]byte, error) {
	pointer, err := decodeLogPointer(encodedPointer)
	if err != nil {
		return nil, err
	}
	batch, buffer := logReadBatch{log: l}, make([]byte, pointer.length)
	batch.addPointerRead(buffer, pointer)
	return buffer, batch.finishReads()
}

// startRead is files.StartRead for the bytes of pointer. A later read reports an invalid one.
func (l *segmentedLog) startRead(pointer logPointer) {
	if s, err := l.findSegment(pointer); err == nil {
		files.StartRead(s.file, pointer.offset-s.start, pointer.length)
	}
}

// logReadBatch collects reads of a log, so that they overlap.
type logReadBatch struct {
	log *segmentedLog
	// pointers is aligned with buffers.
	pointers []logPointer
	buffers  [][]byte
	reads    []files.Read
	err      error
}

// addRead lets finishReads fill buffer, which has the getDataLength of reference. It returns false for a tombstone.
func (b *logReadBatch) addRead(buffer, reference []byte) (exists bool) {
	if pointer, isPointer := findPointer(reference); isPointer {
		b.addPointerRead(buffer, pointer)
		return true
	}
	data, exists, err := decodeInlineReference(reference)
	copy(buffer, data)
	if err != nil {
		b.err = err
	}
	return exists
}

func (b *logReadBatch) addPointerRead(buffer []byte, pointer logPointer) {
	if pointer.length == 0 {
		return
	}
	s, err := b.log.findSegment(pointer)
	b.pointers, b.buffers, b.err = append(b.pointers, pointer), append(b.buffers, buffer), cmp.Or(b.err, err)
	b.reads = append(b.reads, files.Read{File: s.file, Buffer: buffer, Offset: pointer.offset - s.start})
}

// finishReads fills and verifies the buffers, and empties the batch.
func (b *logReadBatch) finishReads() error {
	err := b.err
	if err == nil {
		err = files.ReadAll(b.reads)
	}
	for index := 0; err == nil && index < len(b.pointers); index++ {
		err = b.log.verifyData(b.buffers[index], b.pointers[index])
	}
	clear(b.buffers)
	clear(b.reads)
	b.pointers, b.buffers, b.reads, b.err = b.pointers[:0], b.buffers[:0], b.reads[:0], nil
	return err
}

const (
	// A system call costs about as much as copying maxSkippedBytes from the page cache.
	maxSkippedBytes = 4 << 10
	maxWindowBytes  = 64 << 10
	// minNearCount keeps two values that are neighbors by chance from causing a readahead.
	minNearCount = 2
)

// logReader reads one value after another from a collection's value log. While each is near the previous one, in either
// direction, it reads growing windows around them. A scan of records that were written together, a feed and a history then
// need few system calls.
type logReader struct {
	collection *collection
	// window holds unverified bytes from windowOffset on.
	window       []byte
	windowOffset int64
	// previous is the last value, which ends a sequence of nearCount values that were each near the one before.
	previous  logPointer
	nearCount int
	// beforeDiskRead, if set, is called before a read waits for the disk.
	beforeDiskRead func()
}

// reset keeps only the memory of the window.
func (r *logReader) reset(c *collection) { *r = logReader{collection: c, window: r.window[:0]} }

// resolveReference returns the data of a version. It aliases reference, or is valid until the next call.
func (r *logReader) resolveReference(reference []byte) (data []byte, exists bool, err error) {
	pointer, isPointer := findPointer(reference)
	if !isPointer {
		return decodeInlineReference(reference)
	}
	r.nearCount++
	if max(pointer.offset-r.previous.getEnd(), r.previous.offset-pointer.getEnd()) > maxSkippedBytes {
		r.nearCount = 0
	}
	r.previous = pointer
	if pointer.offset < r.windowOffset || pointer.getEnd() > r.windowOffset+int64(len(r.window)) {
		if err := r.readWindow(pointer); err != nil {
			r.window = r.window[:0]
			return nil, false, err
		}
	}
	data = r.window[pointer.offset-r.windowOffset:][:pointer.length]
	if err := r.collection.log.verifyData(data, pointer); err != nil {
		return nil, false, err
	}
	return data, true, nil
}

func (r *logReader) readWindow(pointer logPointer) error {
	s, err := r.collection.log.findSegment(pointer)
	if err != nil {
		return err
	}
	start, end := pointer.offset, pointer.getEnd()
	if r.nearCount > minNearCount {
		before, after := int64(maxSkippedBytes), min(2*int64(len(r.window)), maxWindowBytes)
		if start < r.windowOffset {
			before, after = after, before
		}
		// The bytes after the intact end may be a torn batch, which the next write replaces.
		start, end = max(start-before, s.start), max(end, min(end+after, s.getEnd(), r.collection.getIntactEnd()))
	}
	r.window, r.windowOffset = slices.Grow(r.window[:0], int(end-start))[:end-start], start
	if async, isAsync := s.file.(files.AsyncFile); isAsync && r.beforeDiskRead != nil {
		if async.TryReadAt(r.window, start-s.start) {
			return nil
		}
		r.beforeDiskRead()
	}
	return s.file.ReadAt(r.window, start-s.start)
}

// getIntactEnd is getLogEnd for a reader, which must not wait for a write. It may be out of date.
func (c *collection) getIntactEnd() int64 {
	active := c.view.Load().memtables[0]
	active.mutex.RLock()
	defer active.mutex.RUnlock()
	return active.logEnd
}

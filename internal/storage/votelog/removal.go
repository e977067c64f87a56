package votelog

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/kv"
)

// CountSegments returns the number of segments, from segment 1, that have been given a body.
func (l *Log) CountSegments() int { return l.bodies.CountSegments() }

// CloseSegment directs later bodies to a new segment. Once every earlier write is durable, it passes then
// the length of each segment that gets no further write, from segment 1. That of a removed one is zero.
func (l *Log) CloseSegment(then func(lengths []uint32)) {
	l.bodies.StartSegment()
	closedCount := l.bodies.CountClosedSegments()
	l.AwaitSync(l.writeCount, func() {
		var lengths []uint32
		l.runJob(func() (err error) {
			lengths, err = measureSegments(l.store)
			return err
		}, func() { then(lengths[:min(closedCount, len(lengths))]) })
	})
}

// measureSegments is readSegmentLengths, but includes the bodies after the end of a file that a restart has left only in the store.
func measureSegments(store kv.Store) ([]uint32, error) {
	lengths, err := readSegmentLengths(store)
	if err != nil {
		return nil, err
	}
	err = store.Scan(bodyCopyKey, kv.GetPrefixEnd(bodyCopyKey), func(entry kv.Entry) bool {
		location := batchlog.Location{Segment: uint32(entry.Version >> 32), Offset: uint32(entry.Version), ByteCount: uint32(len(entry.Value))}
		if index := int(location.Segment) - 1; index >= 0 && index < len(lengths) {
			lengths[index] = max(lengths[index], location.GetEnd())
		}
		return true
	})
	return lengths, err
}

// RemoveSegments deletes closed segments that no record names any more, and then calls then. It first
// records their length as zero, after every earlier write. After a crash, batchlog.Open removes the remaining files.
func (l *Log) RemoveSegments(segments []uint32, then func()) {
	for _, segment := range segments {
		setSegmentLength(l.buffer, segment, 0)
		l.DeleteRecords(buildGapKey(segment), kv.GetPrefixEnd(buildGapKey(segment)))
	}
	l.AwaitSync(l.writeCount, func() { l.runJob(func() error { return removeBodies(l.store, segments) }, then) })
}

func (l *Log) runJob(work func() error, then func()) {
	var err error
	l.env.RunAsync(func() { err = work() }, func() {
		if err != nil {
			l.env.Fail(fmt.Errorf("remove segments: %w", err))
			return
		}
		then()
	})
}

// removeBodies deletes the files of segments, which are ascending, and the copies that restarts have left of their bodies.
func removeBodies(store kv.Store, segments []uint32) error {
	var batch kv.Batch
	err := store.Scan(bodyCopyKey, kv.GetPrefixEnd(bodyCopyKey), func(entry kv.Entry) bool {
		if _, isRemoved := slices.BinarySearch(segments, uint32(entry.Version>>32)); isRemoved {
			batch.Delete(bodyCopyKey, entry.Version)
		}
		return true
	})
	if err == nil && batch.Len() > 0 {
		err = store.Apply(&batch)
	}
	for index := 0; err == nil && index < len(segments); index++ {
		err = batchlog.RemoveSegment(store.GetFiles(), segments[index])
	}
	return err
}

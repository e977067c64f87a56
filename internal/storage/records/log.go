package records

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// segment is one file of a log. Its number is its offset in the log.
type segment struct {
	start int64
	file  files.File
}

func (s segment) getEnd() int64 { return s.start + s.file.GetSize() }

// segmentedLog is a sequence of frames in consecutive files. A segment is synced before the next is
// created, so a crash can tear only the last. Reads and syncs are safe at any time; the methods that
// modify the log must not overlap.
type segmentedLog struct {
	directory                        files.Directory
	series                           fileSeries
	minSegmentBytes, maxSegmentBytes int64
	// segments points to an immutable list.
	segments atomic.Pointer[[]segment]
	// prunedEnd is the offset before which this process has deleted the segments that a base replaces.
	prunedEnd atomic.Int64

	// tailMutex keeps a truncation from overlapping the rewrite of inheritedTail.
	tailMutex sync.Mutex
	// inheritedTail is the last segment of an earlier process until it has been rewritten from inheritedOffset, and otherwise nil.
	inheritedTail   files.File
	inheritedOffset int64
}

func openLog(directory files.Directory, series fileSeries, minSegmentBytes, maxSegmentBytes int64) (*segmentedLog, error) {
	names, err := directory.List(string(series))
	if err != nil {
		return nil, err
	}
	var segments []segment
	for _, name := range names {
		start, err := strconv.ParseUint(name[len(series):], 16, 62)
		if err != nil || len(segments) > 0 && segments[len(segments)-1].getEnd() != int64(start) {
			return nil, fmt.Errorf("%w: %s does not begin where the previous segment ends", kv.ErrCorrupt, name)
		}
		file, err := directory.Open(name)
		if err != nil {
			return nil, err
		}
		segments = append(segments, segment{int64(start), file})
	}
	l := &segmentedLog{directory: directory, series: series, minSegmentBytes: minSegmentBytes, maxSegmentBytes: maxSegmentBytes}
	l.segments.Store(&segments)
	return l, nil
}

func (l *segmentedLog) listSegments() []segment { return *l.segments.Load() }

// getRange returns the offsets of the first byte and after the last one.
func (l *segmentedLog) getRange() (start, end int64) {
	if segments := l.listSegments(); len(segments) > 0 {
		return segments[0].start, segments[len(segments)-1].getEnd()
	}
	return 0, 0
}

// findSegmentName names the last segment that starts at or before offset.
func (l *segmentedLog) findSegmentName(offset int64) string {
	var start int64
	for _, s := range l.listSegments() {
		if s.start <= offset {
			start = s.start
		}
	}
	return l.series.formatName(uint64(start))
}

// computeSegmentBytes returns the size at which the last segment of a log of logBytes ends. It is proportional
// to the log, because a repair needs space for two segments. See ComputeRepairBytes.
func (l *segmentedLog) computeSegmentBytes(logBytes int64) int64 {
	return min(max(logBytes/8, l.minSegmentBytes), l.maxSegmentBytes)
}

// appendFrame returns the offset of frame, which must be sealed.
func (l *segmentedLog) appendFrame(frame []byte) (offset int64, err error) {
	segments := l.listSegments()
	_, offset = l.getRange()
	if len(segments) == 0 || offset-segments[len(segments)-1].start >= l.computeSegmentBytes(offset) {
		if err := l.startSegment(); err != nil {
			return 0, err
		}
		segments = l.listSegments()
	}
	return offset, segments[len(segments)-1].file.Append(frame)
}

// startSegment directs later frames to a new file, which replaces the last segment if that is empty.
func (l *segmentedLog) startSegment() error {
	if err := l.syncEnd(); err != nil {
		return err
	}
	_, offset := l.getRange()
	file, err := l.directory.Create(l.series.formatName(uint64(offset)))
	if err != nil {
		return err
	}
	earlier := slices.DeleteFunc(slices.Clone(l.listSegments()), func(s segment) bool { return s.start == offset })
	l.segments.Store(new(append(earlier, segment{offset, file})))
	return nil
}

// setSyncedEnd takes the offset up to which an earlier process is known to have synced the log. That process's
// sync of the later bytes may have failed, so the first syncEnd writes them again.
func (l *segmentedLog) setSyncedEnd(offset int64) {
	if segments := l.listSegments(); len(segments) > 0 && segments[len(segments)-1].getEnd() > offset {
		last := segments[len(segments)-1]
		l.inheritedTail, l.inheritedOffset = last.file, max(offset-last.start, 0)
	}
}

func (l *segmentedLog) rewriteInheritedTail() (err error) {
	l.tailMutex.Lock()
	defer l.tailMutex.Unlock()
	if l.inheritedTail != nil {
		if err = l.inheritedTail.RewriteFrom(l.inheritedOffset); err == nil {
			l.inheritedTail = nil
		}
	}
	return err
}

// syncEnd makes every byte of the log durable.
func (l *segmentedLog) syncEnd() error {
	if err := l.rewriteInheritedTail(); err != nil {
		return err
	}
	if segments := l.listSegments(); len(segments) > 0 {
		return segments[len(segments)-1].file.Sync()
	}
	return nil
}

// scanFrames visits the frames from offset on, with the offset of each payload, until one is invalid
// or visit returns false. It returns the end of the last frame for which visit returned true.
func (l *segmentedLog) scanFrames(offset int64, visit func(payloadOffset int64, payload []byte) bool) (end int64, err error) {
	for _, s := range l.listSegments() {
		if offset < s.start || err != nil {
			break
		}
		_, err = files.ScanFrames(s.file, offset-s.start, func(_ int64, payload []byte) bool {
			isAccepted := visit(offset+files.FrameHeaderBytes, payload)
			if isAccepted {
				offset += int64(files.FrameHeaderBytes + len(payload))
			}
			return isAccepted
		})
	}
	return offset, err
}

// truncateTo durably removes the bytes from offset end on.
func (l *segmentedLog) truncateTo(end int64) error {
	l.tailMutex.Lock()
	defer l.tailMutex.Unlock()
	segments := l.listSegments()
	for len(segments) > 0 && segments[len(segments)-1].getEnd() > end {
		last := segments[len(segments)-1]
		if last.start <= end {
			return last.file.Truncate(end - last.start)
		}
		if err := l.directory.Remove(last.file.GetName()); err != nil {
			return err
		}
		l.inheritedTail = nil
		remaining := segments[:len(segments)-1]
		l.segments.Store(&remaining)
		segments = remaining
	}
	return nil
}

// detachBefore takes the segments that end at or before offset out of the log, except the last one.
// The caller removes their files, in the returned order.
func (l *segmentedLog) detachBefore(offset int64) (detached []segment) {
	segments := l.listSegments()
	for len(segments) > 1 && segments[1].start <= offset {
		detached, segments = append(detached, segments[0]), segments[1:]
	}
	l.segments.Store(&segments)
	return detached
}

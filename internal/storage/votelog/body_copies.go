package votelog

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/kv"
)

const (
	// maxCopiedFlushBytes bounds the bodies that one flush copies. More would cost as much as the sync that they save.
	maxCopiedFlushBytes = 64 << 10
	// maxCopiedBytes bounds the copies in the store, and so what a restart leaves there for good.
	maxCopiedBytes = 256 << 10
	// From minBackgroundBytes, the copied bodies are written to their segment while the flushes continue.
	minBackgroundBytes = maxCopiedBytes - maxCopiedFlushBytes
)

// bodyCopyKey has a body that its segment lacks, with its segment and offset as the version.
var bodyCopyKey = []byte{'w'}

func getCopyVersion(location batchlog.Location) uint64 {
	return uint64(location.Segment)<<32 | uint64(location.Offset)
}

// bodyCopies lets a small flush make its bodies durable in the store, with the sync that its records need
// anyway. A later job or flush writes them to their segment, and deletes the copies. See journal/critical-path.md.
type bodyCopies struct {
	// appended holds the bodies that no flush has taken.
	appended      []appendedBody
	appendedBytes int
	copied        []batchlog.Location
	copiedBytes   int
	isDisabled    bool
}

type appendedBody struct {
	location batchlog.Location
	body     []byte
}

func (c *bodyCopies) addBody(location batchlog.Location, body []byte) {
	c.appended = append(c.appended, appendedBody{location, body})
	c.appendedBytes += len(body)
}

// canCopyAppended is false if the next flush must write the segment.
func (c *bodyCopies) canCopyAppended() bool {
	// A segment without a stored length would get its number reused after a restart.
	startsSegment := slices.ContainsFunc(c.appended, func(appended appendedBody) bool { return appended.location.Offset == 0 })
	return (!c.isDisabled || len(c.appended) == 0) &&
		c.appendedBytes <= maxCopiedFlushBytes && c.copiedBytes+c.appendedBytes <= maxCopiedBytes && !startsSegment
}

// copyAppended adds the appended bodies to records.
func (c *bodyCopies) copyAppended(records *kv.Batch) {
	for _, appended := range c.appended {
		records.Set(bodyCopyKey, getCopyVersion(appended.location), appended.body)
		c.copied = append(c.copied, appended.location)
	}
	c.copiedBytes += c.appendedBytes
	c.appended, c.appendedBytes = nil, 0
}

// deleteCopies adds the deletions of the oldest copyCount copies to records.
func (c *bodyCopies) deleteCopies(records *kv.Batch, copyCount int) {
	for _, location := range c.copied[:copyCount] {
		records.Delete(bodyCopyKey, getCopyVersion(location))
		c.copiedBytes -= int(location.ByteCount)
	}
	c.copied = slices.Delete(c.copied, 0, copyCount)
}

// startWritingCopied keeps the segment's sync from delaying a vote. Every appended body must have a copy.
func (l *Log) startWritingCopied() {
	if l.isWritingCopied || l.copies.copiedBytes < minBackgroundBytes {
		return
	}
	l.isWritingCopied = true
	bodies, copyCount := l.bodies.StartFlush(), len(l.copies.copied)
	var err error
	l.env.RunAsync(func() { err = bodies.Write() }, func() {
		if err != nil {
			l.env.Fail(fmt.Errorf("write the log: %w", err))
			return
		}
		l.bodies.FinishFlush(bodies)
		for segment, length := range bodies.ListSegmentLengths() {
			setSegmentLength(l.buffer, segment, length)
		}
		l.copies.deleteCopies(l.buffer, copyCount)
		l.isWritingCopied = false
		l.writeCount++
		l.scheduleFlush()
	})
}

// isOnlyInStore reports whether an earlier run ended before it had written the body at location to its segment.
func (l *Log) isOnlyInStore(location batchlog.Location) bool {
	index := int(location.Segment) - 1
	return index >= 0 && index < len(l.closedSegmentLengths) && location.Offset >= l.closedSegmentLengths[index]
}

func readBodyCopy(store kv.Store, location batchlog.Location) ([]byte, error) {
	entry, found, err := store.Get(bodyCopyKey, getCopyVersion(location))
	if err == nil && (!found || entry.Version != getCopyVersion(location)) {
		return nil, fmt.Errorf("%w: the body at offset %d of segment %d is missing", kv.ErrCorrupt, location.Offset, location.Segment)
	}
	return entry.Value, err
}

// DisableBodyCopies keeps later bodies out of the store, whose files may hold a deleted entry for any time. A small flush then needs two syncs.
func (l *Log) DisableBodyCopies() { l.copies.isDisabled = true }

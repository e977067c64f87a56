package votelog

import (
	"fmt"

	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/kv"
)

const (
	// maxCopiedFlushBytes bounds the bodies that one flush copies. More would cost as much as the sync that they save.
	maxCopiedFlushBytes = 64 << 10
	// maxCopiedBytes bounds the copies in the store, and so what a restart leaves there for good.
	maxCopiedBytes = 256 << 10
)

// bodyCopyKey has a body that its segment lacks, with its segment and offset as the version.
var bodyCopyKey = []byte{'w'}

func getCopyVersion(location batchlog.Location) uint64 {
	return uint64(location.Segment)<<32 | uint64(location.Offset)
}

// bodyCopies lets a small flush make its bodies durable in the store, with the sync that its records need
// anyway. A later flush writes them to their segment, and deletes the copies. See journal/critical-path.md.
type bodyCopies struct {
	// appended holds the bodies that no flush has taken.
	appended      []appendedBody
	appendedBytes int
	copied        []batchlog.Location
	copiedBytes   int
}

type appendedBody struct {
	location batchlog.Location
	body     []byte
}

func (c *bodyCopies) addBody(location batchlog.Location, body []byte) {
	c.appended = append(c.appended, appendedBody{location, body})
	c.appendedBytes += len(body)
}

// copyAppended adds the appended bodies to records, and returns true. If the flush
// must write the segment instead, it adds the deletions of all earlier copies.
func (c *bodyCopies) copyAppended(records *kv.Batch) (isCopied bool) {
	isCopied = c.appendedBytes <= maxCopiedFlushBytes && c.copiedBytes+c.appendedBytes <= maxCopiedBytes
	for _, appended := range c.appended {
		// A segment without a stored length would get its number reused after a restart.
		isCopied = isCopied && appended.location.Offset > 0
	}
	if !isCopied {
		for _, location := range c.copied {
			records.Delete(bodyCopyKey, getCopyVersion(location))
		}
		*c = bodyCopies{}
		return false
	}
	for _, appended := range c.appended {
		records.Set(bodyCopyKey, getCopyVersion(appended.location), appended.body)
		c.copied = append(c.copied, appended.location)
	}
	c.copiedBytes += c.appendedBytes
	c.appended, c.appendedBytes = nil, 0
	return true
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

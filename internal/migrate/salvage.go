package migrate

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"sync"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
)

// All executors of a cluster convert their stores at once, and each may find other damage. What one of them can still
// read may therefore be the last copy.

const (
	// failuresPerDoubling is the number of consecutive failed scans after which a scan skips twice as many heights.
	failuresPerDoubling = 256
	maxSalvagedHeight   = 1 << 40
	// maxSearchedKeyBytes is the length of a namespace and the longest key.
	maxSearchedKeyBytes = 1 + ledger.MaxKeyBytes
	// maxExactSearches bounds the damaged ranges of a genesis whose ends are searched separately.
	maxExactSearches = 1024
)

// salvageBlocks returns the collection to its genesis, and keeps every readable block record as salvage. The value log
// has those through convertedHeight. It replaces c.store.
func (c *conversion) salvageBlocks(ctx context.Context, convertedHeight uint64) error {
	if err := c.store.Sync(c.collection); err != nil {
		return err
	}
	err := c.store.SalvageBlockRecords(c.collection, func(add func(height uint64, record []byte) error) error {
		return c.scanReadableBlocks(ctx, convertedHeight+1, add)
	})
	if err != nil {
		return err
	}
	c.store = records.NewStoreWithLimits(c.backend, c.Limits)
	return records.DiscardUnverifiedBlocks(c.backend, c.collection)
}

// scanReadableBlocks visits the block records from height on, and continues after each damaged one.
func (c *conversion) scanReadableBlocks(ctx context.Context, height uint64, visit func(height uint64, record []byte) error) error {
	prefix := c.buildKey(format1Block)
	for failureCount := 0; height < maxSalvagedHeight; failureCount++ {
		start := binary.BigEndian.AppendUint64(c.buildKey(format1Block), height)
		err := c.scanEntries(ctx, start, kv.GetPrefixEnd(prefix), func(entry kv.Entry) error {
			if len(entry.Key) != len(start) || len(entry.Value) == 0 {
				return nil
			}
			height, failureCount = binary.BigEndian.Uint64(entry.Key[len(prefix):])+1, 0
			return visit(height-1, entry.Value)
		})
		if !errors.Is(err, kv.ErrCorrupt) {
			return err
		}
		height += 1 << (failureCount / failuresPerDoubling)
	}
	return nil
}

// salvageGenesis keeps the readable records of the chunks that convertGenesis has not installed.
func (c *conversion) salvageGenesis(ctx context.Context) error {
	prefix, searchCount := c.buildKey(format1Record), 0
	recoverRanges := sync.OnceValues(func() ([]records.KeyRange, error) {
		return c.store.RecoverChunkRanges(c.collection, func(add func(records.GenesisRecord) error) error {
			return c.scanReadableGenesis(ctx, prefix, kv.GetPrefixEnd(prefix), new(0), add)
		})
	})
	return c.store.SalvageGenesisChunks(c.collection, func(index int, add func(records.GenesisRecord) error) error {
		keys, err := c.readChunkRange(index)
		if errors.Is(err, kv.ErrCorrupt) {
			var ranges []records.KeyRange
			if ranges, err = recoverRanges(); err == nil {
				keys = c.alignWithNeighbors(index, ranges[index])
			}
		}
		if err != nil || keys.Start == nil || keys.End == nil {
			return err
		}
		return c.scanReadableGenesis(ctx, slices.Concat(prefix, keys.Start), slices.Concat(prefix, keys.End), &searchCount, add)
	})
}

// readChunkRange returns the zero value if no range is stored for index.
func (c *conversion) readChunkRange(index int) (records.KeyRange, error) {
	// The value is the length of the chunk's first key, that key, and the last one.
	bounds, _, err := c.backend.Get(binary.BigEndian.AppendUint64(c.buildKey(format1ChunkBounds), uint64(index)), 0)
	if err != nil || len(bounds.Value) < 4 {
		return records.KeyRange{}, err
	}
	keys := bounds.Value[4:]
	length := min(int(binary.BigEndian.Uint32(bounds.Value)), len(keys))
	return records.KeyRange{Start: keys[:length], End: slices.Concat(keys[length:], []byte{0})}, nil
}

// alignWithNeighbors corrects the recovered range of the chunk at index with the adjacent stored ranges that are readable.
func (c *conversion) alignWithNeighbors(index int, keys records.KeyRange) records.KeyRange {
	if previous, _ := c.readChunkRange(index - 1); previous.End != nil {
		keys.Start = previous.End
	}
	if next, _ := c.readChunkRange(index + 1); next.Start != nil {
		keys.End = next.Start
	}
	return keys
}

// scanReadableGenesis is scanGenesis that continues after each damaged range. It adds those to searchCount.
func (c *conversion) scanReadableGenesis(ctx context.Context, start, end []byte, searchCount *int, add func(records.GenesisRecord) error) error {
	for bytes.Compare(start, end) < 0 {
		var next []byte
		var addError error
		err := c.scanEntries(ctx, start, end, func(entry kv.Entry) error {
			next, addError = append(append(next[:0], entry.Key...), 0), addGenesisEntry(entry, add)
			return addError
		})
		if addError != nil || !errors.Is(err, kv.ErrCorrupt) {
			return err
		}
		if next == nil {
			*searchCount++
			if next, err = c.findEndOfDamage(ctx, start, end, err, *searchCount > maxExactSearches); err != nil {
				return err
			}
		}
		start = next
	}
	return nil
}

// findEndOfDamage returns the lowest key after the damaged range at start, whose scan fails with damage. The error's
// text, which names a file and an offset, distinguishes the ranges. With skipsLaterRanges, no damage follows the result.
// The damage hides its keys, so this finds each byte of the last unreadable one by bisection.
func (c *conversion) findEndOfDamage(ctx context.Context, start, end []byte, damage error, skipsLaterRanges bool) ([]byte, error) {
	var scanError error
	isReadableFrom := func(key []byte) bool {
		if bytes.Compare(key, start) <= 0 {
			return false
		}
		if scanError = cmp.Or(scanError, ctx.Err()); scanError != nil || bytes.Compare(key, end) >= 0 {
			return true
		}
		err := c.backend.Scan(key, end, func(kv.Entry) bool { return skipsLaterRanges && ctx.Err() == nil })
		if !errors.Is(err, kv.ErrCorrupt) {
			scanError = err
		}
		return err == nil || !skipsLaterRanges && err.Error() != damage.Error()
	}
	unreadable := c.buildKey(format1Record)
	for range maxSearchedKeyBytes {
		next := sort.Search(256, func(value int) bool { return isReadableFrom(append(unreadable, byte(value))) })
		if next == 0 || scanError != nil {
			return append(unreadable, 0), scanError
		}
		unreadable = append(unreadable, byte(next-1))
	}
	return kv.GetPrefixEnd(unreadable), nil
}

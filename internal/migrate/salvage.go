package migrate

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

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
	// maxDamagedRanges bounds the time that the salvage of a genesis spends on finding the ends of damaged ranges.
	maxDamagedRanges = 1024
)

// ErrUnsalvageableGenesis means that a conversion could not keep every readable record of a damaged genesis.
// The collection's entries of format 1 are unchanged.
var ErrUnsalvageableGenesis = errors.New("its imported records are too damaged to convert")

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

// salvageGenesis keeps all readable records of the chunks that convertGenesis has not installed, or returns ErrUnsalvageableGenesis.
func (c *conversion) salvageGenesis(ctx context.Context) error {
	if _, err := c.store.GetIncompleteChunkList(c.collection); errors.Is(err, records.ErrNoGenesis) {
		return fmt.Errorf("%w: the chunk list is unreadable", ErrUnsalvageableGenesis)
	}
	searchCount := 0
	return c.store.SalvageGenesisChunks(c.collection, func(index int, add func(records.GenesisRecord) error) error {
		start, end, err := c.readChunkRange(index)
		if err != nil {
			return err
		}
		return c.scanReadableGenesis(ctx, start, end, &searchCount, add)
	})
}

// readChunkRange returns the keys [start, end) of the entries of the chunk at index.
func (c *conversion) readChunkRange(index int) (start, end []byte, _ error) {
	// The value is the length of the chunk's first key, that key, and the last one.
	bounds, _, err := c.backend.Get(binary.BigEndian.AppendUint64(c.buildKey(format1ChunkBounds), uint64(index)), 0)
	if err != nil && !errors.Is(err, kv.ErrCorrupt) {
		return nil, nil, err
	}
	if len(bounds.Value) < 4 {
		return nil, nil, fmt.Errorf("%w: the key range of chunk %d is unreadable", ErrUnsalvageableGenesis, index)
	}
	prefix, keys := c.buildKey(format1Record), bounds.Value[4:]
	length := min(int(binary.BigEndian.Uint32(bounds.Value)), len(keys))
	return slices.Concat(prefix, keys[:length]), slices.Concat(prefix, keys[length:], []byte{0}), nil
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
			if *searchCount++; *searchCount > maxDamagedRanges {
				return fmt.Errorf("%w: more than %d ranges are damaged", ErrUnsalvageableGenesis, maxDamagedRanges)
			}
			if next, err = c.findEndOfDamage(ctx, start, end, err); err != nil {
				return err
			}
		}
		start = next
	}
	return nil
}

// findEndOfDamage returns the lowest key after the damaged range at start, whose scan fails with damage. The error's
// text, which names a file and an offset, distinguishes the ranges.
// The damage hides its keys, so this finds each byte of the last unreadable one by bisection.
func (c *conversion) findEndOfDamage(ctx context.Context, start, end []byte, damage error) ([]byte, error) {
	var scanError error
	isReadableFrom := func(key []byte) bool {
		if bytes.Compare(key, start) <= 0 {
			return false
		}
		if scanError = cmp.Or(scanError, ctx.Err()); scanError != nil || bytes.Compare(key, end) >= 0 {
			return true
		}
		err := c.backend.Scan(key, end, func(kv.Entry) bool { return false })
		if !errors.Is(err, kv.ErrCorrupt) {
			scanError = err
		}
		return err == nil || err.Error() != damage.Error()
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

package migrate

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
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
	return records.DiscardBlocks(c.backend, c.collection)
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
	return c.store.SalvageGenesisChunks(c.collection, func(index int, add func(records.GenesisRecord) error) error {
		// The value is the length of the chunk's first key, that key, and the last one.
		bounds, _, err := c.backend.Get(binary.BigEndian.AppendUint64(c.buildKey(format1ChunkBounds), uint64(index)), 0)
		if err != nil || len(bounds.Value) < 4 {
			return err
		}
		prefix, keys := c.buildKey(format1Record), bounds.Value[4:]
		length := min(int(binary.BigEndian.Uint32(bounds.Value)), len(keys))
		start, end := slices.Concat(prefix, keys[:length]), slices.Concat(prefix, keys[length:], []byte{0})
		if err := c.scanGenesis(ctx, start, end, add); !errors.Is(err, kv.ErrCorrupt) {
			return err
		}
		if start, err = c.findEndOfDamage(ctx, start, end); err != nil || bytes.Compare(start, end) >= 0 {
			return err
		}
		return c.scanGenesis(ctx, start, end, add)
	})
}

// findEndOfDamage returns the lowest key from which the records are readable up to end. Those from start are not.
// The damage hides its keys, so this finds each byte of the last unreadable one by bisection.
func (c *conversion) findEndOfDamage(ctx context.Context, start, end []byte) ([]byte, error) {
	var scanError error
	isReadableFrom := func(key []byte) bool {
		if bytes.Compare(key, start) <= 0 {
			return false
		}
		if scanError != nil || bytes.Compare(key, end) >= 0 {
			return true
		}
		err := c.scanEntries(ctx, key, end, func(kv.Entry) error { return nil })
		if !errors.Is(err, kv.ErrCorrupt) {
			scanError = err
		}
		return err == nil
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

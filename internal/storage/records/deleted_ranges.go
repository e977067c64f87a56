package records

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/storage/table"
	"pinegate.example/cordon/internal/wire"
)

// A scan is not charged for the tombstones that a base omits, but must pass them until that base is installed. While the
// installation is held back, the maintenance therefore finds the long ranges of such keys, and a scan skips each with one seek.
//
// A range describes only the tables of its view. A flush removes the memtable's keys from the ranges, and an iterator
// stops at each key of a memtable. The ranges are only in memory, and change no result.

const (
	// A pass keeps a range of at least minDeletedRangeKeyCount keys.
	minDeletedRangeKeyCount = 256
	// A pass starts once the expiry has minUninstalledMoveCount points after the installed base. After one move, a 64th of the tombstones is charged.
	minUninstalledMoveCount = 2
	// It is repeated once flushes have split the ranges into twice as many, and minSplitRangeCount more.
	minSplitRangeCount = 1 << 16
)

// keyRange has the qualified keys in [start, end).
type keyRange struct{ start, end []byte }

// deletedRanges is immutable once a view has it. In its ranges, the newest version that the tables have of each key is a tombstone
// that expiry has expired and not sampled.
type deletedRanges struct {
	expiry snapshot.TombstoneExpiry
	// ranges ascend, and do not overlap. Their pass found foundCount.
	ranges     []keyRange
	foundCount int
}

// deletedRangePass has searched the keys before nextKey.
type deletedRangePass struct {
	deletedRanges
	nextKey []byte
}

// canHaveDeletedRanges reports whether every version that enters the tables of v passes a memtable, or is replaced by a base through expiry.
func (v *view) canHaveDeletedRanges(expiry snapshot.TombstoneExpiry) bool {
	return v.hasGenesis && (v.history.GetGap() == nil || v.getBase() != nil && v.getBase().Position <= expiry.GetPosition())
}

// includesExpiry reports whether later is earlier or has moved on from it. A tombstone that is not sampled stays so.
func includesExpiry(later, earlier snapshot.TombstoneExpiry) bool {
	return later.GetPosition() > earlier.GetPosition() ||
		slices.EqualFunc(later, earlier, func(a, b *wire.HorizonPoint) bool { return proto.Equal(a, b) })
}

// findHeldBackExpiry returns the latest expiry of the bases of SetExpiryHorizon, or nil if v needs no ranges for it.
func (c *collection) findHeldBackExpiry(v *view) (expiry snapshot.TombstoneExpiry) {
	if rule := c.expiryRule.Load(); rule != nil {
		for _, described := range rule.snapshots {
			if other := getTombstoneExpiry(described); other.GetPosition() > expiry.GetPosition() {
				expiry = other
			}
		}
	}
	index := len(expiry) - minUninstalledMoveCount
	if index < 0 || expiry[index].Position <= v.getBase().GetPosition() || !v.canHaveDeletedRanges(expiry) {
		return nil
	}
	return expiry
}

// selectDeletedRangeStep returns the next step of the maintenance, or nil. An unfinished pass completes before that of a later expiry.
func (c *collection) selectDeletedRangeStep() func() error {
	v := c.view.Load()
	expiry, found := c.findHeldBackExpiry(v), v.deletedRanges
	switch {
	case expiry == nil:
		c.deletedRangePass = nil
		// This follows the pruning, so the index no longer has the tombstones that the installed base omits.
		if found != nil && v.getBase().GetPosition() >= found.expiry.GetPosition() {
			c.publishDeletedRanges(nil)
		}
		return nil
	case c.deletedRangePass != nil && v.canHaveDeletedRanges(c.deletedRangePass.expiry):
	case found == nil || expiry.GetPosition() > found.expiry.GetPosition() || len(found.ranges) > 2*found.foundCount+minSplitRangeCount:
		c.deletedRangePass = &deletedRangePass{deletedRanges{expiry: expiry}, []byte{byte(NamespaceUser)}}
	default:
		return nil
	}
	return func() error { return c.continueDeletedRangePass(v) }
}

func (c *collection) publishDeletedRanges(found *deletedRanges) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	v := *c.view.Load()
	v.deletedRanges = found
	c.publishView(v)
}

func (c *collection) continueDeletedRangePass(current *view) error {
	pass, v := c.deletedRangePass, &VersionIterator{end: []byte{byte(NamespaceUser) + 1}}
	var sources []table.Iterator
	for _, run := range current.runsAndGenesis {
		sources = append(sources, run.tables.NewIterator())
	}
	v.mergeSources(current, sources)
	isValid := v.finishMove(v.source.Seek(pass.nextKey, kv.LatestVersion))
	// The keyCount keys from start to nextKey are deleted.
	var start []byte
	keyCount, continuesRange := 0, len(pass.ranges) > 0 && bytes.Equal(pass.ranges[len(pass.ranges)-1].end, pass.nextKey)
	finishRange := func(minKeyCount int) {
		if continuesRange {
			pass.ranges[len(pass.ranges)-1].end = bytes.Clone(pass.nextKey)
		} else if keyCount >= minKeyCount {
			pass.ranges = append(pass.ranges, keyRange{bytes.Clone(start), bytes.Clone(pass.nextKey)})
		}
		keyCount, continuesRange = 0, false
	}
	for count := c.store.limits.getStepEntryCount(); count > 0 && isValid; count, isValid = count-1, v.NextKey() {
		key, position := v.GetKey()
		if !v.IsDeleted() || !pass.expiry.IsExpired(position) || pass.expiry.IsSampled(key, position) {
			finishRange(minDeletedRangeKeyCount)
		} else if keyCount++; keyCount == 1 {
			start = append(start[:0], v.entry.Key...)
		}
		pass.nextKey = append(append(pass.nextKey[:0], v.entry.Key...), 0)
	}
	finishRange(1) // The next step may extend it.
	if err := cmp.Or(v.source.GetError(), v.err); err != nil || isValid {
		return err
	}
	pass.foundCount, c.deletedRangePass = len(pass.ranges), nil
	c.publishDeletedRanges(&pass.deletedRanges)
	return nil
}

// removeKeys returns d without the keys of a flushed memtable. d may be nil.
func (d *deletedRanges) removeKeys(keys sortedKeys) *deletedRanges {
	if d == nil {
		return nil
	}
	remaining, keyOffsets := &deletedRanges{expiry: d.expiry, foundCount: d.foundCount}, keys.keyOffsets
	for _, rest := range d.ranges {
		keyOffsets = keyOffsets[keys.countBelow(keyOffsets, rest.start):]
		for _, keyOffset := range keyOffsets[:keys.countBelow(keyOffsets, rest.end)] {
			successor := slices.Concat(keys.getKey(keyOffset), []byte{0})
			if key := successor[:len(successor)-1]; !bytes.Equal(rest.start, key) {
				remaining.ranges = append(remaining.ranges, keyRange{rest.start, key})
			}
			rest.start = successor
		}
		if !bytes.Equal(rest.start, rest.end) {
			remaining.ranges = append(remaining.ranges, rest)
		}
	}
	return remaining
}

// removeFromDeletedRanges returns the ranges for the view after the flush of m, and updates those of an unfinished pass.
func (c *collection) removeFromDeletedRanges(m *memtable) *deletedRanges {
	if pass := c.deletedRangePass; pass != nil {
		pass.deletedRanges = *pass.removeKeys(m.sortKeys())
	}
	return c.view.Load().deletedRanges.removeKeys(m.sortKeys())
}

// FindDeletedRange is for an iterator at a key's tombstone that expiry has expired and not sampled. It returns the keys in [start, end)
// around that one of which the same is known, or nil. The results are read-only and stay valid.
func (v *VersionIterator) FindDeletedRange(expiry snapshot.TombstoneExpiry) (start, end []byte) {
	d, key := v.view.deletedRanges, v.entry.Key
	if d == nil {
		return nil, nil
	}
	index := sort.Search(len(d.ranges), func(index int) bool { return bytes.Compare(d.ranges[index].end, key) > 0 })
	if index == len(d.ranges) || bytes.Compare(d.ranges[index].start, key) > 0 || !includesExpiry(expiry, d.expiry) || !v.view.canHaveDeletedRanges(d.expiry) {
		return nil, nil
	}
	start, end = d.ranges[index].start, d.ranges[index].end
	for _, source := range v.indexSources {
		if m, isMemtable := source.(*memtableIterator); isMemtable {
			if previous := m.FindPreviousKey(key); bytes.Compare(previous, start) >= 0 {
				start = slices.Concat(previous, []byte{0})
			}
			if rank := m.keys.countBelow(m.keys.keyOffsets, slices.Concat(key, []byte{0})); rank < len(m.keys.keyOffsets) {
				end = slices.MinFunc([][]byte{end, m.keys.getKey(m.keys.keyOffsets[rank])}, bytes.Compare)
			}
		}
	}
	return start[1:], end[1:]
}

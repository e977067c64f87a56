package table

import (
	"runtime"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
)

// A point read is a chain of dependent loads: a filter block, an index block, an item, and a data block. Each is likely
// to miss the processor's cache, and may miss the page cache. A Finder takes each step for all keys of a batch before the
// next, so that their misses overlap. A short loop that only loads bytes stands in for a prefetch instruction.

// Lookup is one point read.
type Lookup struct {
	Probe
	// FindEntries sets these to the newest version of the key. Value is valid until the Finder's next call.
	IsFound bool
	Version uint64
	Value   []byte

	table       *Table
	filterBlock *filterBlock
	blockIndex  int
	index       *indexBlock
	itemIndex   int
	frame       frameHandle
}

// Finder holds the buffers of batches of point reads. The zero value is ready. It is not safe for concurrent use.
type Finder struct {
	// candidates are the lookups that the steps so far have not ruled out.
	candidates []*Lookup
	reads      []files.Read
	blocks     []byte
}

// FindEntries looks up the newest version of each key in r that is at most maxVersion.
func (f *Finder) FindEntries(r Run, lookups []*Lookup, maxVersion uint64) error {
	err := f.selectCandidates(r, lookups, maxVersion)
	if err == nil && len(f.candidates) > 0 {
		if err = f.locateDataBlocks(maxVersion); err == nil {
			err = f.searchDataBlocks(maxVersion)
		}
	}
	// A deleted table stays open while anything refers to it.
	for _, l := range lookups {
		l.table, l.filterBlock, l.index = nil, nil, nil
	}
	clear(f.reads)
	f.reads = f.reads[:0]
	return err
}

func (f *Finder) selectCandidates(r Run, lookups []*Lookup, maxVersion uint64) (err error) {
	f.candidates = f.candidates[:0]
	for _, l := range lookups {
		l.IsFound = false
		if l.table, err = r.findTableOfProbe(&l.Probe, maxVersion); err != nil {
			return err
		}
		if l.table != nil {
			l.filterBlock, f.candidates = l.table.requestKeyFilterBlock(l.keyHash), append(f.candidates, l)
		}
	}
	var sum byte
	for _, l := range f.candidates {
		if l.filterBlock == nil {
			if l.filterBlock, err = l.table.loadFilterBlock(&l.table.keyFilter, l.keyHash); err != nil {
				return err
			}
		}
		sum += l.filterBlock[0]
	}
	runtime.KeepAlive(sum)
	f.candidates = slices.DeleteFunc(f.candidates, func(l *Lookup) bool { return !l.filterBlock.mayContain(l.keyHash) })
	return nil
}

func (f *Finder) locateDataBlocks(maxVersion uint64) (err error) {
	for _, l := range f.candidates {
		l.table.root.prefetchSlots()
	}
	for _, l := range f.candidates {
		l.blockIndex = l.table.root.findNearestItem(l.Key, maxVersion)
	}
	var sum int
	for _, l := range f.candidates {
		if l.index = l.table.indexBlocks[l.blockIndex].Load(); l.index != nil {
			sum += len(l.index.prefix) + cap(l.index.items)
		} else {
			l.table.requestFrame(l.table.root.getFrame(l.blockIndex))
		}
	}
	for _, l := range f.candidates {
		if l.index == nil {
			if l.index, err = l.table.loadIndexBlock(l.blockIndex); err != nil {
				return err
			}
		}
		l.index.prefetchSlots()
	}
	for _, l := range f.candidates {
		l.itemIndex = l.index.estimateItem(l.Key)
	}
	for _, l := range f.candidates {
		sum += l.index.prefetchItem(l.itemIndex)
	}
	runtime.KeepAlive(sum)
	for _, l := range f.candidates {
		l.frame = l.index.getFrame(l.index.findNearestItemFrom(l.itemIndex, l.Key, maxVersion))
		if err := l.table.checkHandle(l.frame); err != nil {
			return err
		}
	}
	return nil
}

func (f *Finder) searchDataBlocks(maxVersion uint64) error {
	byteCount := 0
	for _, l := range f.candidates {
		byteCount += int(l.frame.length)
	}
	f.blocks = slices.Grow(f.blocks[:0], byteCount)[:byteCount]
	free := f.blocks
	for index, l := range f.candidates {
		if previous := f.candidates[max(index-1, 0)]; index > 0 && previous.table == l.table && previous.frame == l.frame {
			l.Value = previous.Value
			continue
		}
		l.Value, free = free[:l.frame.length], free[l.frame.length:]
		f.reads = append(f.reads, files.Read{File: l.table.file, Buffer: l.Value, Offset: l.frame.offset})
	}
	if err := files.ReadAll(f.reads); err != nil {
		return err
	}
	for _, l := range f.candidates {
		block, err := files.DecodeFrame(l.table.file, l.Value, l.frame.offset)
		if err != nil {
			return err
		}
		if !l.searchDataBlock(block, maxVersion) {
			return l.table.newMalformedError("data block")
		}
	}
	return nil
}

package table

import (
	"bytes"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// Iterator moves over entries in the order of kv.CompareEntries. It starts at no entry. A move
// returns the entry that it reached, which is read-only and valid until the next move, or else nil.
// Only Seek may follow a nil. After a failure every move returns nil.
type Iterator interface {
	// Seek moves to the newest version of key that is at most maxVersion, or else to the next key.
	// key must not alias the iterator's memory.
	Seek(key []byte, maxVersion uint64) *kv.Entry
	Next() *kv.Entry
	// NextKey moves to the newest version of the next key. Its cost does not grow with the versions that it passes.
	NextKey() *kv.Entry
	// FindPreviousKey returns the highest key below key, or nil. The result stays valid. The iterator is then at no entry.
	FindPreviousKey(key []byte) []byte
	// GetError returns the first failure.
	GetError() error
}

// maxReadaheadBytes bounds one read of consecutive data blocks.
const maxReadaheadBytes = 128 << 10

// RunIterator is the Iterator of a Run. The zero value is that of an empty one.
type RunIterator struct {
	run Run
	// The current data block is item itemIndex of index, which is block blockIndex of table tableIndex.
	tableIndex, blockIndex, itemIndex int
	index                             *indexBlock
	// window holds the bytes of windowTable from windowOffset on.
	window       []byte
	windowTable  *Table
	windowOffset int64
	// rest is the part of the data block after entry.
	rest  []byte
	entry kv.Entry
	err   error
	// passedKey is a buffer of NextKey.
	passedKey []byte
}

// NewIterator returns an iterator over r.
func (r Run) NewIterator() *RunIterator { return &RunIterator{run: r} }

// Reset makes i a new iterator over run, and keeps its buffers.
func (i *RunIterator) Reset(run Run) {
	i.run, i.index, i.windowTable, i.err = run, nil, nil, nil
}

// GetError implements Iterator.
func (i *RunIterator) GetError() error { return i.err }

// Seek implements Iterator.
func (i *RunIterator) Seek(key []byte, maxVersion uint64) *kv.Entry {
	target := kv.Entry{Key: key, Version: maxVersion}
	if i.tableIndex = i.run.findTable(&target); !i.seekDataBlock(key, maxVersion) {
		return nil
	}
	entry := i.Next()
	for entry != nil && compareEntries(entry, &target) < 0 {
		entry = i.Next()
	}
	return entry
}

// seekDataBlock moves before the data block of the current table that has the result of Seek.
func (i *RunIterator) seekDataBlock(key []byte, maxVersion uint64) bool {
	if i.err != nil || i.tableIndex == len(i.run) {
		return false
	}
	t := i.run[i.tableIndex]
	i.blockIndex = t.root.findNearestItem(key, maxVersion)
	if i.index, i.err = t.loadIndexBlock(i.blockIndex); i.err != nil {
		return false
	}
	i.index.prefetchSlots()
	i.itemIndex = i.index.findNearestItem(key, maxVersion)
	return i.loadDataBlock(0)
}

// Next implements Iterator.
func (i *RunIterator) Next() *kv.Entry {
	if len(i.rest) == 0 && !i.loadNextDataBlock() {
		return nil
	}
	var isValid bool
	if i.rest, isValid = decodeEntry(i.rest, &i.entry); !isValid {
		i.err = i.run[i.tableIndex].newMalformedError("data block")
		return nil
	}
	return &i.entry
}

// NextKey implements Iterator. It steps over about as many versions as a seek would decode.
func (i *RunIterator) NextKey() *kv.Entry {
	i.passedKey = append(i.passedKey[:0], i.entry.Key...)
	for range maxBlockEntryCount / 2 {
		if entry := i.Next(); entry == nil || !bytes.Equal(entry.Key, i.passedKey) {
			return entry
		}
	}
	i.passedKey = append(i.passedKey, 0)
	return i.Seek(i.passedKey, kv.LatestVersion)
}

func (i *RunIterator) loadNextDataBlock() bool {
	if i.itemIndex++; i.itemIndex == i.index.countItems() {
		if i.blockIndex++; i.blockIndex == len(i.run[i.tableIndex].indexBlocks) {
			if i.tableIndex++; i.tableIndex == len(i.run) {
				return false
			}
			i.blockIndex = 0
		}
		if i.index, i.err = i.run[i.tableIndex].loadIndexBlock(i.blockIndex); i.err != nil {
			return false
		}
		i.itemIndex = 0
	}
	return i.loadDataBlock(min(4*int64(len(i.window)), maxReadaheadBytes))
}

// loadDataBlock moves before the first entry of the current data block. If the window lacks the
// block, it reads at least readaheadBytes.
func (i *RunIterator) loadDataBlock(readaheadBytes int64) bool {
	t, frame := i.run[i.tableIndex], i.index.getFrame(i.itemIndex)
	if i.err = t.checkHandle(frame); i.err != nil {
		return false
	}
	if t != i.windowTable || frame.offset < i.windowOffset || frame.getEnd() > i.windowOffset+int64(len(i.window)) {
		length := int(max(frame.length, min(readaheadBytes, t.size-frame.offset)))
		i.window, i.windowTable, i.windowOffset = slices.Grow(i.window[:0], length)[:length], t, frame.offset
		if i.err = t.file.ReadAt(i.window, frame.offset); i.err != nil {
			return false
		}
	}
	i.rest, i.err = files.DecodeFrame(t.file, i.window[frame.offset-i.windowOffset:][:frame.length], frame.offset)
	i.entry.Key = i.entry.Key[:0]
	return i.err == nil
}

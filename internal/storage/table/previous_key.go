package table

import (
	"bytes"
	"cmp"
	"slices"

	"pinegate.example/cordon/internal/storage/kv"
)

// FindPreviousKey implements Iterator. It reads only the data block that a Seek to key would.
func (i *RunIterator) FindPreviousKey(key []byte) (previous []byte) {
	if i.tableIndex = i.run.findTable(&kv.Entry{Key: key, Version: kv.LatestVersion}); i.tableIndex > 0 {
		previous = bytes.Clone(i.run[i.tableIndex-1].last.Key)
	}
	if !i.seekDataBlock(key, kv.LatestVersion) {
		return previous
	}
	if i.itemIndex > 0 {
		previous = i.index.copyKey(i.itemIndex - 1)
	} else if i.blockIndex > 0 {
		previous = i.run[i.tableIndex].root.copyKey(i.blockIndex - 1)
	}
	for entry := i.Next(); entry != nil && bytes.Compare(entry.Key, key) < 0; entry = i.Next() {
		previous = append(previous[:0], entry.Key...)
	}
	return previous
}

// copyKey returns the last key of an item's frame.
func (b *indexBlock) copyKey(index int) []byte {
	suffix, _ := b.decodeItem(index)
	return slices.Concat(b.prefix, suffix)
}

// FindPreviousKey implements Iterator. While key descends, it asks only the sources whose last answer key has reached.
func (m *MergingIterator) FindPreviousKey(key []byte) (previous []byte) {
	isDescending := m.previousKeys != nil && bytes.Compare(key, m.previousKeysBound) <= 0
	if !isDescending {
		m.previousKeys = make([][]byte, len(m.sources))
	}
	m.previousKeysBound = append(m.previousKeysBound[:0], key...)
	for index, source := range m.sources {
		if !isDescending || bytes.Compare(m.previousKeys[index], key) >= 0 {
			m.previousKeys[index] = source.FindPreviousKey(key)
			m.err = cmp.Or(m.err, source.GetError())
		}
		if bytes.Compare(m.previousKeys[index], previous) > 0 {
			previous = m.previousKeys[index]
		}
	}
	return previous
}

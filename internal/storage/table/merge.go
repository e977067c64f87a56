package table

import (
	"bytes"
	"slices"

	"pinegate.example/cordon/internal/storage/kv"
)

// MergingIterator is the Iterator over the union of several others. Of two entries with the same
// key and version, it returns that of the earlier iterator.
type MergingIterator struct {
	sources []Iterator
	// heads holds the current entry of each source that has one. They strictly ascend.
	heads []mergeHead
	err   error
	// passedKey is a buffer of NextKey.
	passedKey []byte
	// previousKeys holds each source's highest key below previousKeysBound.
	previousKeys      [][]byte
	previousKeysBound []byte
}

type mergeHead struct {
	entry       *kv.Entry
	sourceIndex int
}

// NewMergingIterator returns the union of sources.
func NewMergingIterator(sources []Iterator) *MergingIterator {
	return &MergingIterator{sources: sources, heads: make([]mergeHead, 0, len(sources))}
}

// GetError implements Iterator.
func (m *MergingIterator) GetError() error { return m.err }

// Seek implements Iterator.
func (m *MergingIterator) Seek(key []byte, maxVersion uint64) *kv.Entry {
	m.heads = m.heads[:0]
	for index, source := range m.sources {
		m.heads = slices.Insert(m.heads, 0, mergeHead{source.Seek(key, maxVersion), index})
		m.sortFirstHead()
	}
	return m.getEntry()
}

// Next implements Iterator.
func (m *MergingIterator) Next() *kv.Entry {
	m.heads[0].entry = m.sources[m.heads[0].sourceIndex].Next()
	m.sortFirstHead()
	return m.getEntry()
}

// NextKey implements Iterator.
func (m *MergingIterator) NextKey() *kv.Entry {
	m.passedKey = append(m.passedKey[:0], m.heads[0].entry.Key...)
	for {
		m.heads[0].entry = m.sources[m.heads[0].sourceIndex].NextKey()
		m.sortFirstHead()
		if entry := m.getEntry(); entry == nil || !bytes.Equal(entry.Key, m.passedKey) {
			return entry
		}
	}
}

func (m *MergingIterator) getEntry() *kv.Entry {
	if len(m.heads) == 0 || m.err != nil {
		return nil
	}
	return m.heads[0].entry
}

// sortFirstHead restores the order of heads after the first one has moved.
func (m *MergingIterator) sortFirstHead() {
	heads := m.heads
	for index := 0; ; index++ {
		if heads[index].entry == nil {
			if err := m.sources[heads[index].sourceIndex].GetError(); err != nil && m.err == nil {
				m.err = err
			}
			m.heads = slices.Delete(heads, index, index+1)
			return
		}
		if index+1 == len(heads) {
			return
		}
		head, next := &heads[index], &heads[index+1]
		order := compareEntries(head.entry, next.entry)
		if order < 0 {
			return
		}
		if order > 0 || next.sourceIndex < head.sourceIndex {
			*head, *next = *next, *head
		}
		if order == 0 {
			next.entry = m.sources[next.sourceIndex].Next()
		}
	}
}

package records

import "bytes"

// FindPreviousKey returns the highest key of the range below key, or nil. An empty key means the end of the range.
// The result is read-only and stays valid. The iterator is then at no version.
func (v *VersionIterator) FindPreviousKey(key []byte) []byte {
	if v.seekKey = appendQualifiedKey(v.seekKey[:0], Namespace(v.start[0]), key); len(key) == 0 || bytes.Compare(v.seekKey, v.end) > 0 {
		v.seekKey = append(v.seekKey[:0], v.end...)
	}
	previous := v.source.FindPreviousKey(v.seekKey)
	if v.err != nil || v.source.GetError() != nil || bytes.Compare(previous, v.start) < 0 {
		return nil
	}
	return previous[1:]
}

func (i *memtableIterator) FindPreviousKey(key []byte) []byte {
	if rank := i.keys.countBelow(i.keys.keyOffsets, key); rank > 0 {
		return i.keys.getKey(i.keys.keyOffsets[rank-1])
	}
	return nil
}

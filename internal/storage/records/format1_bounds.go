package records

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// KeyRange holds the qualified keys (namespace and key) from Start to before End.
type KeyRange struct{ Start, End []byte }

// RecoverChunkRanges returns, by index, the key ranges of the chunks of an incomplete genesis. visitRecords yields its
// readable records in ascending order. A chunk that lacks records gets the keys between its neighbors. Between two
// such chunks, the boundary may be too high, but is never too low.
func (s *Store) RecoverChunkRanges(collection uint64, visitRecords func(add func(GenesisRecord) error) error) ([]KeyRange, error) {
	list, err := s.GetIncompleteChunkList(collection)
	if err != nil {
		return nil, err
	}
	search := chunkSearch{ranges: make([]KeyRange, list.GetChunkCount()), indexes: map[[sha256.Size]byte]int{}}
	for index := range search.ranges {
		search.indexes[[sha256.Size]byte(list[index*sha256.Size:])] = index
	}
	err = visitRecords(func(record GenesisRecord) error {
		search.window = appendRecord(search.window, record.Namespace, record.Key, record.Value)
		search.assignRecords(targetChunkBytes)
		return nil
	})
	if err != nil {
		return nil, err
	}
	search.assignRecords(1)
	return search.ranges, nil
}

// chunkSearch finds the listed chunks in a sequence of records with gaps. It hashes one chunk for each record of an incomplete one.
type chunkSearch struct {
	ranges  []KeyRange
	indexes map[[sha256.Size]byte]int
	// window holds the encoded records that belong to no range yet.
	window []byte
	// nextIndex is the chunk that takes the next record outside a listed one, and nextBytes the size of those that it has.
	nextIndex, nextBytes int
}

// assignRecords moves records to ranges until the window is shorter than minBytes.
func (s *chunkSearch) assignRecords(minBytes int) {
	for len(s.window) >= minBytes {
		index, isListed := s.indexes[sha256.Sum256(s.window)]
		if isListed {
			s.nextIndex = index
			for len(s.window) > 0 {
				s.assignFirstRecord()
			}
		} else {
			s.assignFirstRecord()
		}
		if isListed || s.nextBytes >= targetChunkBytes {
			s.nextIndex, s.nextBytes = s.nextIndex+1, 0
		}
	}
}

func (s *chunkSearch) assignFirstRecord() {
	keyStart, keyEnd, recordEnd, isValid := decodeRecordHeader(s.window)
	if !isValid || s.nextIndex >= len(s.ranges) {
		s.window = nil
		return
	}
	key, keyRange := s.window[keyStart:keyEnd], &s.ranges[s.nextIndex]
	if keyRange.Start == nil {
		keyRange.Start = bytes.Clone(key)
	}
	keyRange.End = slices.Concat(key, []byte{0})
	s.window, s.nextBytes = s.window[recordEnd:], s.nextBytes+recordEnd
}

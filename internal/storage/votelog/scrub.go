package votelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/kv"
)

// Scrubber verifies the checksums of all synced bodies, so that damage is found while other
// copies are still intact. It uses only the store, so it may run beside a Log.
type Scrubber struct {
	store kv.Store
	// offset is the first unverified byte of the segment after the last finished one.
	offset int64
}

// NewScrubber returns a scrubber that resumes after the last segment that any scrubber has finished.
func NewScrubber(store kv.Store) *Scrubber { return &Scrubber{store: store} }

// VerifyNext reads about maxBytes, and reports whether they ended a pass. The next call then starts another.
func (s *Scrubber) VerifyNext(maxBytes int64) (isPassFinished bool, err error) {
	finished, _, err := s.store.Get(scrubbedSegmentKey, 0)
	if err != nil {
		return false, err
	}
	segment, _ := binary.Uvarint(finished.Value)
	segment++
	entry, _, err := s.store.Get(segmentLengthKey, segment)
	for err == nil && entry.Version == segment && bytes.Equal(entry.Value, []byte{0}) {
		segment, s.offset = segment+1, 0
		entry, _, err = s.store.Get(segmentLengthKey, segment)
	}
	if err != nil {
		return false, err
	}
	if entry.Version != segment {
		return true, s.finishSegment(0)
	}
	length, _ := binary.Uvarint(entry.Value)
	s.offset, err = verifyUpToGap(s.store, uint32(segment), s.offset, min(s.offset+maxBytes, int64(length)))
	if err != nil {
		// The segment may have been removed since its length was read.
		if entry, _, lengthErr := s.store.Get(segmentLengthKey, segment); lengthErr == nil && bytes.Equal(entry.Value, []byte{0}) {
			return false, s.finishSegment(segment)
		}
	}
	if err != nil || s.offset < int64(length) {
		return false, err
	}
	return false, s.finishSegment(segment)
}

func (s *Scrubber) finishSegment(segment uint64) error {
	var batch kv.Batch
	batch.Set(scrubbedSegmentKey, 0, binary.AppendUvarint(nil, segment))
	s.offset = 0
	return s.store.Apply(&batch)
}

// VerifySegments checks that store has every segment, and the synced bodies of those for which isSelected holds. It writes nothing.
func VerifySegments(store kv.Store, isSelected func(name string) bool) error {
	names, verifyError := store.GetFiles().List("")
	isSkipped := map[uint32]bool{}
	for _, name := range names {
		if segment, isSegment := batchlog.ParseSegmentName(name); isSegment {
			isSkipped[segment] = !isSelected(name)
		}
	}
	err := store.Scan(segmentLengthKey, append(slices.Clip(segmentLengthKey), 0), func(entry kv.Entry) bool {
		segment := uint32(entry.Version)
		length, _ := binary.Uvarint(entry.Value)
		for offset := int64(0); verifyError == nil && offset < int64(length) && !isSkipped[segment]; {
			offset, verifyError = verifyUpToGap(store, segment, offset, int64(length))
		}
		return verifyError == nil
	})
	return errors.Join(err, verifyError)
}

// verifyUpToGap is batchlog.VerifySegment, except that it stops without an error after a gap of an adopted segment.
func verifyUpToGap(store kv.Store, segment uint32, offset, minEnd int64) (end int64, err error) {
	if end, err = batchlog.VerifySegment(store.GetFiles(), segment, offset, minEnd); err != nil {
		if gapEnd := findGapEnd(store, segment, end); gapEnd > 0 {
			return gapEnd, nil
		}
	}
	return end, err
}

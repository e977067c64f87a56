package batchlog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
)

// FindDamagedSegment returns the segment that cause reports as corrupt, if there is one.
func FindDamagedSegment(cause error) (segment uint32, found bool) {
	corruption, found := errors.AsType[*files.CorruptionError](cause)
	if !found {
		return 0, false
	}
	return ParseSegmentName(corruption.FileName)
}

// ParseSegmentName returns the number of the segment in the file name, if that is a segment.
func ParseSegmentName(name string) (segment uint32, isSegment bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, &segment)
	return segment, err == nil
}

// SegmentRepair collects the intact bodies of a damaged segment in memory, and then writes the segment again.
type SegmentRepair struct {
	log             *Log
	segment, length uint32
	bodies          map[Location][]byte
}

// NewSegmentRepair starts the repair of a segment with length synced bytes, while no Log uses directory.
func NewSegmentRepair(directory files.Directory, segment, length uint32) *SegmentRepair {
	return &SegmentRepair{log: &Log{directory: directory}, segment: segment, length: length, bodies: map[Location][]byte{}}
}

// KeepBody must be called for each location that is still in use. It returns false for a body that the repair loses.
func (r *SegmentRepair) KeepBody(location Location) (isKept bool, err error) {
	if location.Segment != r.segment || location.Offset >= r.length {
		return true, nil
	}
	body, err := r.log.PrepareRead(location)()
	if errors.Is(err, files.ErrCorrupt) {
		return false, nil
	}
	r.bodies[location] = body
	return true, err
}

// WriteSegment writes each kept body at its old offset, and frames of zeros in between, so that the scrub accepts the
// segment. The owner must first have durably recorded that it may not read the lost bodies.
// The damaged file has the only copy of the intact bodies, so it stays until its replacement is complete.
func (r *SegmentRepair) WriteSegment() error {
	flush, end := &Flush{writer: &segmentWriter{directory: stagingDirectory{r.log.directory}}}, uint32(0)
	fillUpTo := func(offset uint32) {
		if offset > end {
			byteCount := offset - end - files.FrameHeaderBytes
			flush.bodies = append(flush.bodies, appendedBody{Location{r.segment, end, byteCount}, make([]byte, byteCount)})
		}
	}
	for _, location := range slices.SortedFunc(maps.Keys(r.bodies), func(a, b Location) int { return cmp.Compare(a.Offset, b.Offset) }) {
		fillUpTo(location.Offset)
		flush.bodies, end = append(flush.bodies, appendedBody{location, r.bodies[location]}), location.GetEnd()
	}
	fillUpTo(r.length)
	err := flush.Write()
	if file := flush.writer.file; file != nil {
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return errors.Join(err, r.log.directory.Remove(stagedSegmentName))
	}
	return r.log.directory.Rename(stagedSegmentName, formatSegmentName(r.segment))
}

const stagedSegmentName = "staged-batches"

// stagingDirectory creates every file as stagedSegmentName.
type stagingDirectory struct{ files.Directory }

func (d stagingDirectory) Create(string) (files.File, error) {
	return d.Directory.Create(stagedSegmentName)
}

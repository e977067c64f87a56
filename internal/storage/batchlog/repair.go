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

const stagedSegmentName = "staged-batches"

// WriteSegment writes each kept body at its old offset, and frames of zeros in between, so that the scrub accepts the
// segment. Those frames are holes, which leaves their space to the lost bodies when these are fetched into a new segment.
// The owner must first have durably recorded that it may not read the lost bodies.
// The damaged file has the only copy of the intact bodies, so it stays until its replacement is complete.
func (r *SegmentRepair) WriteSegment() error {
	staged, err := r.log.directory.Create(stagedSegmentName)
	if err != nil {
		return err
	}
	if err := errors.Join(r.writeFrames(staged), staged.Close()); err != nil {
		return errors.Join(err, r.log.directory.Remove(stagedSegmentName))
	}
	return r.log.directory.Rename(stagedSegmentName, formatSegmentName(r.segment))
}

func (r *SegmentRepair) writeFrames(staged files.File) error {
	var frame []byte
	for _, location := range slices.SortedFunc(maps.Keys(r.bodies), func(a, b Location) int { return cmp.Compare(a.Offset, b.Offset) }) {
		if err := padSegment(staged, location.Offset); err != nil {
			return err
		}
		frame = files.AppendFrame(frame[:0], r.bodies[location])
		if err := staged.Append(frame); err != nil {
			return err
		}
	}
	if err := padSegment(staged, r.length); err != nil {
		return err
	}
	return staged.Sync()
}

// padSegment extends segment to length with one frame of zeros.
func padSegment(segment files.File, length uint32) error {
	if size := uint32(segment.GetSize()); size < length {
		return files.WriteZeroFrame(segment, length-size-files.FrameHeaderBytes)
	}
	return nil
}

package batchlog

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
)

// DefaultSegmentBytes is the length from which a segment takes no further body.
const DefaultSegmentBytes = 256 << 20

// Location is the position of a body. The zero value is no valid one.
type Location struct {
	// Segment is numbered from 1.
	Segment           uint32
	Offset, ByteCount uint32
}

// GetEnd returns the offset that follows the body's frame.
func (l Location) GetEnd() uint32 { return l.Offset + files.FrameHeaderBytes + l.ByteCount }

// Log appends and reads bodies. Except for Flush.Write, its methods must run on one goroutine.
type Log struct {
	directory    files.Directory
	segmentBytes uint32
	// next is where the next body goes.
	next Location
	// unwritten holds the bodies that no finished Flush has written. appended lists those that none has taken.
	unwritten map[Location][]byte
	appended  []appendedBody

	writer segmentWriter
	// reader is the segment that was read last, or nil.
	reader files.File
}

type appendedBody struct {
	Location
	body []byte
}

const (
	segmentNamePrefix = "batches-"
	segmentNameFormat = segmentNamePrefix + "%08d"
)

func formatSegmentName(segment uint32) string { return fmt.Sprintf(segmentNameFormat, segment) }

// Open returns the log whose segment n has lengths[n-1] synced bytes, or is removed if that is zero.
// It returns files.ErrCorrupt if a segment is missing or shorter.
func Open(directory files.Directory, lengths []uint32, segmentBytes uint32) (*Log, error) {
	names, err := directory.List(segmentNamePrefix)
	if err != nil {
		return nil, err
	}
	for index, length := range lengths {
		if length == 0 {
			if _, remains := slices.BinarySearch(names, formatSegmentName(uint32(index+1))); remains {
				err = errors.Join(err, RemoveSegment(directory, uint32(index+1)))
			}
			continue
		}
		file, err := directory.Open(formatSegmentName(uint32(index + 1)))
		if err != nil {
			return nil, err
		}
		if file.GetSize() < int64(length) {
			err = files.NewCorruptionError(file.GetName(), "it has %d bytes, expected %d", file.GetSize(), length)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
	return &Log{
		directory: directory, segmentBytes: segmentBytes, next: Location{Segment: uint32(len(lengths) + 1)},
		unwritten: map[Location][]byte{}, writer: segmentWriter{directory: directory},
	}, err
}

// AppendBody returns the location of body, without I/O. The caller must not modify body afterwards.
func (l *Log) AppendBody(body []byte) Location {
	if l.next.Offset >= l.segmentBytes {
		l.next = Location{Segment: l.next.Segment + 1}
	}
	location := Location{Segment: l.next.Segment, Offset: l.next.Offset, ByteCount: uint32(len(body))}
	l.next.Offset = location.GetEnd()
	l.unwritten[location], l.appended = body, append(l.appended, appendedBody{location, body})
	return location
}

// ReadBody returns an appended body, which the caller must not modify. It returns files.ErrCorrupt for a damaged one.
func (l *Log) ReadBody(location Location) (body []byte, err error) {
	if body, isUnwritten := l.unwritten[location]; isUnwritten {
		return body, nil
	}
	if name := formatSegmentName(location.Segment); l.reader == nil || l.reader.GetName() != name {
		if l.reader != nil {
			_ = l.reader.Close() // The file was only read.
		}
		if l.reader, err = l.directory.Open(name); err != nil {
			return nil, err
		}
	}
	return readFrame(l.reader, location)
}

// PrepareRead returns a function that does ReadBody, and may run on any goroutine.
func (l *Log) PrepareRead(location Location) func() ([]byte, error) {
	if body, isUnwritten := l.unwritten[location]; isUnwritten {
		return func() ([]byte, error) { return body, nil }
	}
	return func() ([]byte, error) {
		file, err := l.directory.Open(formatSegmentName(location.Segment))
		if err != nil {
			return nil, err
		}
		body, err := readFrame(file, location)
		return body, errors.Join(err, file.Close())
	}
}

func readFrame(segment files.File, location Location) ([]byte, error) {
	return files.ReadFrame(segment, make([]byte, files.FrameHeaderBytes+int(location.ByteCount)), int64(location.Offset))
}

// StartFlush takes the bodies that were appended since the last call. The previous Flush must have finished.
func (l *Log) StartFlush() *Flush {
	flush := &Flush{writer: &l.writer, bodies: l.appended}
	l.appended = nil
	return flush
}

// FinishFlush releases the memory of a Flush whose Write has succeeded.
func (l *Log) FinishFlush(flush *Flush) {
	for _, written := range flush.bodies {
		delete(l.unwritten, written.Location)
	}
}

// VerifySegment is files.VerifyFrames for one segment of the log in directory.
func VerifySegment(directory files.Directory, segment uint32, offset, minEnd int64) (end int64, err error) {
	file, err := directory.Open(formatSegmentName(segment))
	if err != nil {
		return offset, err
	}
	end, err = files.VerifyFrames(file, offset, minEnd)
	return end, errors.Join(err, file.Close())
}

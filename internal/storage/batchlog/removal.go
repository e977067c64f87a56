package batchlog

import "pinegate.example/cordon/internal/storage/files"

// StartSegment directs later bodies to a new segment, unless the current one is empty. It also closes
// the segment that was read last, whose removal would otherwise free no space.
func (l *Log) StartSegment() {
	if l.reader != nil {
		_ = l.reader.Close() // The file was only read.
		l.reader = nil
	}
	if l.next.Offset > 0 {
		l.next = Location{Segment: l.next.Segment + 1}
	}
}

// CountClosedSegments returns the number of segments, from segment 1, that no Flush will write to.
func (l *Log) CountClosedSegments() int {
	firstOpen := l.next.Segment
	for location := range l.unwritten {
		firstOpen = min(firstOpen, location.Segment)
	}
	return int(firstOpen) - 1
}

// RemoveSegment deletes a segment's file if it exists. Later calls of Open must give it the length zero.
func RemoveSegment(directory files.Directory, segment uint32) error {
	return directory.Remove(formatSegmentName(segment))
}

// CountSegments returns the number of segments, from segment 1, that have been given a body.
func (l *Log) CountSegments() int {
	if l.next.Offset == 0 {
		return int(l.next.Segment) - 1
	}
	return int(l.next.Segment)
}

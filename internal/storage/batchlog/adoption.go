package batchlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
)

// maxAdoptedBodies bounds a BodyIndex to 256 MiB.
const maxAdoptedBodies = 16 << 20

// These bound the search for frames after a damaged one: the length of a body, and the bytes per segment that fail a checksum.
const (
	maxSearchedBodyBytes = 4 << 20
	maxMismatchedBytes   = 16 << 30
)

// Gap is a range of an adopted segment that was damaged before the adoption, so that no Location is in it.
// An intact frame starts at End. A gap is never shorter than a frame header, which SegmentRepair writes into it.
type Gap struct{ Segment, Start, End uint32 }

// AdoptSegments hard-links the segments of source into destination, which has none, and returns the lengths for Open.
// Each length is the end of the last intact frame. It omits unreadable segments and those beyond
// maxAdoptedBodies, and never changes source.
func AdoptSegments(destination, source files.Directory) (lengths []uint32, gaps []Gap, err error) {
	names, err := source.List(segmentNamePrefix)
	for index, bodyCount := 0, 0; err == nil && index < len(names) && bodyCount < maxAdoptedBodies; index++ {
		segment, length := uint32(len(lengths)+1), uint32(0)
		var segmentGaps []Gap
		searchIntactFrames(source, names[index], func(offset int64, body []byte) {
			if uint32(offset) > length {
				segmentGaps = append(segmentGaps, Gap{segment, length, uint32(offset)})
			}
			length = Location{segment, uint32(offset), uint32(len(body))}.GetEnd()
			bodyCount++
		})
		name := formatSegmentName(segment)
		if length > 0 && bodyCount <= maxAdoptedBodies && files.Import(destination, name, source, names[index]) == nil {
			lengths, gaps = append(lengths, length), append(gaps, segmentGaps...)
		} else {
			err = destination.Remove(name)
		}
	}
	return lengths, gaps, err
}

// searchIntactFrames also visits the frames after a damaged one, whose length is unknown.
func searchIntactFrames(directory files.Directory, name string, visit func(offset int64, body []byte)) {
	start := scanIntactFrames(directory, name, 0, visit) + files.FrameHeaderBytes
	file, err := directory.Open(name)
	if err != nil {
		return
	}
	content := files.ReadDamagedRange(file, start, max(file.GetSize()-start, 0))
	_ = file.Close() // The file was only read.
	for offset, mismatchedBytes, stepBytes := 0, int64(0), 1; offset+files.FrameHeaderBytes < len(content) && mismatchedBytes < maxMismatchedBytes; {
		body := findCandidateBody(content[offset:])
		if len(body) > 0 && files.ComputeChecksum(body) == binary.LittleEndian.Uint32(content[offset+4:]) {
			visit(start+int64(offset), body)
			offset, stepBytes = offset+files.FrameHeaderBytes+len(body), files.FrameHeaderBytes
		} else {
			offset, stepBytes, mismatchedBytes = offset+stepBytes, 1, mismatchedBytes+int64(len(body))
		}
	}
}

// findCandidateBody returns the body of the frame that starts content, if its length and the next frame's are plausible.
// That rules out most offsets without a checksum.
func findCandidateBody(content []byte) []byte {
	length, rest := binary.LittleEndian.Uint32(content), content[files.FrameHeaderBytes:]
	if length > maxSearchedBodyBytes || int(length) > len(rest) {
		return nil
	}
	if next := rest[length:]; len(next) >= files.FrameHeaderBytes && binary.LittleEndian.Uint32(next) > maxSearchedBodyBytes {
		return nil
	}
	return rest[:length]
}

// scanIntactFrames visits the frames from start to the first invalid or unreadable one, and returns their end.
func scanIntactFrames(directory files.Directory, name string, start int64, visit func(offset int64, body []byte)) (end int64) {
	file, err := directory.Open(name)
	if err != nil {
		return start
	}
	end, _ = files.ScanFrames(file, start, func(offset int64, body []byte) bool {
		visit(offset, body)
		return true
	})
	_ = file.Close() // The file was only read.
	return end
}

// ScanAroundGaps visits the frames of segment up to the first invalid one for which findGapEnd returns 0, and returns its offset.
func ScanAroundGaps(directory files.Directory, segment uint32, findGapEnd func(offset int64) int64, visit func(offset int64, body []byte)) (end int64) {
	for start := int64(0); ; {
		end = scanIntactFrames(directory, formatSegmentName(segment), start, visit)
		if start = findGapEnd(end); start == 0 {
			return end
		}
	}
}

// BodyIndex finds stored bodies by their content. It is sorted by compareIndexEntries, and an entry takes 16 bytes.
type BodyIndex []indexEntry

type indexEntry struct {
	checksum uint32
	Location
}

func compareIndexEntries(a, b indexEntry) int {
	return cmp.Or(cmp.Compare(a.checksum, b.checksum), cmp.Compare(a.ByteCount, b.ByteCount))
}

// IndexBodies reads the adopted segments, which have lengths. findGapEnd returns the End of the Gap that contains start, or 0.
func (l *Log) IndexBodies(lengths []uint32, findGapEnd func(segment uint32, start int64) int64) (index BodyIndex) {
	for segment := uint32(1); int(segment) <= len(lengths); segment++ {
		addEntry := func(offset int64, body []byte) {
			// A gap can contain an intact frame, in which the scrub would ignore later damage.
			if offset < int64(lengths[segment-1]) && findGapEnd(segment, offset) == 0 {
				index = append(index, indexEntry{files.ComputeChecksum(body), Location{segment, uint32(offset), uint32(len(body))}})
			}
		}
		ScanAroundGaps(l.directory, segment, func(offset int64) int64 { return findGapEnd(segment, offset) }, addEntry)
	}
	slices.SortFunc(index, compareIndexEntries)
	return index
}

// FindBody returns the location of an intact copy of body in index. It reads at most one body.
func (l *Log) FindBody(index BodyIndex, body []byte) (location Location, found bool) {
	if len(index) == 0 {
		return Location{}, false
	}
	position, found := slices.BinarySearchFunc(index, indexEntry{files.ComputeChecksum(body), Location{ByteCount: uint32(len(body))}}, compareIndexEntries)
	if !found {
		return Location{}, false
	}
	stored, err := l.ReadBody(index[position].Location)
	return index[position].Location, err == nil && bytes.Equal(stored, body)
}

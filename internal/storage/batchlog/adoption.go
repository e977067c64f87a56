package batchlog

import (
	"bytes"
	"cmp"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
)

// maxAdoptedBodies bounds a BodyIndex to 256 MiB.
const maxAdoptedBodies = 16 << 20

// AdoptSegments hard-links the segments of source into destination, which has none, and returns the lengths for Open.
// Each length ends before the segment's first invalid frame. It omits unreadable segments and those beyond
// maxAdoptedBodies, and never changes source.
func AdoptSegments(destination, source files.Directory) (lengths []uint32, err error) {
	names, err := source.List(segmentNamePrefix)
	for index, bodyCount := 0, 0; err == nil && index < len(names) && bodyCount < maxAdoptedBodies; index++ {
		name := formatSegmentName(uint32(len(lengths) + 1))
		length := scanIntactFrames(source, names[index], func(int64, []byte) { bodyCount++ })
		if length > 0 && bodyCount <= maxAdoptedBodies && files.Import(destination, name, source, names[index]) == nil {
			lengths = append(lengths, uint32(length))
		} else {
			err = destination.Remove(name)
		}
	}
	return lengths, err
}

// scanIntactFrames visits the frames before the first invalid or unreadable one, and returns their end.
func scanIntactFrames(directory files.Directory, name string, visit func(offset int64, body []byte)) (end int64) {
	file, err := directory.Open(name)
	if err != nil {
		return 0
	}
	end, _ = files.ScanFrames(file, 0, func(offset int64, body []byte) bool {
		visit(offset, body)
		return true
	})
	_ = file.Close() // The file was only read.
	return end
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

// IndexBodies reads the adopted segments, which have lengths.
func (l *Log) IndexBodies(lengths []uint32) (index BodyIndex) {
	for segment := 1; segment <= len(lengths); segment++ {
		scanIntactFrames(l.directory, formatSegmentName(uint32(segment)), func(offset int64, body []byte) {
			if offset < int64(lengths[segment-1]) {
				index = append(index, indexEntry{files.ComputeChecksum(body), Location{uint32(segment), uint32(offset), uint32(len(body))}})
			}
		})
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

package records

import (
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/wire"
)

// A snapshot is in the order of keys, and the value log in the order of writes. A chunkWindow converts one order to the
// other for consecutive chunks, with sequential reads and writes of a spillFile:
//
//  1. addChunk takes each chunk without the values of the log. It stores that skeleton, and adds each value's pointer
//     to the list of its region, a range of the log that fits in memory.
//  2. gatherRegion reads one region in the order of the log, and stores its values in the order of the region's list.
//  3. assembleChunk fills in one skeleton. The next value of each region is always the next one that step 2 stored.

const (
	// A value of minUnspilledBytes is worth a disk read of its own, so step 3 reads it from the log.
	minUnspilledBytes = 32 << 10
	// The buffers of all regions together have about as many bytes as a memtable, within these bounds for each.
	minRegionBufferBytes, maxRegionBufferBytes = 512, 128 << 10
	// A log is divided into targetRegionCount regions, unless those would exceed maxRegionBytes. The index of a value in
	// a region, which is larger than maxInlineBytes, fits in gatherIndexBits.
	targetRegionCount, maxRegionBytes = 1024, 16 << 20
)

var errSpilledValueChanged = errors.New("a value in the temporary file of a snapshot fails its checksum")

// logRegion holds the values of a chunkWindow that start in one range of the value log.
type logRegion struct {
	// Until step 2, buffer is a frame with the pointers after those of pointerFrames.
	pointerFrames []spillRange
	buffer        []byte
	// In step 3 the next values are unreadValues, which aliases buffer, and then storedValues.
	unreadValues []byte
	storedValues spillRange
}

type chunkSkeleton struct {
	// described lacks the hash.
	described *wire.SnapshotChunk
	// The frame alternates between the chunk's bytes up to the next value, after their length, and that value's pointer.
	frame spillRange
}

// chunkWindow is not safe for concurrent use.
type chunkWindow struct {
	log                      *segmentedLog
	spill                    *spillFile
	regionBytes, bufferBytes int64
	// regions is by offset divided by regionBytes. ungatheredRegions has the keys that step 2 has yet to read.
	regions           map[int64]*logRegion
	ungatheredRegions []int64
	// skeletons has the chunks that step 3 has yet to fill in.
	skeletons []chunkSkeleton
	// cost is that of all added chunks, and assembledCost that of the returned ones.
	cost, assembledCost uint64
	isSealed            bool
	// Reusable buffers.
	gatherer      logGatherer
	frame, values []byte
}

func (c *collection) newChunkWindow() (*chunkWindow, error) {
	spill, err := c.store.createSpillFile()
	start, end := c.log.getRange()
	memtableBytes := c.store.limits.MemtableBytes
	regionBytes := min(max((end-start)/targetRegionCount, memtableBytes/8, 1), maxRegionBytes)
	bufferBytes := min(max(memtableBytes/((end-start)/regionBytes+1), minRegionBufferBytes), maxRegionBufferBytes)
	return &chunkWindow{log: c.log, spill: spill, regionBytes: regionBytes, bufferBytes: bufferBytes, regions: map[int64]*logRegion{}}, err
}

// addChunk copies chunk, except for the ranges of missingValues, which are in ascending order.
func (w *chunkWindow) addChunk(described *wire.SnapshotChunk, chunk []byte, missingValues []gatheredValue) error {
	w.frame, w.cost = newFrameBuffer(w.frame), w.cost+described.Cost
	start := 0
	for _, value := range missingValues {
		w.frame = value.pointer.appendTo(protowire.AppendBytes(w.frame, chunk[start:value.destinationOffset]))
		start = value.destinationOffset + int(value.pointer.length)
		if err := w.addPointer(value.pointer); err != nil {
			return err
		}
	}
	w.frame = protowire.AppendBytes(w.frame, chunk[start:])
	frame, err := w.spill.appendFrame(w.frame)
	w.skeletons = append(w.skeletons, chunkSkeleton{described, frame})
	return err
}

func (w *chunkWindow) addPointer(pointer logPointer) error {
	if pointer.length >= minUnspilledBytes {
		return nil
	}
	region := w.regions[pointer.offset/w.regionBytes]
	if region == nil {
		region = &logRegion{buffer: newFrameBuffer(nil)}
		w.regions[pointer.offset/w.regionBytes] = region
	}
	if region.buffer = pointer.appendTo(region.buffer); int64(len(region.buffer)) < w.bufferBytes {
		return nil
	}
	frame, err := w.spill.appendFrame(region.buffer)
	region.pointerFrames, region.buffer = append(region.pointerFrames, frame), newFrameBuffer(region.buffer)
	return err
}

// sealChunks ends step 1.
func (w *chunkWindow) sealChunks() {
	w.isSealed, w.ungatheredRegions = true, slices.Sorted(maps.Keys(w.regions))
}

// gatherRegion does step 2 for the first of ungatheredRegions, and returns the size of its values.
func (w *chunkWindow) gatherRegion() (byteCount int, err error) {
	region := w.regions[w.ungatheredRegions[0]]
	w.ungatheredRegions = w.ungatheredRegions[1:]
	for index := 0; index <= len(region.pointerFrames) && err == nil; index++ {
		pointers := region.buffer[files.FrameHeaderBytes:]
		if index < len(region.pointerFrames) {
			pointers, err = w.spill.readFrame(&w.frame, region.pointerFrames[index])
		}
		for len(pointers) > 0 && err == nil {
			var pointer logPointer
			pointer, pointers, err = cutLogPointer(pointers)
			w.gatherer.addValue(pointer, byteCount)
			byteCount += int(pointer.length)
		}
	}
	if w.values = slices.Grow(w.values[:0], byteCount)[:byteCount]; err == nil {
		err = w.gatherer.readValues(w.log, w.values)
	}
	if err == nil {
		region.storedValues, err = w.spill.appendBytes(w.values)
	}
	region.pointerFrames = nil
	return byteCount, err
}

// assembleChunk does step 3 for the first of skeletons. chunk is valid until the next call of any method.
func (w *chunkWindow) assembleChunk() (described *wire.SnapshotChunk, chunk []byte, err error) {
	skeleton := w.skeletons[0]
	w.skeletons, w.assembledCost = w.skeletons[1:], w.assembledCost+skeleton.described.Cost
	rest, err := w.spill.readFrame(&w.frame, skeleton.frame)
	for w.values = w.values[:0]; err == nil; {
		copied, length := protowire.ConsumeBytes(rest)
		if w.values = append(w.values, copied...); length == len(rest) {
			err = w.gatherer.readValues(w.log, w.values)
			break
		}
		var pointer logPointer
		if pointer, rest, err = cutLogPointer(rest[length:]); err == nil {
			err = w.appendValue(pointer)
		}
	}
	return skeleton.described, w.values, err
}

func (w *chunkWindow) appendValue(pointer logPointer) error {
	start := len(w.values)
	w.values = slices.Grow(w.values, int(pointer.length))[:start+int(pointer.length)]
	if pointer.length >= minUnspilledBytes {
		w.gatherer.addValue(pointer, start)
		return nil
	}
	region := w.regions[pointer.offset/w.regionBytes]
	for unfilled := w.values[start:]; len(unfilled) > 0; {
		if stored := &region.storedValues; len(region.unreadValues) == 0 {
			length := min(stored.length, max(w.bufferBytes, int64(len(unfilled))))
			if err := w.spill.readBytes(&region.buffer, spillRange{stored.offset, length}); err != nil {
				return err
			}
			region.unreadValues, *stored = region.buffer, spillRange{stored.offset + length, stored.length - length}
		}
		count := copy(unfilled, region.unreadValues)
		unfilled, region.unreadValues = unfilled[count:], region.unreadValues[count:]
	}
	if files.ComputeChecksum(w.values[start:]) != pointer.checksum {
		return errSpilledValueChanged
	}
	return nil
}

// estimateProgress returns a cost that grows to that of the window's chunks, by a third in each step.
func (w *chunkWindow) estimateProgress() uint64 {
	var gatheredCost uint64
	if regionCount := uint64(len(w.regions)); w.isSealed {
		gatheredCost = w.cost - w.cost/max(regionCount, 1)*uint64(len(w.ungatheredRegions))
	}
	return (w.cost + gatheredCost + w.assembledCost) / 3
}

package records

import (
	"slices"

	"pinegate.example/cordon/internal/storage/files"
)

const (
	// The spans of one round overlap their disk reads, and together stay in the processor's cache.
	maxRoundSpanCount = 64
	maxRoundBytes     = 256 << 10
	// A sort key is a log offset above the index of its value. Its overflow would only make the order less useful.
	gatherIndexBits = 20
)

// logGatherer copies many values of a log into one buffer. It reads them in the order of the log, and neighbors with
// one system call. Outcome records have random keys, but those of a short time are near each other in both orders.
type logGatherer struct {
	values []gatheredValue
	// Reusable buffers.
	sortKeys []uint64
	spans    []logSpan
	reads    []files.Read
	buffer   []byte
}

type gatheredValue struct {
	pointer           logPointer
	destinationOffset int
}

// logSpan is a range of one segment that holds the next valueCount values in the order of the log.
type logSpan struct {
	segment    segment
	start, end int64
	valueCount int
	data       []byte
}

// addValue must be called fewer than 2^gatherIndexBits times before readValues.
func (g *logGatherer) addValue(pointer logPointer, destinationOffset int) {
	g.sortKeys = append(g.sortKeys, uint64(pointer.offset)<<gatherIndexBits|uint64(len(g.values)))
	g.values = append(g.values, gatheredValue{pointer, destinationOffset})
}

func (g *logGatherer) getValue(sortKey uint64) *gatheredValue {
	return &g.values[sortKey&(1<<gatherIndexBits-1)]
}

// readValues writes the verified values to destination, and forgets them.
func (g *logGatherer) readValues(log *segmentedLog, destination []byte) (err error) {
	slices.Sort(g.sortKeys)
	for remaining := g.sortKeys; len(remaining) > 0 && err == nil; {
		if err = g.readRound(log, remaining); err == nil {
			remaining, err = g.copyRound(log, remaining, destination)
		}
	}
	g.reset()
	return err
}

func (g *logGatherer) reset() { g.values, g.sortKeys = g.values[:0], g.sortKeys[:0] }

// readRound reads the spans of the first values of sortKeys.
func (g *logGatherer) readRound(log *segmentedLog, sortKeys []uint64) error {
	g.spans, g.reads = g.spans[:0], g.reads[:0]
	var byteCount int
	for len(sortKeys) > 0 && len(g.spans) < maxRoundSpanCount && byteCount < maxRoundBytes {
		span, err := g.findSpan(log, sortKeys)
		if err != nil {
			return err
		}
		g.spans, sortKeys, byteCount = append(g.spans, span), sortKeys[span.valueCount:], byteCount+int(span.end-span.start)
	}
	g.buffer = slices.Grow(g.buffer[:0], byteCount)
	free := g.buffer[:byteCount]
	for index := range g.spans {
		span := &g.spans[index]
		span.data, free = free[:span.end-span.start], free[span.end-span.start:]
		g.reads = append(g.reads, files.Read{File: span.segment.file, Buffer: span.data, Offset: span.start - span.segment.start})
	}
	return files.ReadAll(g.reads)
}

func (g *logGatherer) findSpan(log *segmentedLog, sortKeys []uint64) (span logSpan, err error) {
	first := g.getValue(sortKeys[0]).pointer
	span = logSpan{start: first.offset, end: first.getEnd(), valueCount: 1}
	if span.segment, err = log.findSegment(first); err != nil {
		return span, err
	}
	maxEnd := min(span.segment.getEnd(), span.start+maxWindowBytes)
	for _, sortKey := range sortKeys[1:] {
		next := g.getValue(sortKey).pointer
		if next.offset < span.end || next.offset > span.end+maxSkippedBytes || next.getEnd() > maxEnd {
			break
		}
		span.end, span.valueCount = next.getEnd(), span.valueCount+1
	}
	return span, nil
}

func (g *logGatherer) copyRound(log *segmentedLog, sortKeys []uint64, destination []byte) (remaining []uint64, _ error) {
	for _, span := range g.spans {
		for _, sortKey := range sortKeys[:span.valueCount] {
			value := g.getValue(sortKey)
			data := span.data[value.pointer.offset-span.start:][:value.pointer.length]
			if err := log.verifyData(data, value.pointer); err != nil {
				return nil, err
			}
			copy(destination[value.destinationOffset:], data)
		}
		sortKeys = sortKeys[span.valueCount:]
	}
	return sortKeys, nil
}

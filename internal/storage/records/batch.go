package records

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// A batch is one frame of the value log. Its payload is a sequence of wire.RecordWrite messages,
// encoded as the field writesField of a wire.BlockRecord. The log therefore holds a block's writes
// once, as the bytes that its block record has.
const (
	writesField = 3
	writesTag   = writesField<<3 | byte(protowire.BytesType)
)

// Batch is a list of writes to one collection, in any order of heights, that Store.Update makes
// visible atomically. Its methods copy their arguments.
type Batch struct {
	frame []byte
	// bundleFrame is empty unless PutBundle was called, for the block at bundleHeight.
	bundleFrame    []byte
	bundleHeight   uint64
	writesGenesis  bool // whether a record version is at position 0
	startsSegments bool
}

func (b *Batch) reset() {
	b.frame = append(b.frame[:0], make([]byte, files.FrameHeaderBytes)...)
	b.bundleFrame, b.writesGenesis, b.startsSegments = b.bundleFrame[:0], false, false
}

// AppendWrite appends write to buffer, as a block record encodes it.
func AppendWrite(buffer []byte, write *wire.RecordWrite) []byte {
	size := write.SizeVT()
	buffer = binary.AppendUvarint(append(buffer, writesTag), uint64(size))
	start := len(buffer)
	buffer = slices.Grow(buffer, size)[:start+size]
	_, _ = write.MarshalToSizedBufferVT(buffer[start:]) // It cannot fail with a buffer of the message's size.
	return buffer
}

// DecodeFirstWrite reverses AppendWrite into an empty write, which then aliases encoded. It is not for stored or received bytes.
func DecodeFirstWrite(encoded []byte, write *wire.RecordWrite) {
	message, _ := protowire.ConsumeBytes(encoded[1:])
	_ = write.UnmarshalVTUnsafe(message) // AppendWrite has encoded it.
}

func (b *Batch) appendWrite(write *wire.RecordWrite) { b.frame = AppendWrite(b.frame, write) }

func (b *Batch) appendEntry(namespace Namespace, key []byte, position uint64, data []byte) {
	b.appendWrite(&wire.RecordWrite{Namespace: uint32(namespace), Key: key, Position: position, Data: data})
}

// PutWrites writes all record versions of the block at height. No position may be 0.
func (b *Batch) PutWrites(height uint64, writes []*wire.RecordWrite) {
	start := len(b.frame)
	for _, write := range writes {
		b.writesGenesis = b.writesGenesis || write.Position == 0
		b.appendWrite(write)
	}
	b.finishWrites(height, len(b.frame)-start)
}

// PutEncodedWrites is PutWrites for the results of AppendWrite. It does not check their positions.
func (b *Batch) PutEncodedWrites(height uint64, encoded []byte) {
	b.frame = append(b.frame, encoded...)
	b.finishWrites(height, len(encoded))
}

// finishWrites declares the last byteCount bytes to be the writes of the block at height.
func (b *Batch) finishWrites(height uint64, byteCount int) {
	if byteCount > 0 {
		b.appendEntry(namespaceWrites, encodeNumber(height), 0, binary.AppendUvarint(nil, uint64(byteCount)))
	}
}

// AppendRecord appends to buffer the encoded wire.BlockRecord with the fields of recordWithoutWrites and encodedWrites.
func AppendRecord(buffer, recordWithoutWrites, encodedWrites []byte) []byte {
	start, _ := findWrites(recordWithoutWrites)
	buffer = slices.Grow(buffer, len(recordWithoutWrites)+len(encodedWrites))
	return append(append(append(buffer, recordWithoutWrites[:start]...), encodedWrites...), recordWithoutWrites[start:]...)
}

// GetEncodedWrites returns the part of an encoded wire.BlockRecord that holds its writes.
func GetEncodedWrites(record []byte) []byte {
	start, end := findWrites(record)
	return record[start:end]
}

// PutBlock writes the encoded wire.BlockRecord of the block at height. It leaves the record's writes
// out: GetBlock inserts those of the PutWrites for that height, which must not come in a later batch.
func (b *Batch) PutBlock(height uint64, record []byte) {
	start, end := findWrites(record)
	if start < end {
		record = slices.Concat(record[:start], record[end:])
	}
	b.appendEntry(namespaceBlock, encodeNumber(height), 0, record)
}

// findWrites returns the range that the writes of an encoded wire.BlockRecord have, or would have.
func findWrites(record []byte) (start, end int) {
	for end < len(record) {
		field, _, length := protowire.ConsumeField(record[end:])
		if length < 0 || field > writesField {
			break
		}
		if end += length; field < writesField {
			start = end
		}
	}
	return start, end
}

// PutReleaseHeight maps a release sequence number to its block's height.
func (b *Batch) PutReleaseHeight(sequence, height uint64) {
	b.appendEntry(namespaceRelease, encodeNumber(sequence), 0, encodeNumber(height))
}

// PutDependencyPositions writes the dependency vector of the block that starts at firstPosition.
func (b *Batch) PutDependencyPositions(firstPosition uint64, positions []uint64) {
	encoded := make([]byte, 0, len(positions)*binary.MaxVarintLen32)
	for _, position := range positions {
		encoded = binary.AppendUvarint(encoded, position)
	}
	b.appendEntry(namespaceDependencies, nil, firstPosition, encoded)
}

// vectorDeltaPrefix is an overlong varint, with which no vector of PutDependencyPositions begins.
const vectorDeltaPrefix = "\x80\x00"

// PutVectorDelta is PutDependencyPositions for a block whose header is not self-contained.
func (b *Batch) PutVectorDelta(firstPosition uint64, delta *wire.VectorDelta) {
	b.appendEntry(namespaceDependencies, nil, firstPosition, wire.AppendEncoded([]byte(vectorDeltaPrefix), delta))
}

// PutProgress replaces the collection's opaque progress record, which must not be empty.
func (b *Batch) PutProgress(progress []byte) { b.appendEntry(namespaceProgress, nil, 0, progress) }

// logEntry is one write in a frame's payload. Its slices alias the payload.
type logEntry struct {
	wire.RecordWrite
	// start and dataStart are the offsets of the entry and of its Data in the payload.
	start, dataStart int
}

// findWritesStart returns the offset in the payload of the writes that precede an entry of namespaceWrites.
func (e *logEntry) findWritesStart() int {
	length, _ := binary.Uvarint(e.Data)
	return e.start - int(min(length, uint64(e.start)))
}

// appendReference appends the reference of an entry of payload, which begins at payloadOffset in the log.
func (e *logEntry) appendReference(buffer []byte, payloadOffset int64, payload []byte) []byte {
	namespace, data, dataStart := Namespace(e.Namespace), e.Data, e.dataStart
	if namespace == namespaceWrites {
		dataStart = e.findWritesStart()
		data = payload[dataStart:e.start]
	}
	switch {
	case e.Deleted:
		return append(buffer, tagTombstone)
	case len(data) <= maxInlineBytes:
		return append(append(buffer, tagData), data...)
	}
	buffer = newLogPointer(payloadOffset+int64(dataStart), data).appendTo(append(buffer, tagPointer))
	if namespace == NamespaceExpiring {
		expirySeconds, _ := CutExpiry(data)
		buffer = AppendExpiry(buffer, expirySeconds)
	}
	return buffer
}

// visitLogEntries decodes the payload of a frame. An entry is valid during visit.
func visitLogEntries(payload []byte, visit func(*logEntry) error) error {
	entry := &logEntry{}
	for start := 0; start < len(payload); {
		encoded, length := protowire.ConsumeBytes(payload[start+1:])
		*entry = logEntry{start: start}
		if payload[start] != writesTag || length < 0 || entry.UnmarshalVTUnsafe(encoded) != nil {
			return fmt.Errorf("%w: a batch of the value log is malformed", kv.ErrCorrupt)
		}
		// UnmarshalVTUnsafe slices its input, and keeps the capacity.
		entry.dataStart = cap(payload) - cap(entry.Data)
		if err := visit(entry); err != nil {
			return err
		}
		start += 1 + length
	}
	return nil
}

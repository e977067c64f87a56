package table

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

const (
	// A data block ends with the entry that reaches either limit. A point read decodes half a block.
	targetBlockBytes   = 2 << 10
	maxBlockEntryCount = 32
	maxIndexItemCount  = 128
	// appendBytes is how much a Writer buffers.
	appendBytes = 256 << 10
)

// footer is the payload of the last frame, in little-endian integers.
type footer struct {
	// FormatVersion is formatVersion.
	FormatVersion uint32
	// The root index is preceded by a frame with the table's first key.
	FirstKeyOffset, RootOffset, RootEnd uint32
	KeyFilterBytes, PrefixFilterBytes   uint32
}

const (
	formatVersion    = 1
	footerFrameBytes = files.FrameHeaderBytes + 6*4
)

// Output receives the bytes of a table.
type Output interface{ Append(data []byte) error }

// Writer writes one table, which must stay below 4 GiB. It is not safe for concurrent use.
type Writer struct {
	output     Output
	hasFilters bool
	// buffer holds the bytes from bufferOffset on. The open frame begins at frameStart in it.
	buffer       []byte
	bufferOffset int64
	frameStart   int

	// last has no value.
	last                    kv.Entry
	hasEntries              bool
	blockEntryCount         int
	index, root             indexBuilder
	firstKey                []byte
	keyHashes, prefixHashes []uint64
}

// NewWriter returns a writer to output. Filters cost 1.5 bytes per key, and save the read for an absent key.
func NewWriter(output Output, hasFilters bool) *Writer {
	return &Writer{output: output, hasFilters: hasFilters}
}

// GetSize returns the number of bytes so far.
func (w *Writer) GetSize() int64 { return w.bufferOffset + int64(len(w.buffer)) }

// AddEntry copies entry. It returns kv.ErrUnsorted unless entry follows the previous one.
func (w *Writer) AddEntry(entry *kv.Entry) error {
	isFirst, sharedBytes := !w.hasEntries, countSharedBytes(w.last.Key, entry.Key)
	if isFirst {
		w.firstKey, w.hasEntries = slices.Clone(entry.Key), true
	} else if compareEntries(&w.last, entry) >= 0 {
		return kv.ErrUnsorted
	}
	if w.hasFilters && (isFirst || sharedBytes < len(entry.Key)) {
		w.keyHashes = append(w.keyHashes, xxhash.Sum64(entry.Key))
		if prefix := selectPrefix(entry.Key); isFirst || sharedBytes < len(prefix) || len(selectPrefix(w.last.Key)) != len(prefix) {
			w.prefixHashes = append(w.prefixHashes, xxhash.Sum64(prefix))
		}
	}
	w.last.Key, w.last.Version = append(w.last.Key[:sharedBytes], entry.Key[sharedBytes:]...), entry.Version
	if w.blockEntryCount == 0 {
		w.beginFrame()
		sharedBytes = 0
	}
	w.buffer = appendEntry(w.buffer, entry, sharedBytes)
	w.blockEntryCount++
	if w.blockEntryCount < maxBlockEntryCount && len(w.buffer)-w.frameStart < targetBlockBytes {
		return nil
	}
	w.finishDataBlock()
	if len(w.index.items) == maxIndexItemCount {
		w.finishIndexBlock()
	}
	if len(w.buffer) < appendBytes {
		return nil
	}
	return w.flushBuffer()
}

func (w *Writer) beginFrame() {
	w.frameStart = len(w.buffer)
	w.buffer = append(w.buffer, make([]byte, files.FrameHeaderBytes)...)
}

func (w *Writer) finishFrame() frameHandle {
	files.SealFrame(w.buffer[w.frameStart:])
	return frameHandle{w.bufferOffset + int64(w.frameStart), int64(len(w.buffer) - w.frameStart)}
}

func (w *Writer) finishDataBlock() {
	w.index.addItem(&w.last, w.finishFrame())
	w.blockEntryCount = 0
}

func (w *Writer) finishIndexBlock() { w.root.addItem(&w.last, w.writeIndex(&w.index)) }

func (w *Writer) writeIndex(builder *indexBuilder) frameHandle {
	w.beginFrame()
	w.buffer = builder.finishBlock(w.buffer)
	return w.finishFrame()
}

func (w *Writer) flushBuffer() error {
	err := w.output.Append(w.buffer)
	w.bufferOffset, w.buffer = w.GetSize(), w.buffer[:0]
	return err
}

// Finish writes the rest of a table that has at least one entry. It does not sync the output.
func (w *Writer) Finish() (err error) {
	if w.blockEntryCount > 0 {
		w.finishDataBlock()
	}
	if len(w.index.items) > 0 {
		w.finishIndexBlock()
	}
	firstKeyOffset := w.GetSize()
	w.buffer = files.AppendFrame(w.buffer, w.firstKey)
	root := w.writeIndex(&w.root)
	tableFooter := footer{
		FormatVersion: formatVersion, FirstKeyOffset: uint32(firstKeyOffset),
		RootOffset: uint32(root.offset), RootEnd: uint32(root.getEnd()),
		KeyFilterBytes: w.writeFilter(w.keyHashes), PrefixFilterBytes: w.writeFilter(w.prefixHashes),
	}
	w.beginFrame()
	if w.buffer, err = binary.Append(w.buffer, binary.LittleEndian, tableFooter); err != nil {
		return err
	}
	w.finishFrame()
	return w.flushBuffer()
}

func (w *Writer) writeFilter(hashes []uint64) (byteCount uint32) {
	bits := buildFilter(hashes)
	for page := range slices.Chunk(bits, filterPageBytes) {
		w.buffer = files.AppendFrame(w.buffer, page)
	}
	return uint32(len(bits))
}

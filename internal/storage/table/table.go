package table

import (
	"encoding/binary"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// Table is an open table. It is safe for concurrent use.
type Table struct {
	file       files.File
	size       int64
	cache      *Cache
	cacheOwner *cacheOwner
	firstKey   []byte
	// last has no value.
	last kv.Entry
	root *indexBlock
	// indexBlocks is aligned with the items of root.
	indexBlocks             []cacheSlot[indexBlock]
	keyFilter, prefixFilter filter
}

// Open reads the root index of the table in file.
func Open(file files.File, cache *Cache) (*Table, error) {
	t := &Table{file: file, size: file.GetSize(), cache: cache, cacheOwner: &cacheOwner{}}
	payload, err := t.readFrame(frameHandle{t.size - footerFrameBytes, footerFrameBytes})
	if err != nil {
		return nil, err
	}
	var f footer
	_, err = binary.Decode(payload, binary.LittleEndian, &f)
	areFiltersValid := (f.KeyFilterBytes|f.PrefixFilterBytes)%filterBlockBytes == 0 &&
		int64(f.KeyFilterBytes)+int64(f.PrefixFilterBytes) < t.size
	if err != nil || f.FormatVersion != formatVersion || !areFiltersValid {
		return nil, t.newMalformedError("footer")
	}
	t.keyFilter = newFilter(int64(f.RootEnd), int64(f.KeyFilterBytes))
	t.prefixFilter = newFilter(t.keyFilter.getEnd(), int64(f.PrefixFilterBytes))
	firstKeyOffset, rootOffset := int64(f.FirstKeyOffset), int64(f.RootOffset)
	if t.firstKey, err = t.readFrame(frameHandle{firstKeyOffset, rootOffset - firstKeyOffset}); err != nil {
		return nil, err
	}
	if t.root, err = t.readIndexBlock(frameHandle{rootOffset, int64(f.RootEnd) - rootOffset}); err != nil {
		return nil, err
	}
	t.indexBlocks = make([]cacheSlot[indexBlock], t.root.countItems())
	suffix, fields := t.root.decodeItem(len(t.indexBlocks) - 1)
	t.last = kv.Entry{Key: slices.Concat(t.root.prefix, suffix), Version: fields.readInteger()}
	return t, nil
}

// GetFile returns the table's file.
func (t *Table) GetFile() files.File { return t.file }

func (t *Table) newMalformedError(part string) error {
	return files.NewCorruptionError(t.file.GetName(), "malformed %s", part)
}

func (t *Table) checkHandle(frame frameHandle) error {
	if frame.offset < 0 || frame.length < files.FrameHeaderBytes || frame.length > t.size-frame.offset {
		return t.newMalformedError("reference to a frame")
	}
	return nil
}

// requestFrame starts to read a frame that readFrame will need.
func (t *Table) requestFrame(frame frameHandle) {
	if t.checkHandle(frame) == nil {
		files.StartRead(t.file, frame.offset, frame.length)
	}
}

// readFrame returns the frame's payload in new memory.
func (t *Table) readFrame(frame frameHandle) ([]byte, error) {
	if err := t.checkHandle(frame); err != nil {
		return nil, err
	}
	return files.ReadFrame(t.file, make([]byte, frame.length), frame.offset)
}

func (t *Table) readIndexBlock(frame frameHandle) (*indexBlock, error) {
	payload, err := t.readFrame(frame)
	if err != nil {
		return nil, err
	}
	block, isValid := decodeIndexBlock(payload)
	if !isValid {
		return nil, t.newMalformedError("index block")
	}
	return block, nil
}

// indexBlockOverheadBytes is the memory of a cached index block beyond its frame.
const indexBlockOverheadBytes = 128

func (t *Table) loadIndexBlock(index int) (block *indexBlock, err error) {
	if block = t.indexBlocks[index].Load(); block != nil {
		return block, nil
	}
	frame := t.root.getFrame(index)
	if block, err = t.readIndexBlock(frame); err == nil {
		t.indexBlocks[index].fill(t, block, int(frame.length)+indexBlockOverheadBytes)
	}
	return block, err
}

package table

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"sort"

	"pinegate.example/cordon/internal/storage/kv"
)

// An index block locates consecutive frames. Its payload is
//
//	uvarint(count) uvarint(len(prefix)) prefix  count*8 bytes  count items
//
// where prefix is common to all keys. The 8 bytes hold, big-endian, the first 4 bytes of an item's
// key after the prefix and the item's offset, so that most steps of a search touch no item. An
// item is the rest of the last key of a frame, with its length, and then the uvarints of that
// entry's version and of the frame's offset and length.

const indexSlotBytes, cacheLineBytes = 8, 64

// frameHandle locates a frame.
type frameHandle struct{ offset, length int64 }

func (h frameHandle) getEnd() int64 { return h.offset + h.length }

type indexItem struct {
	keyEnd  int // in indexBuilder.keys
	version uint64
	frame   frameHandle
}

type indexBuilder struct {
	keys  []byte
	items []indexItem
}

func (b *indexBuilder) addItem(last *kv.Entry, frame frameHandle) {
	b.keys = append(b.keys, last.Key...)
	b.items = append(b.items, indexItem{len(b.keys), last.Version, frame})
}

func (b *indexBuilder) getKey(index int) []byte {
	if index == 0 {
		return b.keys[:b.items[0].keyEnd]
	}
	return b.keys[b.items[index-1].keyEnd:b.items[index].keyEnd]
}

// finishBlock appends the payload to buffer, and empties the builder, which must have an item.
func (b *indexBuilder) finishBlock(buffer []byte) []byte {
	count := len(b.items)
	prefix := b.keys[:countSharedBytes(b.getKey(0), b.getKey(count-1))]
	buffer = append(binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(count)), uint64(len(prefix))), prefix...)
	slotsStart := len(buffer)
	buffer = append(buffer, make([]byte, count*indexSlotBytes)...)
	itemsStart := len(buffer)
	for index, item := range b.items {
		suffix := b.getKey(index)[len(prefix):]
		slot := uint64(abbreviateKey(suffix))<<32 | uint64(len(buffer)-itemsStart)
		binary.BigEndian.PutUint64(buffer[slotsStart+index*indexSlotBytes:], slot)
		buffer = append(binary.AppendUvarint(buffer, uint64(len(suffix))), suffix...)
		for _, field := range [...]uint64{item.version, uint64(item.frame.offset), uint64(item.frame.length)} {
			buffer = binary.AppendUvarint(buffer, field)
		}
	}
	b.keys, b.items = b.keys[:0], b.items[:0]
	return buffer
}

// abbreviateKey returns a number that is lower only for a lower key.
func abbreviateKey(key []byte) uint32 {
	var padded [4]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint32(padded[:])
}

// indexBlock is a decoded index block.
type indexBlock struct{ prefix, slots, items []byte }

func decodeIndexBlock(payload []byte) (block *indexBlock, isValid bool) {
	d := decoder{data: payload}
	count := uint32(d.readInteger())
	block = &indexBlock{prefix: d.readBytes(d.readInteger())}
	block.slots = d.readBytes(uint64(count) * indexSlotBytes)
	block.items = d.data
	return block, !d.hasFailed && count > 0
}

func (b *indexBlock) countItems() int { return len(b.slots) / indexSlotBytes }

// decodeItem returns the item's key after the prefix, and a decoder of its other fields.
func (b *indexBlock) decodeItem(index int) (suffix []byte, fields decoder) {
	offset := int(binary.BigEndian.Uint32(b.slots[index*indexSlotBytes+4:]))
	fields.data = b.items[min(offset, len(b.items)):]
	suffix = fields.readBytes(fields.readInteger())
	return suffix, fields
}

// getFrame returns an empty handle, which no read accepts, for a malformed item.
func (b *indexBlock) getFrame(index int) frameHandle {
	_, fields := b.decodeItem(index)
	fields.readInteger()
	return frameHandle{offset: int64(fields.readInteger()), length: int64(fields.readInteger())}
}

// prefetchSlots loads what estimateItem reads. These loads do not depend on each other, so their cache misses overlap.
func (b *indexBlock) prefetchSlots() {
	var sum byte
	for offset := 0; offset < min(len(b.slots), maxIndexItemCount*indexSlotBytes); offset += cacheLineBytes {
		sum += b.slots[offset]
	}
	runtime.KeepAlive(sum)
}

// prefetchItem returns the first byte of an item.
func (b *indexBlock) prefetchItem(index int) int {
	if offset := int(binary.BigEndian.Uint32(b.slots[index*indexSlotBytes+4:])); offset < len(b.items) {
		return int(b.items[offset])
	}
	return 0
}

func (b *indexBlock) getAbbreviation(index int) uint32 {
	return binary.BigEndian.Uint32(b.slots[index*indexSlotBytes:])
}

// estimateItem returns a lower bound on findNearestItem, from the abbreviations alone.
func (b *indexBlock) estimateItem(key []byte) int {
	suffix, hasPrefix := bytes.CutPrefix(key, b.prefix)
	if !hasPrefix {
		if bytes.Compare(key, b.prefix) < 0 {
			return 0
		}
		return b.countItems() - 1
	}
	low, abbreviation := 0, int64(abbreviateKey(suffix))
	for count := b.countItems(); count > 1; count -= count / 2 {
		// The sign of the difference replaces a branch that the processor could not predict.
		low += count / 2 & int((int64(b.getAbbreviation(low+count/2-1))-abbreviation)>>63)
	}
	return low
}

// findNearestItem returns the first item that does not precede key and version, or else the last one.
func (b *indexBlock) findNearestItem(key []byte, version uint64) int {
	return b.findNearestItemFrom(b.estimateItem(key), key, version)
}

// findNearestItemFrom takes the result of estimateItem.
func (b *indexBlock) findNearestItemFrom(low int, key []byte, version uint64) int {
	suffix, hasPrefix := bytes.CutPrefix(key, b.prefix)
	abbreviation := abbreviateKey(suffix)
	if !hasPrefix || b.getAbbreviation(low) != abbreviation {
		return low
	}
	return low + sort.Search(b.countItems()-1-low, func(offset int) bool {
		if b.getAbbreviation(low+offset) != abbreviation {
			return true
		}
		itemSuffix, fields := b.decodeItem(low + offset)
		order := bytes.Compare(itemSuffix, suffix)
		return order > 0 || order == 0 && fields.readInteger() <= version
	})
}

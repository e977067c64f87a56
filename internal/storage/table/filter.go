package table

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"pinegate.example/cordon/internal/storage/files"
)

// A table has two blocked Bloom filters, each stored in pages that are cached one by one. The key
// filter holds every key. The prefix filter holds the result of selectPrefix for every key.
//
// The prefix filter serves keys that begin with a time or its hash, and that are looked up once
// before they are written. It is much smaller than the key filter, and rules such a key out in every
// older table, whose key filter then needs no memory.

const (
	// shortPrefixBytes covers a namespace, and the 4 bytes of an outcome's or a read marker's key that depend on the time.
	shortPrefixBytes = 5
	// longPrefixBytes covers a namespace, the 17 bytes that name a client in an outcome's key of format 1,
	// and the 7 characters of an SDK's idempotency key that give its time to within 8 seconds.
	longPrefixBytes = 25
)

// selectPrefix returns the longest of these prefixes that is shorter than key, or else the empty one.
func selectPrefix(key []byte) []byte {
	switch {
	case len(key) > longPrefixBytes:
		return key[:longPrefixBytes]
	case len(key) > shortPrefixBytes:
		return key[:shortPrefixBytes]
	}
	return nil
}

const (
	// filterBitsPerKey gives about 0.5% false positives.
	filterBitsPerKey = 12
	// A hash sets one bit in each of the 8 words of one block.
	filterBlockBytes = 32
	filterPageBytes  = 4096
)

// Probe is a key with the hashes that the filters need.
type Probe struct {
	Key                 []byte
	keyHash, prefixHash uint64
}

// NewProbe returns the probe of key, which it retains.
func NewProbe(key []byte) Probe {
	return Probe{Key: key, keyHash: xxhash.Sum64(key), prefixHash: xxhash.Sum64(selectPrefix(key))}
}

// filterBlock is the part of a filter that one hash selects.
type filterBlock [filterBlockBytes]byte

// fullFilterBlock stands for every block of a table without filters.
var fullFilterBlock = (*filterBlock)(bytes.Repeat([]byte{0xff}, filterBlockBytes))

func locateFilterBlock(hash uint64, filterBytes int64) (offset int64) {
	return int64((hash>>32)*uint64(filterBytes/filterBlockBytes)>>32) * filterBlockBytes
}

// selectBits returns the bits that hash sets in the two words of a block at offset.
func selectBits(hash uint64, offset int) uint64 {
	selectors := hash * 0x9e3779b97f4a7c15 >> (24 + offset/8*10)
	return 1<<(selectors&31) | 1<<(32+selectors>>5&31)
}

func (b *filterBlock) findMissingBits(hash uint64, offset int) uint64 {
	return selectBits(hash, offset) &^ binary.LittleEndian.Uint64(b[offset:])
}

// mayContain returns false only if hash was not added.
func (b *filterBlock) mayContain(hash uint64) bool {
	return b.findMissingBits(hash, 0)|b.findMissingBits(hash, 8)|b.findMissingBits(hash, 16)|b.findMissingBits(hash, 24) == 0
}

func buildFilter(hashes []uint64) []byte {
	const blockBits = 8 * filterBlockBytes
	bits := make([]byte, (len(hashes)*filterBitsPerKey+blockBits-1)/blockBits*filterBlockBytes)
	for _, hash := range hashes {
		block := (*filterBlock)(bits[locateFilterBlock(hash, int64(len(bits))):])
		for offset := 0; offset < filterBlockBytes; offset += 8 {
			binary.LittleEndian.PutUint64(block[offset:], binary.LittleEndian.Uint64(block[offset:])|selectBits(hash, offset))
		}
	}
	return bits
}

type filterPage [filterPageBytes]byte

// filter is a stored filter.
type filter struct {
	offset, byteCount int64
	pages             []cacheSlot[filterPage]
}

func newFilter(offset, byteCount int64) filter {
	return filter{offset, byteCount, make([]cacheSlot[filterPage], (byteCount+filterPageBytes-1)/filterPageBytes)}
}

// getEnd returns the offset after the filter's last frame.
func (f *filter) getEnd() int64 {
	return f.offset + f.byteCount + int64(len(f.pages))*files.FrameHeaderBytes
}

func (f *filter) locatePage(index int64) frameHandle {
	return frameHandle{
		offset: f.offset + index*(files.FrameHeaderBytes+filterPageBytes),
		length: files.FrameHeaderBytes + min(filterPageBytes, f.byteCount-index*filterPageBytes),
	}
}

// findCachedBlock returns the block of hash, or nil, and the block's offset.
func (f *filter) findCachedBlock(hash uint64) (block *filterBlock, offset int64) {
	if f.byteCount == 0 {
		return fullFilterBlock, 0
	}
	offset = locateFilterBlock(hash, f.byteCount)
	if page := f.pages[offset/filterPageBytes].Load(); page != nil {
		block = (*filterBlock)(page[offset%filterPageBytes:])
	}
	return block, offset
}

// requestKeyFilterBlock returns the cached block of hash. Otherwise it starts to read the block, and returns nil.
func (t *Table) requestKeyFilterBlock(hash uint64) *filterBlock {
	block, offset := t.keyFilter.findCachedBlock(hash)
	if block == nil {
		t.requestFrame(t.keyFilter.locatePage(offset / filterPageBytes))
	}
	return block
}

func (t *Table) loadFilterBlock(f *filter, hash uint64) (*filterBlock, error) {
	block, offset := f.findCachedBlock(hash)
	if block != nil {
		return block, nil
	}
	payload, err := t.readFrame(f.locatePage(offset / filterPageBytes))
	if err != nil {
		return nil, err
	}
	page := new(filterPage)
	copy(page[:], payload)
	f.pages[offset/filterPageBytes].fill(t, page, filterPageBytes)
	return (*filterBlock)(page[offset%filterPageBytes:]), nil
}

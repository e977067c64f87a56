package table

import (
	"bytes"
	"encoding/binary"

	"pinegate.example/cordon/internal/storage/kv"
)

// decoder reads uvarints and byte strings. After a failure every read returns zero.
type decoder struct {
	data      []byte
	hasFailed bool
}

func (d *decoder) readInteger() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.data, d.hasFailed = nil, true
		return 0
	}
	d.data = d.data[length:]
	return value
}

func (d *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.data)) {
		d.data, d.hasFailed = nil, true
		return nil
	}
	result := d.data[:length:length]
	d.data = d.data[length:]
	return result
}

func countSharedBytes(a, b []byte) (count int) {
	limit := min(len(a), len(b))
	for count+8 <= limit && binary.LittleEndian.Uint64(a[count:]) == binary.LittleEndian.Uint64(b[count:]) {
		count += 8
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

// appendEntry appends to a data block an entry whose key shares sharedBytes with the previous one.
func appendEntry(block []byte, entry *kv.Entry, sharedBytes int) []byte {
	block = binary.AppendUvarint(block, uint64(sharedBytes))
	block = binary.AppendUvarint(block, uint64(len(entry.Key)-sharedBytes))
	block = binary.AppendUvarint(block, uint64(len(entry.Value)))
	block = binary.AppendUvarint(block, entry.Version)
	return append(append(block, entry.Key[sharedBytes:]...), entry.Value...)
}

// entryLayout locates the parts of an encoded entry, which follow each other.
type entryLayout struct{ versionStart, suffixStart, valueStart, end int }

// decodeEntryLayout describes the first entry of block. The layout is valid if its end is positive.
func decodeEntryLayout(block []byte) (sharedBytes uint64, layout entryLayout) {
	var suffixBytes, valueBytes uint64
	if len(block) >= 4 && (block[0]|block[1]|block[2]) < 0x80 {
		sharedBytes, suffixBytes, valueBytes, layout.versionStart = uint64(block[0]), uint64(block[1]), uint64(block[2]), 3
	} else {
		d := decoder{data: block}
		sharedBytes, suffixBytes, valueBytes = d.readInteger(), d.readInteger(), d.readInteger()
		layout.versionStart = len(block) - len(d.data)
	}
	layout.suffixStart = layout.versionStart + 1
	for layout.suffixStart <= len(block) && block[layout.suffixStart-1] >= 0x80 {
		layout.suffixStart++
	}
	if (suffixBytes|valueBytes)>>32 != 0 || uint64(layout.suffixStart)+suffixBytes+valueBytes > uint64(len(block)) {
		return 0, entryLayout{}
	}
	layout.valueStart = layout.suffixStart + int(suffixBytes)
	layout.end = layout.valueStart + int(valueBytes)
	return sharedBytes, layout
}

func (l entryLayout) decodeVersion(block []byte) uint64 {
	version, _ := binary.Uvarint(block[l.versionStart:])
	return version
}

// decodeEntry replaces entry, which holds the previous key, with the first entry of block.
// It reuses the memory of entry.Key. entry.Value aliases block.
func decodeEntry(block []byte, entry *kv.Entry) (rest []byte, isValid bool) {
	sharedBytes, layout := decodeEntryLayout(block)
	if layout.end == 0 || sharedBytes > uint64(len(entry.Key)) {
		return nil, false
	}
	entry.Key = append(entry.Key[:sharedBytes], block[layout.suffixStart:layout.valueStart]...)
	entry.Version, entry.Value = layout.decodeVersion(block), block[layout.valueStart:layout.end:layout.end]
	return block[layout.end:], true
}

// searchDataBlock sets the result of l. It passes most entries by their lengths alone, without building their keys.
func (l *Lookup) searchDataBlock(block []byte, maxVersion uint64) (isValid bool) {
	// The previous key does not exceed l.Key, and shares matchedBytes with it.
	for matchedBytes := uint64(0); len(block) > 0; {
		sharedBytes, layout := decodeEntryLayout(block)
		if layout.end == 0 || sharedBytes < matchedBytes {
			return layout.end > 0
		}
		if sharedBytes == matchedBytes {
			suffix, unmatched := block[layout.suffixStart:layout.valueStart], l.Key[matchedBytes:]
			order, version := bytes.Compare(suffix, unmatched), layout.decodeVersion(block)
			if order > 0 || order == 0 && version <= maxVersion {
				l.IsFound, l.Version, l.Value = order == 0, version, block[layout.valueStart:layout.end]
				return true
			}
			matchedBytes += uint64(countSharedBytes(suffix, unmatched))
		}
		block = block[layout.end:]
	}
	return true
}

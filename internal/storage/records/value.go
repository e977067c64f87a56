package records

import (
	"encoding/binary"
	"fmt"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// Value is the state of a record at some position.
type Value struct {
	Data   []byte
	Exists bool
	// Position is that of the last write, also of a delete. It is 0 for a genesis
	// record and for a key that was never written.
	Position uint64
}

// A reference is how an index or a genesis table holds a version: one of these tags, and then
// nothing, the data or a logPointer. The pointer to an expiring record is followed by its expiry.
const (
	tagTombstone = iota
	tagData
	tagPointer
)

// maxInlineBytes is the size up to which an index holds a copy of the data, which saves a read.
const maxInlineBytes = 24

var errInvalidReference = fmt.Errorf("%w: an index entry is malformed", kv.ErrCorrupt)

// logPointer locates bytes in a log, and verifies them without the rest of their frame.
type logPointer struct {
	offset, length int64
	checksum       uint32
}

func newLogPointer(offset int64, data []byte) logPointer {
	return logPointer{offset, int64(len(data)), files.ComputeChecksum(data)}
}

func (p logPointer) getEnd() int64 { return p.offset + p.length }

func (p logPointer) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, p.checksum)
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(p.offset)), uint64(p.length))
}

func decodeLogPointer(encoded []byte) (logPointer, error) {
	pointer, _, err := cutLogPointer(encoded)
	return pointer, err
}

func cutLogPointer(encoded []byte) (pointer logPointer, rest []byte, err error) {
	if len(encoded) < 4 {
		return logPointer{}, nil, errInvalidReference
	}
	offset, offsetBytes := binary.Uvarint(encoded[4:])
	length, lengthBytes := binary.Uvarint(encoded[4+max(offsetBytes, 0):])
	if offsetBytes <= 0 || lengthBytes <= 0 || offset>>62 != 0 || length>>32 != 0 {
		return logPointer{}, nil, errInvalidReference
	}
	pointer = logPointer{int64(offset), int64(length), binary.LittleEndian.Uint32(encoded)}
	return pointer, encoded[4+offsetBytes+lengthBytes:], nil
}

// findPointer returns the pointer of a reference, if it has a well-formed one.
func findPointer(reference []byte) (pointer logPointer, found bool) {
	if len(reference) == 0 || reference[0] != tagPointer {
		return pointer, false
	}
	pointer, err := decodeLogPointer(reference[1:])
	return pointer, err == nil
}

// decodeInlineReference returns the data of a reference in which findPointer finds nothing.
func decodeInlineReference(reference []byte) (data []byte, exists bool, err error) {
	switch {
	case len(reference) > 0 && reference[0] == tagData:
		return reference[1:], true, nil
	case len(reference) == 1 && reference[0] == tagTombstone:
		return nil, false, nil
	}
	return nil, false, errInvalidReference
}

// getDataLength returns the size of the data of a reference, without reading it.
func getDataLength(reference []byte) int {
	if pointer, isPointer := findPointer(reference); isPointer {
		return int(pointer.length)
	}
	return max(len(reference)-1, 0)
}

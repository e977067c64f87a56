package records

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/storage/kv"
)

// Limits of a genesis.
const (
	MaxGenesisKeyBytes   = 64 << 10
	MaxGenesisValueBytes = 2 << 20
	// MaxChunkBytes bounds an encoded chunk, at a little over 3 MiB.
	MaxChunkBytes = targetChunkBytes + maxRecordHeaderBytes + 1 + MaxGenesisKeyBytes + MaxGenesisValueBytes
	// MaxChunkCount keeps a chunk list under 4 MiB and allows a genesis of 117 GiB.
	MaxChunkCount = 120_000
)

const (
	targetChunkBytes     = 1 << 20
	maxRecordHeaderBytes = 2*binary.MaxVarintLen32 + binary.MaxVarintLen64
	// chunksPerTable is the number of consecutive chunks that share one table file.
	chunksPerTable = 16
)

var (
	// ErrDuplicateKey is returned for a genesis that has one key twice in a namespace.
	ErrDuplicateKey = errors.New("genesis contains a duplicate key")
	// ErrGenesisTooLarge is returned for a genesis key, value or chunk count over its limit.
	ErrGenesisTooLarge = errors.New("genesis exceeds a size limit")
	// ErrInvalidChunk is returned for a chunk or chunk list that fails verification.
	ErrInvalidChunk = errors.New("invalid chunk")
)

// GenesisRoot identifies the records of a genesis.
type GenesisRoot = [sha256.Size]byte

// ChunkList is the concatenated SHA-256 hashes of the chunks of a genesis or a snapshot.
type ChunkList []byte

// GetChunkCount returns the number of chunks.
func (l ChunkList) GetChunkCount() int { return len(l) / sha256.Size }

// ComputeRoot returns the genesis root, or ErrInvalidChunk for a malformed list.
// The root of an empty genesis is the SHA-256 of the empty string.
func (l ChunkList) ComputeRoot() (GenesisRoot, error) {
	if len(l)%sha256.Size != 0 || l.GetChunkCount() > MaxChunkCount {
		return GenesisRoot{}, fmt.Errorf("%w: chunk list of %d bytes is not a sequence of at most %d hashes", ErrInvalidChunk, len(l), MaxChunkCount)
	}
	return merkle.NewTree(slices.Collect(slices.Chunk([]byte(l), sha256.Size))).GetRoot(), nil
}

// matchesChunk reports whether index is in range and chunk has the listed hash.
func (l ChunkList) matchesChunk(index int, chunk []byte) bool {
	return len(chunk) <= MaxChunkBytes && l.hasChunkHash(index, chunk)
}

// hasChunkHash is matchesChunk without the size limit of a genesis.
func (l ChunkList) hasChunkHash(index int, chunk []byte) bool {
	return index >= 0 && index < l.GetChunkCount() && sha256.Sum256(chunk) == [sha256.Size]byte(l[index*sha256.Size:])
}

func appendChunkHash(list ChunkList, chunk []byte) ChunkList {
	hash := sha256.Sum256(chunk)
	return append(list, hash[:]...)
}

// positionFlag in the value's length means that a nonzero position follows that length.
const positionFlag = 2 * MaxGenesisValueBytes

func appendRecord(buffer []byte, record GenesisRecord) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(1+len(record.Key)))
	if record.Position == 0 {
		buffer = binary.AppendUvarint(buffer, uint64(len(record.Value)))
	} else {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(record.Value))|positionFlag), record.Position)
	}
	return append(append(append(buffer, byte(record.Namespace)), record.Key...), record.Value...)
}

// decodeRecordPosition takes a record that has passed decodeRecordHeader.
func decodeRecordPosition(record []byte) (position uint64) {
	_, keyLengthBytes := binary.Uvarint(record)
	if length, lengthBytes := binary.Uvarint(record[keyLengthBytes:]); length&positionFlag != 0 {
		position, _ = binary.Uvarint(record[keyLengthBytes+lengthBytes:])
	}
	return position
}

// decodeRecordHeader returns the offsets in data at which the first record's
// qualified key (namespace and key) starts and ends, and at which the record
// ends. The offsets may exceed len(data). It accepts only minimal varints.
func decodeRecordHeader(data []byte) (keyStart, keyEnd, recordEnd int, ok bool) {
	var lengths [3]uint64 // The last one is the position.
	for index := 0; index < 2 || index == 2 && lengths[1]&positionFlag != 0; index++ {
		length, size := binary.Uvarint(data[keyStart:])
		if size <= 0 || size > 1 && data[keyStart+size-1] == 0 {
			return 0, 0, 0, false
		}
		lengths[index], keyStart = length, keyStart+size
	}
	if lengths[2] != 0 {
		lengths[1] &^= positionFlag
	}
	if lengths[0] == 0 || lengths[0] > 1+MaxGenesisKeyBytes || lengths[1] > MaxGenesisValueBytes {
		return 0, 0, 0, false
	}
	keyEnd = keyStart + int(lengths[0])
	return keyStart, keyEnd, keyEnd + int(lengths[1]), true
}

// chunkBounds holds the first and last qualified keys of a chunk.
type chunkBounds struct {
	First, Last []byte
}

func (b chunkBounds) encode() []byte {
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(b.First))), b.First, b.Last)
}

func decodeChunkBounds(data []byte) (chunkBounds, error) {
	if len(data) >= 4 {
		if length, keys := binary.BigEndian.Uint32(data), data[4:]; length > 0 && uint64(length) < uint64(len(keys)) {
			return chunkBounds{First: keys[:length], Last: keys[length:]}, nil
		}
	}
	return chunkBounds{}, fmt.Errorf("%w: malformed genesis chunk bounds", kv.ErrCorrupt)
}

// validateChunk checks that chunk is a non-empty sequence of records with
// strictly ascending keys, and returns a copy of its bounds.
func validateChunk(chunk []byte) (chunkBounds, error) {
	var first, last []byte
	for offset := 0; offset == 0 || offset < len(chunk); {
		rest := chunk[offset:]
		keyStart, keyEnd, recordEnd, ok := decodeRecordHeader(rest)
		if !ok || recordEnd > len(rest) || bytes.Compare(last, rest[keyStart:keyEnd]) >= 0 {
			return chunkBounds{}, fmt.Errorf("%w: malformed or unsorted record at offset %d", ErrInvalidChunk, offset)
		}
		last = rest[keyStart:keyEnd]
		if offset == 0 {
			first = last
		}
		offset += recordEnd
	}
	return chunkBounds{First: bytes.Clone(first), Last: bytes.Clone(last)}, nil
}

// chunker cuts sorted records into chunks and rejects duplicate keys.
type chunker struct {
	emitChunk   func(chunk []byte) error // owns chunk
	chunk       []byte
	lastKey     []byte
	recordCount uint64
	list        ChunkList
}

// addRecord appends an encoded record whose qualified key is key.
func (c *chunker) addRecord(key, record []byte) error {
	if bytes.Equal(key, c.lastKey) {
		return fmt.Errorf("%w: records %d and %d in key order, in namespace %d", &DuplicateKeyError{bytes.Clone(key[1:])}, c.recordCount, c.recordCount+1, key[0])
	}
	if bytes.Compare(key, c.lastKey) < 0 {
		return fmt.Errorf("record %d is not in ascending key order", c.recordCount+1)
	}
	if c.chunk == nil && len(c.list) > 0 {
		c.chunk = make([]byte, 0, targetChunkBytes+len(record)+4096)
	}
	c.lastKey = append(c.lastKey[:0], key...)
	c.chunk = append(c.chunk, record...)
	c.recordCount++
	if len(c.chunk) < targetChunkBytes {
		return nil
	}
	return c.flushChunk()
}

// flushChunk emits the buffered records, if any.
func (c *chunker) flushChunk() error {
	if len(c.chunk) == 0 {
		return nil
	}
	if c.list.GetChunkCount() == MaxChunkCount {
		return fmt.Errorf("%w: more than %d chunks of 1 MiB", ErrGenesisTooLarge, MaxChunkCount)
	}
	chunk := c.chunk
	c.chunk, c.list = nil, appendChunkHash(c.list, chunk)
	return c.emitChunk(chunk)
}

// DuplicateKeyError is ErrDuplicateKey with the key, which its message omits.
type DuplicateKeyError struct{ Key []byte }

// Error implements error.
func (*DuplicateKeyError) Error() string { return ErrDuplicateKey.Error() }

// Unwrap returns ErrDuplicateKey.
func (*DuplicateKeyError) Unwrap() error { return ErrDuplicateKey }

package snapshot

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/crypto/merkle"
)

const (
	// MaxOmittedCount is the highest Entry.OmittedCount.
	MaxOmittedCount = 4
	// entryCost is added to the size of each entry and each write.
	entryCost = 32
	// The cost at which a chunk ends doubles after every chunksPerDoubling chunks, up to maxChunkCost. The chunk
	// list of a snapshot of 3 TB therefore still fits in a message.
	chunksPerDoubling = 1 << 14
	maxChunkCost      = 4 << 20
)

// ErrMalformedChunk is returned for bytes that no ChunkEncoder wrote.
var ErrMalformedChunk = errors.New("snapshot chunk is malformed")

// Entry is one version in a snapshot.
type Entry struct {
	// Key begins with the namespace.
	Key, Data []byte
	Position  uint64
	IsDeleted bool
	// OmittedCount is the number of the key's versions after the genesis that the snapshot leaves out.
	OmittedCount int
}

// ChunkEncoder builds one chunk. An entry is the length of the prefix that its key shares with the previous one,
// its position, and twice its OmittedCount plus 1 if it is deleted, as uvarints, and then the rest of the key and the
// data, each after its length. The zero value is an empty chunk.
type ChunkEncoder struct {
	Chunk   []byte
	Cost    uint64
	lastKey []byte
}

// Reset empties the chunk and keeps its memory.
func (e *ChunkEncoder) Reset() { e.Chunk, e.Cost, e.lastKey = e.Chunk[:0], 0, e.lastKey[:0] }

// AddEntry copies entry. Chunk then ends with its data.
func (e *ChunkEncoder) AddEntry(entry *Entry) {
	sharedBytes := 0
	for sharedBytes < min(len(e.lastKey), len(entry.Key)) && e.lastKey[sharedBytes] == entry.Key[sharedBytes] {
		sharedBytes++
	}
	flags := uint64(2 * entry.OmittedCount)
	if entry.IsDeleted {
		flags++
	}
	for _, field := range [...]uint64{uint64(sharedBytes), entry.Position, flags} {
		e.Chunk = binary.AppendUvarint(e.Chunk, field)
	}
	e.Chunk = protowire.AppendBytes(protowire.AppendBytes(e.Chunk, entry.Key[sharedBytes:]), entry.Data)
	e.lastKey = append(e.lastKey[:sharedBytes], entry.Key[sharedBytes:]...)
	e.Cost += computeEntryCost(entry.Key[1:], entry.Data)
}

func computeEntryCost(key, data []byte) uint64 { return uint64(entryCost + len(key) + len(data)) }

// IsFull reports whether the chunk ends here, if it has chunkIndex in a snapshot with the given ChunkCost.
func (e *ChunkEncoder) IsFull(chunkCost uint64, chunkIndex int) bool {
	return e.Cost >= maxChunkCost || e.Cost>>(chunkIndex/chunksPerDoubling) >= chunkCost
}

// VisitEntries decodes chunk. An entry is valid during visit.
func VisitEntries(chunk []byte, visit func(*Entry) error) error {
	var entry Entry
	for len(chunk) > 0 {
		var numbers [3]uint64
		for index := range numbers {
			number, length := binary.Uvarint(chunk)
			if length <= 0 {
				return ErrMalformedChunk
			}
			numbers[index], chunk = number, chunk[length:]
		}
		sharedBytes, position, flags := numbers[0], numbers[1], numbers[2]
		suffix, suffixLength := protowire.ConsumeBytes(chunk)
		data, dataLength := protowire.ConsumeBytes(chunk[max(suffixLength, 0):])
		if suffixLength < 0 || dataLength < 0 || sharedBytes > uint64(len(entry.Key)) || flags/2 > MaxOmittedCount {
			return ErrMalformedChunk
		}
		chunk = chunk[suffixLength+dataLength:]
		entry = Entry{
			Key: append(entry.Key[:sharedBytes], suffix...), Data: data,
			Position: position, IsDeleted: flags%2 == 1, OmittedCount: int(flags / 2),
		}
		if err := visit(&entry); err != nil {
			return err
		}
	}
	return nil
}

// ComputeRoot returns the Merkle root of concatenated SHA-256 hashes of chunks.
func ComputeRoot(list []byte) [sha256.Size]byte {
	return merkle.NewTree(slices.Collect(slices.Chunk(list, sha256.Size))).GetRoot()
}

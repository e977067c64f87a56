// Package filelayout names the records in which package attachment stores a file, and from which a purge in package client erases it.
//
//	KEY                     the manifest: the size, the SHA-256 and the ID of the current upload
//	KEY/.file/upload/{ID}   the state of each upload that was ever started
//	KEY/.file/chunk/{ID}/N  that upload's chunks
//
// Invariants:
//   - One transaction writes the manifest and closes its upload, after all chunks have applied. Readers see a whole file or none.
//   - A chunk applies only while its upload is open, or together with the manifest.
//   - An upload's state outlives its chunks and bounds their number, so a purge finds those of replaced and abandoned uploads too.
package filelayout

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/ledger"
)

// Sizes and limits of a file's records.
const (
	ChunkBytes       = 256 << 10
	MaxChunkCount    = 4096
	MaxKeyBytes      = ledger.MaxKeyBytes - 64
	MaxUploadIDBytes = 32
)

const (
	keyInfix = "/.file/"
	// keysPerRemoval keeps the longest keys within the limits of a transaction, in every format.
	keysPerRemoval = 256
)

// IsFileKey reports whether a file can have key.
func IsFileKey(key string) bool {
	return len(key) >= 1 && len(key) <= MaxKeyBytes && !strings.Contains(key+"/", keyInfix)
}

// FormatStatePrefix returns the prefix of the state records of the file with key.
func FormatStatePrefix(key string) string { return key + keyInfix + "upload/" }

// Upload names the records of one put. The tag in their keys places them on one shard.
type Upload struct{ FileKey, ID string }

// ParseStateKey takes a key under FormatStatePrefix(fileKey).
func ParseStateKey(fileKey, stateKey string) (_ Upload, isValid bool) {
	u := Upload{fileKey, strings.Trim(strings.TrimPrefix(stateKey, FormatStatePrefix(fileKey)), "{}")}
	return u, u.FormatStateKey() == stateKey && len(u.ID) <= MaxUploadIDBytes
}

// FormatStateKey returns the key of the upload's State.
func (u Upload) FormatStateKey() string { return FormatStatePrefix(u.FileKey) + "{" + u.ID + "}" }

// FormatChunkKey returns the key of the chunk at index.
func (u Upload) FormatChunkKey(index int) string {
	return fmt.Sprintf("%s%schunk/{%s}/%d", u.FileKey, keyInfix, u.ID, index)
}

// BuildRemovals returns the operations that remove the first chunkCount chunks of u, divided into transactions.
func BuildRemovals[Operation any](u Upload, chunkCount int, buildRemoval func(key string) Operation) iter.Seq[[]Operation] {
	operations := make([]Operation, chunkCount)
	for index := range operations {
		operations[index] = buildRemoval(u.FormatChunkKey(index))
	}
	return slices.Chunk(operations, keysPerRemoval)
}

// The stages of an upload, in their order.
const (
	StageOpen   = "open"
	StageClosed = "closed"
	// StageDeleted means that the chunks remain only in the history.
	StageDeleted = "deleted"
)

// State is the value of an upload's state record. No chunk has an index from ChunkCount.
type State struct {
	Stage      string
	ChunkCount int
}

// OpenState is the state of every open upload.
var OpenState = State{StageOpen, MaxChunkCount}

// Encode returns the record's data.
func (s State) Encode() []byte { return fmt.Appendf(nil, "%s %d", s.Stage, s.ChunkCount) }

// WithStage returns s in another stage.
func (s State) WithStage(stage string) State { return State{stage, s.ChunkCount} }

// ParseState gives a record that was overwritten by other means the widest bound.
func ParseState(data []byte) (state State) {
	if _, err := fmt.Sscanf(string(data), "%s %d", &state.Stage, &state.ChunkCount); err != nil || state.ChunkCount < 0 || state.ChunkCount > MaxChunkCount {
		return State{StageClosed, MaxChunkCount}
	}
	return state
}

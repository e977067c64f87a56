// Package attachment stores files of up to MaxBytes in ordinary records, in constant memory.
//
//	KEY                     the manifest: the size, the SHA-256 and the ID of the current upload
//	KEY/.file/upload/{ID}   the state of each upload that was ever started
//	KEY/.file/chunk/{ID}/N  that upload's chunks
//
// Invariants:
//   - One transaction writes the manifest and closes its upload, after all chunks have applied. Readers see a whole file or none.
//   - A chunk applies only while its upload is open, or together with the manifest.
//   - An upload's state outlives its chunks and bounds their number, so a purge finds those of replaced and abandoned uploads too.
package attachment

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/ledger"
)

// Limits of a file and of its key.
const (
	MaxBytes    = 1 << 30
	MaxKeyBytes = ledger.MaxKeyBytes - 64
)

const (
	chunkBytes    = 256 << 10
	maxChunkCount = MaxBytes / chunkBytes
	// maxPendingChunks bounds the memory of an upload.
	maxPendingChunks = 32
	maxUploadIDBytes = 32
	keyInfix         = "/.file/"
	manifestFormat   = "cordon-file-1"
)

// Errors, for errors.Is.
var (
	ErrNotFound = errors.New("no file has the key")
	ErrTooLarge = fmt.Errorf("the file exceeds %d bytes", MaxBytes)
	// ErrDamaged means that a record of the file was changed by other means than this package.
	ErrDamaged = errors.New("the file's records do not match its manifest")
	// ErrSuperseded means that the file was not stored.
	ErrSuperseded = errors.New("another put, a deletion or a purge of the file has ended this upload")
)

// Options configure a change of a file. Only Collection and Key are required.
type Options struct {
	Collection, Key string
	// IdempotencyKey, unless empty, lets the same client name repeat a Put or a Delete of Key for client.RetryWindow. The repetition changes no later version.
	IdempotencyKey string
	// Timeout, if positive, bounds the wait for each transaction and query.
	Timeout time.Duration
}

// Info describes a stored file.
type Info struct {
	Size int64 `json:"size"`
	// Digest is the SHA-256 of the content, in hexadecimal.
	Digest string `json:"sha256"`
	// Position is that of the transaction that has stored the file.
	Position uint64 `json:"position,omitempty"`
}

type manifest struct {
	Format string `json:"format"`
	Info
	UploadID string `json:"upload"`
}

func checkKey(key string) error {
	if len(key) < 1 || len(key) > MaxKeyBytes || strings.Contains(key+"/", keyInfix) {
		return fmt.Errorf("%w: a file's key must have 1 to %d bytes, and no path element .file", client.ErrInvalid, MaxKeyBytes)
	}
	return nil
}

func formatStatePrefix(key string) string { return key + keyInfix + "upload/" }

// upload names the records of one Put. The tag in their keys places them on one shard.
type upload struct{ fileKey, id string }

func (u upload) formatStateKey() string { return formatStatePrefix(u.fileKey) + "{" + u.id + "}" }

func (u upload) formatChunkKey(index int) string {
	return fmt.Sprintf("%s%schunk/{%s}/%d", u.fileKey, keyInfix, u.id, index)
}

// The stages of an upload, in their order.
const (
	stageOpen   = "open"
	stageClosed = "closed"
	// stageDeleted means that the chunks remain only in the history.
	stageDeleted = "deleted"
)

// uploadState is the value of an upload's state record. No chunk has an index from chunkCount.
type uploadState struct {
	stage      string
	chunkCount int
}

var openState = uploadState{stageOpen, maxChunkCount}

func (s uploadState) encode() []byte { return fmt.Appendf(nil, "%s %d", s.stage, s.chunkCount) }

// parseUploadState gives a record that was overwritten by other means the widest bound.
func parseUploadState(data []byte) (state uploadState) {
	if _, err := fmt.Sscanf(string(data), "%s %d", &state.stage, &state.chunkCount); err != nil || state.chunkCount < 0 || state.chunkCount > maxChunkCount {
		return uploadState{stageClosed, maxChunkCount}
	}
	return state
}

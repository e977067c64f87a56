// Package attachment stores files of up to MaxBytes in ordinary records, in constant memory.
// client.Purge erases all of them.
package attachment

import (
	"errors"
	"fmt"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/filelayout"
)

// Limits of a file and of its key.
const (
	MaxBytes    = filelayout.MaxChunkCount * chunkBytes
	MaxKeyBytes = filelayout.MaxKeyBytes
)

const (
	chunkBytes = filelayout.ChunkBytes
	// maxPendingChunks bounds the memory of an upload.
	maxPendingChunks = 32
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
	if !filelayout.IsFileKey(key) {
		return fmt.Errorf("%w: a file's key must have 1 to %d bytes, and no path element .file", client.ErrInvalid, MaxKeyBytes)
	}
	return nil
}

package attachment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientbatch"
	"pinegate.example/cordon/internal/filelayout"
)

// abortTimeout bounds the removal of a failed upload's chunks. The next Put or Delete removes what remains.
const abortTimeout = 2 * time.Second

// writer changes the records of one file.
type writer struct {
	clientbatch.Submitter
	options Options
}

func newWriter(c *client.Client, options Options) writer {
	return writer{clientbatch.Submitter{Client: c, Collection: options.Collection, Timeout: options.Timeout}, options}
}

// deriveIdempotencyKey returns the key of a transaction whose first write is the manifest, or "" for a generated one.
func (w writer) deriveIdempotencyKey() string {
	if w.options.IdempotencyKey == "" {
		return ""
	}
	return w.DeriveIdempotencyKey(w.options.IdempotencyKey, []byte("file "+w.options.Key), w.ComputeShard([]byte(w.options.Key)))
}

func isRefusedWith(err error, reason client.Reason) bool {
	refusal, isRefused := errors.AsType[*client.RefusedError](err)
	return isRefused && refusal.Receipt.Reason == reason
}

// Put stores content in place of the record or the file under options.Key. The first of several concurrent uploads
// to complete ends the others with ErrSuperseded. After an error the earlier file is intact, except that
// after a *client.UnknownError or a *client.QueryError the new one may have replaced it.
func Put(ctx context.Context, c *client.Client, options Options, content io.Reader) (*Info, error) {
	if err := checkKey(options.Key); err != nil {
		return nil, err
	}
	w, u, digest := newWriter(c, options), filelayout.Upload{FileKey: options.Key, ID: rand.Text()}, sha256.New()
	chunks := &chunkReader{input: io.TeeReader(content, digest)}
	first, err := chunks.readChunk()
	if err != nil {
		return nil, err
	}
	var operations []client.Operation
	var mayBeOpen bool
	if len(first) == chunkBytes {
		operations = append(operations, client.RequireEquals(u.FormatStateKey(), filelayout.OpenState.Encode()))
		mayBeOpen, err = w.putChunksOnce(ctx, u, first, chunks)
	} else if len(first) > 0 {
		operations = append(operations, client.Put(u.FormatChunkKey(0), first))
	}
	info, chunkCount := Info{Size: chunks.size, Digest: hex.EncodeToString(digest.Sum(nil))}, countChunks(chunks.size)
	if err == nil {
		encoded, _ := json.Marshal(manifest{manifestFormat, info, u.ID}) // A manifest always has an encoding.
		var receipt *client.Receipt
		operations = append(operations, client.Put(u.FormatStateKey(), filelayout.State{Stage: filelayout.StageClosed, ChunkCount: chunkCount}.Encode()))
		receipt, err = w.Submit(ctx, w.deriveIdempotencyKey(), slices.Insert(operations, 0, client.Put(options.Key, encoded))...)
		if err == nil {
			info.Position = receipt.ID.Position
			_ = w.deleteUploads(ctx, info.Position, u.ID) // The file is stored, and the next change deletes what remains.
			return &info, nil
		}
		// An abort would make a delayed copy of this transaction record a refusal under the idempotency key.
		if _, isUnknown := errors.AsType[*client.UnknownError](err); isUnknown {
			return nil, err
		}
	}
	if mayBeOpen {
		abortContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_ = w.deleteUpload(abortContext, u, filelayout.State{Stage: filelayout.StageOpen, ChunkCount: min(chunkCount, filelayout.MaxChunkCount)})
	}
	switch {
	case isRefusedWith(err, client.ReasonConditionFailed):
		return nil, fmt.Errorf("%w: %w", ErrSuperseded, err)
	case isRefusedWith(err, client.ReasonIdempotencyKeyReused):
		return w.findEarlierPut(ctx, info, err)
	default:
		return nil, err
	}
}

func countChunks(size int64) int { return int((size + chunkBytes - 1) / chunkBytes) }

// chunkReader divides its input into chunks.
type chunkReader struct {
	input io.Reader
	size  int64
}

// readChunk returns fewer than chunkBytes only at the end. io.ReadFull would report that end with the same error as a truncated HTTP body.
func (r *chunkReader) readChunk() ([]byte, error) {
	var chunk bytes.Buffer
	if r.size > 0 {
		chunk.Grow(chunkBytes + bytes.MinRead)
	}
	byteCount, err := chunk.ReadFrom(io.LimitReader(r.input, chunkBytes))
	if r.size += byteCount; err == nil && r.size > MaxBytes {
		err = ErrTooLarge
	}
	return chunk.Bytes(), err
}

// putChunksOnce opens u and calls putChunks, unless the idempotency key has an outcome. It then only reads chunks to their end,
// since a purge may have erased that content. mayBeOpen is false if it has sent nothing.
func (w writer) putChunksOnce(ctx context.Context, u filelayout.Upload, first []byte, chunks *chunkReader) (mayBeOpen bool, _ error) {
	hasOutcome, err := w.hasOutcome(ctx)
	if err == nil && !hasOutcome {
		// The first attempt may commit and be purged until u is open. A later purge finds u.
		if _, err = w.Submit(ctx, "", client.Put(u.FormatStateKey(), filelayout.OpenState.Encode())); err == nil {
			hasOutcome, err = w.hasOutcome(ctx)
		}
		if err == nil && !hasOutcome {
			return true, w.putChunks(ctx, u, first, chunks)
		}
		if mayBeOpen = true; err == nil {
			err = w.deleteUpload(ctx, u, filelayout.State{Stage: filelayout.StageOpen})
		}
	}
	for chunk := first; err == nil && len(chunk) == chunkBytes; {
		chunk, err = chunks.readChunk()
	}
	return mayBeOpen, err
}

func (w writer) hasOutcome(ctx context.Context) (bool, error) {
	if w.options.IdempotencyKey == "" {
		return false, nil
	}
	ctx, cancel := w.LimitContext(ctx)
	defer cancel()
	outcome, err := w.Client.GetOutcome(ctx, w.Collection, w.deriveIdempotencyKey())
	if errors.Is(err, client.ErrHistoryPruned) {
		return true, nil
	}
	return err == nil && len(outcome.Executions) > 0, err
}

// putChunks stores first and the rest of chunks while u is open.
func (w writer) putChunks(ctx context.Context, u filelayout.Upload, first []byte, chunks *chunkReader) (err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPendingChunks)
	for index, next := 0, first; len(next) > 0 && err == nil; index++ {
		chunk := next
		group.Go(func() error {
			_, err := w.Submit(ctx, "", client.Put(u.FormatChunkKey(index), chunk), client.RequireEquals(u.FormatStateKey(), filelayout.OpenState.Encode()))
			return err
		})
		if err = ctx.Err(); err != nil || len(chunk) < chunkBytes {
			break
		}
		next, err = chunks.readChunk()
	}
	return cmp.Or(group.Wait(), err)
}

// findEarlierPut returns the result of the Put that has used the idempotency key, or refusal if that had other content.
func (w writer) findEarlierPut(ctx context.Context, info Info, refusal error) (*Info, error) {
	ctx, cancel := w.LimitContext(ctx)
	defer cancel()
	outcome, err := w.Client.GetOutcome(ctx, w.Collection, w.deriveIdempotencyKey())
	if err != nil || len(outcome.Executions) == 0 {
		return nil, cmp.Or(err, refusal)
	}
	execution := outcome.Executions[0]
	if execution.Status != client.StatusApplied {
		return nil, fmt.Errorf("the first attempt with this idempotency key: %w", &client.RefusedError{Receipt: execution.BuildReceipt()})
	}
	earlier, err := Open(ctx, w.Client, client.Query{Collection: w.Collection, At: &execution.ID.Position}, w.options.Key)
	if errors.Is(err, client.ErrHistoryPruned) {
		// The retention keeps a manifest until it is replaced. Afterwards nothing shows which content the first attempt had.
		earlier, err = Open(ctx, w.Client, client.Query{Collection: w.Collection}, w.options.Key)
		if errors.Is(err, ErrNotFound) || err == nil && earlier.Position != execution.ID.Position {
			return nil, &client.UnknownError{IdempotencyKey: w.options.IdempotencyKey, Reason: client.ReasonHistoryPruned, Execution: &execution}
		}
	}
	switch {
	case err != nil && !errors.Is(err, ErrNotFound):
		return nil, err
	case err != nil || earlier.Digest != info.Digest:
		return nil, refusal
	default:
		return &earlier.Info, nil
	}
}

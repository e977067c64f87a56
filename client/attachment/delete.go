package attachment

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"pinegate.example/cordon/client"
)

// keysPerDeletion keeps the longest keys within the limits of a transaction, in every format.
const keysPerDeletion = 256

// Delete deletes the record or the file under options.Key, and returns the position of that. Earlier versions stay readable at their positions.
func Delete(ctx context.Context, c *client.Client, options Options) (position uint64, _ error) {
	if err := checkKey(options.Key); err != nil {
		return 0, err
	}
	w := newWriter(c, options)
	receipt, err := w.Submit(ctx, w.deriveIdempotencyKey(), client.Delete(options.Key))
	if err != nil {
		return 0, err
	}
	// Only a repetition finds its position pruned. The next change deletes any chunks that the first attempt has left.
	if err := w.deleteUploads(ctx, receipt.ID.Position, ""); !errors.Is(err, client.ErrHistoryPruned) {
		return receipt.ID.Position, err
	}
	return receipt.ID.Position, nil
}

// Purge is client.Purge for the manifest and for the chunks of all versions of a file. It returns the last position that it has used.
// After an error it can be repeated. It ignores options.IdempotencyKey.
func Purge(ctx context.Context, c *client.Client, options Options) (position uint64, _ error) {
	receipt, err := newWriter(c, options).Submit(ctx, "", client.Purge(options.Key))
	if err != nil {
		return 0, err
	}
	return PurgeChunks(ctx, c, options, receipt.ID.Position)
}

// PurgeChunks completes a transaction at position that has purged options.Key. It returns position if that key has never had a file.
func PurgeChunks(ctx context.Context, c *client.Client, options Options, position uint64) (lastPosition uint64, _ error) {
	if checkKey(options.Key) != nil {
		return position, nil //nolint:nilerr // No file can have the key.
	}
	w, lastPosition := newWriter(c, options), position
	err := w.visitUploads(ctx, position, func(u upload, state uploadState) error {
		// In a closed collection no chunk can apply either.
		if isClosed, err := w.closeUpload(ctx, u, state); !isClosed && !isRefusedWith(err, client.ReasonCollectionClosed) {
			if err != nil {
				return err
			}
			if isCurrent, err := w.isCurrentUpload(ctx, u); isCurrent || err != nil {
				return err
			}
		}
		if err := w.removeChunks(ctx, u, state.chunkCount, client.Purge); err != nil {
			return err
		}
		receipt, err := w.Submit(ctx, "", client.Purge(u.formatStateKey()))
		if err == nil {
			lastPosition = receipt.ID.Position
		}
		return err
	})
	return lastPosition, err
}

// isCurrentUpload reports whether the latest manifest names u.
func (w writer) isCurrentUpload(ctx context.Context, u upload) (bool, error) {
	snapshot, err := w.Client.GetAt(ctx, client.Query{Collection: w.Collection, PageTimeout: w.Timeout}, u.fileKey)
	return err == nil && strings.Contains(string(snapshot.Values[0].Data), u.id), err
}

// visitUploads calls visit with the uploads that had a state record at position.
func (w writer) visitUploads(ctx context.Context, position uint64, visit func(upload, uploadState) error) error {
	prefix := formatStatePrefix(w.options.Key)
	for record, err := range w.Client.Scan(ctx, client.Query{Collection: w.Collection, At: &position, PageTimeout: w.Timeout}, prefix) {
		if err != nil {
			return fmt.Errorf("list the uploads of the file: %w", err)
		}
		u := upload{w.options.Key, strings.Trim(strings.TrimPrefix(record.Key, prefix), "{}")}
		if u.formatStateKey() != record.Key || len(u.id) > maxUploadIDBytes {
			continue
		}
		if err := visit(u, parseUploadState(record.Data)); err != nil {
			return err
		}
	}
	return nil
}

// deleteUploads deletes the chunks of every upload but the one with currentID, which the manifest named at position. No closed one can become current again.
func (w writer) deleteUploads(ctx context.Context, position uint64, currentID string) error {
	return w.visitUploads(ctx, position, func(u upload, state uploadState) error {
		if u.id == currentID || state.stage == stageDeleted {
			return nil
		}
		return w.deleteUpload(ctx, u, state)
	})
}

// deleteUpload leaves an open upload alone if it has completed since.
func (w writer) deleteUpload(ctx context.Context, u upload, state uploadState) error {
	if isClosed, err := w.closeUpload(ctx, u, state); !isClosed {
		return err
	}
	if err := w.removeChunks(ctx, u, state.chunkCount, client.Delete); err != nil {
		return err
	}
	// A concurrent purge has removed the state record.
	_, err := w.Submit(ctx, "", client.RequireExists(u.formatStateKey()), client.Put(u.formatStateKey(), uploadState{stageDeleted, state.chunkCount}.encode()))
	if isRefusedWith(err, client.ReasonConditionFailed) {
		return nil
	}
	return err
}

// closeUpload stops further chunks of u, and its completion. isClosed is false if state is open, and another transaction has changed that since.
func (w writer) closeUpload(ctx context.Context, u upload, state uploadState) (isClosed bool, _ error) {
	if state.stage != stageOpen {
		return true, nil
	}
	key := u.formatStateKey()
	_, err := w.Submit(ctx, "", client.RequireEquals(key, openState.encode()), client.Put(key, uploadState{stageClosed, state.chunkCount}.encode()))
	if isRefusedWith(err, client.ReasonConditionFailed) {
		return false, nil
	}
	return err == nil, err
}

// removeChunks applies buildRemoval, which is client.Delete or client.Purge, to the chunks of u.
func (w writer) removeChunks(ctx context.Context, u upload, chunkCount int, buildRemoval func(key string) client.Operation) error {
	for firstIndex := 0; firstIndex < chunkCount; firstIndex += keysPerDeletion {
		var operations []client.Operation
		for index := firstIndex; index < min(firstIndex+keysPerDeletion, chunkCount); index++ {
			operations = append(operations, buildRemoval(u.formatChunkKey(index)))
		}
		if _, err := w.Submit(ctx, "", operations...); err != nil {
			return err
		}
	}
	return nil
}

package attachment

import (
	"context"
	"errors"
	"fmt"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/filelayout"
)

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

// deleteUploads deletes the chunks of every upload but the one with currentID, which the manifest named at position. No closed one can become current again.
func (w writer) deleteUploads(ctx context.Context, position uint64, currentID string) error {
	for record, err := range w.Client.Scan(ctx, client.Query{Collection: w.Collection, At: &position, PageTimeout: w.Timeout}, filelayout.FormatStatePrefix(w.options.Key)) {
		if err != nil {
			return fmt.Errorf("list the uploads of the file: %w", err)
		}
		u, isValid := filelayout.ParseStateKey(w.options.Key, record.Key)
		if state := filelayout.ParseState(record.Data); isValid && u.ID != currentID && state.Stage != filelayout.StageDeleted {
			if err := w.deleteUpload(ctx, u, state); err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteUpload leaves an open upload alone if it has completed since.
func (w writer) deleteUpload(ctx context.Context, u filelayout.Upload, state filelayout.State) error {
	if isClosed, err := w.closeUpload(ctx, u, state); !isClosed {
		return err
	}
	for operations := range filelayout.BuildRemovals(u, state.ChunkCount, client.Delete) {
		if _, err := w.Submit(ctx, "", operations...); err != nil {
			return err
		}
	}
	// A concurrent purge has removed the state record.
	_, err := w.Submit(ctx, "", client.RequireExists(u.FormatStateKey()), client.Put(u.FormatStateKey(), state.WithStage(filelayout.StageDeleted).Encode()))
	if isRefusedWith(err, client.ReasonConditionFailed) {
		return nil
	}
	return err
}

// closeUpload stops further chunks of u, and its completion. isClosed is false if state is open, and another transaction has changed that since.
func (w writer) closeUpload(ctx context.Context, u filelayout.Upload, state filelayout.State) (isClosed bool, _ error) {
	if state.Stage != filelayout.StageOpen {
		return true, nil
	}
	key := u.FormatStateKey()
	_, err := w.Submit(ctx, "", client.RequireEquals(key, filelayout.OpenState.Encode()), client.Put(key, state.WithStage(filelayout.StageClosed).Encode()))
	if isRefusedWith(err, client.ReasonConditionFailed) {
		return false, nil
	}
	return err == nil, err
}

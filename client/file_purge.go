package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/filelayout"
)

// A purged key may be that of a file of package attachment. Once the transaction has applied, the client therefore looks for
// that file's uploads, and purges their chunks in further transactions. See journal/bulk-data.md.

// maxConcurrentFilePurges bounds the scans of one transaction's purged keys.
const maxConcurrentFilePurges = 64

// filePurge is the rest of one transaction with purges.
type filePurge struct {
	owner    *Client
	target   *collectionState
	fileKeys []string
	sentAt   time.Time
}

// buildFilePurge returns nil unless the transaction purges a key that a file can have.
func (c *call) buildFilePurge() continuation {
	if !c.transaction.HasPurge {
		return nil
	}
	p := filePurge{owner: c.owner, target: c.target, sentAt: c.startedAt}
	for _, key := range c.transaction.Keys {
		if key.IsPurged && filelayout.IsFileKey(string(key.Name)) {
			p.fileKeys = append(p.fileKeys, string(key.Name))
		}
	}
	if len(p.fileKeys) == 0 {
		return nil
	}
	return p.purgeFiles
}

// wrapDone returns a callback that runs next before done, outside the shared goroutine that delivers results.
func (next continuation) wrapDone(ctx context.Context, owner *Client, done func(Result)) func(Result) {
	if next == nil {
		return done
	}
	return func(result Result) {
		owner.engine.resolvers.addResolvers(1)
		go func() {
			defer owner.engine.resolvers.addResolvers(-1)
			result.Receipt, result.Err = next.continueAfter(ctx, result.Receipt, result.Err)
			done(result)
		}()
	}
}

// purgeFiles takes the transaction's applied receipt. Its error is an *UnknownError, which Resolve continues.
func (p filePurge) purgeFiles(ctx context.Context, receipt *Receipt) (*Receipt, error) {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentFilePurges)
	positions := make([]uint64, len(p.fileKeys))
	for index, key := range p.fileKeys {
		group.Go(func() (err error) {
			positions[index], err = p.purgeUploads(groupContext, key, receipt.ID.Position)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, &UnknownError{
			Reason: ReasonNoReply, IdempotencyKey: receipt.GetIdempotencyKey(), SentAt: p.sentAt, owner: p.owner, target: p.target,
			// The cause must not unwrap to a *NotSentError or a *RefusedError.
			Cause:  fmt.Errorf("the purge applied at %s, but if a key is that of a file, its chunks may remain: %s", receipt.ID, err.Error()),
			resume: func(ctx context.Context) (*Receipt, error) { return p.purgeFiles(ctx, receipt) },
		}
	}
	receipt.FilesPurgedAt = slices.Max(positions)
	return receipt, nil
}

// purgeUploads purges the uploads that had a state record at position. It returns the last position that it has used, or zero.
func (p filePurge) purgeUploads(ctx context.Context, fileKey string, position uint64) (lastPosition uint64, _ error) {
	for record, err := range p.owner.Scan(ctx, Query{Collection: p.target.Name}, filelayout.FormatStatePrefix(fileKey)) {
		if err != nil {
			return 0, fmt.Errorf("list the uploads: %w", err)
		}
		// Only a record that has changed since needs position, which a short retention may have passed.
		if record.Position > position {
			snapshot, err := p.owner.GetAt(ctx, Query{Collection: p.target.Name, At: &position}, record.Key)
			if err != nil {
				return 0, err
			}
			record.Value = snapshot.Values[0]
		}
		upload, isValid := filelayout.ParseStateKey(fileKey, record.Key)
		if !isValid || !record.Exists {
			continue
		}
		state := filelayout.ParseState(record.Data)
		if isLaterFile, err := p.closeUpload(ctx, upload, state); err != nil {
			return 0, err
		} else if isLaterFile {
			continue
		}
		// The state record is last, so that a repetition finds the remaining chunks.
		for _, operations := range append(slices.Collect(filelayout.BuildRemovals(upload, state.ChunkCount, Purge)), []Operation{Purge(record.Key)}) {
			receipt, err := p.owner.Submit(ctx, Transaction{Collection: p.target.Name, Operations: operations})
			if err != nil {
				return 0, err
			}
			if lastPosition = receipt.ID.Position; receipt.Status != StatusApplied {
				return 0, &RefusedError{receipt}
			}
		}
	}
	return lastPosition, nil
}

// closeUpload stops further chunks of upload. isLaterFile is set if that has completed after the purge, and is the current file.
func (p filePurge) closeUpload(ctx context.Context, upload filelayout.Upload, state filelayout.State) (isLaterFile bool, _ error) {
	if state.Stage != filelayout.StageOpen {
		return false, nil
	}
	key := upload.FormatStateKey()
	receipt, err := p.owner.Submit(ctx, Transaction{Collection: p.target.Name, Operations: []Operation{
		RequireEquals(key, state.Encode()), Put(key, state.WithStage(filelayout.StageClosed).Encode()),
	}})
	switch {
	// In a closed collection no chunk can apply either.
	case err != nil, receipt.Status == StatusApplied, receipt.Reason == ReasonCollectionClosed:
		return false, err
	case receipt.Reason != ReasonConditionFailed:
		return false, &RefusedError{receipt}
	}
	snapshot, err := p.owner.GetAt(ctx, Query{Collection: p.target.Name}, upload.FileKey)
	return err == nil && bytes.Contains(snapshot.Values[0].Data, []byte(upload.ID)), err
}

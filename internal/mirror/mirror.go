package mirror

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
)

const (
	// A batch ends at one of these sizes, counting rowChargeBytes for each record and event. The keys of a feed are in no order, so a
	// large batch rewrites fewer pages of the indexes for each of them. A feed's batch grows only while the database is behind.
	maxSnapshotBatchBytes, maxFeedBatchBytes = 4 << 20, 128 << 20
	rowChargeBytes                           = 128
	// A snapshot's cursor is lastKeyPrefix and its last stored key in hexadecimal. Any other is that of a client.Page, which v0.4.0 stores.
	lastKeyPrefix = "after "
	// progressInterval bounds what a mirror whose prefix rarely matches reads again after a restart.
	progressInterval = 5 * time.Second
)

// Source is what a mirror copies.
type Source struct {
	Ledger *client.Client
	// Query.At, if set, is where the mirror stops.
	Query  client.Query
	Prefix string
	// ConsortiumID keeps another deployment's collection with the same name from continuing a mirror.
	ConsortiumID []byte
	// SnapshotPosition is where a new mirror starts. Nil selects Query.At, or else the latest position.
	SnapshotPosition *uint64
}

// Run copies source to d until an error, the end of ctx or source.Query.At. It calls onFollowing once the snapshot is complete.
func (d *Database) Run(ctx context.Context, source Source, onFollowing func(position uint64)) error {
	err := d.watch.runWatched(ctx, func(ctx context.Context) error { return d.copyAndFollow(ctx, source, onFollowing) })
	if errors.Is(err, client.ErrHistoryPruned) || errors.Is(err, client.ErrPositionLost) {
		return fmt.Errorf("%w; the mirror cannot continue from there, and may have missed purges, so delete the collection's rows from its tables except cordon_event_keys", err)
	}
	return err
}

func (d *Database) copyAndFollow(ctx context.Context, source Source, onFollowing func(position uint64)) error {
	current, err := d.loadProgress(ctx, source)
	if err == nil && current.snapshotCursor.Valid {
		current, err = d.copySnapshot(ctx, source, current)
	}
	if err != nil {
		return err
	}
	if end := source.Query.At; end != nil && *end < current.position {
		return fmt.Errorf("the database is at position %d, which is after %d", current.position, *end)
	}
	onFollowing(current.position)
	return d.followFeed(ctx, source, current)
}

// loadProgress starts a snapshot if the database lacks the collection.
func (d *Database) loadProgress(ctx context.Context, source Source) (current progress, _ error) {
	query, identity := source.Query, fmt.Sprintf("consortium %x, prefix %+q", source.ConsortiumID, source.Prefix)
	if source.SnapshotPosition != nil {
		query.At = source.SnapshotPosition
	}
	for {
		var storedIdentity string
		finishOperation := d.watch.startOperation(false)
		err := d.connections.QueryRowContext(ctx, "SELECT source, position, snapshot_cursor FROM cordon_progress WHERE collection = $1", query.Collection).
			Scan(&storedIdentity, &current.position, &current.snapshotCursor)
		switch finishOperation(); {
		case err == nil && storedIdentity != identity:
			return current, fmt.Errorf("the database mirrors %q with %s, and this command has %s; use another database", query.Collection, storedIdentity, identity)
		case !errors.Is(err, sql.ErrNoRows):
			return current, err
		}
		// A position or a prefix that the ledger refuses must not be stored.
		query.Limit = 1
		page, err := source.Ledger.GetScanPage(ctx, query, source.Prefix)
		if err == nil {
			finishOperation = d.watch.startOperation(true)
			err = d.runTransaction(ctx, func(transaction *sql.Tx) error {
				return d.startCollection(ctx, transaction, query.Collection, identity, page.Position)
			})
			finishOperation()
		}
		if err != nil {
			return current, err
		}
	}
}

// startCollection adds a row to cordon_progress, unless another mirror has. It fails
// while the tables have rows of an earlier mirror, since their owner's next statement would delete the new snapshot.
func (d *Database) startCollection(ctx context.Context, transaction *sql.Tx, collection, identity string, position uint64) error {
	result, err := transaction.ExecContext(ctx, "INSERT INTO cordon_progress VALUES ($1, $2, $3, '') ON CONFLICT DO NOTHING", collection, identity, position)
	if err != nil {
		return err
	}
	if rowCount, err := result.RowsAffected(); rowCount == 0 {
		return err
	}
	for _, table := range []string{"cordon_records", "cordon_history", "cordon_transactions", "cordon_events"} {
		if hasRows, err := hasRowsOfCollection(ctx, transaction.QueryRowContext, table, collection); err != nil || hasRows {
			return cmp.Or(err, fmt.Errorf("%s has rows of %q, and cordon_progress has none; to start again, delete those too", table, collection))
		}
	}
	if _, err = transaction.ExecContext(ctx, "DELETE FROM cordon_event_keys WHERE collection = $1", collection); err == nil && d.eraser != nil {
		_, err = transaction.ExecContext(ctx, requestErasure)
	}
	return err
}

func hasRowsOfCollection(ctx context.Context, queryRow func(context.Context, string, ...any) *sql.Row, table, collection string) (hasRows bool, err error) {
	err = queryRow(ctx, "SELECT EXISTS (SELECT 1 FROM "+table+" WHERE collection = $1)", collection).Scan(&hasRows)
	return hasRows, err
}

// copySnapshot copies the remaining records of the snapshot, while the scan reads ahead.
func (d *Database) copySnapshot(ctx context.Context, source Source, current progress) (progress, error) {
	query := source.Query
	query.At = new(current.position)
	if encodedKey, isKey := strings.CutPrefix(current.snapshotCursor.String, lastKeyPrefix); isKey {
		lastKey, err := hex.DecodeString(encodedKey)
		if err != nil {
			return current, fmt.Errorf("snapshot_cursor of cordon_progress is damaged: %w", err)
		}
		query.Start = string(lastKey) + "\x00"
	} else {
		query.Cursor = current.snapshotCursor.String
	}
	b := newBatch(source)
	for record, err := range source.Ledger.Scan(ctx, query, source.Prefix) {
		if err != nil {
			return current, err
		}
		if b.addRecord(record); b.byteCount < maxSnapshotBatchBytes {
			continue
		}
		next := progress{current.position, sql.NullString{String: lastKeyPrefix + hex.EncodeToString([]byte(record.Key)), Valid: true}}
		if err := d.commitBatch(ctx, b, current, next); err != nil {
			return current, err
		}
		b, current = newBatch(source), next
	}
	next := progress{position: current.position}
	return next, d.commitBatch(ctx, b, current, next)
}

func (d *Database) followFeed(ctx context.Context, source Source, current progress) error {
	feedPrefix, err := d.selectFeedPrefix(ctx, source)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	source.Query.ProgressInterval = progressInterval
	batches, feed := make(chan *batch, 1), source.Ledger.Watch(ctx, source.Query, feedPrefix, current.position)
	group.Go(func() error { return fillBatches(ctx, source, feed, batches) })
	group.Go(func() error {
		for isComplete := false; ; {
			erasureDue, err := d.eraser.erasePurgedValues(ctx, !isComplete)
			if err != nil || isComplete {
				return err
			}
			var b *batch
			select {
			case b = <-batches:
			case <-erasureDue:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
			if isComplete = b == nil; isComplete {
				b = newBatch(source)
				b.lastPosition = *source.Query.At
			}
			next := progress{position: b.lastPosition}
			if err := d.commitBatch(ctx, b, current, next); err != nil {
				return err
			}
			current = next
		}
	})
	return group.Wait()
}

// fillBatches adds each change to the batch that waits in batches, so the batches grow while the database is behind.
// It closes batches at the end of feed.
func fillBatches(ctx context.Context, source Source, feed iter.Seq2[client.Change, error], batches chan *batch) error {
	isFull := false
	for change, err := range feed {
		if err != nil {
			return err
		}
		var b *batch
		if !isFull {
			select {
			case b = <-batches:
			default:
			}
		}
		if b == nil {
			b = newBatch(source)
		}
		b.addChange(change)
		b.lastPosition, isFull = change.ID.Position, b.byteCount >= maxFeedBatchBytes
		select {
		case batches <- b:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	close(batches)
	return nil
}

// selectFeedPrefix returns the empty prefix, whose feed has every purge. A client that may not read it gets no events either.
func (d *Database) selectFeedPrefix(ctx context.Context, source Source) (string, error) {
	if source.Prefix == "" {
		return "", nil
	}
	probe := source.Query
	probe.At, probe.Limit = nil, 1
	_, err := source.Ledger.GetScanPage(ctx, probe, "")
	if failure, _ := errors.AsType[*client.QueryError](err); failure == nil || failure.Reason != client.ReasonUnauthorized || errors.Is(err, context.DeadlineExceeded) {
		return "", err
	}
	defer d.watch.startOperation(true)()
	hasEvents, err := hasRowsOfCollection(ctx, d.connections.QueryRowContext, "cordon_events", probe.Collection)
	if hasEvents {
		err = errors.New("this profile cannot see all purges that erase the stored events; use one that reads every key, or delete the collection's rows from cordon_events")
	}
	return source.Prefix, err
}

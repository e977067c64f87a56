package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/wire"
)

// Causes of a QueryError, for errors.Is.
var (
	ErrInvalidQuery       = errors.New("invalid query")
	ErrPositionNotReached = query.ErrPositionNotReached
	// ErrPositionLost means that the query or its cursor names a position whose transactions a disaster has lost.
	ErrPositionLost = errors.New("the position was lost when the collection was restored; read the current records again")
	// ErrHistoryPruned matches a *PrunedError.
	ErrHistoryPruned = errors.New("the history is no longer retained")
)

// PrunedError is the cause of a QueryError for a position, a cursor or a version that the collection's retention has passed.
type PrunedError struct {
	// EarliestPosition is the lowest one at which a query could read, or after which a feed could start.
	EarliestPosition uint64
	// Execution is set for an outcome of format 4, unless the profile may not read all that the transaction may have read.
	// It has only Status, Reason and an ID without dependencies.
	Execution *Execution
}

func (e *PrunedError) Error() string {
	if e.Execution != nil {
		return fmt.Sprintf("%s, but %v; the earliest position is %d", e.Execution.describePruned(), ErrHistoryPruned, e.EarliestPosition)
	}
	return fmt.Sprintf("%v; the earliest position is %d", ErrHistoryPruned, e.EarliestPosition)
}

// Unwrap returns ErrHistoryPruned.
func (e *PrunedError) Unwrap() error { return ErrHistoryPruned }

// MaxGetKeys is the most keys of one GetAt. Further calls can pass its Position as Query.At.
const MaxGetKeys = query.MaxGetKeys

// QueryError reports a query that has no complete answer. A query changes nothing, so it can be repeated.
type QueryError struct {
	// Reason is what the nodes last said, or empty if the query did not fail there.
	Reason Reason
	// Cause is nil if Reason is why the client stopped.
	Cause error
	// isRefusal means that the executors admitted the query, and then refused it with Reason.
	isRefusal bool
	// denial is that of an UnknownError.
	denial string
}

func (e *QueryError) Error() string {
	switch {
	case e.Reason == "":
		return fmt.Sprintf("query failed: %v", e.Cause)
	case e.denial != "":
		return fmt.Sprintf("query failed (%s): %s", e.Reason, e.denial)
	case e.Cause == nil:
		return fmt.Sprintf("query failed (%s)", e.Reason)
	default:
		return fmt.Sprintf("query failed (%s): %v", e.Reason, e.Cause)
	}
}

// Unwrap returns Cause.
func (e *QueryError) Unwrap() error { return e.Cause }

func newInvalidQueryError(cause error) error {
	return &QueryError{Cause: fmt.Errorf("%w: %w", ErrInvalidQuery, cause)}
}

// Query selects the state that a query reads, and how much of the answer it returns.
type Query struct {
	Collection string
	// Via, if set, runs the query in that collection, which must depend on Collection. The
	// other members of Collection then see nothing of it, and the latest position is that
	// of a dependency read: at least the one in this client's earlier receipts.
	Via string
	// At is the position to read at; 0 is the genesis. Nil selects one at or after every
	// transaction that completed before the query began. A feed ends at At.
	At *uint64
	// Limit is the most items to return. Zero means all for an iterator, and DefaultPageLimit for a Page.
	Limit int
	// Cursor continues after the Page that returned it, at the same position.
	Cursor string
	// PageTimeout, if positive, bounds the wait for each answer, and not the whole query.
	// It restarts when the shard answers that other queries used up the work of a block.
	PageTimeout time.Duration
	// Start and End restrict a scan to the keys from Start and below End. Each is empty, or a whole key with the prefix.
	Start, End string
	// IsReversed makes a scan return the same records from the highest key down.
	IsReversed bool
	// ProgressInterval, if positive, makes Watch yield a Change without writes and events if it has read for
	// that long and found none. Resuming after its ID.Position saves reading those blocks again.
	ProgressInterval time.Duration

	// readsMessages selects the system records: those of messages between collections, and of contracts.
	readsMessages bool
	// dependencyCredential is the client's credential for Collection, if the query reads that one's contracts through Via.
	dependencyCredential []byte
}

// Snapshot holds records as of Position.
type Snapshot struct {
	Position uint64
	Values   []Value
}

// Record is a key and its value.
type Record struct {
	Key string
	Value
}

// Author is what a transaction's credential says. Client is CLIENT:USER for a user. Roles are separated by commas,
// and empty before format 3.
type Author struct{ Company, Client, Roles string }

// Version is one write or delete of a record. A genesis record has only a Value.
type Version struct {
	Value
	ID     ID
	Author Author
	// Time is the block's timestamp.
	Time time.Time
}

// GetPosition returns a position of collection at or after every transaction that completed before the call.
func (c *Client) GetPosition(ctx context.Context, collection string) (uint64, error) {
	snapshot, err := c.GetAt(ctx, Query{Collection: collection})
	if err != nil {
		return 0, err
	}
	return snapshot.Position, nil
}

// GetAt returns the records of up to MaxGetKeys keys, in order. Without keys it returns only the position.
func (c *Client) GetAt(ctx context.Context, selection Query, keys ...string) (*Snapshot, error) {
	run, err := c.startQuery(ctx, selection, "get", "")
	if err != nil {
		return nil, err
	}
	get := &wire.GetQuery{}
	for _, key := range keys {
		get.Keys = append(get.Keys, []byte(key))
	}
	if err := query.Validate(&wire.Query{Kind: &wire.Query_Get{Get: get}}); err != nil {
		return nil, newInvalidQueryError(err)
	}
	reader, snapshot := query.NewGetReader(run.scope, get.Keys), &Snapshot{}
	for len(reader.BuildQueries()) > 0 {
		rows, err := run.readRound(ctx, reader)
		if err != nil {
			return nil, err
		}
		for index := range rows {
			snapshot.Values = append(snapshot.Values, convertRowValue(&rows[index]))
		}
	}
	snapshot.Position = *reader.Position
	return snapshot, nil
}

// Scan yields the existing records whose key has prefix, in byte order. It reads the
// shards in parallel and, without a Limit, several pages ahead. A prefix that contains a whole {tag} reads one shard.
func (c *Client) Scan(ctx context.Context, selection Query, prefix string) iter.Seq2[Record, error] {
	return iterateItems(ctx, func() (*itemSource[Record], error) { return c.startScan(ctx, selection, prefix) })
}

// GetScanPage returns one page of Scan.
func (c *Client) GetScanPage(ctx context.Context, selection Query, prefix string) (*Page[Record], error) {
	source, err := c.startScan(ctx, selection.limitToPage(), prefix)
	if err != nil {
		return nil, err
	}
	return source.readPage(ctx)
}

func (c *Client) startScan(ctx context.Context, selection Query, prefix string) (*itemSource[Record], error) {
	for _, bound := range []string{selection.Start, selection.End} {
		if bound != "" && !strings.HasPrefix(bound, prefix) {
			return nil, newInvalidQueryError(errors.New("the start and the end of a scan are whole keys, so each must begin with the prefix"))
		}
	}
	kind := "scan"
	if selection.Start != "" || selection.End != "" {
		kind = fmt.Sprintf("scan %q %q", selection.Start, selection.End)
	}
	start, end := []byte(selection.Start), []byte(selection.End)
	if selection.IsReversed {
		kind, start, end = kind+" reversed", end, start
	}
	run, err := c.startQuery(ctx, selection, kind, prefix)
	if err == nil {
		err = run.adoptCursorPosition()
	}
	if err != nil {
		return nil, err
	}
	if run.cursor != nil {
		start = run.cursor.Key
	}
	reader := query.NewScanReader(run.scope, []byte(prefix), start)
	reader.End, reader.IsReversed = end, selection.IsReversed
	return &itemSource[Record]{
		queryRun: run, reader: reader,
		convertItem: func(rows []query.Row) Record { return convertRowRecord(&rows[0]) },
		buildCursor: func(last *query.Row) (query.Cursor, uint64) {
			cursor := query.Cursor{Position: *reader.Position}
			if cursor.Key, _ = reader.GetNextKey(); last != nil && selection.IsReversed {
				cursor.Key = last.Key
			} else if last != nil {
				cursor.Key = append(bytes.Clone(last.Key), 0)
			}
			return cursor, cursor.Position
		},
	}, nil
}

// GetHistory yields the versions of key up to the query's position, newest first.
func (c *Client) GetHistory(ctx context.Context, selection Query, key string) iter.Seq2[Version, error] {
	return iterateItems(ctx, func() (*itemSource[Version], error) { return c.startHistory(ctx, selection, key) })
}

// GetHistoryPage returns one page of GetHistory.
func (c *Client) GetHistoryPage(ctx context.Context, selection Query, key string) (*Page[Version], error) {
	source, err := c.startHistory(ctx, selection.limitToPage(), key)
	if err != nil {
		return nil, err
	}
	return source.readPage(ctx)
}

func (c *Client) startHistory(ctx context.Context, selection Query, key string) (*itemSource[Version], error) {
	run, err := c.startQuery(ctx, selection, "history", key)
	if err == nil {
		err = run.adoptCursorPosition()
	}
	if err != nil {
		return nil, err
	}
	var next *uint64
	if run.cursor != nil {
		next = &run.cursor.Next
	}
	reader := query.NewHistoryReader(run.scope, []byte(key), next)
	return &itemSource[Version]{
		queryRun: run, reader: reader,
		convertItem: func(rows []query.Row) Version {
			version := Version{Value: convertRowValue(&rows[0])}
			version.ID, version.Author, version.Time = run.convertOrigin(&rows[0])
			return version
		},
		buildCursor: func(last *query.Row) (query.Cursor, uint64) {
			cursor := query.Cursor{Position: *reader.Position, Next: reader.GetNextPosition()}
			if last != nil {
				cursor.Next = last.Position - 1
			}
			return cursor, cursor.Position
		},
	}, nil
}

// convertRowValue copies the data, so that a retained value does not retain its page.
func convertRowValue(row *query.Row) Value {
	value := Value{Exists: row.Kind == query.RowRecord, Position: row.Position, IsPurged: row.IsPurged}
	if len(row.Data) > 0 {
		value.Data = bytes.Clone(row.Data)
	}
	return value
}

func convertRowRecord(row *query.Row) Record { return Record{string(row.Key), convertRowValue(row)} }

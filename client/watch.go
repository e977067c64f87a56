package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/wire"
)

// Change is what one applied transaction did.
type Change struct {
	ID     ID
	Author Author
	// Time is the block's timestamp.
	Time time.Time
	// Writes is in key order. A delete has Exists false.
	Writes []Record
	Events []Event
}

// Watch yields, in collection order, each transaction after a position that wrote a record
// or emitted an event. With a prefix it yields only those that wrote under it, with only
// those writes. It waits for more until ctx ends, or until selection.At or Limit.
// A new call after the ID.Position of the last change resumes without gap or duplicate.
func (c *Client) Watch(ctx context.Context, selection Query, prefix string, after uint64) iter.Seq2[Change, error] {
	return iterateItems(ctx, func() (*itemSource[Change], error) { return c.startFeed(ctx, selection, prefix, after) })
}

// GetChangePage returns one page of Watch, without waiting for changes. selection.Cursor
// replaces after. The page's Cursor is empty only once the feed has reached selection.At.
func (c *Client) GetChangePage(ctx context.Context, selection Query, prefix string, after uint64) (*Page[Change], error) {
	source, err := c.startFeed(ctx, selection.limitToPage(), prefix, after)
	if err != nil {
		return nil, err
	}
	return source.readPage(ctx)
}

func (c *Client) startFeed(ctx context.Context, selection Query, prefix string, after uint64) (*itemSource[Change], error) {
	run, err := c.startQuery(ctx, selection, "feed", prefix)
	if err != nil {
		return nil, err
	}
	if run.cursor != nil {
		after = run.cursor.Next
	}
	reader := query.NewFeedReader(run.scope, []byte(prefix), after)
	return &itemSource[Change]{
		queryRun: run, reader: reader, feed: reader, convertItem: run.convertChange, progressInterval: selection.ProgressInterval,
		buildCursor: func(last *query.Row) (query.Cursor, uint64) {
			position := reader.GetReturnedPosition()
			if last != nil {
				position = last.Position
			}
			return query.Cursor{Next: position}, position
		},
	}, nil
}

func (r *queryRun) convertChange(rows []query.Row) (change Change) {
	if rows[0].Kind == query.RowProgress {
		return Change{ID: r.buildID(rows[0].Position, ledger.Vector{})}
	}
	change.ID, change.Author, change.Time = r.convertOrigin(&rows[0])
	var events []*wire.Event
	for index := range rows {
		if row := &rows[index]; row.Event != nil {
			events = append(events, row.Event)
		} else {
			change.Writes = append(change.Writes, convertRowRecord(row))
		}
	}
	// A shard without the purged key still returns the events.
	if !slices.ContainsFunc(change.Writes, func(write Record) bool { return write.IsPurged }) {
		change.Events = convertEvents(events)
	}
	return change
}

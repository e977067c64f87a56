package promises

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/client"
)

// maxFeedDuration bounds one connection to a feed.
const maxFeedDuration = 2 * time.Second

var prefixes = []string{"", "", "item/", "counter/", "stock/1", "blob", "row/1", "row/37", "absent", "secret/"}

// page is a client.Page of any kind.
type page struct {
	items    []item
	position uint64
	cursor   string
}

// runRandomQuery queries the worker's collection, or a dependency directly or through it.
func (w *worker) runRandomQuery(s *session) {
	source := drawElement(w.Rand, w.sources...)
	q := &query{Kind: drawElement(w.Rand, queryGet, queryScan, queryHistory, queryFeed, queryOutcome), Collection: w.flow.collection}
	if source != "" && q.Kind != queryOutcome {
		q.Collection, q.Via = source, drawElement(w.Rand, "", w.flow.collection, w.flow.collection)
	}
	if reached := w.lastPositions[source]; q.Kind == queryFeed || q.Kind != queryOutcome && w.drawOneIn(2) {
		q.At, q.IsStream = new(reached-min(reached, drawElement(w.Rand, 0, w.Uint64N(50), w.Uint64N(reached+1)))), w.drawOneIn(2)
	}
	limit := drawElement(w.Rand, 3, 1000)
	switch q.Kind {
	case queryGet:
		q.IsStream = false
		for range w.IntN(8) {
			q.Keys = append(q.Keys, w.drawAnyKey())
		}
	case queryScan:
		if q.Key = drawElement(w.Rand, prefixes...); q.Key == "" || q.Key == "row/1" {
			limit *= 15
		}
		// A bound has the prefix, and may be no key.
		bounds := []string{q.Key + strings.TrimPrefix(w.drawAnyKey(), q.Key), q.Key + drawElement(w.Rand, "1", "2", "37", "5")}
		if slices.Sort(bounds); w.drawOneIn(2) {
			q.StartKey, q.EndKey = drawElement(w.Rand, "", bounds[0]), drawElement(w.Rand, "", bounds[1])
		}
		q.IsReversed = w.drawOneIn(2)
	case queryHistory:
		q.Key, limit = w.drawAnyKey(), 20*limit
	case queryFeed:
		q.Key, q.After = drawElement(w.Rand, prefixes...), *q.At-min(*q.At, w.Uint64N(30))
	case queryOutcome:
		if q.Key = "absent"; len(w.sent) > 0 {
			q.Key = w.drawSentRequest().IdempotencyKey
		}
		if w.lastUserRequest != nil && slices.Contains(w.users, s) {
			q.Key = w.lastUserRequest.IdempotencyKey
		}
	}
	// A cursor works with any client.
	continuing := s
	if s.credential == w.primary.credential && q.Via == "" {
		continuing = drawElement(w.Rand, s, w.secondary, w.gateway)
	}
	w.recorder.recordQuery(s, continuing, q, limit, w.drawTimeout())
}

// recordQuery runs q at first, and fetches its later pages of up to limit items from continuing.
func (r *recorder) recordQuery(first, continuing *session, q *query, limit int, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	q.Credential, q.ClientIndex, q.Start = first.credential, first.index, r.getTime()
	var err error
	if q.IsStream {
		err = first.readStream(ctx, q)
	} else {
		err = readPages(ctx, first, continuing, q, limit)
	}
	r.addQuery(q, err)
}

func (r *recorder) addQuery(q *query, err error) {
	q.End, q.Failure, q.Items = r.getTime(), classifyFailure(err), slices.DeleteFunc(q.Items, isOutsideModel)
	if pruned, isPruned := errors.AsType[*client.PrunedError](err); isPruned {
		q.EarliestPosition = pruned.EarliestPosition
	}
	for index, each := range q.Items {
		q.Items[index].Dependencies = q.Credential.selectCheckedEntries(each.Dependencies)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Queries = append(r.Queries, q)
}

func classifyFailure(err error) string {
	failure, isQueryError := errors.AsType[*client.QueryError](err)
	switch {
	case err == nil:
		return ""
	case errors.Is(err, client.ErrNoCredential) || isQueryError && failure.Reason == client.ReasonUnauthorized:
		return failureUnauthorized
	case errors.Is(err, client.ErrHistoryPruned):
		return failurePruned
	case errors.Is(err, context.DeadlineExceeded):
		return failureUnavailable
	}
	return err.Error()
}

func readPages(ctx context.Context, s, continuing *session, q *query, limit int) error {
	for cursor := ""; ; s = continuing {
		fetched, err := s.fetchPage(ctx, q, limit, cursor)
		if err != nil {
			return err
		}
		if q.Kind == queryFeed {
			q.Positions = nil
		}
		q.Items, q.Positions = append(q.Items, fetched.items...), append(q.Positions, fetched.position)
		if cursor = fetched.cursor; cursor == "" {
			return nil
		}
	}
}

func (q *query) buildSelection() client.Query {
	return client.Query{Collection: q.Collection, Via: q.Via, At: q.At, Start: q.StartKey, End: q.EndKey, IsReversed: q.IsReversed}
}

func (s *session) fetchPage(ctx context.Context, q *query, limit int, cursor string) (fetched page, err error) {
	if s.gateway != nil {
		return s.fetchHTTPPage(ctx, q, limit, cursor)
	}
	selection := q.buildSelection()
	selection.Limit, selection.Cursor = limit, cursor
	switch q.Kind {
	case queryScan:
		records, err := s.GetScanPage(ctx, selection, q.Key)
		return convertPage(records, convertRecord), err
	case queryHistory:
		versions, err := s.GetHistoryPage(ctx, selection, q.Key)
		return convertPage(versions, q.convertVersion), err
	case queryFeed:
		changes, err := s.GetChangePage(ctx, selection, q.Key, q.After)
		return convertPage(changes, convertChange), err
	case queryGet:
		snapshot, err := s.GetAt(ctx, selection, q.Keys...)
		if err != nil {
			return page{}, err
		}
		for index, each := range snapshot.Values {
			fetched.items = append(fetched.items, convertRecord(client.Record{Key: q.Keys[index], Value: each}))
		}
		return page{items: fetched.items, position: snapshot.Position}, nil
	}
	outcome, err := s.GetOutcome(ctx, q.Collection, q.Key)
	if err != nil {
		return page{}, err
	}
	for _, each := range outcome.Executions {
		converted := convertOrigin(each.ID, client.Author{}, time.Time{})
		converted.result = newResult(each.Status, each.Reason, each.OperationIndex, each.Message, convertValues(each.Values), each.Events)
		fetched.items = append(fetched.items, converted)
	}
	return page{items: fetched.items, position: outcome.Position}, nil
}

// readStream needs q.At, unless q is a feed.
func (s *session) readStream(ctx context.Context, q *query) (err error) {
	switch selection := q.buildSelection(); {
	case s.gateway != nil:
		err = s.readHTTPStream(ctx, q)
	case q.Kind == queryScan:
		q.Items, err = collectItems(s.Scan(ctx, selection, q.Key), convertRecord)
	case q.Kind == queryHistory:
		q.Items, err = collectItems(s.GetHistory(ctx, selection, q.Key), q.convertVersion)
	default:
		q.Items, err = collectItems(s.Watch(ctx, selection, q.Key, q.After), convertChange)
	}
	if q.At != nil && (err == nil || q.Kind != queryFeed) {
		q.Positions = []uint64{*q.At}
	} else if len(q.Items) > 0 {
		q.Positions = []uint64{q.Items[len(q.Items)-1].Position}
	}
	return err
}

func collectItems[T any](sequence iter.Seq2[T, error], convert func(T) item) (items []item, err error) {
	for each, err := range sequence {
		if err != nil {
			return items, err
		}
		items = append(items, convert(each))
	}
	return items, nil
}

func convertPage[T any](source *client.Page[T], convert func(T) item) (converted page) {
	if source == nil {
		return page{}
	}
	for _, each := range source.Items {
		converted.items = append(converted.items, convert(each))
	}
	return page{converted.items, source.Position, source.Cursor}
}

func convertRecord(r client.Record) item {
	return item{Writes: []record{{r.Key, convertValues([]client.Value{r.Value})[0]}}}
}

func convertOrigin(id client.ID, author client.Author, at time.Time) item {
	return item{Position: id.Position, Dependencies: id.GetDependencyPositions(), Author: author, Time: at}
}

func (q *query) convertVersion(version client.Version) item {
	converted := convertOrigin(version.ID, version.Author, version.Time)
	converted.Writes = convertRecord(client.Record{Key: q.Key, Value: version.Value}).Writes
	return converted
}

func convertChange(change client.Change) item {
	converted := convertOrigin(change.ID, change.Author, change.Time)
	converted.Events = formatEvents(change.Events...)
	for _, write := range change.Writes {
		converted.Writes = append(converted.Writes, convertRecord(write).Writes...)
	}
	return converted
}

// follower reads a collection's whole feed, over short connections to any client of any member.
type follower struct {
	*rand.Rand
	recorder *recorder
	members  []*worker
	after    uint64
}

func (f *follower) followFeed(ctx context.Context) {
	for ctx.Err() == nil {
		w := drawElement(f.Rand, f.members...)
		s, q := drawElement(f.Rand, w.primary, w.gateway), &query{Kind: queryFeed, Collection: w.flow.collection, After: f.after, IsStream: true}
		if w.foreignCollection != "" {
			q.Via = drawElement(f.Rand, "", w.foreignCollection)
		}
		f.readFeed(s, q, time.Duration(f.Int64N(int64(maxFeedDuration))))
		sleepUntilCanceled(ctx, w.feedPause)
	}
}

// readFeed runs q, and continues after its last change or, if the retention has passed that, after the earliest position.
// checkPrunedQuery requires that the retention was due.
func (f *follower) readFeed(s *session, q *query, timeout time.Duration) {
	f.recorder.recordQuery(s, s, q, 0, timeout)
	f.after = slices.Max(append([]uint64{f.after, q.EarliestPosition}, q.Positions...))
}

// finishFeed reads the feed up to the latest position, and returns the last query.
func (f *follower) finishFeed() *query {
	w := f.members[0]
	q := &query{Kind: queryGet, Collection: w.flow.collection}
	if f.recorder.recordQuery(w.primary, w.primary, q, 0, finalTimeout); q.Failure != "" {
		return q
	}
	for end := q.Positions[0]; ; {
		q = &query{Kind: queryFeed, Collection: q.Collection, After: f.after, At: &end, IsStream: true}
		if f.readFeed(w.primary, q, finalTimeout); q.EarliestPosition <= q.After {
			return q
		}
	}
}

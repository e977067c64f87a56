package eventstore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/epcis"
)

// maxKeysPerQuery is Cordon's limit for GetAt.
const maxKeysPerQuery = 256

// positionTimeout bounds the wait for a shared collection, which orders nothing while too many members are offline.
const positionTimeout = 5 * time.Second

// Entry is an event that Company captured in Collection.
type Entry struct {
	*epcis.Event
	Collection, Company string
	// name is the key of the record, without eventPrefix.
	name string
	// position is that of the capturing transaction.
	position uint64
	// legacyID is the ID under which the first version stored the event, if that differs from Event.ID.
	legacyID string
}

// View reads all collections of one company, each at a fixed position. Its reads therefore need not wait for the end of an outage. It is safe for concurrent use.
type View struct {
	ledger    *client.Client
	queries   []client.Query
	onInvalid func(collection, key string)
	// isStale is aligned with queries.
	isStale []bool
	// decoded maps a collection and a key to the record's *decodedRecord, and partAccounts a collection and a company to its *partAccount.
	decoded, partAccounts sync.Map
}

// decodedRecord is shared by all lookups, since one large event may name thousands of the identifiers that a trace follows.
type decodedRecord struct {
	once sync.Once
	// entry has no Event if the record is invalid.
	entry   Entry
	isNamed map[string]bool
	err     error
}

// OpenView returns a view of every event that was captured before the call, except in the
// collections of [View.ListStaleCollections].
// onInvalid, unless nil, is called for each skipped record, possibly concurrently.
func OpenView(ctx context.Context, ledger *client.Client, onInvalid func(collection, key string)) (*View, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	collections := ledger.ListCollections()
	view := &View{ledger: ledger, queries: make([]client.Query, len(collections)), onInvalid: onInvalid}
	view.isStale = make([]bool, len(collections))
	group, ctx := errgroup.WithContext(ctx)
	for index, collection := range collections {
		group.Go(func() (err error) {
			view.queries[index], view.isStale[index], err = buildQuery(ctx, ledger, collection)
			return err
		})
	}
	return view, group.Wait()
}

// buildQuery returns a query at the latest position of collection. If a shared collection does not answer, the query
// is at the last position that the company has received, and isStale is true, as it is for a closed one.
func buildQuery(ctx context.Context, ledger *client.Client, collection string) (query client.Query, isStale bool, err error) {
	via, err := ledger.GetPrivateCollection()
	if err != nil {
		return query, false, err
	}
	query = client.Query{Collection: collection, Via: via, PageTimeout: requestTimeout}
	if collection != query.Via {
		positionCtx, cancel := context.WithTimeout(ctx, positionTimeout)
		defer cancel()
		// Partners see only this request. Via runs the others in the company's private collection.
		position, err := ledger.GetPosition(positionCtx, collection)
		if isStale = errors.Is(err, context.DeadlineExceeded); !isStale && err != nil {
			return query, false, err
		} else if !isStale {
			query.At = &position
		}
	}
	snapshot, err := ledger.GetAt(client.WithStaleReads(ctx), query)
	if failure, _ := errors.AsType[*client.QueryError](err); failure != nil && failure.Reason == client.ReasonDependencyClosed {
		// No partner sees a query of a closed collection. The other members may have continued it without this company.
		query.Via, isStale = "", true
		snapshot, err = ledger.GetAt(ctx, query)
	}
	if err != nil {
		return query, false, err
	}
	query.At = &snapshot.Position
	return query, isStale, nil
}

// ListStaleCollections returns the shared collections that did not answer or are closed. The view reads the company's own copy of
// each, which lacks any event that partners captured while the company was disconnected from them.
func (v *View) ListStaleCollections() (collections []string) {
	for index, query := range v.queries {
		if v.isStale[index] {
			collections = append(collections, query.Collection)
		}
	}
	return collections
}

// Find returns the entries that name identifier, in any spelling, ordered by event time.
// An empty identifier selects all entries.
func (v *View) Find(ctx context.Context, identifier string) ([]Entry, error) {
	// A malformed identifier is indexed as it was written, which is what this returns with its error.
	identifier, _ = epcis.CanonicalizeIdentifier(identifier)
	results := make([][]Entry, len(v.queries))
	group, ctx := errgroup.WithContext(ctx)
	for index, query := range v.queries {
		group.Go(func() (err error) {
			results[index], err = v.findInCollection(ctx, query, identifier)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	entries := slices.Concat(results...)
	slices.SortStableFunc(entries, func(a, b Entry) int { return compareEvents(a.Event, b.Event) })
	return entries, nil
}

func compareEvents(a, b *epcis.Event) int {
	return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID))
}

func (v *View) findInCollection(ctx context.Context, query client.Query, identifier string) (entries []Entry, err error) {
	records, err := v.listRecords(ctx, query, identifier)
	if err != nil {
		return nil, err
	}
	return v.decodeEntries(ctx, query, identifier, records)
}

// decodeEntries skips the records that are invalid or, unless identifier is empty, do not name it.
func (v *View) decodeEntries(ctx context.Context, query client.Query, identifier string, records []client.Record) (entries []Entry, err error) {
	for _, stored := range records {
		shared, _ := v.decoded.LoadOrStore([2]string{query.Collection, stored.Key}, &decodedRecord{})
		decoded := shared.(*decodedRecord)
		if decoded.once.Do(func() { v.decodeEntry(ctx, query, stored, decoded) }); decoded.err != nil {
			v.decoded.CompareAndDelete([2]string{query.Collection, stored.Key}, decoded)
			return nil, decoded.err
		}
		if decoded.entry.Event != nil && (identifier == "" || decoded.isNamed[identifier]) {
			entries = append(entries, decoded.entry)
		} else if v.onInvalid != nil {
			v.onInvalid(query.Collection, stored.Key)
		}
	}
	return entries, nil
}

func (v *View) decodeEntry(ctx context.Context, query client.Query, stored client.Record, decoded *decodedRecord) {
	company, id, _ := strings.Cut(strings.TrimPrefix(stored.Key, eventPrefix), "/")
	event, err := v.decodeRecord(ctx, query, company, stored.Data)
	if _, isQueryError := errors.AsType[*client.QueryError](err); isQueryError {
		decoded.err = err
	}
	if err != nil || !hasID(&event, id) {
		return
	}
	decoded.entry = Entry{Event: &event, Collection: query.Collection, Company: company, name: company + "/" + id, position: stored.Position}
	if !strings.HasPrefix(id, event.ID) {
		decoded.entry.legacyID = id
	}
	decoded.isNamed = map[string]bool{}
	for _, identifier := range event.ListIdentifiers() {
		decoded.isNamed[identifier] = true
	}
}

func hasID(event *epcis.Event, id string) bool {
	if event.ID == strings.TrimSuffix(id, collisionSuffix) {
		return true
	}
	legacyID, err := epcis.ComputeLegacyID(event.Original)
	return err == nil && legacyID == id
}

// listRecords returns the event records that the index lists for identifier, or all if it is empty.
func (v *View) listRecords(ctx context.Context, query client.Query, identifier string) ([]client.Record, error) {
	records, err := v.scanRecords(ctx, query, identifier)
	if err != nil || identifier == "" {
		return records, err
	}
	return records, v.loadValues(ctx, query, records)
}

// scanRecords is listRecords, but the records of an identifier lack their values.
func (v *View) scanRecords(ctx context.Context, query client.Query, identifier string) (records []client.Record, err error) {
	prefix := eventPrefix
	if identifier != "" {
		// The braces keep an identifier's index on one shard.
		prefix = indexPrefix + "{" + computeDigest(identifier) + "}/"
	}
	for stored, err := range v.ledger.Scan(client.WithStaleReads(ctx), query, prefix) {
		if err != nil {
			return nil, err
		}
		stored.Key = eventPrefix + strings.TrimPrefix(stored.Key, prefix)
		records = append(records, stored)
	}
	return records, nil
}

func (v *View) loadValues(ctx context.Context, query client.Query, records []client.Record) error {
	var keys []string
	for _, stored := range records {
		keys = append(keys, stored.Key)
	}
	values, err := v.getValues(ctx, query, keys)
	for index, value := range values {
		records[index].Value = value
	}
	return err
}

func (v *View) getValues(ctx context.Context, query client.Query, keys []string) (values []client.Value, err error) {
	for chunk := range slices.Chunk(keys, maxKeysPerQuery) {
		snapshot, err := v.ledger.GetAt(client.WithStaleReads(ctx), query, chunk...)
		if err != nil {
			return nil, err
		}
		values = append(values, snapshot.Values...)
	}
	return values, nil
}

func (v *View) decodeRecord(ctx context.Context, query client.Query, company string, content []byte) (epcis.Event, error) {
	var stored record
	if err := json.Unmarshal(content, &stored); err != nil {
		return epcis.Event{}, err
	}
	if stored.Original != nil {
		return epcis.ParseEvent(*stored.Original)
	}
	content, err := v.assembleParts(ctx, query, company, stored.Parts)
	if err != nil {
		return epcis.Event{}, err
	}
	var original epcis.Original
	if err := json.Unmarshal(content, &original); err != nil {
		return epcis.Event{}, err
	}
	return epcis.ParseEvent(original)
}

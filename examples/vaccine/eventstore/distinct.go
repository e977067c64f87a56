package eventstore

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/epcis"
)

const maxConcurrentLookups = 64

// getCopyKey returns an ID that the copies of event share, whatever their link attributes.
func getCopyKey(event *epcis.Event) string {
	if event.ErrorDeclaration != nil {
		return event.ErrorDeclaration.BaseID
	}
	return event.BaseID
}

// RemoveCopies returns the entries of format, or of all formats if it is empty, with only the first captured text of
// each event, ordered by event time. An entry that adds or omits link attributes is a copy too, unless only one of the
// two is retracted, or an added attribute conflicts with a third entry.
func RemoveCopies(entries []Entry, format epcis.Format) (distinct []Entry) {
	isValid, entriesByKey, distinctByKey := map[Entry]bool{}, map[string][]Entry{}, map[string][]Entry{}
	for _, entry := range removeRetractedEntries(slices.Clone(entries)) {
		isValid[entry] = true
	}
	for _, entry := range entries {
		entriesByKey[getCopyKey(entry.Event)] = append(entriesByKey[getCopyKey(entry.Event)], entry)
	}
	for _, entry := range slices.SortedStableFunc(slices.Values(entries), compareCaptureOrder) {
		key := getCopyKey(entry.Event)
		isOriginal := func(earlier Entry) bool {
			conflictsWithEntryOnly := func(other Entry) bool {
				return other.IsCompatibleWith(earlier.Event) && !other.IsCompatibleWith(entry.Event)
			}
			return earlier.ID == entry.ID || isValid[earlier] == isValid[entry] && earlier.IsCompatibleWith(entry.Event) &&
				!slices.ContainsFunc(entriesByKey[key], conflictsWithEntryOnly)
		}
		if (format == "" || format == entry.Original.Format) && !slices.ContainsFunc(distinctByKey[key], isOriginal) {
			distinct, distinctByKey[key] = append(distinct, entry), append(distinctByKey[key], entry)
		}
	}
	slices.SortFunc(distinct, func(a, b Entry) int { return compareEvents(a.Event, b.Event) })
	return distinct
}

// countDistinctEvents returns how many of events, which the company has stored in collection, are no copy of an event
// that it stored there earlier.
func countDistinctEvents(ctx context.Context, ledger *client.Client, collection string, events []epcis.Event) (int, error) {
	// Copies have the same identifiers. The empty one, for an event without any, selects all entries.
	names, identifiers := map[string]bool{}, map[string]bool{}
	for _, event := range events {
		names[ledger.GetCompany()+"/"+event.ID], identifiers[append(event.ListIdentifiers(), "")[0]] = true, true
	}
	view, query := &View{ledger: ledger}, client.Query{Collection: collection, PageTimeout: requestTimeout}
	records, err := mergeScans(ctx, identifiers, ledger.GetCompany(), func(ctx context.Context, identifier string) ([]client.Record, error) {
		return view.scanRecords(ctx, query, identifier)
	})
	if err == nil {
		err = view.loadValues(ctx, query, records)
	}
	if err != nil {
		return 0, err
	}
	entries, err := view.decodeEntries(ctx, query, "", records)
	return len(slices.DeleteFunc(RemoveCopies(entries, ""), func(entry Entry) bool { return !names[entry.name] })), err
}

// mergeScans returns each record of company that scan finds for any of identifiers once, since one large event may
// name them all.
func mergeScans(
	ctx context.Context, identifiers map[string]bool, company string, scan func(context.Context, string) ([]client.Record, error),
) ([]client.Record, error) {
	var mutex sync.Mutex
	recordsByKey := map[string]client.Record{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for identifier := range identifiers {
		group.Go(func() error {
			records, err := scan(ctx, identifier)
			mutex.Lock()
			defer mutex.Unlock()
			for _, stored := range records {
				if strings.HasPrefix(stored.Key, eventPrefix+company+"/") {
					recordsByKey[stored.Key] = stored
				}
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Collect(maps.Values(recordsByKey)), err
}

package eventstore

import (
	"context"
	"slices"
	"sync/atomic"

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
	identifiersByName, identifiers := map[string]string{}, map[string]bool{}
	for _, event := range events {
		identifier := append(event.ListIdentifiers(), "")[0]
		identifiersByName[ledger.GetCompany()+"/"+event.ID], identifiers[identifier] = identifier, true
	}
	view, query := &View{ledger: ledger}, client.Query{Collection: collection, PageTimeout: requestTimeout}
	var distinctCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for identifier := range identifiers {
		group.Go(func() error {
			entries, err := view.findInCollection(ctx, query, identifier)
			entries = slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Company != ledger.GetCompany() })
			for _, entry := range RemoveCopies(entries, "") {
				if entryIdentifier, exists := identifiersByName[entry.name]; exists && entryIdentifier == identifier {
					distinctCount.Add(1)
				}
			}
			return err
		})
	}
	err := group.Wait()
	return int(distinctCount.Load()), err
}

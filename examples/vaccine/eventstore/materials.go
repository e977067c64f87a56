package eventstore

import (
	"slices"

	"golang.org/x/sync/errgroup"
)

// followMaterials follows the raw materials that followInterval has postponed, one generation at a time.
func (t *tracer) followMaterials() error {
	for t.roundCount = 0; len(t.materials) > 0; {
		generation := t.materials
		t.materials = nil
		if err := t.prefetchEntries(generation); err != nil {
			return err
		}
		for _, material := range generation {
			if err := t.visitInterval(material); err != nil {
				return err
			}
		}
	}
	return nil
}

// prefetchEntries looks up as many of the identifiers of intervals as the limits allow, concurrently.
func (t *tracer) prefetchEntries(intervals []interval) error {
	var identifiers []string
	for _, each := range intervals {
		if _, isKnown := t.allEntries[each.identifier]; !isKnown {
			identifiers = append(identifiers, each.identifier)
		}
	}
	identifiers = slices.Compact(slices.Sorted(slices.Values(identifiers)))
	identifiers = identifiers[:min(len(identifiers), maxTraceIdentifiers-t.lookupCount)]
	if len(identifiers) == 0 || t.roundCount >= maxLookupRounds {
		return nil
	}
	t.roundCount, t.lookupCount = t.roundCount+1, t.lookupCount+len(identifiers)
	results := make([][]Entry, len(identifiers))
	var group errgroup.Group
	group.SetLimit(maxConcurrentLookups)
	for index, identifier := range identifiers {
		group.Go(func() (err error) {
			results[index], err = t.find(identifier)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, identifier := range identifiers {
		t.allEntries[identifier] = results[index]
	}
	return nil
}

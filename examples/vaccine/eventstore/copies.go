package eventstore

import (
	"cmp"
	"slices"
)

// removeRetractedEntries removes error declarations and what they retract. A company can retract only its own entry.
func removeRetractedEntries(entries []Entry) []Entry {
	candidates, retracted := map[[2]string][]Entry{}, map[[2]string]bool{}
	for _, entry := range entries {
		if key := [2]string{entry.Company, entry.BaseID}; entry.ErrorDeclaration == nil {
			candidates[key] = append(candidates[key], entry)
		}
	}
	for _, entry := range entries {
		if entry.ErrorDeclaration != nil {
			for _, id := range listRetractedIDs(entry, candidates[[2]string{entry.Company, entry.BaseID}]) {
				retracted[[2]string{entry.Company, id}] = true
			}
		}
	}
	return slices.DeleteFunc(entries, func(entry Entry) bool {
		return entry.ErrorDeclaration != nil || retracted[[2]string{entry.Company, entry.ID}]
	})
}

// listRetractedIDs returns the IDs that declaration retracts among candidates, which have its company and BaseID.
func listRetractedIDs(declaration Entry, candidates []Entry) []string {
	target, exists := findRetractedEntry(declaration, candidates)
	if !exists {
		return nil
	}
	ids, details := []string{target.ID}, declaration.ErrorDeclaration
	// Without eventIDs, an entry that adds or omits an attribute may be the corrective event.
	if declaration.EventID == "" && len(details.CorrectiveEventIDs) == 0 && details.Reason != "did_not_occur" {
		return ids
	}
	for _, entry := range candidates {
		if entry.IsCompatibleWith(target.Event) && entry.IsCompatibleWith(declaration.Event) {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

// findRetractedEntry returns the closest match of declaration, and of equally close ones the first captured.
// There is none if the same transaction captured an equally close match with conflicting attributes, since either may
// be the correction. It reorders candidates.
func findRetractedEntry(declaration Entry, candidates []Entry) (target Entry, exists bool) {
	slices.SortFunc(candidates, compareCaptureOrder)
	isCompatible := func(entry Entry) bool { return entry.IsCompatibleWith(declaration.Event) }
	for _, isMatch := range []func(Entry) bool{
		func(entry Entry) bool { return entry.ID == declaration.ErrorDeclaration.RetractedID },
		func(entry Entry) bool { return entry.Collection == declaration.Collection && isCompatible(entry) },
		isCompatible,
		// The first version ignored the attributes of Digital Links, so what it stored still matches without them.
		func(entry Entry) bool { return entry.legacyID != "" },
	} {
		if index := slices.IndexFunc(candidates, isMatch); index >= 0 {
			target = candidates[index]
			return target, !slices.ContainsFunc(candidates, func(entry Entry) bool {
				isTied := entry.Collection == target.Collection && entry.position == target.position
				return isTied && isMatch(entry) && !entry.IsCompatibleWith(target.Event)
			})
		}
	}
	return Entry{}, false
}

func compareCaptureOrder(a, b Entry) int {
	return cmp.Or(cmp.Compare(a.Collection, b.Collection), cmp.Compare(a.position, b.position), cmp.Compare(a.ID, b.ID))
}

// mergeCopies gives mutually compatible entries one ID, and sorts entries. Each keeps its attributes, so that a trace
// follows a lot that only one copy states. The ID is that of the copy with the fewest attributes.
func mergeCopies(entries []Entry) []Entry {
	slices.SortStableFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(len(a.LinkAttributes), len(b.LinkAttributes)), compareEvents(a.Event, b.Event))
	})
	groupsByBaseID := map[string][][]Entry{}
	for index, entry := range entries {
		groups := groupsByBaseID[entry.BaseID]
		groupIndex := slices.IndexFunc(groups, func(group []Entry) bool {
			return !slices.ContainsFunc(group, func(member Entry) bool { return !member.IsCompatibleWith(entry.Event) })
		})
		if groupIndex < 0 {
			groupsByBaseID[entry.BaseID] = append(groups, []Entry{entry})
			continue
		}
		groups[groupIndex] = append(groups[groupIndex], entry)
		event := *entry.Event
		event.ID = groups[groupIndex][0].ID
		entries[index].Event = &event
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return compareEvents(a.Event, b.Event) })
	return entries
}

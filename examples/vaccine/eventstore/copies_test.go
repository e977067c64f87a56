package eventstore

import (
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/examples/vaccine/epcis"
)

// newSpellings returns one event in order of capture. Each specification is the query of the pack's link, and for an
// error declaration also "!" and its reason.
func newSpellings(t *testing.T, extraFields string, specifications ...string) (entries []Entry) {
	for index, specification := range specifications {
		query, reason, isDeclaration := strings.Cut(specification, "!")
		fields := `'action':'ADD','epcList':['PACK` + query + `']` + extraFields
		if isDeclaration {
			fields += `,'errorDeclaration':{'declarationTime':'2026-03-02T00:00:00Z','reason':'` + reason + `'}`
		}
		entry := newEntry(t, "a", 1, "x", "Object", fields)
		entry.position = uint64(index)
		entries = append(entries, entry)
	}
	return entries
}

func TestTraceMergesCopiesWithoutConflictingAttributes(t *testing.T) {
	checkTrace(t, newSpellings(t, "", "?10=A&17=280131", "", "?10=A", "?17=280131"), "x")
	checkTrace(t, newSpellings(t, "", "?10=A", "", "?10=B"), "x x")
	const sensor = `,'sensorElementList':[{'sensorMetadata':{'deviceID':'https://id.gs1.org/8004/95212341`
	checkTrace(t, append(newSpellings(t, sensor+`'}}]`, ""), newSpellings(t, sensor+`?91=A'}}]`, "")...), "x")
}

func TestDeclarationRetractsCopiesButNoCorrection(t *testing.T) {
	const lotB = `,'ilmd':{'cbvmda:lotNumber':'B'}`
	for name, test := range map[string]struct {
		entries []Entry
		// legacyCount is the number of entries that the first version stored. If hasCorrection, it is the last entry.
		legacyCount   int
		hasCorrection bool
	}{
		"fewer attributes":        {newSpellings(t, "", "?10=A&17=280131", "?10=A!incorrect_data"), 0, false},
		"more attributes":         {newSpellings(t, "", "", "?10=A!incorrect_data"), 0, false},
		"a copy with the eventID": {newSpellings(t, `,'eventID':'urn:e'`, "?10=A", "", "!incorrect_data"), 0, false},
		"a copy did not occur":    {newSpellings(t, "", "?10=A", "", "!did_not_occur"), 0, false},
		"a conflicting lot":       {newSpellings(t, "", "?10=A!did_not_occur", "?10=B"), 0, true},
		"a repeated lotNumber":    {newSpellings(t, lotB, "?10=A!incorrect_data", "?10=B"), 0, true},
		"a corrected lot":         {newSpellings(t, "", "?10=A", "!incorrect_data", "?10=B"), 0, true},
		"an added lot":            {newSpellings(t, "", "", "!incorrect_data", "?10=B"), 0, true},
		"a corrected legacy lot":  {newSpellings(t, lotB, "?10=A", "?10=A!incorrect_data", "?10=B"), 2, true},
		"a removed legacy lot":    {newSpellings(t, "", "?10=A", "?10=A!incorrect_data", ""), 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			for index := range test.legacyCount {
				test.entries[index].legacyID, _ = epcis.ComputeLegacyID(test.entries[index].Original)
			}
			var actual, expected string
			if test.hasCorrection {
				expected = test.entries[len(test.entries)-1].Original.Text
			}
			var texts []string
			for _, entry := range removeRetractedEntries(test.entries) {
				texts = append(texts, entry.Original.Text)
			}
			if actual = strings.Join(texts, " "); actual != expected {
				t.Errorf("the remaining events are [%s], expected [%s]", actual, expected)
			}
		})
	}
}

func TestDeclarationRetractsNoConflictingEventsOfOneTransaction(t *testing.T) {
	entries := newSpellings(t, "", "?10=A", "?10=B", "!incorrect_data")
	entries[1].position = entries[0].position
	checkTrace(t, entries, "x x")
}

func TestRemoveCopiesKeepsFirstTextsAndCorrections(t *testing.T) {
	for _, test := range []struct {
		specifications    []string
		expectedPositions []uint64
	}{
		{[]string{"", "?10=A", "?17=280131", ""}, []uint64{0}},
		{[]string{"?10=A", ""}, []uint64{0}},
		{[]string{"?10=A", "", "?10=B"}, []uint64{0, 2}},
		{[]string{"", "?10=A", "?10=B"}, []uint64{0, 1, 2}},
		{[]string{"", "!incorrect_data", "?10=B"}, []uint64{0, 1, 2}},
		{[]string{"", "?10=B", "!incorrect_data"}, []uint64{0, 1, 2}},
		{[]string{"", "?10=A", "!did_not_occur", "?10=A!did_not_occur"}, []uint64{0, 2}},
		{[]string{"!did_not_occur", "?10=A!incorrect_data"}, []uint64{0, 1}},
	} {
		entries := newSpellings(t, "", test.specifications...)
		slices.Reverse(entries)
		var positions []uint64
		for _, entry := range RemoveCopies(entries, "") {
			positions = append(positions, entry.position)
		}
		if slices.Sort(positions); !slices.Equal(positions, test.expectedPositions) {
			t.Errorf("of %q the positions %v remain, expected %v", test.specifications, positions, test.expectedPositions)
		}
	}
}

package query_test

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"pinegate.example/cordon/internal/query"
)

func TestQueriesHideExactlyThePurgedVersions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, key := newTestLedger(t, 1), keyParts.Draw(t, "key")
		l.addBlock(append(blockGenerator.Draw(t, "before"), transaction{writes: map[string][]byte{key: []byte("secret"), "other": {}}, events: []string{"admitted"}})...)
		l.addBlock(transaction{writes: map[string][]byte{key: valueGenerator.Draw(t, "replacement")}})
		l.purges = map[string]uint64{key: l.position}
		purgedCount := 0
		for index := range l.log {
			if value, found := l.log[index].writes[key]; found && (index < len(l.log)-1 || value == nil) {
				l.log[index].writes[key], l.log[index].events = nil, nil
				purgedCount++
			}
		}
		l.addBlock(blockGenerator.Draw(t, "after")...)

		checkReader := func(reader query.Reader, expected []string) (markedCount int) {
			lines := readAll(t, l, reader)
			for index, line := range lines {
				lines[index], markedCount = strings.Replace(line, " purged", "", 1), markedCount+strings.Count(line, " purged")
			}
			requireLines(t, lines, expected)
			return markedCount
		}
		end, position := l.position, rapid.Uint64Range(0, l.position).Draw(t, "position")
		latest, earlier := query.Scope{ShardCount: 1, Position: &end}, query.Scope{ShardCount: 1, Position: &position}
		checkReader(query.NewGetReader(earlier, [][]byte{[]byte(key), []byte("other")}), l.expectGet(position, []string{key, "other"}))
		checkReader(query.NewScanReader(earlier, nil, nil), l.expectScan(position, ""))
		markedCounts := []int{
			checkReader(query.NewHistoryReader(latest, []byte(key), nil), l.expectHistory(end, key)),
			checkReader(query.NewFeedReader(latest, nil, 0), l.expectFeed(0, end, "")),
			checkReader(query.NewFeedReader(latest, []byte("other"), 0), l.expectFeed(0, end, "other")),
		}
		if expected := []int{purgedCount, purgedCount, 0}; !slices.Equal(markedCounts, expected) {
			t.Fatalf("the history and the feeds mark %v versions, expected %v", markedCounts, expected)
		}
	})
}

package query_test

import (
	"testing"

	"pgregory.net/rapid"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
)

func readWithDiscards(t *rapid.T, l *testLedger, reader query.Reader) (lines []string) {
	for queries := reader.BuildQueries(); len(queries) > 0; queries = reader.BuildQueries() {
		answers := make([]query.Answer, len(queries))
		for index, request := range queries {
			answers[index] = l.orderQuery(request, 1)
			if l.height < 40 && rapid.Bool().Draw(t, "hasWrites") {
				l.addBlock(blockGenerator.Draw(t, "block")...)
			}
		}
		rows, err := reader.AddAnswers(answers)
		require.NoError(t, err)
		if !rapid.Bool().Draw(t, "keepsRows") {
			reader.DiscardRows()
		}
		lines = append(lines, formatRows(rows)...)
	}
	return lines
}

func TestDiscardedRowsAreReadAgain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, prefix := drawLedger(t), prefixGenerator.Draw(t, "prefix")
		scan := query.NewScanReader(drawScope(t, l), []byte(prefix), nil)
		lines := readWithDiscards(t, l, scan)
		requireLines(t, lines, l.expectScan(*scan.Position, prefix))

		scope, after := drawScope(t, l), rapid.Uint64Range(0, l.position).Draw(t, "after")
		scope.Position = new(l.position + rapid.Uint64Range(0, 40).Draw(t, "distance"))
		lines = readWithDiscards(t, l, query.NewFeedReader(scope, []byte(prefix), after))
		requireLines(t, lines, l.expectFeed(after, *scope.Position, prefix))
	})
}

package query_test

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// readWithPrefetching orders each predicted query right after its predecessor, and keeps the answer until a round needs it.
func readWithPrefetching(t *rapid.T, l *testLedger, reader query.Reader) (lines []string, missCount int) {
	predictions, earlyAnswers := make([]*wire.Query, len(l.shards)), make([]query.Answer, len(l.shards))
	for queries := reader.BuildQueries(); len(queries) > 0; queries = reader.BuildQueries() {
		answers := make([]query.Answer, len(queries))
		for index, request := range queries {
			shard := request.Shard
			answers[index] = earlyAnswers[shard]
			if !proto.Equal(predictions[shard], request) {
				answers[index] = l.orderQuery(request, 1)
				missCount++
			}
			if l.height < 40 && rapid.Bool().Draw(t, "hasWrites") {
				l.addBlock(blockGenerator.Draw(t, "block")...)
			}
			predictions[shard] = reader.PredictQuery(request, answers[index].Page)
			if predictions[shard] != nil {
				earlyAnswers[shard] = l.orderQuery(predictions[shard], 1)
			}
		}
		rows, err := reader.AddAnswers(answers)
		require.NoError(t, err)
		lines = append(lines, formatRows(rows)...)
	}
	return lines, missCount
}

func TestPrefetchedPagesGiveTheSameAnswers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := drawLedger(t)
		prefix, key := prefixGenerator.Draw(t, "prefix"), keyParts.Draw(t, "key")

		scan := query.NewScanReader(drawScope(t, l), []byte(prefix), nil)
		lines, scanMissCount := readWithPrefetching(t, l, scan)
		requireLines(t, lines, l.expectScan(*scan.Position, prefix))

		history := query.NewHistoryReader(drawScope(t, l), []byte(key), nil)
		lines, historyMissCount := readWithPrefetching(t, l, history)
		requireLines(t, lines, l.expectHistory(*history.Position, key))

		// Nothing predicts the first round, or the second if the first selects the position.
		if scanMissCount > 2*len(l.shards) || historyMissCount > 2 {
			t.Fatalf("%d queries of the scan and %d of the history were not predicted", scanMissCount, historyMissCount)
		}

		scope, after := drawScope(t, l), rapid.Uint64Range(0, l.position).Draw(t, "after")
		scope.Position = new(l.position + rapid.Uint64Range(0, 40).Draw(t, "distance"))
		lines, _ = readWithPrefetching(t, l, query.NewFeedReader(scope, []byte(prefix), after))
		requireLines(t, lines, l.expectFeed(after, *scope.Position, prefix))
	})
}

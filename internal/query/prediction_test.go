package query_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

type earlyPage struct {
	request *wire.Query
	answer  *query.Answer
}

// readWithPrefetching orders the predicted queries in any order, between writes, and keeps each answer until a round needs it.
func readWithPrefetching(t *rapid.T, l *testLedger, reader query.Reader) (lines []string, missCount int) {
	queues := make([][]*earlyPage, len(l.shards))
	orderPage := func(shard uint32, index int) {
		page := queues[shard][index]
		if page.answer != nil {
			return
		}
		page.answer = new(l.orderQuery(page.request, 1))
		for offset, request := range reader.PredictQueries(page.request, page.answer.Page) {
			queues[shard] = slices.Insert(queues[shard], index+1+offset, &earlyPage{request: request})
		}
		if !query.ConvertRangePage(page.request, page.answer.Page) {
			t.Fatalf("the page of %v cannot be used", page.request)
		}
		if l.height < 40 && rapid.Bool().Draw(t, "hasWrites") {
			l.addBlock(blockGenerator.Draw(t, "block")...)
		}
	}
	for queries := reader.BuildQueries(); len(queries) > 0; queries = reader.BuildQueries() {
		answers := make([]query.Answer, len(queries))
		for index, request := range queries {
			shard := request.Shard
			if len(queues[shard]) == 0 || !query.HasSameStart(queues[shard][0].request, request) {
				queues[shard] = []*earlyPage{{request: request}}
				missCount++
			}
			orderPage(shard, rapid.IntRange(0, len(queues[shard])-1).Draw(t, "index"))
			orderPage(shard, 0)
			answers[index], queues[shard] = *queues[shard][0].answer, queues[shard][1:]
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

// The other shards have caught up at once, and must not add a round trip to each page of the busy one.
func TestFeedAsksOnlyTheShardWithABacklog(t *testing.T) {
	l := newTestLedger(t, 4)
	for range 50 {
		l.addBlock(transaction{writes: map[string][]byte{"key": make([]byte, query.PageWork)}})
	}
	reader, queryCount := query.NewFeedReader(query.Scope{ShardCount: 4}, nil, 0), 0
	for !reader.HasReachedFirstHorizon() {
		var answers []query.Answer
		for _, request := range reader.BuildQueries() {
			answers, queryCount = append(answers, l.orderQuery(request, 1)), queryCount+1
		}
		require.Value(reader.AddAnswers(answers))
	}
	if queryCount > 56 {
		t.Errorf("50 pages of one shard took %d queries, expected at most 56", queryCount)
	}
}

func TestSplitKeysAndEndsNeedTheirFormat(t *testing.T) {
	l := newTestLedger(t, 1)
	l.addBlock(transaction{writes: buildWrites(20_000, make([]byte, 200))})
	for _, hasScanRanges := range []bool{false, true} {
		answerScan := func(scanRange *wire.ScanRange) *wire.QueryPage {
			request, page := &wire.Query{Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{}}}, &wire.QueryPage{}
			request.GetScan().ProtoReflect().SetUnknown(wire.Encode(scanRange))
			result := require.Value(query.NewBudget(1).Answer(request, query.Source{Storage: l.shards[0], Horizon: l.position, HasScanRanges: hasScanRanges}))
			require.NoError(t, page.UnmarshalVT(result.Values[0].Data))
			return page
		}
		splitCount, rowCount := len(answerScan(&wire.ScanRange{SplitCount: 1 << 30}).SplitKeys), answerScan(&wire.ScanRange{End: []byte("key/000007")}).RowCount
		if (splitCount == 0) == hasScanRanges || splitCount > 12 || (rowCount == 7) != hasScanRanges {
			t.Errorf("with HasScanRanges %t, a scan has %d split keys, and a range of 7 keys %d rows", hasScanRanges, splitCount, rowCount)
		}
	}
}

package query_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

var (
	keyParts        = rapid.SampledFrom([]string{"a", "b", "\x00", "\xff", "{", "}", "{t}"})
	keyGenerator    = rapid.Map(rapid.SliceOfN(keyParts, 1, 3), func(parts []string) string { return strings.Join(parts, "") })
	prefixGenerator = rapid.Map(rapid.SliceOfN(keyParts, 0, 2), func(parts []string) string { return strings.Join(parts, "") })
	valueGenerator  = rapid.SampledFrom([][]byte{nil, {}, []byte("1"), []byte("22"), bytes.Repeat([]byte("x"), 3000)})
	blockGenerator  = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) transaction {
		return transaction{
			author: rapid.SampledFrom([]string{"", "erp", "crm", "scanner"}).Draw(t, "author"),
			writes: rapid.MapOfN(keyGenerator, valueGenerator, 0, 4).Draw(t, "writes"),
			events: rapid.SliceOfN(rapid.SampledFrom([]string{"shipped", "received"}), 0, 3).Draw(t, "events"),
		}
	}), 0, 6)
)

func drawLedger(t *rapid.T) *testLedger {
	l := newTestLedger(t, rapid.IntRange(1, 4).Draw(t, "shardCount"))
	for _, block := range rapid.SliceOfN(blockGenerator, 3, 16).Draw(t, "blocks") {
		l.addBlock(block...)
	}
	return l
}

func drawScope(t *rapid.T, l *testLedger) query.Scope {
	scope := query.Scope{ShardCount: len(l.shards), Limit: rapid.IntRange(0, 3).Draw(t, "limit")}
	if rapid.Bool().Draw(t, "hasPosition") {
		scope.Position = new(rapid.Uint64Range(0, l.position).Draw(t, "position"))
	}
	return scope
}

// readRound orders the round's queries in any order, with writes between the first few.
func readRound(t *rapid.T, l *testLedger, reader query.Reader) []string {
	queries := reader.BuildQueries()
	answers := make([]query.Answer, len(queries))
	for _, request := range rapid.Permutation(queries).Draw(t, "order") {
		if l.height < 40 && rapid.Bool().Draw(t, "hasWrites") {
			l.addBlock(blockGenerator.Draw(t, "block")...)
		}
		answers[slices.Index(queries, request)] = l.orderQuery(request, rapid.SampledFrom([]int{1, 1000}).Draw(t, "queryCount"))
	}
	rows, err := reader.AddAnswers(answers)
	require.NoError(t, err)
	if _, isScan := reader.(*query.ScanReader); isScan && len(rows) > 0 && rapid.Bool().Draw(t, "discardsRows") {
		reader.DiscardRows()
	}
	return formatRows(rows)
}

func readAll(t *rapid.T, l *testLedger, reader query.Reader) (lines []string) {
	for roundCount := 0; len(reader.BuildQueries()) > 0; roundCount++ {
		if lines = append(lines, readRound(t, l, reader)...); roundCount > 2000 {
			t.Fatalf("the reader is incomplete after %d rounds", roundCount)
		}
	}
	return lines
}

func requireLines(t require.T, actual, expected []string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("answer:\n%s\nexpected:\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

func TestReadersMatchModelDuringWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := drawLedger(t)
		requirePosition := func(scope query.Scope, startPosition uint64, actual *uint64) uint64 {
			if scope.Position == nil && *actual < startPosition || scope.Position != nil && *actual != *scope.Position {
				t.Fatalf("read at %d; the query began at %d", *actual, startPosition)
			}
			return *actual
		}

		keys, scope, start := rapid.SliceOfN(keyGenerator, 0, 30).Draw(t, "keys"), drawScope(t, l), l.position
		var encodedKeys [][]byte
		for _, key := range keys {
			encodedKeys = append(encodedKeys, []byte(key))
		}
		get := query.NewGetReader(scope, encodedKeys)
		lines := readAll(t, l, get)
		requireLines(t, lines, l.expectGet(requirePosition(scope, start, get.Position), keys))

		prefix, scope, start := prefixGenerator.Draw(t, "prefix"), drawScope(t, l), l.position
		scan := query.NewScanReader(scope, []byte(prefix), nil)
		lines = readAll(t, l, scan)
		requireLines(t, lines, l.expectScan(requirePosition(scope, start, scan.Position), prefix))

		key, scope, start := keyParts.Draw(t, "key"), drawScope(t, l), l.position
		history := query.NewHistoryReader(scope, []byte(key), nil)
		lines = readAll(t, l, history)
		requireLines(t, lines, l.expectHistory(requirePosition(scope, start, history.Position), key))
	})
}

func TestFeedHasNoGapOrDuplicate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := drawLedger(t)
		scope, prefix := drawScope(t, l), prefixGenerator.Draw(t, "prefix")
		end := l.position + rapid.Uint64Range(0, 40).Draw(t, "distance")
		after := rapid.Uint64Range(0, l.position).Draw(t, "after")
		scope.Position = &end
		reader := query.NewFeedReader(scope, []byte(prefix), after)
		var lines []string
		for len(reader.BuildQueries()) > 0 {
			lines = append(lines, readRound(t, l, reader)...)
			requireLines(t, lines, l.expectFeed(after, reader.GetReturnedPosition(), prefix))
			if rapid.IntRange(0, 9).Draw(t, "restart") == 9 {
				reader = query.NewFeedReader(scope, []byte(prefix), reader.GetReturnedPosition())
			}
		}
		requireLines(t, lines, l.expectFeed(after, end, prefix))
	})
}

// An executor that copied state, or whose dependency is ahead, has versions past the horizon.
func TestLaterVersionsChangeNeitherPageNorBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := drawLedger(t)
		horizon, prefix, key := l.position, []byte(prefixGenerator.Draw(t, "prefix")), []byte(keyParts.Draw(t, "key"))
		queries := []*wire.Query{
			{Kind: &wire.Query_Get{Get: &wire.GetQuery{Keys: [][]byte{key}}}},
			{Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: prefix}}},
			{Kind: &wire.Query_History{History: &wire.HistoryQuery{Key: key}}},
			{Kind: &wire.Query_Feed{Feed: &wire.FeedQuery{Prefix: prefix}}},
		}
		scope := drawScope(t, l)
		answerAll := func() (results []string, budget *query.Budget) {
			budget = query.NewBudget(1000)
			for _, request := range queries {
				request.Position, request.RowLimit = scope.Position, uint32(scope.Limit)
				results = append(results, string(wire.Encode(l.answerAt(budget, request, horizon))))
			}
			return results, budget
		}
		expected, expectedBudget := answerAll()
		for _, block := range rapid.SliceOfN(blockGenerator, 1, 8).Draw(t, "laterBlocks") {
			l.addBlock(block...)
		}
		actual, actualBudget := answerAll()
		if requireLines(t, actual, expected); *actualBudget != *expectedBudget {
			t.Fatalf("budget is %+v, expected %+v", *actualBudget, *expectedBudget)
		}
	})
}

func TestPageWorkIsBoundedWithoutRows(t *testing.T) {
	const keyCount, maxMoveCount = 30_000, query.PageWork / 32
	l := newTestLedger(t, 1)
	l.addBlock(transaction{writes: buildWrites(keyCount, nil)})
	for range 3000 {
		l.addBlock(transaction{writes: map[string][]byte{"other": nil}})
	}
	for name, request := range map[string]*wire.Query{
		"tombstones":     {Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{}}},
		"later versions": {Position: new(uint64(0)), Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{}}},
		"other prefix":   {Kind: &wire.Query_Feed{Feed: &wire.FeedQuery{Prefix: []byte("none")}}},
	} {
		l.shards[0].moveCount = 0
		page := l.orderQuery(request, 1).Page
		if moveCount := l.shards[0].moveCount; !page.IsTruncated || len(page.Rows) > 0 || moveCount > maxMoveCount {
			t.Errorf("%s: truncated %t with %d bytes after %d moves, expected an empty truncated page", name, page.IsTruncated, len(page.Rows), moveCount)
		}
	}
	l.shards[0].moveCount = 0
	page := l.orderQuery(&wire.Query{Position: new(uint64(1500)), Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: []byte("other")}}}, 1).Page
	if moveCount := l.shards[0].moveCount; page.IsTruncated || moveCount > 12 {
		t.Errorf("a key of 3,000 versions took %d moves", moveCount)
	}
}

func TestBlockDividesItsWork(t *testing.T) {
	const valueBytes = 1000
	l := newTestLedger(t, 1)
	l.addBlock(transaction{writes: buildWrites(2000, make([]byte, valueBytes))})
	scan := &wire.Query{Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{}}}
	for queryCount, areAllAnswered := range map[int]bool{1: true, 4: true, 50: true, 5000: false} {
		budget, totalBytes, answeredCount := query.NewBudget(queryCount), 0, 0
		for range queryCount {
			result := l.answerAt(budget, scan, l.position)
			if result.Verdict == wire.Verdict_VERDICT_APPLIED {
				totalBytes, answeredCount = totalBytes+len(result.Values[0].Data), answeredCount+1
			} else if result.Reason != wire.Reason_REASON_RESULT_TOO_LARGE {
				t.Fatalf("reason is %s", result.Reason)
			}
		}
		if maxBytes := min(queryCount*query.PageWork, query.BlockWork) + 8*valueBytes; totalBytes > maxBytes || totalBytes < maxBytes/2 {
			t.Errorf("%d queries returned %d bytes, expected nearly %d", queryCount, totalBytes, maxBytes)
		}
		if (answeredCount == queryCount) != areAllAnswered {
			t.Errorf("%d of %d queries were answered", answeredCount, queryCount)
		}
	}
}

func TestIdleFeedSendsOneQueryPerRound(t *testing.T) {
	l := newTestLedger(t, 4)
	reader := query.NewFeedReader(query.Scope{ShardCount: 4}, nil, 0)
	requireRound := func(expectedQueryCount, expectedRowCount int, isCaughtUp bool) {
		t.Helper()
		var answers []query.Answer
		for _, request := range reader.BuildQueries() {
			answers = append(answers, l.orderQuery(request, 1))
		}
		rows := require.Value(reader.AddAnswers(answers))
		if len(answers) != expectedQueryCount || len(rows) != expectedRowCount || reader.IsCaughtUp() != isCaughtUp {
			t.Fatalf("%d queries, %d rows, caught up %t; expected %d, %d, %t",
				len(answers), len(rows), reader.IsCaughtUp(), expectedQueryCount, expectedRowCount, isCaughtUp)
		}
	}
	for range 8 {
		requireRound(4, 0, true)
	}
	requireRound(1, 0, true)
	requireRound(1, 0, true)
	l.addBlock(transaction{writes: buildWrites(20, nil)})
	requireRound(1, 0, false)
	requireRound(3, 20, true)
	requireRound(4, 0, true)
}

func TestShortFeedRangeGetsSmallPage(t *testing.T) {
	const changeCount, valueBytes = 3, 100
	l := newTestLedger(t, 1)
	for range 200 {
		l.addBlock(transaction{writes: buildWrites(1, make([]byte, valueBytes))})
	}
	for _, limit := range []int{0, 1000} {
		reader := query.NewFeedReader(query.Scope{ShardCount: 1, Position: new(uint64(changeCount)), Limit: limit}, nil, 0)
		answer := l.orderQuery(reader.BuildQueries()[0], 1)
		if byteCount := len(answer.Page.Rows); byteCount > 2*changeCount*valueBytes {
			t.Errorf("with limit %d the page has %d bytes of rows for %d values of %d bytes", limit, byteCount, changeCount, valueBytes)
		}
		rows := require.Value(reader.AddAnswers([]query.Answer{answer}))
		if queryCount := len(reader.BuildQueries()); len(rows) != changeCount || queryCount > 0 {
			t.Errorf("with limit %d one round returned %d rows and left %d queries, expected %d and 0", limit, len(rows), queryCount, changeCount)
		}
	}
}

func TestTaggedPrefixReadsOneShard(t *testing.T) {
	for prefix, expectedCount := range map[string]int{"lot/{42}": 1, "{a}/{b": 1, "lot/{42": 4, "{}{a}": 4, "}": 4, "": 4} {
		if count := len(query.NewScanReader(query.Scope{ShardCount: 4}, []byte(prefix), nil).BuildQueries()); count != expectedCount {
			t.Errorf("prefix %q has %d queries, expected %d", prefix, count, expectedCount)
		}
	}
}

func TestFuturePositionIsNotAnswered(t *testing.T) {
	l := newTestLedger(t, 1)
	l.addBlock(transaction{writes: buildWrites(1, []byte("v"))})
	scope := query.Scope{ShardCount: 1, Position: new(uint64(100))}
	for _, reader := range []query.Reader{
		query.NewGetReader(scope, nil), query.NewScanReader(scope, nil, nil), query.NewHistoryReader(scope, []byte("key/000000"), nil),
		query.NewFeedReader(query.Scope{ShardCount: 1}, nil, 100),
	} {
		answer := l.orderQuery(reader.BuildQueries()[0], 1)
		_, err := reader.AddAnswers([]query.Answer{answer})
		if require.ErrorIs(t, err, query.ErrPositionNotReached); len(answer.Page.Rows) > 0 {
			t.Errorf("%T got rows", reader)
		}
	}
}

func TestCursorBelongsToItsQuery(t *testing.T) {
	text := query.Cursor{Position: 300, Next: 2, Key: []byte("\xff/key")}.Format("scan")
	if cursor := require.Value(query.ParseCursor("scan", text)); cursor.Position != 300 || cursor.Next != 2 || string(cursor.Key) != "\xff/key" {
		t.Errorf("cursor is %+v", cursor)
	}
	for subject, invalid := range map[string][]string{"feed": {text}, "scan": {"", "c", "c!", text[:len(text)-2], text + "AA", text[1:]}} {
		for _, candidate := range invalid {
			if _, err := query.ParseCursor(subject, candidate); err == nil {
				t.Errorf("%s accepts cursor %q", subject, candidate)
			}
		}
	}
}

func FuzzAnswer(f *testing.F) {
	for _, seed := range []*wire.Query{
		{}, {Kind: &wire.Query_Get{Get: &wire.GetQuery{Keys: [][]byte{nil}}}}, {Kind: &wire.Query_History{History: &wire.HistoryQuery{Key: []byte("key/000001")}}},
		{Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: []byte("a"), Start: []byte("z")}}}, {Kind: &wire.Query_Feed{Feed: &wire.FeedQuery{After: 1<<64 - 1}}},
	} {
		f.Add(wire.Encode(seed))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = query.AppendRows(nil, &wire.QueryPage{Rows: encoded})
		request := &wire.Query{}
		if request.UnmarshalVT(encoded) != nil {
			return
		}
		l := newTestLedger(t, 1)
		l.addBlock(transaction{writes: buildWrites(3, []byte("v")), events: []string{"made"}}, transaction{writes: buildWrites(2, nil)})
		request.Shard = 0
		if result := l.answerAt(query.NewBudget(1), request, l.position); (result.Verdict == wire.Verdict_VERDICT_APPLIED) != (query.Validate(request) == nil) {
			t.Errorf("verdict %s disagrees with Validate", result.Verdict)
		}
	})
}

package query_test

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestReverseScanMirrorsScanDuringWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := drawLedger(t)
		prefix, start, end := []byte(rapid.SampledFrom([]string{"", "a", "\xff", "{t}"}).Draw(t, "prefix")), prefixGenerator.Draw(t, "start"), prefixGenerator.Draw(t, "end")
		reverse := query.NewScanReader(drawScope(t, l), prefix, []byte(end))
		reverse.IsReversed, reverse.End = true, []byte(start)
		lines := readAll(t, l, reverse)
		forward := query.NewScanReader(reverse.Scope, prefix, []byte(start))
		forward.End = []byte(end)
		slices.Reverse(lines)
		requireLines(t, lines, readAll(t, l, forward))
	})
}

func TestReverseScanFailsInEarlierFormat(t *testing.T) {
	reader, page := query.NewScanReader(query.Scope{ShardCount: 1}, nil, nil), &wire.QueryPage{}
	reader.IsReversed = true
	result := require.Value(query.NewBudget(1).Answer(reader.BuildQueries()[0], query.Source{Storage: newTestLedger(t, 1).shards[0]}))
	require.NoError(t, page.UnmarshalVT(result.Values[0].Data))
	if _, err := reader.AddAnswers([]query.Answer{{Page: page}}); !errors.Is(err, query.ErrReverseScanUnsupported) {
		t.Errorf("got %v, expected %v", err, query.ErrReverseScanUnsupported)
	}
}

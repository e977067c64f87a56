package query_test

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/wire"
)

func TestFeedWithAnEmptyRangeChecksItsStart(t *testing.T) {
	const after = 5000
	for _, until := range []uint64{1, after} {
		reader := query.NewFeedReader(query.Scope{ShardCount: 2, Position: &until}, nil, after)
		for _, horizon := range []uint64{after - 1, after} {
			if queries := reader.BuildQueries(); len(queries) != 1 || query.Validate(queries[0]) != nil {
				t.Fatalf("until %d: the queries are %v, expected one valid query", until, queries)
			}
			_, err := reader.AddAnswers([]query.Answer{{Page: &wire.QueryPage{Horizon: horizon}}})
			if errors.Is(err, query.ErrPositionNotReached) != (horizon < after) {
				t.Errorf("until %d: horizon %d gave the error %v", until, horizon, err)
			}
		}
		if len(reader.BuildQueries()) > 0 {
			t.Errorf("until %d: the reader is incomplete after its start was reached", until)
		}
	}
}

func TestFeedReachesFirstHorizonAlthoughOneShardHasLaterRows(t *testing.T) {
	reader := query.NewFeedReader(query.Scope{ShardCount: 2}, nil, 0)
	if reader.BuildQueries(); reader.HasReachedFirstHorizon() {
		t.Fatal("HasReachedFirstHorizon is true before the first round")
	}
	rowAtPosition15 := []byte{byte(query.RowRecord), 15, 0, 0, 1, 0, 'k'}
	rows, err := reader.AddAnswers([]query.Answer{
		{Page: &wire.QueryPage{Horizon: 10, ResumePosition: 10}},
		{Page: &wire.QueryPage{Horizon: 20, ResumePosition: 20, Rows: rowAtPosition15, RowCount: 1}},
	})
	if position := reader.GetReturnedPosition(); err != nil || len(rows) > 0 || position != 10 {
		t.Fatalf("%d rows through position %d with error %v, expected none through 10", len(rows), position, err)
	}
	if !reader.HasReachedFirstHorizon() || reader.IsCaughtUp() {
		t.Errorf("HasReachedFirstHorizon is %t and IsCaughtUp %t, expected true and false", reader.HasReachedFirstHorizon(), reader.IsCaughtUp())
	}
}

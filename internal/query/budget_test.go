package query_test

import (
	"testing"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/wire"
)

func TestLargeChangeLeavesWorkForSmallReads(t *testing.T) {
	l := newTestLedger(t, 1)
	l.addBlock(transaction{writes: buildWrites(8, make([]byte, 250_000))})
	feed := &wire.Query{Kind: &wire.Query_Feed{Feed: &wire.FeedQuery{}}}
	get := &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Keys: [][]byte{[]byte("absent")}}}}
	budget, reserve := query.NewBudget(1002), query.NewReserve()
	countAnswers := func(request *wire.Query, queryCount int) (answeredCount int) {
		for range queryCount {
			if l.answerAt(budget.SelectBudget(request, reserve), request, l.position).Verdict == wire.Verdict_VERDICT_APPLIED {
				answeredCount++
			}
		}
		return answeredCount
	}
	if feedCount, getCount := countAnswers(feed, 2), countAnswers(get, 1000); feedCount != 1 || getCount < 50 || getCount > 200 {
		t.Errorf("%d feeds and %d reads were answered, expected 1 and about 100", feedCount, getCount)
	}
}

package client

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// feedBacklog is one shard whose full pages each cover positionsPerPage positions.
type feedBacklog struct {
	roundTrip  time.Duration
	queryCount atomic.Int64
	// getError, if set, may fail a query.
	getError func(*wire.Query) error
}

const backlogHorizon, positionsPerPage = 100_000, 100

func (b *feedBacklog) fetchAnswer(ctx context.Context, request *wire.Query) (query.Answer, error) {
	b.queryCount.Add(1)
	select {
	case <-ctx.Done():
		return query.Answer{}, &QueryError{Cause: ctx.Err()}
	case <-time.After(b.roundTrip):
	}
	if b.getError != nil {
		if err := b.getError(request); err != nil {
			return query.Answer{}, err
		}
	}
	end := uint64(backlogHorizon)
	if request.Position != nil {
		end = *request.Position
	}
	page := &wire.QueryPage{Horizon: backlogHorizon, ResumePosition: min(request.GetFeed().After+positionsPerPage, end), Outcome: make([]byte, query.PageWork*3/4)}
	page.IsTruncated = page.ResumePosition < end
	return query.Answer{Page: page, LogPosition: math.MaxUint64}, nil
}

// newRoundReader returns a function that reads one round of the feed, and returns its position.
func (b *feedBacklog) newRoundReader(t *testing.T) func() (uint64, error) {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	reader := query.NewFeedReader(query.Scope{ShardCount: 1}, nil, 0)
	prefetcher := newPagePrefetchers(ctx, &queryRun{scope: reader.Scope}, reader)[0]
	prefetcher.fetchAnswer = b.fetchAnswer
	return func() (uint64, error) {
		answer, err := prefetcher.takeAnswer(ctx, reader.BuildQueries()[0])
		if err == nil {
			_, err = reader.AddAnswers([]query.Answer{answer})
		}
		return reader.GetReturnedPosition(), err
	}
}

func TestFeedReadsManyPagesPerRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backlog := &feedBacklog{roundTrip: 200 * time.Millisecond}
		readRound, start := backlog.newRoundReader(t), time.Now()
		for position := uint64(0); position < backlogHorizon; {
			position = require.Value(readRound())
		}
		const pageCount = backlogHorizon / positionsPerPage
		if roundTripCount, queryCount := time.Since(start)/backlog.roundTrip, backlog.queryCount.Load(); roundTripCount > pageCount/6 || queryCount > pageCount*5/4 {
			t.Errorf("%d pages took %d round trips and %d queries", pageCount, roundTripCount, queryCount)
		}
	})
}

// Writers would wait for all pages of a burst.
func TestFewRangesAreSpreadOverTheRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rangeCount = 4
		var lastAnswerTime atomic.Pointer[time.Time]
		backlog := &feedBacklog{roundTrip: 200 * time.Millisecond, getError: func(*wire.Query) error {
			lastAnswerTime.Store(new(time.Now()))
			return nil
		}}
		reader := query.NewFeedReader(query.Scope{ShardCount: 1, Position: new(uint64(rangeCount * positionsPerPage))}, nil, 0)
		prefetcher := newPagePrefetchers(t.Context(), &queryRun{scope: reader.Scope}, reader)[0]
		prefetcher.fetchAnswer = backlog.fetchAnswer
		require.Value(prefetcher.takeAnswer(t.Context(), reader.BuildQueries()[0]))
		firstAnswerTime := time.Now().Add(backlog.roundTrip)
		time.Sleep(time.Minute)
		if spread := lastAnswerTime.Load().Sub(firstAnswerTime); backlog.queryCount.Load() != 1+rangeCount || spread < backlog.roundTrip/3 || spread > backlog.roundTrip {
			t.Errorf("%d ranges were requested within %v, expected %d within a third to all of %v", backlog.queryCount.Load()-1, spread, rangeCount, backlog.roundTrip)
		}
	})
}

func TestPausedConsumerBoundsPrefetchingAndSeesNoEarlierFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		backlog := &feedBacklog{roundTrip: 100 * time.Millisecond, getError: func(*wire.Query) error {
			if isFailing.Load() {
				return &QueryError{Cause: context.DeadlineExceeded}
			}
			return nil
		}}
		readRound := backlog.newRoundReader(t)
		require.Value(readRound())
		if time.Sleep(time.Minute); backlog.queryCount.Load() > 1+maxPrefetchedPages {
			t.Errorf("a paused feed sent %d queries, expected at most %d", backlog.queryCount.Load(), 1+maxPrefetchedPages)
		}
		isFailing.Store(true)
		for range 5 {
			require.Value(readRound())
		}
		time.Sleep(time.Minute)
		isFailing.Store(false)
		for range 3 * maxPrefetchedPages {
			require.Value(readRound())
		}
		isFailing.Store(true)
		var err error
		for range 3 * maxPrefetchedPages {
			_, roundError := readRound()
			err = errors.Join(err, roundError)
		}
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

// A restore may have lost the position at which a range ends.
func TestRefusedRangeDoesNotEndFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readRound := (&feedBacklog{roundTrip: time.Millisecond, getError: func(request *wire.Query) error {
			if request.Position != nil {
				return &QueryError{Reason: ReasonPositionLost, Cause: ErrPositionLost, isRefusal: true}
			}
			return nil
		}}).newRoundReader(t)
		for round := range uint64(5) {
			if position := require.Value(readRound()); position != (round+1)*positionsPerPage {
				t.Fatalf("round %d ended at position %d", round, position)
			}
		}
	})
}

func TestPrefetchedPageAnswersOnlyAQueryWithItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		reader := query.NewFeedReader(query.Scope{ShardCount: 1}, nil, 0)
		prefetcher := newPagePrefetchers(ctx, &queryRun{scope: reader.Scope}, reader)[0]
		prefetcher.fetchAnswer = (&feedBacklog{}).fetchAnswer
		for _, after := range []uint64{0, 7, 7} {
			request := &wire.Query{Kind: &wire.Query_Feed{Feed: &wire.FeedQuery{After: after}}}
			if page := require.Value(prefetcher.takeAnswer(ctx, request)).Page; page.ResumePosition != after+positionsPerPage {
				t.Errorf("the page after %d ends at %d, expected %d", after, page.ResumePosition, after+positionsPerPage)
			}
		}
	})
}

// The deadline reaches the contexts of the round and of the page in any order.
func TestFeedReportsItsDeadlineAndNoCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		reader := query.NewFeedReader(query.Scope{ShardCount: 1}, nil, 0)
		// The test's context stands for one that the deadline has yet to reach.
		prefetcher := newPagePrefetchers(t.Context(), &queryRun{scope: reader.Scope}, reader)[0]
		prefetcher.fetchAnswer = (&feedBacklog{roundTrip: time.Minute}).fetchAnswer
		_, err := prefetcher.takeAnswer(ctx, reader.BuildQueries()[0])
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

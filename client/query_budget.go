package client

import (
	"context"
	"slices"
	"unsafe"

	"pinegate.example/cordon/internal/pagebudget"
	"pinegate.example/cordon/internal/query"
)

// roundLimiter charges the pages of one iterator to account.
type roundLimiter struct {
	account *pagebudget.Account
	reader  query.Reader
	// pageBytes holds, by shard, the sizes of the last two pages, which are all that the reader's rows can alias.
	pageBytes map[uint32][2]int64
	// expectedBytes is reserved before the next fetch.
	expectedBytes int64
	// reservation covers the last round, until takeReservation.
	reservation *pagebudget.Reservation
	// readAhead is set while the run has prefetchers. hasBacklog is true if a page of the last round was truncated.
	readAhead  *pagebudget.ReadAhead
	hasBacklog bool
}

// fetchRound returns the answers to the reader's next round. If the budget has no room for them, it drops them, waits
// for that room, and fetches them again. No iterator therefore holds a page or a fetch slot while it waits for another.
func (l *roundLimiter) fetchRound(ctx context.Context, run *queryRun) ([]query.Answer, error) {
	l.takeReservation().Release()
	for {
		reservation, err := l.account.ReserveRound(ctx, l.expectedBytes, l.discardPages)
		if err != nil {
			return nil, &QueryError{Cause: err}
		}
		queries := l.reader.BuildQueries()
		l.updateReadAhead(ctx, run)
		answers, err := run.fetchAnswers(reservation.FetchContext, queries)
		if err != nil {
			isEvicted := (reservation.FetchContext.Err() != nil || l.hasLostReadAhead()) && ctx.Err() == nil
			if reservation.Release(); isEvicted {
				continue
			}
			return nil, err
		}
		for index, answer := range answers {
			shard, rowBytes := queries[index].Shard, int64(answer.Page.RowCount)*int64(unsafe.Sizeof(query.Row{}))
			l.pageBytes[shard] = [2]int64{l.pageBytes[shard][1], int64(answer.Page.SizeVT()) + rowBytes}
		}
		l.hasBacklog = slices.ContainsFunc(answers, func(a query.Answer) bool { return a.Page.IsTruncated })
		l.expectedBytes, l.account.IsLive = 0, l.account.IsLive && !l.hasBacklog
		for _, sizes := range l.pageBytes {
			l.expectedBytes += sizes[0] + sizes[1]
		}
		if reservation.FinishFetch(l.expectedBytes) {
			l.reservation = reservation
			l.readAhead.FinishFetch()
			return answers, nil
		}
		l.discardPages()
		// A page's size varies with the other queries of its block. The margin bounds the number of repetitions.
		l.expectedBytes += l.expectedBytes / 2
	}
}

func (l *roundLimiter) hasLostReadAhead() bool {
	return l.readAhead != nil && l.readAhead.Context.Err() != nil
}

// updateReadAhead gives run prefetchers if it will read a whole backlog, and the budget has room for their pages.
func (l *roundLimiter) updateReadAhead(ctx context.Context, run *queryRun) {
	if l.hasLostReadAhead() {
		// The next round has none, so that it cannot fail for the same reason.
		l.readAhead, l.hasBacklog, run.prefetchers = nil, false, nil
	}
	if shardCount := run.scope.ShardCount; l.readAhead == nil && l.hasBacklog && run.scope.Limit == 0 {
		if l.readAhead = l.account.TryReadAhead(ctx, int64(2*query.PageWork*shardCount*countPrefetchedPages(shardCount))); l.readAhead != nil {
			run.prefetchers = newPagePrefetchers(l.readAhead.Context, run, l.reader)
		}
	}
	if l.readAhead != nil {
		l.readAhead.StartFetch()
	}
}

func (l *roundLimiter) discardPages() {
	l.readAhead.End()
	l.reader.DiscardRows()
	clear(l.pageBytes)
}

// forgetBacklog follows a round after which a feed has caught up. l may be nil.
func (l *roundLimiter) forgetBacklog() {
	if l != nil {
		l.discardPages()
		l.expectedBytes, l.account.IsLive = 0, true
	}
}

// takeReservation leaves the release of the last round to the caller. l may be nil.
func (l *roundLimiter) takeReservation() (reservation *pagebudget.Reservation) {
	if l != nil {
		reservation, l.reservation = l.reservation, nil
	}
	return reservation
}

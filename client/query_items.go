package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/pagebudget"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/wire"
)

// DefaultPageLimit is the most items in a Page whose query has no Limit.
const DefaultPageLimit = 1000

// Limits of a Page.
const (
	maxPageBytes  = 4 << 20
	maxPageRounds = 32
	// rowChargeBytes is added to the size of each record and event.
	rowChargeBytes = 32
)

// Page is a part of an answer. It may be short, or empty, and still have a Cursor.
type Page[T any] struct {
	Items []T
	// Position is the one that a scan or a history reads, or the one through which a feed is covered.
	Position uint64
	// Cursor is Query.Cursor for the next page. It is empty after the last one.
	Cursor string
}

func (q Query) limitToPage() Query {
	if q.Limit == 0 {
		q.Limit = DefaultPageLimit
	}
	return q
}

// itemSource turns the rows of a reader into the items of an iterator or a Page.
type itemSource[T any] struct {
	*queryRun
	reader query.Reader
	// feed is reader if that is a feed, whose items have several rows and which can wait for more.
	feed *query.FeedReader
	// progressInterval is that of a feed's Query.
	progressInterval time.Duration
	convertItem      func([]query.Row) T
	// buildCursor returns where to continue after last, or after all that the reader
	// returned if last is nil, and the result for Page.Position.
	buildCursor func(last *query.Row) (cursor query.Cursor, position uint64)
}

func (s *itemSource[T]) isComplete() bool { return len(s.reader.BuildQueries()) == 0 }

func (s *itemSource[T]) isCaughtUp() bool { return s.feed != nil && s.feed.IsCaughtUp() }

func (s *itemSource[T]) hasReachedFirstHorizon() bool {
	return s.feed != nil && s.feed.HasReachedFirstHorizon()
}

// readNextRound is readRound, but does not let a feed complete at a position that a restore has lost.
// The queries of a feed do not name its end, which the collection may not have reached.
func (s *itemSource[T]) readNextRound(ctx context.Context) ([]query.Row, error) {
	rows, err := s.readRound(ctx, s.reader)
	if err != nil || s.feed == nil || !ledger.SpansRestart(0, s.feed.GetHorizon()) || !s.feed.HasReachedEnd() {
		return rows, err
	}
	// The two differ only if the feed starts after its end.
	for _, position := range slices.Compact([]uint64{*s.scope.Position, s.feed.GetReturnedPosition()}) {
		check := &wire.Query{Collection: uint64(s.scope.Collection), Position: &position, Kind: &wire.Query_Get{Get: &wire.GetQuery{}}}
		if _, err := s.fetchAnswer(ctx, check); err != nil && !errors.Is(err, ErrHistoryPruned) {
			return nil, err
		}
	}
	return rows, nil
}

// cutItem splits rows, which must not be empty, after those of the first item.
func (s *itemSource[T]) cutItem(rows []query.Row) (item, rest []query.Row) {
	if s.feed != nil {
		return query.CutTransaction(rows)
	}
	return rows[:1], rows[1:]
}

func (s *itemSource[T]) readPage(ctx context.Context) (*Page[T], error) {
	page, byteCount, roundBytes := &Page[T]{}, 0, 0
	isFull := func() bool { return len(page.Items) == s.scope.Limit || byteCount >= maxPageBytes }
	var item, rows []query.Row
	for roundCount := 0; roundCount < maxPageRounds && !isFull() && !s.isComplete() && !s.hasReachedFirstHorizon(); roundCount++ {
		// The next page would have to read again the part of a round that does not fit.
		if byteCount+roundBytes > maxPageBytes {
			break
		}
		var err error
		if rows, err = s.readNextRound(ctx); errors.Is(err, ErrHistoryPruned) && len(page.Items) > 0 {
			break // The retained items come first, and the cursor leads to the error.
		} else if err != nil {
			return nil, err
		}
		previousBytes := byteCount
		for len(rows) > 0 && !isFull() {
			item, rows = s.cutItem(rows)
			page.Items = append(page.Items, s.convertItem(item))
			for _, row := range item {
				byteCount += rowChargeBytes + len(row.Key) + len(row.Data)
			}
		}
		roundBytes = byteCount - previousBytes
	}
	var last *query.Row
	if len(rows) > 0 {
		last = &item[0]
	}
	var cursor query.Cursor
	if cursor, page.Position = s.buildCursor(last); last != nil || !s.isComplete() {
		page.Cursor = cursor.Format(s.subject)
	}
	return page, nil
}

// iterateItems yields the items of the source that start returns, while a goroutine reads the next round.
func iterateItems[T any](ctx context.Context, start func() (*itemSource[T], error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		source, err := start()
		if err == nil {
			err = source.yieldItems(ctx, yield)
		}
		if err != nil {
			var zero T
			yield(zero, err)
		}
	}
}

// fetchedRound is on its way to the consumer, which releases reservation.
type fetchedRound struct {
	rows        []query.Row
	reservation *pagebudget.Reservation
}

// yieldItems returns nil if yield ends the iteration.
func (s *itemSource[T]) yieldItems(ctx context.Context, yield func(T, error) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	if account := pagebudget.GetAccount(ctx); account != nil {
		s.limiter = &roundLimiter{account: account, reader: s.reader, pageBytes: map[uint32][2]int64{}}
	} else if s.scope.Limit == 0 {
		s.prefetchers = newPagePrefetchers(ctx, s.queryRun, s.reader)
	}
	rounds := make(chan fetchedRound)
	var readErr error
	go func() {
		defer close(rounds)
		readErr = s.sendRounds(ctx, rounds)
		s.limiter.takeReservation().Release()
	}()
	defer func() {
		cancel()
		for round := range rounds {
			round.reservation.Release()
		}
	}()
	for round := range rounds {
		if !s.yieldRound(round, yield) {
			return nil
		}
	}
	return readErr
}

func (s *itemSource[T]) yieldRound(round fetchedRound, yield func(T, error) bool) bool {
	defer round.reservation.Release()
	for rows := round.rows; len(rows) > 0; {
		var item []query.Row
		if item, rows = s.cutItem(rows); !yield(s.convertItem(item), nil) {
			return false
		}
	}
	return true
}

// Without change notices, a feed that has caught up waits for a fraction of the time since its last change.
const (
	pollIntervalDivisor = 4
	maxPollInterval     = time.Second
)

// sendRounds sends the rows of each round, up to those of the query's last item.
func (s *itemSource[T]) sendRounds(ctx context.Context, rounds chan<- fetchedRound) error {
	limit, itemCount, sentAt, reportedAt := s.scope.Limit, 0, time.Now(), time.Now()
	reportProgress := func() {
		rounds <- fetchedRound{rows: []query.Row{{Kind: query.RowProgress, Position: s.feed.GetReturnedPosition()}}}
		reportedAt = time.Now()
	}
	for !s.isComplete() && (limit == 0 || itemCount < limit) {
		rows, err := s.readNextRound(ctx)
		if err != nil {
			return err
		}
		if limit > 0 {
			rest := rows
			for ; len(rest) > 0 && itemCount < limit; itemCount++ {
				_, rest = s.cutItem(rest)
			}
			rows = rows[:len(rows)-len(rest)]
		}
		if s.isCaughtUp() {
			s.limiter.forgetBacklog()
		}
		if len(rows) > 0 {
			sentAt, reportedAt = time.Now(), time.Now()
			rounds <- fetchedRound{rows, s.limiter.takeReservation()}
		}
		s.limiter.takeReservation().Release()
		hasProgress := len(rows) == 0 && s.progressInterval > 0
		if hasProgress && time.Since(reportedAt) >= s.progressInterval {
			reportProgress()
			hasProgress = false
		}
		if s.isCaughtUp() && !s.isComplete() && (limit == 0 || itemCount < limit) {
			// The next round of an idle feed may be much later than its next report is due.
			if hasProgress && s.waitForRoundUntil(ctx, sentAt, reportedAt.Add(s.progressInterval)) == nil {
				continue
			} else if hasProgress && ctx.Err() == nil {
				reportProgress()
			}
			if err := s.waitForRound(ctx, sentAt); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForRound waits until the next round of a feed that has caught up is due. Its last change was sent at sentAt.
func (s *itemSource[T]) waitForRound(ctx context.Context, sentAt time.Time) error {
	isNotified, err := s.waitForChange(ctx, s.feed.GetHorizon(), time.Since(sentAt))
	if isNotified {
		s.feed.ExpectChanges()
	}
	return err
}

func (s *itemSource[T]) waitForRoundUntil(ctx context.Context, sentAt, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return s.waitForRound(ctx, sentAt)
}

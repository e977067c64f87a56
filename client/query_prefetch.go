package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/wire"
)

const (
	// A reader requests up to maxPrefetchedPages of one shard ahead, and maxTotalPrefetchedPages of all shards.
	maxPrefetchedPages, maxTotalPrefetchedPages, minPrefetchedPages = 16, 64, 2
	// Writers wait for the pages of their block, and those share its work. A shard's requests are therefore at least
	// minPageInterval apart. The interval grows, up to maxPageInterval, while the pages of one block cut each other short.
	minPageInterval, maxPageInterval = 10 * time.Millisecond, 200 * time.Millisecond
)

// pagePrefetcher requests the pages that a reader will probably need from one shard, so that its rate does not depend on
// the round trip. An answer is used only for a query with the same start, so a wrong prediction changes no result.
type pagePrefetcher struct {
	// ctx ends with the iteration.
	ctx          context.Context
	fetchAnswer  func(context.Context, *wire.Query) (query.Answer, error)
	reader       query.Reader
	maxPageCount int

	mutex sync.Mutex
	// pages is in the order of the reader. The first maxPageCount may be requested, and it keeps twice as many.
	pages []*prefetchedPage
	// timer, if set, starts the next page once the interval has passed since lastStartTime.
	timer         *time.Timer
	interval      time.Duration
	lastStartTime time.Time
	// spreadInterval divides one round trip among the last predicted ranges. A feed that needs few pages then sends no bursts.
	spreadInterval time.Duration
	// lastHorizon and lastByteCount are those of the last page that arrived.
	lastHorizon   uint64
	lastByteCount int
}

type prefetchedPage struct {
	request *wire.Query
	// cancel is nil until the page is requested. The remaining fields are set once done is closed.
	cancel context.CancelFunc
	done   chan struct{}
	answer query.Answer
	err    error
	// byteCount is zero until then.
	byteCount int
}

func countPrefetchedPages(shardCount int) int {
	return min(max(maxTotalPrefetchedPages/shardCount, minPrefetchedPages), maxPrefetchedPages)
}

// newPagePrefetchers returns one prefetcher for each shard.
func newPagePrefetchers(ctx context.Context, run *queryRun, reader query.Reader) (prefetchers []*pagePrefetcher) {
	for range run.scope.ShardCount {
		p := &pagePrefetcher{ctx: ctx, fetchAnswer: run.fetchAnswer, reader: reader, maxPageCount: countPrefetchedPages(run.scope.ShardCount), interval: minPageInterval}
		context.AfterFunc(ctx, p.dropLaterPages)
		prefetchers = append(prefetchers, p)
	}
	return prefetchers
}

// takeAnswer returns the answer to request. Its calls must not overlap.
func (p *pagePrefetcher) takeAnswer(ctx context.Context, request *wire.Query) (query.Answer, error) {
	for {
		page, wasDone := p.startFirstPage(request)
		select {
		case <-page.done:
		case <-ctx.Done():
			page.cancel()
			<-page.done
		}
		p.removeFirstPage(page.err == nil)
		failure, _ := errors.AsType[*QueryError](page.err)
		// A page can be canceled before the deadline has reached its context.
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) && failure != nil && errors.Is(failure, context.Canceled) {
			return query.Answer{}, &QueryError{Reason: failure.Reason, Cause: context.DeadlineExceeded}
		}
		// The refusal of a prediction, or a failure from before this call, says nothing about request.
		if page.err == nil || page.request == request || !wasDone && (failure == nil || !failure.isRefusal) {
			return page.answer, page.err
		}
	}
}

func (p *pagePrefetcher) startFirstPage(request *wire.Query) (page *prefetchedPage, isDone bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.pages) == 0 || !query.HasSameStart(p.pages[0].request, request) {
		p.truncatePages(0)
		p.pages = append(p.pages, &prefetchedPage{request: request})
	}
	p.startPages()
	return p.pages[0], p.pages[0].byteCount > 0
}

func (p *pagePrefetcher) removeFirstPage(keepsLaterPages bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pages = slices.Delete(p.pages, 0, 1); !keepsLaterPages {
		p.truncatePages(0)
	}
	p.startPages()
}

// dropLaterPages keeps the page for which takeAnswer may be waiting.
func (p *pagePrefetcher) dropLaterPages() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.truncatePages(1)
}

// truncatePages keeps at most count pages. The caller holds mutex.
func (p *pagePrefetcher) truncatePages(count int) {
	count = min(count, len(p.pages))
	for _, page := range p.pages[count:] {
		if page.cancel != nil {
			page.cancel()
		}
	}
	p.pages = slices.Delete(p.pages, count, len(p.pages))
}

// startPages requests the first page, and a later one if that is due and the earlier ones leave room. The caller holds mutex.
func (p *pagePrefetcher) startPages() {
	byteCount := 0
	candidates := p.pages[:min(len(p.pages), p.maxPageCount)]
	// The last page leads to further predictions, so it precedes the ranges before it.
	if last := len(p.pages) - 1; last > 1 && last < p.maxPageCount {
		candidates = slices.Concat(p.pages[:1], p.pages[last:], p.pages[1:last])
	}
	for index, page := range candidates {
		if byteCount += cmp.Or(page.byteCount, p.lastByteCount); index > 0 && byteCount > p.maxPageCount*query.PageWork {
			return
		}
		if page.cancel != nil {
			continue
		}
		if delay := max(p.interval, p.spreadInterval) - time.Since(p.lastStartTime); index > 0 && delay > 0 {
			p.startTimer(delay)
			return
		}
		var ctx context.Context
		ctx, page.cancel = context.WithCancel(p.ctx)
		page.done, p.lastStartTime = make(chan struct{}), time.Now()
		go p.fetchPage(ctx, page)
	}
}

func (p *pagePrefetcher) startTimer(delay time.Duration) {
	if p.timer != nil || p.ctx.Err() != nil {
		return
	}
	p.timer = time.AfterFunc(delay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.timer = nil
		p.startPages()
	})
}

// fetchPage completes page, and adds the predictions that follow from it.
func (p *pagePrefetcher) fetchPage(ctx context.Context, page *prefetchedPage) {
	startTime := time.Now()
	answer, err := p.fetchAnswer(ctx, page.request)
	var predicted []*prefetchedPage
	if err == nil {
		for _, request := range p.reader.PredictQueries(page.request, answer.Page) {
			predicted = append(predicted, &prefetchedPage{request: request})
		}
		if !query.ConvertRangePage(page.request, answer.Page) {
			err = &QueryError{Cause: ErrPositionNotReached, isRefusal: true}
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	page.cancel()
	page.answer, page.err, page.byteCount = answer, err, 1+answer.Page.SizeVT()
	close(page.done)
	if index := slices.Index(p.pages, page); index >= 0 && err == nil {
		p.adaptInterval(answer.Page.Horizon, len(predicted) > 0 && page.byteCount < query.PageWork/2)
		if len(predicted) > 1 {
			p.spreadInterval = min(time.Since(startTime)/time.Duration(len(predicted)+1), maxPageInterval)
		}
		p.lastByteCount, p.pages = page.byteCount, slices.Insert(p.pages, index+1, predicted...)
		p.truncatePages(2 * p.maxPageCount)
		p.startPages()
	}
}

// adaptInterval takes each page. Pages with the same horizon are of the same block, or of blocks between which their dependency has not advanced.
func (p *pagePrefetcher) adaptInterval(horizon uint64, isCutShort bool) {
	if isCutShort && horizon == p.lastHorizon {
		p.interval = min(p.interval*5/4, maxPageInterval)
	} else {
		p.interval = max(p.interval*15/16, minPageInterval)
	}
	p.lastHorizon = horizon
}

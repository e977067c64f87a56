package client

import (
	"context"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/wire"
)

// pagePrefetcher requests a shard's next page as soon as the previous one has arrived. That round trip overlaps
// the wait for the other shards, and the decoding and merging of the rows. An answer is used only for
// the very query that was sent, so a wrong prediction costs one page and changes no result.
type pagePrefetcher struct {
	// ctx ends with the iteration.
	ctx    context.Context
	run    *queryRun
	reader query.Reader
	// pages is indexed by shard. A round has one query per shard, so its goroutines use distinct elements.
	pages []prefetchedPage
}

type prefetchedPage struct {
	// request is nil if no page is pending.
	request *wire.Query
	pending awaitedCall
}

func newPagePrefetcher(ctx context.Context, run *queryRun, reader query.Reader) *pagePrefetcher {
	return &pagePrefetcher{ctx: ctx, run: run, reader: reader, pages: make([]prefetchedPage, run.scope.ShardCount)}
}

// startNextPage follows the answer page to previous. If the next query is invalid, the round that needs it reports that.
func (p *pagePrefetcher) startNextPage(previous *wire.Query, page *wire.QueryPage) {
	request := p.reader.PredictQuery(previous, page)
	if request == nil {
		return
	}
	if pending, err := p.run.startPage(p.ctx, request); err == nil {
		p.pages[request.Shard] = prefetchedPage{request, pending}
	}
}

// takePage removes the pending page of request's shard, and reports whether it is that of request. p may be nil.
func (p *pagePrefetcher) takePage(request *wire.Query) (pending awaitedCall, isMatch bool) {
	if p == nil {
		return pending, false
	}
	page := p.pages[request.Shard]
	p.pages[request.Shard] = prefetchedPage{}
	return page.pending, page.request != nil && proto.Equal(page.request, request)
}

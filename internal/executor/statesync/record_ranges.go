package statesync

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Records are verified in descending order, but a request needs only heights. A transfer therefore divides its span into
// ranges of about one page, and requests several at once, so that all peers send and no round trip leaves the link idle.
// Only the first range can continue a partial record, and only its answers show which records the peers lack.

const (
	// maxOpenRanges bounds the pages that are requested, or that wait for those of the earlier ranges.
	maxOpenRanges = 8
	// A range has rangeBytes if its records are as large as those of the last page, so most ranges need one request.
	rangeBytes = pageBytes * 7 / 8
)

// recordRange is the records from height down to lowestHeight.
type recordRange struct {
	height, lowestHeight uint64
	request              *fetch.Transfer
	requestedAt          time.Time
	// page is nil until sender has answered, after waited.
	page   *wire.RecordPage
	sender ledger.NodeID
	waited time.Duration
}

func (t *recordTransfer) isFirstRange(r *recordRange) bool { return r.height == t.requestHeight }

func (t *recordTransfer) cancelRequests() { t.removeRangesFrom(0) }

func (t *recordTransfer) removeRangesFrom(index int) {
	for _, r := range t.ranges[index:] {
		r.request.Cancel()
	}
	t.ranges = slices.Delete(t.ranges, index, len(t.ranges))
}

// advanceRanges accepts the pages that have arrived in order, and requests further ones.
func (t *recordTransfer) advanceRanges() {
	for len(t.ranges) > 0 && t.ranges[0].page != nil && len(t.pages) < maxQueuedPages {
		t.acceptFirstPage()
	}
	height := t.requestHeight
	if len(t.ranges) > 0 {
		height = t.ranges[len(t.ranges)-1].lowestHeight - 1
	}
	for height > t.span.baseHeight && len(t.ranges) < maxOpenRanges {
		r := &recordRange{height: height, lowestHeight: t.span.baseHeight + 1}
		if t.rangeRecordCount > 0 {
			r.lowestHeight = height + 1 - min(t.rangeRecordCount, height-t.span.baseHeight)
		}
		t.ranges, height = append(t.ranges, r), r.lowestHeight-1
	}
	for _, r := range t.ranges {
		if r.request == nil {
			t.requestPage(r)
		}
	}
}

func (t *recordTransfer) buildRequest(r *recordRange, peer ledger.NodeID) *wire.RecordRequest {
	request := &wire.RecordRequest{Height: r.height, LowestHeight: r.lowestHeight}
	if t.isFirstRange(r) {
		request.Offset = uint64(len(t.getPartial(peer).prefix))
	}
	return request
}

func (t *recordTransfer) requestPage(r *recordRange) {
	r.requestedAt, r.request = t.env.Now(), t.fetcher.StartTransfer(fetch.Request{
		Collection: t.collection.ID, Priority: t.priority, MaxBytes: 2 * pageBytes, ExpectedBytes: t.lastPageBytes,
		ListSources: func() []ledger.NodeID { return t.listSources(r) },
		BuildQuery: func(peer ledger.NodeID) *wire.Message {
			return wrapMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_RecordRequest{RecordRequest: t.buildRequest(r, peer)}})
		},
		HandleResponse: func(from ledger.NodeID, response *wire.Message) error {
			return t.handlePage(r, from, response.GetExecutor().GetRecordPage())
		},
		HandleFailure: func() { t.handleFailure(r) },
	})
	if t.isFirstRange(r) {
		t.balanceWaits()
	}
}

func (t *recordTransfer) handleFailure(r *recordRange) {
	if !t.isFirstRange(r) {
		t.removeRangesFrom(slices.Index(t.ranges, r))
	} else if t.stopAvoidingPeers(); len(t.pages) == 0 && t.isObsolete() {
		t.cancelRequests()
		t.abandon()
	}
}

func (t *recordTransfer) handlePage(r *recordRange, from ledger.NodeID, page *wire.RecordPage) error {
	expected, isFirst := t.buildRequest(r, from), t.isFirstRange(r)
	if isFirst && (page == nil || page.Pruned) && !slices.Contains(t.lackingPeers, from) {
		t.lackingPeers = append(t.lackingPeers, from)
	}
	if actual := page.GetRequest(); actual.GetHeight() != expected.Height || actual.Offset != expected.Offset || actual.LowestHeight != expected.LowestHeight {
		return fetch.ErrUnavailable
	}
	if page.Pruned {
		t.isPrunedAtPeer = t.isPrunedAtPeer || isFirst
		return fetch.ErrUnavailable
	}
	waited := max(t.env.Now().Sub(r.requestedAt), 0)
	if err := t.checkPage(page); err != nil {
		if isFirst {
			partial := t.getPartial(from)
			partial.prefix, partial.waited = nil, partial.waited+waited
		}
		return err
	}
	r.page, r.sender, r.waited = page, from, waited
	r.request.Cancel()
	t.advanceRanges()
	return nil
}

// checkPage requires full pages, so that a peer cannot prolong a transfer by sending a few bytes at a time. Only a
// peer that lacks the next record sends a short page.
func (t *recordTransfer) checkPage(page *wire.RecordPage) error {
	request, byteCount := page.Request, countFragmentBytes(page.Fragments)
	fragmentCount, requestedCount := uint64(len(page.Fragments)), request.Height-request.LowestHeight+1
	isFinal := fragmentCount == requestedCount && !page.Truncated
	isShort := byteCount < pageBytes && !isFinal
	// A record of format 1 includes its bundle.
	maxRecordBytes := apply.MaxRecordBytes + t.collection.ComputeMaxVectorBytes()
	if fragmentCount > requestedCount || byteCount > pageBytes || isShort && (page.Truncated || fragmentCount == 0) ||
		request.Offset > uint64(maxRecordBytes) {
		return fmt.Errorf("page at block %d, offset %d has %d fragments of %d bytes", request.Height, request.Offset, fragmentCount, byteCount)
	}
	return nil
}

func countFragmentBytes(fragments [][]byte) (byteCount int) {
	for _, fragment := range fragments {
		byteCount += len(fragment)
	}
	return byteCount
}

// acceptFirstPage passes on the records that the page of the first range completes. The rest of that range needs another request.
func (t *recordTransfer) acceptFirstPage() {
	r := t.ranges[0]
	page, partial := r.page, t.getPartial(r.sender)
	partial.waited += r.waited
	t.lastSender, t.senderStoreCost, t.lastPageBytes = r.sender, page.StoreCost, page.SizeVT()
	var complete [][]byte
	prefix := partial.prefix[:page.Request.Offset]
	for index, fragment := range page.Fragments {
		prefix = append(prefix, fragment...)
		if index < len(page.Fragments)-1 || !page.Truncated {
			complete, prefix = append(complete, prefix), nil
		}
	}
	t.requestHeight -= uint64(len(complete))
	partial.prefix, t.avoidedPeers, t.lackingPeers = nil, nil, nil
	t.getPartial(r.sender).prefix = prefix
	if len(complete) > 0 {
		t.rangeRecordCount = max(uint64(len(complete))*rangeBytes/uint64(max(countFragmentBytes(complete), 1)), 1)
		if t.pages = append(t.pages, receivedPage{r.sender, complete}); len(t.pages) == 1 {
			t.storeFirstPage()
		}
	}
	// The rest of the last range is divided anew.
	if t.requestHeight < r.lowestHeight || len(t.ranges) == 1 {
		t.ranges = t.ranges[1:]
	} else {
		t.ranges[0] = &recordRange{height: t.requestHeight, lowestHeight: r.lowestHeight}
	}
}

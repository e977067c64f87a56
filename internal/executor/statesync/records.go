package statesync

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/executor/statedigest"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

const (
	// pageBytes keeps a page from delaying other messages on its link by more than a few milliseconds.
	pageBytes = 1 << 20
	// maxQueuedPages is how far requests run ahead of verification and storage.
	maxQueuedPages = 4
)

// ErrDiverged stops an executor whose records do not lead to a stable checkpoint.
var ErrDiverged = errors.New("stored state differs from the cluster's stable checkpoint; move the data directory aside, keep it, and restart")

// recordSpan is the block records after baseHeight, through lastHeight.
type recordSpan struct {
	baseHeight, lastHeight uint64
	// baseDigest is the stored state digest at baseHeight, or nil if that block is not stored.
	baseDigest []byte
}

// RecordSink receives the records of a transfer. Its methods run in jobs, one at a time.
type RecordSink interface {
	// IsCertified reports whether the stable checkpoint certifies digest.
	IsCertified(digest ledger.Hash) bool
	// StoreRecord stores a verified record, and returns the end of its parent. The records of a span come in descending order of height.
	StoreRecord(encoded []byte, digest ledger.Hash) (parent *wire.ChainPoint, err error)
	// CommitRecords durably advances the collection to the end of the span, all of which is stored.
	CommitRecords() error
}

// receivedPage holds the unverified records that a page completed, in descending height.
type receivedPage struct {
	peer    ledger.NodeID
	records [][]byte
}

// chainCursor is the verified part of a transfer.
type chainCursor struct {
	// height is the next record to verify, and digest its hash unless it is the checkpoint's.
	height uint64
	digest []byte
}

// recordTransfer copies block records backwards, from a certified one. Each record holds the hash of the
// next one to arrive, so each is verified on arrival and stored at once.
type recordTransfer struct {
	scope
	priority fetch.Priority
	// avoidedPeers are asked for the next page only once the others have failed.
	avoidedPeers []ledger.NodeID
	span         recordSpan
	runPageJob   jobRunner
	sink         RecordSink
	done         func()
	verified     chainCursor
	// resumesFromStore makes the transfer verify the records that an interrupted one has stored, instead of fetching them.
	resumesFromStore bool

	// If no peer supplies a page and isObsolete returns true, the transfer calls abandon in place of done.
	isObsolete     func() bool
	abandon        func()
	isPrunedAtPeer bool
	// lackingPeers have answered that they do not store the next record.
	lackingPeers []ledger.NodeID
	// handleCancellation is set if cancel has found a running job.
	handleCancellation func()
	// requestHeight is the first record that is not completely received.
	requestHeight uint64
	request       *fetch.Transfer
	requestedAt   time.Time
	// One peer supplies all of a record, so that an invalid one names its sender.
	partials []*partialRecord
	// The first of pages is being stored.
	pages []receivedPage
	// lastSender sent the last accepted page, and reported senderStoreCost in it.
	lastSender      ledger.NodeID
	senderStoreCost uint64
	lastPageBytes   int
}

// startFetching copies span to sink, in jobs that it passes to runPageJob, and then calls done.
func (t *recordTransfer) startFetching() {
	t.verified, t.requestHeight = chainCursor{height: t.span.lastHeight}, t.span.lastHeight
	if len(t.peers) == 0 {
		t.copySalvagedRecords()
		return
	}
	t.requestPage()
}

// cancel ends a transfer from peers, and calls handleCancellation once no job of it runs. If that job commits the span, it calls done instead.
func (t *recordTransfer) cancel(handleCancellation func()) {
	if t.request.Cancel(); len(t.pages) == 0 {
		handleCancellation()
	} else {
		t.handleCancellation = handleCancellation
	}
}

func (t *recordTransfer) buildRequest(peer ledger.NodeID) *wire.RecordRequest {
	return &wire.RecordRequest{Height: t.requestHeight, Offset: uint64(len(t.getPartial(peer).prefix)), LowestHeight: t.span.baseHeight + 1}
}

func (t *recordTransfer) requestPage() {
	if t.request.IsActive() || t.requestHeight <= t.span.baseHeight || len(t.pages) >= maxQueuedPages {
		return
	}
	t.requestedAt, t.request = t.env.Now(), t.fetcher.StartTransfer(fetch.Request{
		Collection: t.collection.ID, Priority: t.priority, MaxBytes: 2 * pageBytes, ExpectedBytes: t.lastPageBytes,
		ListSources: t.listSources,
		BuildQuery: func(peer ledger.NodeID) *wire.Message {
			return wrapMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_RecordRequest{RecordRequest: t.buildRequest(peer)}})
		},
		HandleResponse: t.handlePage, HandleFailure: t.handleFailure,
	})
	t.balanceWaits()
}

func (t *recordTransfer) handleFailure() {
	if t.stopAvoidingPeers(); len(t.pages) == 0 && t.isObsolete() {
		t.request.Cancel()
		t.abandon()
	}
}

func (t *recordTransfer) handlePage(from ledger.NodeID, response *wire.Message) error {
	page, expected := response.GetExecutor().GetRecordPage(), t.buildRequest(from)
	if (page == nil || page.Pruned) && !slices.Contains(t.lackingPeers, from) {
		t.lackingPeers = append(t.lackingPeers, from)
	}
	if actual := page.GetRequest(); actual.GetHeight() != expected.Height || actual.Offset != expected.Offset || actual.LowestHeight != expected.LowestHeight {
		return fetch.ErrUnavailable
	}
	if page.Pruned {
		t.isPrunedAtPeer = true
		return fetch.ErrUnavailable
	}
	partial := t.getPartial(from)
	partial.waited += max(t.env.Now().Sub(t.requestedAt), 0)
	if err := t.checkPage(page, len(partial.prefix)); err != nil {
		partial.prefix = nil
		return err
	}
	t.lastSender, t.senderStoreCost, t.lastPageBytes = from, page.StoreCost, page.SizeVT()
	var complete [][]byte
	prefix := partial.prefix
	for index, fragment := range page.Fragments {
		prefix = append(prefix, fragment...)
		if index < len(page.Fragments)-1 || !page.Truncated {
			complete, prefix = append(complete, prefix), nil
		}
	}
	t.requestHeight -= uint64(len(complete))
	partial.prefix, t.avoidedPeers, t.lackingPeers = nil, nil, nil
	t.getPartial(from).prefix = prefix
	if len(complete) > 0 {
		if t.pages = append(t.pages, receivedPage{from, complete}); len(t.pages) == 1 {
			t.storeFirstPage()
		}
	}
	t.request.Cancel()
	t.requestPage()
	return nil
}

// checkPage requires full pages, so that a peer cannot prolong a transfer by sending a few bytes at a time. Only a
// peer that lacks the next record sends a short page.
func (t *recordTransfer) checkPage(page *wire.RecordPage, offset int) error {
	byteCount := 0
	for _, fragment := range page.Fragments {
		byteCount += len(fragment)
	}
	fragmentCount, remainingCount := uint64(len(page.Fragments)), t.requestHeight-t.span.baseHeight
	isFinal := fragmentCount == remainingCount && !page.Truncated
	isShort := byteCount < pageBytes && !isFinal
	// A record of format 1 includes its bundle.
	maxRecordBytes := apply.MaxRecordBytes + t.collection.ComputeMaxVectorBytes()
	if fragmentCount > remainingCount || byteCount > pageBytes || isShort && (page.Truncated || fragmentCount == 0) ||
		offset > maxRecordBytes {
		return fmt.Errorf("page at block %d, offset %d has %d fragments of %d bytes", t.requestHeight, offset, fragmentCount, byteCount)
	}
	return nil
}

func (t *recordTransfer) storeFirstPage() {
	page, cursor := t.pages[0], t.verified
	var isValid, hasUsedStore bool
	t.runPageJob(func() (err error) {
		if isValid, err = t.storeRecords(&cursor, page.records); isValid && err == nil && t.resumesFromStore {
			hasUsedStore, err = t.verifyStoredRecords(&cursor)
		}
		return err
	}, func() {
		t.pages[0] = receivedPage{}
		t.pages, t.verified = t.pages[1:], cursor
		t.removeVerifiedPartials()
		switch {
		case t.handleCancellation != nil && (!isValid || cursor.height > t.span.baseHeight):
			t.handleCancellation()
		case !isValid:
			t.pages, t.requestHeight = nil, cursor.height
			t.removeInvalidPartials(page.peer)
			t.fetcher.RejectPeer(page.peer, fmt.Errorf("record of block %d does not match the checkpoint at block %d", cursor.height, t.span.lastHeight))
			t.request.Cancel()
			t.requestPage()
		case cursor.height == t.span.baseHeight:
			t.request.Cancel()
			t.done()
		case hasUsedStore:
			// An empty page continues in the store.
			t.pages, t.requestHeight = []receivedPage{{}}, cursor.height
			t.request.Cancel()
			t.storeFirstPage()
		default:
			if len(t.pages) > 0 {
				t.storeFirstPage()
			}
			t.requestPage()
		}
	})
}

// storeRecords stores the valid prefix of encodedRecords and advances cursor past
// it. With the lowest record it commits the span. It runs off the event loop.
func (t *recordTransfer) storeRecords(cursor *chainCursor, encodedRecords [][]byte) (isValid bool, err error) {
	for _, encoded := range encodedRecords {
		digest, isMatched := t.matchRecord(cursor, encoded)
		if !isMatched {
			return false, nil
		}
		parent, err := t.sink.StoreRecord(encoded, digest)
		if err != nil {
			return false, err
		}
		*cursor = chainCursor{cursor.height - 1, parent.Digest}
	}
	if cursor.height > t.span.baseHeight {
		return true, nil
	}
	if t.span.baseDigest != nil && !bytes.Equal(cursor.digest, t.span.baseDigest) {
		return false, ErrDiverged
	}
	return true, t.sink.CommitRecords()
}

// verifyStoredRecords is storeRecords for up to a page of the valid records that the store has at cursor.
func (t *recordTransfer) verifyStoredRecords(cursor *chainCursor) (hasAdvanced bool, _ error) {
	for byteCount := 0; byteCount < pageBytes && cursor.height > t.span.baseHeight; hasAdvanced = true {
		encoded, found, err := t.store.GetBlock(t.getID(), cursor.height)
		if errors.Is(err, records.ErrHistoryMissing) {
			break
		}
		if found {
			found, err = t.storeRecords(cursor, [][]byte{encoded})
		}
		if !found || err != nil {
			return hasAdvanced, err
		}
		byteCount += len(encoded)
	}
	return hasAdvanced, nil
}

// matchRecord reports whether encoded is the record at cursor.
func (t *recordTransfer) matchRecord(cursor *chainCursor, encoded []byte) (digest ledger.Hash, isMatched bool) {
	digest, err := statedigest.Compute(encoded)
	if cursor.height == t.span.lastHeight {
		return digest, err == nil && t.sink.IsCertified(digest)
	}
	return digest, err == nil && bytes.Equal(digest[:], cursor.digest)
}

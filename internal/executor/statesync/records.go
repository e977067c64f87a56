package statesync

import (
	"bytes"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/executor/statedigest"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

const (
	// pageBytes keeps a page from delaying other messages on its link by more than a few milliseconds.
	pageBytes = 1 << 20
	// maxQueuedPages is how far the accepted pages run ahead of verification and storage.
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
	// ranges are adjacent, and descend from requestHeight. rangeRecordCount is the size of the next, or zero if no page has shown it.
	ranges           []*recordRange
	rangeRecordCount uint64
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
	t.advanceRanges()
}

// cancel ends a transfer from peers, and calls handleCancellation once no job of it runs. If that job commits the span, it calls done instead.
func (t *recordTransfer) cancel(handleCancellation func()) {
	if t.cancelRequests(); len(t.pages) == 0 {
		handleCancellation()
	} else {
		t.handleCancellation = handleCancellation
	}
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
			t.pages, t.requestHeight, t.rangeRecordCount = nil, cursor.height, 0
			t.removeInvalidPartials(page.peer)
			t.fetcher.RejectPeer(page.peer, fmt.Errorf("record of block %d does not match the checkpoint at block %d", cursor.height, t.span.lastHeight))
			t.cancelRequests()
			t.advanceRanges()
		case cursor.height == t.span.baseHeight:
			t.cancelRequests()
			t.done()
		case hasUsedStore:
			// An empty page continues in the store.
			t.pages, t.requestHeight = []receivedPage{{}}, cursor.height
			t.cancelRequests()
			t.storeFirstPage()
		default:
			if len(t.pages) > 0 {
				t.storeFirstPage()
			}
			t.advanceRanges()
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

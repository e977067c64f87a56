package statesync

import (
	"bytes"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// historyPauseFactor limits storing the history to half of a core.
const historyPauseFactor = 1

// historyFetcher copies the records before an installed snapshot, while the executor executes later blocks.
type historyFetcher struct {
	scope
	pacer *pacer
	// sink is used only for its StoreRecord.
	sink     RecordSink
	transfer *recordTransfer
}

// advance starts a transfer of the newest missing range, if the store has a gap.
func (h *historyFetcher) advance() {
	gap := h.getHistoryGap()
	if gap == nil || h.transfer != nil {
		return
	}
	missing := gap.MissingRanges[len(gap.MissingRanges)-1]
	sink := &historySink{scope: h.scope, records: h.sink, missing: missing}
	storePage := func(work func() error, done func()) {
		earlier := h.getHistoryGap()
		h.pacer.runJob(work, func() (pauseFactor int) {
			isAwaited := h.isAwaited
			if h.getHistoryGap() != earlier {
				h.AdvanceRevision()
			}
			if isAwaited {
				return 0
			}
			return historyPauseFactor
		}, done)
	}
	span := recordSpan{missing.Base.Height, missing.Last.Height, missing.Base.Digest}
	h.transfer = &recordTransfer{scope: h.scope, priority: fetch.PriorityHistory, span: span, sink: sink, runPageJob: storePage, done: func() {
		h.transfer = nil
		h.advance()
	}}
	// A base may replace the gap meanwhile.
	h.transfer.isObsolete, h.transfer.abandon = func() bool { return h.getHistoryGap() == nil }, h.transfer.done
	h.transfer.startFetching()
	h.startReservingSpace()
}

// historySink is the RecordSink of a missing range. It shrinks the gap as often as execution would sync.
type historySink struct {
	scope
	records RecordSink
	missing *wire.BlockRange
	// parent is that of the last stored record. uncommittedBytes were stored since the gap last shrank.
	parent           *wire.ChainPoint
	uncommittedBytes uint64
}

func (s *historySink) IsCertified(digest ledger.Hash) bool {
	return bytes.Equal(digest[:], s.missing.Last.Digest)
}

func (s *historySink) StoreRecord(encoded []byte, digest ledger.Hash) (_ *wire.ChainPoint, err error) {
	// This precedes the record, so that only the transfer commits the last one, after it has checked the base.
	if s.uncommittedBytes >= s.directory.CheckpointBytes/2 {
		if err := s.CommitRecords(); err != nil {
			return nil, err
		}
	}
	s.uncommittedBytes += uint64(len(encoded))
	s.parent, err = s.records.StoreRecord(encoded, digest)
	return s.parent, err
}

func (s *historySink) CommitRecords() error {
	s.uncommittedBytes = 0
	return s.store.ShrinkHistoryGap(s.getID(), &wire.BlockRange{Base: s.missing.Base, Last: s.parent})
}

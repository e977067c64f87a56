package statesync

import (
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// headerSink keeps the encoded header of a span's lowest record, and stores nothing.
type headerSink struct {
	scheduleSink
	encodedHeader []byte
}

func (s *headerSink) StoreRecord(encoded []byte, _ ledger.Hash) (*wire.ChainPoint, error) {
	record, err := s.decodeRecord(encoded)
	s.encodedHeader = record.Header
	return &wire.ChainPoint{Digest: record.PreviousDigest}, err
}

// FetchHeader passes done the header at height with its vector, or nil if no peer supplies it. certifier is the
// sink of the stable checkpoint at checkpointHeight, which is at least height. It may run beside any other transfer.
func (r *Replica) FetchHeader(height, checkpointHeight uint64, certifier RecordSink, done func(*ledger.Header)) {
	r.fetchLowestHeader(height, chainCursor{height: checkpointHeight}, certifier, func(header *ledger.Header, parent chainCursor) {
		if header == nil || header.HasVector() {
			done(header)
			return
		}
		baseHeight, _ := header.GetVectorBase()
		r.fetchLowestHeader(baseHeight, parent, certifier, func(ancestor *ledger.Header, _ chainCursor) {
			if ancestor == nil || header.ResolveVector(ancestor) != nil {
				header = nil
			}
			done(header)
		})
	})
}

// fetchLowestHeader verifies the records from start down to height.
func (r *Replica) fetchLowestHeader(height uint64, start chainCursor, certifier RecordSink, done func(_ *ledger.Header, parent chainCursor)) {
	sink := &headerSink{scheduleSink: scheduleSink{spanSink: spanSink{certifier, start.digest}}}
	t := &recordTransfer{
		scope: r.scope, priority: fetch.PriorityCatchUp, span: recordSpan{baseHeight: height - 1, lastHeight: start.height},
		sink: sink, runPageJob: r.scope.runJob, isObsolete: func() bool { return true }, abandon: func() { done(nil, chainCursor{}) },
	}
	t.done = func() {
		header, err := r.scope.directory.ParseHeader(r.scope.collection, sink.encodedHeader)
		if err != nil {
			header = nil // This executor may lack an update.
		}
		done(header, t.verified)
	}
	t.startFetching()
}

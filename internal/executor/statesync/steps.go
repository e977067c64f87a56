package statesync

import (
	"bytes"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// Records can be verified only in descending order, and a base frees only a prefix of the value log. Records that a transfer
// stored in that order would all stay until a base passes the newest. A transfer across steps of the horizon therefore
// stores the steps in ascending order. Unless all peers list the same ends of steps, it first fetches every record to verify those.

// spanSink is a RecordSink for a span that may end below the stable checkpoint. It commits nothing.
type spanSink struct {
	RecordSink
	// certifiedDigest is that of the span's highest record, or nil if that is the stable checkpoint's.
	certifiedDigest []byte
}

func (s spanSink) IsCertified(digest ledger.Hash) bool {
	if s.certifiedDigest != nil {
		return bytes.Equal(digest[:], s.certifiedDigest)
	}
	return s.RecordSink.IsCertified(digest)
}

func (spanSink) CommitRecords() error { return nil }

// stepSink stores nothing, and lists the last block of each step in descending order.
type stepSink struct {
	scheduleSink
	ends []chainCursor
}

func (s *stepSink) StoreRecord(encoded []byte, _ ledger.Hash) (*wire.ChainPoint, error) {
	record, err := s.decodeRecord(encoded)
	if err == nil && apply.StartsHorizonStep(s.header.Height, record.Writes) {
		s.ends = append(s.ends, chainCursor{s.header.Height - 1, record.PreviousDigest})
	}
	return &wire.ChainPoint{Digest: record.PreviousDigest}, err
}

// findStepCrossing sets r.crossesStep for the transfer to the checkpoint that probe has read, and then calls done.
func (r *Replica) findStepCrossing(c CatchUp, probe *scheduleSink, done func()) {
	// Only a base can follow the start of a retention, so no step precedes another snapshot.
	if r.stepSearchHeight = 0; probe.schedule.GetCertified().GetBase() == nil {
		r.stepSearchHeight = probe.schedule.GetCertified().GetHeight()
	}
	lacksHorizon := c.LacksGenesis || c.Stored.Height < max(r.scope.collection.GetFirstHeight(), r.scope.getInstalledHeight())
	if r.crossesStep = probe.retention != nil; !r.crossesStep || lacksHorizon {
		done()
		return
	}
	loader, mayStart := apply.Loader{Store: r.scope.store, Collection: r.scope.collection.ID}, false
	r.scope.runJob(func() (err error) {
		mayStart, err = loader.MayStartHorizonStep(c.Stored.Position, probe.retention, probe.header.TimestampNs+probe.header.LogTimeOffsetNs)
		if errors.Is(err, records.ErrHistoryMissing) {
			mayStart, err = true, nil
		}
		return err
	}, func() {
		r.crossesStep = mayStart
		done()
	})
}

// fetchSteps is fetchRecords with each step in segments of its own.
func (r *Replica) fetchSteps(span recordSpan, sink RecordSink, done func(*recordTransfer)) {
	steps := &stepSink{scheduleSink: scheduleSink{spanSink: spanSink{RecordSink: sink}}}
	searched := span
	if r.stepSearchHeight > span.baseHeight {
		searched = recordSpan{baseHeight: r.stepSearchHeight, lastHeight: span.lastHeight}
	}
	fetchEachStep := func(ends []chainCursor) {
		r.fetchRemainingSteps(span, slices.DeleteFunc(ends, func(end chainCursor) bool { return end.height <= span.baseHeight }), sink, done)
	}
	if r.survey != nil && r.survey.lowestHeight <= span.baseHeight {
		fetchEachStep(r.survey.ends)
		return
	}
	r.fetchStepList(searched, func(list *wire.StepList) {
		if list != nil && list.Base.GetHeight() <= searched.baseHeight {
			fetchEachStep(listStepEnds(list))
		} else {
			r.fetchRecords(searched, steps, nil, func(*recordTransfer) { fetchEachStep(steps.ends) })
		}
	})
}

func (r *Replica) fetchRemainingSteps(span recordSpan, ends []chainCursor, sink RecordSink, done func(*recordTransfer)) {
	if len(ends) == 0 {
		r.fetchRecords(span, sink, nil, done)
		return
	}
	end := ends[len(ends)-1]
	r.fetchRecords(recordSpan{span.baseHeight, end.height, span.baseDigest}, spanSink{sink, end.digest}, nil, func(*recordTransfer) {
		r.scope.runJob(func() error { return r.scope.store.Update(r.scope.getID(), (*records.Batch).StartSegments) }, func() {
			r.fetchRemainingSteps(recordSpan{end.height, span.lastHeight, end.digest}, ends[:len(ends)-1], sink, done)
		})
	})
}

package statesync

import (
	"cmp"
	"slices"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A base is certified long before the dependents and the other shards have passed it, and only its installation shows that they have.
// If g+1 executors skipped the versions before a base that is merely certified, no reader of those could reach another checkpoint.
// A transfer therefore skips only the records that no peer supplies, and fetches the base that has replaced them.

// historySurvey stores nothing. It lists the steps and the certified bases in the records that the peers still have.
type historySurvey struct {
	stepSink
	// bases is in descending order. The survey has read every record above lowestHeight.
	bases        []*wire.Snapshot
	lowestHeight uint64
}

func (s *historySurvey) StoreRecord(encoded []byte, digest ledger.Hash) (*wire.ChainPoint, error) {
	parent, err := s.stepSink.StoreRecord(encoded, digest)
	if certified := s.schedule.GetCertified(); certified.GetBase() != nil && (len(s.bases) == 0 || certified.Height < s.bases[len(s.bases)-1].Height) {
		s.bases = append(s.bases, certified)
	}
	return parent, err
}

// findOldestBase returns the first base that the surveyed records follow without a gap, or nil.
func (s *historySurvey) findOldestBase() *wire.Snapshot {
	for _, base := range slices.Backward(s.bases) {
		if base.Height >= s.lowestHeight {
			return base
		}
	}
	return nil
}

// continueFromOldestOrigin fetches the records after this executor's own state or, if the peers have deleted some, after their
// oldest base. certified is that of the checkpoint, and later than that state.
func (r *Replica) continueFromOldestOrigin(c CatchUp, certified *wire.Snapshot) {
	storedHeight := max(c.Stored.Height, r.scope.getBase().GetHeight())
	if gap := r.scope.getHistoryGap(); gap != nil {
		storedHeight = gap.MissingRanges[0].Base.Height
	}
	if c.LacksGenesis {
		storedHeight = r.scope.collection.GetFirstHeight() - 1
	}
	survey := &historySurvey{}
	survey.RecordSink = c.Sink
	t := &recordTransfer{
		scope: r.scope, priority: fetch.PriorityCatchUp, span: recordSpan{baseHeight: storedHeight, lastHeight: c.CheckpointHeight},
		sink: survey, runPageJob: r.scope.runJob,
	}
	t.done = func() {
		survey.lowestHeight, r.survey = t.verified.height, survey
		if survey.lowestHeight == storedHeight && !c.LacksGenesis {
			r.skipSnapshot(c)
		} else {
			r.fetchSnapshot(c, cmp.Or(survey.findOldestBase(), certified), r.retryAfterAbandonment)
		}
	}
	// A silent peer may have the records, so only answers end the survey.
	t.isObsolete = func() bool { return t.isPrunedAtPeer || len(t.lackingPeers) == len(r.scope.peers) }
	t.abandon = t.done
	t.startFetching()
}

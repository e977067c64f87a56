package statesync

import (
	"slices"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A base is certified long before the dependents and the other shards have passed it, and only its installation shows that they have.
// If g+1 executors skipped the versions before a base that is merely certified, no reader of those could reach another checkpoint.
// A transfer therefore skips only the records that no peer supplies, and fetches the base that has replaced them. One peer's
// word does not show that: every peer must have refused each earlier origin, or the readers must have passed that base.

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

// listBases returns, in ascending order, the bases that the surveyed records follow without a gap, or else certified.
func (s *historySurvey) listBases(certified *wire.Snapshot) (bases []*wire.Snapshot) {
	for _, base := range slices.Backward(s.bases) {
		if base.Height >= s.lowestHeight {
			bases = append(bases, base)
		}
	}
	if len(bases) == 0 {
		return []*wire.Snapshot{certified}
	}
	return bases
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
	finishSurvey := func(lowestHeight uint64, isUnanimous bool) {
		survey.lowestHeight, r.survey = lowestHeight, survey
		switch {
		case survey.lowestHeight > storedHeight:
			r.fetchOldestBase(c, survey.listBases(certified), isUnanimous)
		case c.LacksGenesis:
			r.fetchOldestBase(c, survey.listBases(certified), r.refusedOrigins[genesisHeight])
		default:
			r.skipSnapshot(c)
		}
	}
	t.done = func() { finishSurvey(t.verified.height, len(t.lackingPeers) == len(r.scope.peers)) }
	// A silent peer may have the records, so only answers end the survey.
	t.isObsolete = func() bool { return t.isPrunedAtPeer || len(t.lackingPeers) == len(r.scope.peers) }
	t.abandon = t.done
	r.fetchStepList(t.span, func(list *wire.StepList) {
		// A list has only the installed base, whereas peers that have lost their genesis may supply any certified one.
		if list == nil || list.Base.GetHeight() > certified.Height || list.Base == nil && c.LacksGenesis {
			t.startFetching()
			return
		}
		if survey.ends = listStepEnds(list); list.Base != nil {
			survey.bases = []*wire.Snapshot{list.Base}
		}
		finishSurvey(max(storedHeight, list.Base.GetHeight()), true)
	})
}

// fetchOldestBase continues from the first of bases that is not abandoned. isUnanimous is true if every peer has refused what precedes them.
func (r *Replica) fetchOldestBase(c CatchUp, bases []*wire.Snapshot, isUnanimous bool) {
	var lastRefused *wire.Snapshot
	for ; len(bases) > 0; lastRefused, bases = bases[0], bases[1:] {
		isRefusedByAll, isRefused := r.refusedOrigins[bases[0].Height]
		if !isRefused {
			break
		}
		isUnanimous = isUnanimous && isRefusedByAll
	}
	continueTransfer := func(maySkip bool) {
		switch {
		case maySkip:
			r.fetchSnapshot(c, bases[0], r.countRefusal)
		case lastRefused != nil:
			r.startOriginSearch(c, lastRefused)
		default:
			r.scope.env.Logger().Warn("a state transfer waits for another executor, which may have versions that are still needed",
				"collection", r.scope.collection.Name, "base_height", bases[0].Height)
			r.retryTimer.Reset(exhaustedSearchDelay)
		}
	}
	if len(bases) == 0 || isUnanimous {
		continueTransfer(len(bases) > 0)
	} else {
		c.CheckReaders(bases[0], continueTransfer)
	}
}

// countRefusal retries after the abandoned transfer of a base, and gives that base up after maxSnapshotAttempts.
func (r *Replica) countRefusal(transfer *partTransfer) {
	if r.retryAfterAbandonment(transfer); r.hasExhaustedAttempts() {
		r.abandonedCount, r.refusedOrigins[transfer.height] = 0, transfer.isRefusedByAll()
	}
}

func (r *Replica) resetAttempts() {
	r.abandonedCount = 0
	clear(r.refusedOrigins)
}

package statesync

import (
	"time"

	"pinegate.example/cordon/internal/wire"
)

// exhaustedSearchDelay is the pause after an originSearch that has found nothing.
const exhaustedSearchDelay = 2 * time.Second

// originSearch runs if no peer supplies a base that the transfer may use. That base may exist nowhere: an executor installs it only later,
// and a repair discards what it has computed. What the executors do have is an origin, which is an earlier base or the
// genesis, and the block records after it. The search therefore tries the bases in descending order, each also from damaged
// copies, and last the records after this executor's own state. The checkpoint that scheduled a base certifies the previous one.
type originSearch struct {
	replica *Replica
	catchUp CatchUp
	// verified is the next record of the chain from the stable checkpoint.
	verified chainCursor
}

func (r *Replica) startOriginSearch(c CatchUp, certified *wire.Snapshot) {
	r.resetAttempts()
	r.isSearching = true
	(&originSearch{replica: r, catchUp: c, verified: chainCursor{height: c.CheckpointHeight}}).tryOrigin(certified)
}

// tryOrigin takes a certified snapshot, or nil.
func (s *originSearch) tryOrigin(certified *wire.Snapshot) {
	r, c := s.replica, s.catchUp
	switch {
	case certified.GetBase() != nil && (c.LacksGenesis || certified.Height > max(c.Stored.Height, r.scope.getInstalledHeight())):
		r.fetchSnapshot(c, certified, func(*partTransfer) { s.findPreviousBase(certified) })
	case !c.LacksGenesis:
		r.skipSnapshot(c)
	case len(r.scope.peers) == 0:
		r.scope.env.Logger().Error("the cluster's only executor lacks its base; restore a backup", "collection", r.scope.collection.Name)
	default:
		r.retryTimer.Reset(exhaustedSearchDelay)
	}
}

func (s *originSearch) findPreviousBase(base *wire.Snapshot) {
	r := s.replica
	// The executors that have signed a later checkpoint compute its base.
	if s.catchUp.isOutdated() {
		r.retryTimer.Reset(snapshotRetryDelay)
		return
	}
	probe := &scheduleSink{spanSink: spanSink{s.catchUp.Sink, s.verified.digest}}
	r.fetchRecords(recordSpan{baseHeight: base.Base.Height - 1, lastHeight: s.verified.height}, probe, nil, func(finished *recordTransfer) {
		s.verified = finished.verified
		s.tryOrigin(probe.schedule.GetCertified())
	})
}

package mempool

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// Under Rules.MeasuresFreshnessAtArrival, a voter accepts the heights that were fresh when it got a batch. The bound of a
// waiting read then stays fixed until a lagging cluster reaches it. The leader relies on that only after it has offered the
// batch to every voter, and repeats the offer so that they keep the batch.

const (
	// The leader offers a batch whose reads have been blocked for firstOfferDelay, and again after each offerPeriod.
	firstOfferDelay = 250 * time.Millisecond
	offerPeriod     = DeferralTimeout / 3
	// offerTransferTime after the first offer, the voters' announced bounds apply to the batch.
	offerTransferTime = 750 * time.Millisecond
	// Other voters hold the leader to a fixed bound, or to a late execution, only for reads that have waited for voterDelay.
	// Their bounds are then later than an honest leader's.
	voterDelay = 3 * time.Second
)

// waitState is how far a voter has gone in ending the wait of one batch's reads, in the current term.
type waitState struct {
	// waitingSince is when a read was first blocked. The next two are the times of this leader's offers.
	waitingSince, firstOfferedAt, lastOfferedAt time.Time
	// isOfferedToAll means that the leader has sent the batch as overdue, which an honest one does to every voter.
	isOfferedToAll bool
}

// getLagTimeout returns how long a read in a child of tip may wait for a lagging cluster, and still be ordered.
func getLagTimeout(tip *ledger.Header) time.Duration {
	if tip.GetRules().MeasuresFreshnessAtArrival {
		return ledger.MaxReadWait
	}
	return DeferralTimeout
}

// listFreshHeights returns the lowest height that this voter now accepts for each minimum of a batch.
func (p *pool) listFreshHeights(summary *ledger.BatchSummary) (heights []uint64) {
	for _, minimum := range summary.Minimums {
		heights = append(heights, p.log.GetReadGate().GetFreshHeight(minimum.Collection))
	}
	return heights
}

// listBlockReads returns the reads of a block with summaries, in ascending order of dependency.
func (p *pool) listBlockReads(summaries []*ledger.BatchSummary) []ledger.BlockRead {
	reads := map[ledger.CollectionID]ledger.BlockRead{}
	for _, summary := range summaries {
		var arrivalHeights []uint64
		if e := p.entryByDigest[summary.Digest]; e != nil && slices.Equal(e.Minimums, summary.Minimums) {
			arrivalHeights = e.arrivalHeights
		} else {
			arrivalHeights = p.listFreshHeights(summary)
		}
		for index, minimum := range summary.Minimums {
			read, found := reads[minimum.Collection]
			reads[minimum.Collection] = ledger.BlockRead{
				Dependency: minimum.Collection, ArrivalHeight: max(read.ArrivalHeight, arrivalHeights[index]),
				AllowsStale: summary.AllowsStaleReads && (read.AllowsStale || !found),
			}
		}
	}
	return slices.SortedFunc(maps.Values(reads), func(a, b ledger.BlockRead) int { return cmp.Compare(a.Dependency, b.Dependency) })
}

// updateReadBounds sets what a child of scan.tip permits a read of e.
func (p *pool) updateReadBounds(e *entry, read *ledger.DependencyRead, scan *readScan) {
	isLeader, canFixBounds := scan.leader == p.Self, scan.tip.GetRules().MeasuresFreshnessAtArrival
	read.IgnoresIsolation = ledger.IgnoresIsolation(e.AllowsStaleReads, scan.tip)
	hasWaited := !isLeader && scan.hasElapsed(voterDelay, e.waitingSince)
	switch {
	case !canFixBounds:
	case hasWaited:
		scan.fixFreshHeights(read, e.waitingSince.Add(voterDelay))
	case scan.hasElapsed(offerTransferTime, e.firstOfferedAt):
		scan.fixFreshHeights(read, e.firstOfferedAt.Add(offerTransferTime))
	}
	if index, found := scan.tip.FindDependency(read.Dependency); found {
		read.ParentHeight = scan.tip.DependencyHeights[index]
	}
	switch read.LateHeight = 0; {
	case !isLeader && !hasWaited:
	case !canFixBounds:
		read.LateHeight = math.MaxUint64
	case read.ParentHeight > read.MinHeight:
		read.LateHeight = read.ParentHeight // Later reads raise the entry, so a fixed bound does not help.
	}
}

// offerWaitingReads makes every voter hold the batches whose reads are blocked at this leader.
func (p *pool) offerWaitingReads() {
	if p.log.GetLeader() != p.Self || !p.log.GetCommitted().GetRules().MeasuresFreshnessAtArrival {
		return
	}
	var due []*entry
	now, maxCount := p.env.Now(), min(p.getMaxBatchCount(), forwardQuota.batchCount)
	for _, e := range p.queue {
		isWaiting := !e.blockedSince.IsZero() && !e.mayBeUploading && timing.GetRemaining(firstOfferDelay, e.waitingSince, now) == 0
		if isWaiting && timing.GetRemaining(offerPeriod, e.lastOfferedAt, now) == 0 && len(due) < maxCount {
			if due, e.lastOfferedAt, e.isOfferedToAll = append(due, e), now, true; e.firstOfferedAt.IsZero() {
				e.firstOfferedAt = now
			}
		}
	}
	if len(due) > 0 {
		bodies, certificates := splitEntries(p.forwardLaneEntries(due, true, p.listOtherVoters()...))
		p.sendDigests(bodies, true, p.listOtherVoters()...)
		p.forwardCertificates(certificates, true, p.listOtherVoters()...)
	}
}

// renewDeferral runs for each overdue offer of e. A voter that dropped a waiting batch would forget when it arrived.
func (p *pool) renewDeferral(e *entry, sender ledger.NodeID) {
	e.isOfferedToAll = e.isOfferedToAll || sender == p.log.GetLeader()
	tip, now := p.log.GetCommitted(), p.env.Now()
	isWaiting := e.state == stateDeferred && len(e.Minimums) > 0 && tip.GetRules().MeasuresFreshnessAtArrival
	if isWaiting && timing.GetRemaining(ledger.MaxReadWait, e.arrivedAt, now) > 0 {
		e.since = now
	}
}

// resetWait runs at a new term. The previous one may have ended because too few voters accepted the fixed bounds of a read.
// A read that is still blocked cannot have caused that, and keeps its bounds if the other voters hold its batch too.
func (e *entry) resetWait() {
	if e.isOfferedToAll && !e.blockedSince.IsZero() {
		e.waitState = waitState{waitingSince: e.waitingSince}
		return
	}
	e.waitState = waitState{}
	for index := range e.reads {
		e.reads[index].FreshHeights = nil
	}
}

// hasFixedBounds reports whether a read of e may have a height that is no longer fresh for other reads.
func (e *entry) hasFixedBounds() bool {
	return slices.ContainsFunc(e.reads, func(read checkedRead) bool { return read.FreshHeights != nil })
}

// blockReads holds the reads of the entries that are selected for one block.
type blockReads struct {
	ranges         ledger.ReadRanges
	hasFixedBounds bool
}

// addEntry takes an entry that has just passed checkReads. It returns false, and adds nothing, if the block would
// then have a height above that of a read with fixed bounds, for which a lagging shard would wait.
func (b *blockReads) addEntry(e *entry) bool {
	hasFixedBounds := b.hasFixedBounds || e.hasFixedBounds()
	if hasFixedBounds && slices.ContainsFunc(e.reads, func(read checkedRead) bool {
		current, found := b.ranges[read.Dependency]
		return found && max(current.Low, read.executable.Low) > min(current.High, read.executable.High)
	}) {
		return false
	}
	b.hasFixedBounds = hasFixedBounds
	for _, read := range e.reads {
		if b.ranges == nil {
			b.ranges = ledger.ReadRanges{}
		}
		b.ranges.AddRange(read.Dependency, read.executable)
	}
	return true
}

package mempool

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

// From format 3, a batch reads each dependency for which it has a minimum. It is orderable only
// while those reads are executable, so a read of a stalled dependency starts no leader timeout.

// readCheckPeriod keeps announcements from expiring while a batch waits for the next block, however long the leader timeout is.
const readCheckPeriod = 75 * time.Millisecond

// ReadGate knows the members' progress in the collection's dependencies.
type ReadGate interface {
	// NewRead returns the read of a dependency by a batch that arrives now.
	NewRead(dependency ledger.CollectionID, batch *ledger.BatchSummary) ledger.DependencyRead
	// FindExecutableRange returns the heights at which read can be ordered. If there is none, Mempool.RetryReads follows.
	FindExecutableRange(read ledger.DependencyRead) (ledger.HeightRange, ledger.ReadState)
	// LimitRange returns the heights of executable at which a read of dependency raises no entry above maxHeights.
	LimitRange(dependency ledger.CollectionID, executable ledger.HeightRange, maxHeights map[ledger.CollectionID]uint64) (limited ledger.HeightRange, found bool)
	// GetFreshHeight returns the lowest height of dependency that this voter now accepts.
	GetFreshHeight(dependency ledger.CollectionID) uint64
	// ListFreshHeights returns the lowest height that each member accepts for read, if it has announced one recently or since read arrived.
	ListFreshHeights(read ledger.DependencyRead) map[ledger.CompanyID]uint64
	// NoteOverdueRead takes a read of one of this orderer's batches, each time that the batch is overdue.
	NoteOverdueRead(read ledger.DependencyRead, lagTimeout time.Duration)
	// NoteOrderedRead takes such a read when the batch is delivered.
	NoteOrderedRead(read ledger.DependencyRead)
}

// While a member requests a block interval, only the leader evaluates a read that is younger than overloadedReadDelay. An overload makes
// many reads overdue, and each evaluation costs two messages for every orderer of every member. See journal/orderer-writes.md.
const overloadedReadDelay = time.Second

// readState is what a voter knows about the dependency reads of one batch.
type readState struct {
	// reads has an element for each minimum that has an entry in the vector, once this voter holds those positions.
	reads []checkedRead
	// blockedSince is the start of the current period in which a read has not been executable, or zero.
	blockedSince time.Time
	// arrivalHeights has, for each minimum, the lowest height that was fresh when the batch arrived.
	arrivalHeights []uint64
	waitState
}

// checkedRead has the result of its last check.
type checkedRead struct {
	ledger.DependencyRead
	state      ledger.ReadState
	executable ledger.HeightRange
	// hasMaxHeight is set from ledger.ReadBehindLongLag until the read is ordered or its cluster stops. No block then reads above maxHeight.
	hasMaxHeight bool
	maxHeight    uint64
}

// hasReads reports whether a child of tip that holds the batch would be subject to the rules for reads.
func hasReads(summary *ledger.BatchSummary, tip *ledger.Header) bool {
	return len(summary.Minimums) > 0 && tip.GetRules().AdvancesOnlyReadDependencies
}

// areReadsOrderable takes an entry whose minimums this voter holds.
func (p *pool) areReadsOrderable(e *entry, scan *readScan) bool {
	if !hasReads(e.BatchSummary, scan.tip) {
		return true
	}
	node.StartTimer(p.readTimer, readCheckPeriod)
	if e.state != stateOrderable {
		return p.needsAnnouncements(e, scan) && p.checkReads(e, scan)
	}
	// Announcements can expire between two checks. If that restarted the leader's timeout, it could censor the batch.
	return p.checkReads(e, scan) || !scan.hasElapsed(scan.getLeaderTimeout()/2, e.blockedSince)
}

// needsAnnouncements is false while the leader is likely to order e soon. That saves the other voters their requests.
func (p *pool) needsAnnouncements(e *entry, scan *readScan) bool {
	if scan.leader == p.Self || p.env.IsLinkDown(scan.leader) {
		return true
	}
	return (e.isUrgent || scan.hasElapsed(p.getPostponementTimeout(scan.getLeaderTimeout()), e.arrivedAt)) && !p.isOverloadDelay(e.arrivedAt)
}

// isOverloadDelay reports whether an overload explains that a read is still unordered since start. That includes
// this cluster's late releases in one of dependencies.
func (m *member) isOverloadDelay(start time.Time, dependencies ...ledger.CollectionID) bool {
	return timing.GetRemaining(overloadedReadDelay, start, m.env.Now()) > 0 &&
		(m.log.GetBudgetInterval() > 0 || slices.ContainsFunc(dependencies, m.log.HasLateReleases))
}

// checkReads reports whether the reads of e are executable in a child of scan.tip.
func (p *pool) checkReads(e *entry, scan *readScan) bool {
	for _, minimum := range e.Minimums {
		isListed := slices.ContainsFunc(e.reads, func(read checkedRead) bool { return read.Dependency == minimum.Collection })
		if !isListed && slices.Contains(scan.tip.Dependencies, minimum.Collection) {
			e.reads = append(e.reads, checkedRead{DependencyRead: p.log.GetReadGate().NewRead(minimum.Collection, e.BatchSummary)})
		}
	}
	isExecutable := true
	for index := range e.reads {
		read := &e.reads[index]
		p.updateReadBounds(e, &read.DependencyRead, scan)
		scan.checkRead(read)
		isExecutable = isExecutable && read.state == ledger.ReadExecutable
	}
	if isExecutable {
		e.blockedSince = time.Time{}
	} else if e.blockedSince.IsZero() {
		e.blockedSince = scan.now
	}
	if !isExecutable && e.waitingSince.IsZero() {
		e.waitingSince = scan.now
	}
	return isExecutable
}

func (p *pool) canSelectReads(e *entry, scan *readScan, allowsReads bool) bool {
	return len(e.Minimums) == 0 || allowsReads && (!hasReads(e.BatchSummary, scan.tip) || p.checkReads(e, scan))
}

// recheckReads updates the states of the entries that wait for announcements, or of all that have reads.
// It also repeats lost requests.
func (p *pool) recheckReads(includesExecutable bool) {
	scan, isAnyUnblocked := p.newScan(p.getCommittedChain()), false
	p.updateLagLimits(scan)
	checkedCount := 0
	for _, e := range p.queue {
		isBlocked := e.state == stateDeferred || !e.blockedSince.IsZero()
		if len(e.Minimums) == 0 || e.state == stateVerifying || !isBlocked && !includesExecutable {
			continue
		}
		checkedCount++
		// The other conditions of updateState cost more, and cannot make an entry with a blocked read orderable.
		if e.state == stateDeferred && !e.blockedSince.IsZero() && !p.areReadsOrderable(e, scan) {
			continue
		}
		p.updateState(e, scan)
		// An uncommitted block can have started format 3, in which case only a selection checks the reads.
		isAnyUnblocked = isAnyUnblocked || isBlocked && e.state == stateOrderable && (e.blockedSince.IsZero() || !hasReads(e.BatchSummary, scan.tip))
	}
	p.rechecks.NoteRecheck(checkedCount, p.env.Now())
	if includesExecutable {
		p.offerWaitingReads()
	}
	if isAnyUnblocked {
		p.advance()
	}
}

// RetryReads runs when a dependency advances, or a read that was not executable may have become so.
func (m *Mempool) RetryReads() {
	p := m.pool
	if p == nil {
		return
	}
	if delay := p.rechecks.GetDelay(p.env.Now()); delay > 0 {
		p.readTimer.Reset(delay)
	} else {
		p.recheckReads(false)
	}
}

// noteOverdueReads makes the origin of a batch find out whether it waits for a dependency.
func (o *outbox) noteOverdueReads(sent *sentBatch) {
	tip, summary := o.log.GetCommitted(), &sent.BatchSummary
	for _, minimum := range summary.Minimums {
		if hasReads(summary, tip) && slices.Contains(tip.Dependencies, minimum.Collection) && !o.isOverloadDelay(sent.sentAt, minimum.Collection) {
			gate := o.log.GetReadGate()
			gate.NoteOverdueRead(gate.NewRead(minimum.Collection, summary), getLagTimeout(tip))
		}
	}
}

func (o *outbox) noteOrderedReads(summary *ledger.BatchSummary) {
	for _, minimum := range summary.Minimums {
		gate := o.log.GetReadGate()
		gate.NoteOrderedRead(gate.NewRead(minimum.Collection, summary))
	}
}

// hasRoomForReads reports whether the outbox may take batch. A stalled read stays until it is ordered, so reads have only
// a part of outboxQuota, and large ones only a part of that.
func (o *outbox) hasRoomForReads(batch *ledger.Batch) bool {
	quota := readQuota
	if batch.ByteCount > maxSmallReadBytes {
		quota = largeReadQuota
	}
	return !hasReads(&batch.BatchSummary, o.log.GetCommitted()) || !o.readUsage.hasReached(quota) || o.sentByDigest[batch.Digest] != nil
}

// ListReads returns a read of each collection for which block has a minimum. They are known once CheckBlock has checked its content.
func (m *Mempool) ListReads(block *consensus.Block) (reads []ledger.BlockRead, isKnown bool) {
	return m.checker.reads, m.checker.checkedBlock == block
}

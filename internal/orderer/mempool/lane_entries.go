package mempool

import (
	"math/bits"
	"slices"

	"pinegate.example/cordon/internal/fetch/bodies"
	"pinegate.example/cordon/internal/ledger"
)

// A report creates no entry if the batch's base height is over maxEntryLeadBlocks above the committed block.
// A voter that catches up scans its entries for each block.
const maxEntryLeadBlocks = 64

// laneEntry is the part of an entry that concerns lanes.
type laneEntry struct {
	// isInLane means that the other members get the batch through its lane, and not from the leader.
	isInLane bool
	// isFetching means that this leader has requested the body of a reported batch.
	isFetching bool
	// reportedRelay is the orderer that supplied the batch to the reporters, or zero.
	reportedRelay ledger.NodeID
}

// getRelay returns the orderer through which the batch has entered this company, or zero.
func (e *entry) getRelay() ledger.NodeID {
	if e.account.isRelayed {
		return e.account.sender
	}
	return e.reportedRelay
}

// isReportedOnly reports whether the voter holds the batch only through its company's lane.
func (e *entry) isReportedOnly() bool { return e.body == nil && e.certificate == nil }

// findOrAddReported returns the entry of digest, which it creates if the lane has reported the batch, or nil.
func (p *pool) findOrAddReported(digest ledger.Hash, scan *readScan) *entry {
	if e := p.entryByDigest[digest]; e != nil || scan.isReportValid == nil {
		return e
	}
	tally := p.reports.FindComplete(digest, scan.isReportValid)
	if tally == nil || scan.isFinished(tally.Summary) {
		return nil
	}
	e := &entry{BatchSummary: tally.Summary, account: account{sender: tally.Summary.Origin}, isFannedOut: true, laneEntry: laneEntry{isInLane: true}}
	e.reportedRelay = p.reports.FindRelay(tally)
	e.mayBeUploading = e.Origin.Cluster().Company != p.Self.Cluster().Company
	e.isEarlyCopy = e.mayBeUploading && p.reports.IsEarlyCopy(tally)
	p.insert(e)
	p.updateState(e, scan)
	return e
}

// forwardLaneEntries offers those of entries that travel in a lane by digest, and returns the others.
func (p *pool) forwardLaneEntries(entries []*entry, isOverdue bool, to ...ledger.NodeID) (others []*entry) {
	digests := make([][]byte, p.Directory.ShardCount+1)
	for _, e := range entries {
		if e.isInLane {
			digests[e.Section] = append(digests[e.Section], e.Digest[:]...)
		} else {
			others = append(others, e)
		}
	}
	for section := range digests {
		p.sendLaneDigests(section, digests[section], isOverdue, to...)
	}
	return others
}

// noteLaneRequest runs when a further voter has asked this leader for e. Unless a quorum holds the batch, it has delayed its block.
func (p *pool) noteLaneRequest(e *entry) {
	committee := p.log.GetCommittee()
	holders := slices.DeleteFunc(slices.Clone(committee.Voters), func(voter ledger.NodeID) bool {
		return bits.OnesCount32(e.requesters[voter.Cluster()]) > p.Directory.OrdererFaults || p.env.IsLinkDown(voter)
	})
	if !committee.ContainsQuorum(holders) {
		p.router.NoteDelayedBlock(e.Origin, e.getRelay(), p.env.Now())
	}
}

// isLaneDistrusted reports whether the leader itself must send the body of e, which travels in a lane.
func (p *pool) isLaneDistrusted(e *entry) bool {
	return p.router.IsDistrusted(e.Origin, e.getRelay(), p.Directory.Parameters, p.env.Now())
}

// fanOutDistrusted sends the bodies of a lane that are too large for a proposal. The voters would first wait for a relay or for reports.
// On a link that is already sending, they must fetch those bodies instead, which costs one copy for each member that lacks them.
func (p *pool) fanOutDistrusted(selected []*entry) {
	var batches []*ledger.Batch
	for _, e := range selected {
		if e.isInLane && e.body != nil && e.ByteCount > maxSharedBodyBytes && p.isLaneDistrusted(e) {
			batches = append(batches, e.body)
		}
	}
	if len(batches) > 0 && !slices.ContainsFunc(p.selectRelays(func(ledger.NodeID) bool { return false }), p.isLinkBusy) {
		p.fanOut(batches)
	}
}

// awaitsBody reports whether the leader must send the body of e and lacks it. It then fetches that from its company's lane, which has verified it.
func (p *pool) awaitsBody(e *entry) bool {
	if !e.isReportedOnly() || !p.isLaneDistrusted(e) {
		return false
	}
	if e.isFetching {
		return true
	}
	var demand *bodies.Demand
	addBody := func() {
		if demand.Close(); p.entryByDigest[e.Digest] == e {
			e.body, p.usageByAccount[e.account] = demand.Batches[0], p.usageByAccount[e.account].add(e.BatchSummary)
		}
	}
	e.isFetching, demand = true, p.Bodies.OpenDemand(bodies.Request{
		Digests: []ledger.Hash{e.Digest}, ByteCount: e.ByteCount,
		Sources: p.Directory.ListOrderers(ledger.ClusterID{Company: p.Self.Cluster().Company, Shard: e.Section}),
		HandleArrival: func([]*ledger.Batch) {
			addBody()
			p.advance()
		},
		HandleFailure: func() { e.isFetching = false },
	})
	if demand.MissingCount == 0 {
		addBody()
	}
	return e.body == nil
}

package consensus

import (
	"cmp"
	"slices"
	"time"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/fetch/bodies"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/timing"
)

// A voter that lacks reports first asks the lane to fetch those batches, which bypasses a slow relay. If that does not help in time, it fetches
// the bodies itself, and sends them to its followers with the block. No block therefore depends on a cluster that is stopped or lags.

const (
	// A slow lane would only be slowed further by a fetch. No quorum waits for the reports for a certified block, so they get more time.
	proposedReportTimeout  = 100 * time.Millisecond
	certifiedReportTimeout = 250 * time.Millisecond
	// The reports for a block of the backlog have arrived already, so it waits only for the answers to a status request.
	statusTimeout = 2 * fetchDelay
	// After assemblyTimeout, a voter also fetches a certified block itself again.
	assemblyTimeout = time.Second
	// Each orderer of a cluster fetches its own copy of up to maxPromptFetchBytes of a section. A cluster fetches more only once, which takes longer.
	maxPromptFetchBytes = 256 << 10
)

// assemblyFetch is the part of an assembly that fetches its missing bodies.
type assemblyFetch struct {
	// supplier is the leader, or the voter that sent the block.
	supplier  ledger.NodeID
	startedAt time.Time
	demands   []*bodies.Demand
	// handleFailure, if set, runs when no source has a requested body. Otherwise they are asked again.
	handleFailure func()
	// isRequested has the digests of the demands. Those of a proposal have fewer sources, so isCertified resets it.
	isRequested map[ledger.Hash]bool
	isCertified bool
	// hasAskedLane is by section.
	hasAskedLane []bool
	// isDelegated means that the lanes fetch their sections. delegatedAt has the time of the last request for each.
	isDelegated bool
	delegatedAt []time.Time
	// hasTimedOut means that every batch that was missing at the last poll is requested. isUsed is a mark of scheduleAssemblyFetch.
	hasTimedOut, isUsed bool
}

func (a *assembly) closeDemands() {
	for _, demand := range a.demands {
		demand.Close()
	}
}

// scheduleAssemblyFetch closes the assemblies that are complete or dropped, and polls the others every fetchDelay.
func (r *Replica) scheduleAssemblyFetch() {
	f := &r.fetching
	if len(f.assemblies) == 0 {
		return
	}
	for _, a := range f.assemblies {
		a.isUsed = false
	}
	for _, e := range r.entries {
		if e.assembly != nil {
			e.assembly.isUsed = true
		}
	}
	for _, block := range f.backlog {
		if block.assembly != nil {
			block.assembly.isUsed = true
		}
	}
	f.assemblies = slices.DeleteFunc(f.assemblies, func(a *assembly) bool {
		isClosed := !a.isUsed || r.hasEnded
		if isClosed {
			a.closeDemands()
		}
		return isClosed
	})
	if len(f.backlog) > 0 && len(f.assemblies) > 0 || slices.ContainsFunc(r.entries, r.needsAssembly) {
		node.StartTimer(f.assemblyTimer, fetchDelay)
	}
}

// needsAssembly reports whether the missing batches of e keep it from being linked or voted for.
func (r *Replica) needsAssembly(e *entry) bool {
	return e.assembly != nil && (e.Certificate != nil ||
		e.Header.Term == r.rules.Term && e.getRound().IsAfter(r.rules.Notarized) && r.findLinkedHeader(e.Header.ParentHash) != nil)
}

func (r *Replica) fetchAssemblies() {
	for _, e := range r.entries {
		if !r.needsAssembly(e) {
			continue
		}
		relayTime := min(time.Duration(e.Header.CountBytes())*relayTimePerByte, r.timeouts.getRelayTimeout())
		bodyTimeout, reportTimeout := max(fetchDelay, r.timeouts.latency.GetSmoothed())+relayTime, proposedReportTimeout
		if e.Certificate != nil {
			reportTimeout = certifiedReportTimeout
		}
		r.fetchAssembly(e.assembly, e.Certificate != nil, bodyTimeout, max(bodyTimeout, reportTimeout+r.GetTimeoutExtension()/2))
	}
	for index, block := range r.fetching.backlog {
		// Only the first block can lose a holder to a recovery batch that matters now.
		if a := block.assembly; a != nil && (index == 0 || !a.hasTimedOut) {
			r.fetchAssembly(a, true, 0, statusTimeout)
		}
	}
	r.Advance()
}

// fetchAssembly requests the missing bodies of each section whose timeout has passed.
func (r *Replica) fetchAssembly(a *assembly, isCertified bool, bodyTimeout, reportTimeout time.Duration) {
	if a.isRequested == nil || a.isCertified != isCertified {
		a.isRequested, a.isCertified = map[ledger.Hash]bool{}, isCertified
	}
	r.addPendingBodies(a, isCertified)
	hasElapsed := func(timeout time.Duration) bool { return timing.GetRemaining(timeout, a.startedAt, r.env.Now()) == 0 }
	a.hasTimedOut = hasElapsed(reportTimeout)
	// Until the parent is linked, the view only estimates what to fetch.
	view := r.Lanes.NewLaneView(r.ListUncommitted(cmp.Or(r.findLinkedHeader(a.header.ParentHash), r.committed)))
	for section := range a.content {
		missing := slices.DeleteFunc(r.listMissing(a, section, view, isCertified), func(digest ledger.Hash) bool { return a.isRequested[digest] })
		if len(missing) == 0 {
			continue
		}
		timeout := bodyTimeout
		if r.isLaneSection(section) {
			if hasElapsed(min(bodyTimeout, fetchDelay)) {
				r.askLane(a, section, missing)
			}
			if r.delegateSection(a, section, missing) {
				a.hasTimedOut = false
				continue
			}
			if r.Lanes.CanLaneReport(section, a.header.Height) {
				timeout = reportTimeout
			}
		} else if r.isPromptFetch(a, section, missing) {
			timeout = min(timeout, fetchDelay)
		}
		if hasElapsed(timeout) {
			r.requestSection(a, section, missing)
		}
	}
}

func (a *assembly) estimateBytes(section, batchCount int) int {
	return int(a.header.Sections[section].ByteCount) / len(a.content[section].Digests) * batchCount
}

// isPromptFetch reports whether the missing batches of section are few, and in a block whose proposal has arrived.
func (r *Replica) isPromptFetch(a *assembly, section int, missing []ledger.Hash) bool {
	e := r.findEntry(a.header.Hash[:])
	return e != nil && e.proposal != nil && a.estimateBytes(section, len(missing)) <= maxPromptFetchBytes
}

func (r *Replica) askLane(a *assembly, section int, missing []ledger.Hash) {
	r.Lanes.RequestLaneStatus(section)
	if a.hasAskedLane[section] || !r.isPromptFetch(a, section, missing) {
		return
	}
	a.hasAskedLane[section] = true
	r.Lanes.RequestLaneFetch(section, a.header.Height, missing)
	if !a.isCertified {
		r.sendBatchRequest(missing, make([]*ledger.Batch, len(missing)), a.supplier)
	}
}

func (r *Replica) requestSection(a *assembly, section int, missing []ledger.Hash) {
	height, finalizedHeight := a.header.Height, r.finalization.GetHeight()
	e, isRecent := r.findEntry(a.header.Hash[:]), height+peers.MaxLiveBlocks >= finalizedHeight
	request := bodies.Request{
		Digests: missing, ByteCount: a.estimateBytes(section, len(missing)),
		FindBatch: func(index int) *ledger.Batch { return r.application.FindUncheckedBatch(missing[index]) },
		Height:    height, IsFinal: a.isCertified && height <= finalizedHeight, Sources: r.listSectionSources(a, section),
		Priority: fetch.SelectPriority(r.committed.Height, finalizedHeight), IsShared: true,
		// An origin offers a batch while it still sends it to the members that a quorum does not need.
		MayBePushed: e != nil && e.proposal != nil && r.committee.countSeats() > 3,
		HandleArrival: func(arrived []*ledger.Batch) {
			if a.addBatches(arrived); isRecent {
				r.Lanes.NoteFetchedBatches(arrived)
			} else {
				r.fetching.delegation.noteArrival(arrived, r.env.Now())
			}
			r.Advance()
		},
		HandleFailure: a.handleFailure,
	}
	if !r.isLaneSection(section) && r.isPromptFetch(a, section, missing) {
		request.IsShared, request.PreferredSource = false, SelectBodySource(r.Directory.Parameters, r.Self, section, a.supplier)
	}
	demand := r.Bodies.OpenDemand(request)
	a.demands = append(a.demands, demand)
	a.addBatches(demand.Batches)
	for _, digest := range missing {
		a.isRequested[digest] = true
	}
	if !a.isCertified && demand.MissingCount > 0 {
		r.sendBatchRequest(missing, demand.Batches, a.supplier)
	}
}

// listSectionSources returns the orderers that may have the bodies of section. The leader of a proposal holds them. A certified
// block has holders in every member of a quorum, each either in its seat or in its cluster of that shard.
func (r *Replica) listSectionSources(a *assembly, section int) []ledger.NodeID {
	voters := []ledger.NodeID{r.Self, a.supplier}
	if a.isCertified {
		voters = append(voters, r.listBlockSources()...)
	}
	return ListBodySources(r.Directory.Parameters, r.Self, section, voters)
}

// SelectBodySource returns the orderer, other than self, that self asks first for bodies of section which voter holds.
// The orderers of a cluster ask different ones.
func SelectBodySource(parameters ledger.Parameters, self ledger.NodeID, section int, voter ledger.NodeID) ledger.NodeID {
	holders := ledger.ClusterID{Company: voter.Cluster().Company, Shard: section}
	if section == parameters.ShardCount || holders == self.Cluster() {
		return voter
	}
	return holders.Orderer(self.Index())
}

// ListBodySources returns the orderers, other than self, that have the bodies of section if one of voters holds them.
// The cluster of self comes first, and each lane precedes the voters.
func ListBodySources(parameters ledger.Parameters, self ledger.NodeID, section int, voters []ledger.NodeID) (sources []ledger.NodeID) {
	isListed := map[ledger.NodeID]bool{self: true}
	addSources := func(ids []ledger.NodeID) {
		for _, id := range ids {
			if !isListed[id] {
				sources, isListed[id] = append(sources, id), true
			}
		}
	}
	addSources(parameters.ListOrderers(self.Cluster()))
	for index, voter := range voters {
		if company := voter.Cluster().Company; section < parameters.ShardCount && (index == 0 || company != voters[index-1].Cluster().Company) {
			addSources(parameters.ListOrderers(ledger.ClusterID{Company: company, Shard: section}))
		}
	}
	addSources(voters)
	return sources
}

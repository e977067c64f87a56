package vector

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

// ReaderLog is the log of the collection that reads.
type ReaderLog interface {
	GetCommittee() *consensus.Committee
	// FindUnprotectedSeat returns the seat of a member that may delete the versions of dependency before it can execute a read.
	FindUnprotectedSeat(dependency ledger.CollectionID) (seat ledger.ClusterID, found bool)
	// HandleReadProgress reports that a read which was not executable may have become so.
	HandleReadProgress()
}

// ReadGate decides when one collection can order a read without delaying a vote or its executors.
// Its inputs are unsigned, so it affects no validity rule.
type ReadGate struct {
	*Announcer
	collection *ledger.Collection
	log        ReaderLog
	probes     []*stallProbe
	// probeTimer runs the evaluations that probeEvaluationPeriod has postponed.
	probeTimer node.Timer
	// progressTimer runs handleProgress once for all announcements of one turn of the event loop.
	progressTimer node.Timer
}

// NewReadGate returns the gate of collection.
func NewReadGate(announcer *Announcer, collection *ledger.Collection, log ReaderLog) *ReadGate {
	g := &ReadGate{Announcer: announcer, collection: collection, log: log}
	g.probeTimer, g.progressTimer = g.env.NewTimer(g.handleProgress), g.env.NewTimer(g.handleProgress)
	return g
}

// NewRead returns the read of a dependency by a batch that arrives now.
func (g *ReadGate) NewRead(dependency ledger.CollectionID, batch *ledger.BatchSummary) ledger.DependencyRead {
	return ledger.DependencyRead{
		Dependency: dependency, Submitter: batch.Origin.Cluster().Company, Section: batch.Section,
		MinHeight: g.frontiers.getUsable(dependency).Height, ArrivedAt: g.env.Now(), IgnoresIsolation: g.ignoresIsolation(batch.AllowsStaleReads),
	}
}

func (g *ReadGate) ignoresIsolation(allowsStaleReads bool) bool {
	return ledger.IgnoresIsolation(allowsStaleReads, g.frontiers[g.collection.ID].log.GetDelivered())
}

// FindExecutableRange returns the heights at which read is fresh and executable for a quorum of members that includes
// its submitter. If there is none, ReaderLog.HandleReadProgress follows the next announcement.
func (g *ReadGate) FindExecutableRange(read ledger.DependencyRead) (ledger.HeightRange, ledger.ReadState) {
	executable, blocker := g.evaluateRead(read, true)
	if blocker == nil {
		return executable, ledger.ReadExecutable
	}
	if table := g.findTable(read.Dependency); table != nil {
		return ledger.HeightRange{}, table.classifyWait(*blocker, read.Submitter, g.env.Now())
	}
	return ledger.HeightRange{}, ledger.ReadStalled
}

// LimitRange returns the heights of executable at which a read of a known dependency raises no entry above maxHeights.
func (g *ReadGate) LimitRange(
	dependency ledger.CollectionID, executable ledger.HeightRange, maxHeights map[ledger.CollectionID]uint64,
) (limited ledger.HeightRange, found bool) {
	if maxHeight, isLimited := maxHeights[dependency]; isLimited {
		executable.High = min(executable.High, maxHeight)
	}
	if executable.Low > executable.High {
		return ledger.HeightRange{}, false
	}
	// Closure raises the entries of the collections that dependency has read. Its vectors are monotonic.
	table := g.findTable(dependency)
	count := sort.Search(int(executable.High-executable.Low)+1, func(offset int) bool {
		return table.exceedsMaxHeights(executable.Low+uint64(offset), maxHeights)
	})
	return ledger.HeightRange{Low: executable.Low, High: executable.Low + uint64(count) - 1}, count > 0
}

// GetFreshHeight returns the lowest height of dependency that this voter now accepts.
func (g *ReadGate) GetFreshHeight(dependency ledger.CollectionID) uint64 {
	return g.frontiers.GetFreshHeight(dependency, g.env.Now())
}

// ListFreshHeights returns the lowest height that each member accepts for read, if it has announced one recently or since read arrived.
func (g *ReadGate) ListFreshHeights(read ledger.DependencyRead) map[ledger.CompanyID]uint64 {
	heights, table := map[ledger.CompanyID]uint64{}, g.findTable(read.Dependency)
	if table == nil {
		return heights
	}
	table.updateOwnAnnouncement(g.env.Now(), false)
	for _, company := range g.log.GetCommittee().Members {
		if accepted, isKnown := g.findAcceptedRange(table, company, &read); isKnown && accepted.Low < math.MaxUint64 {
			heights[company] = accepted.Low
		}
	}
	return heights
}

// ReportReadDemand tells this company's orderers that a read waits for a minimum in a known dependency, so that its standbys fetch blocks.
func (g *ReadGate) ReportReadDemand(dependency ledger.CollectionID) {
	g.requestAnnouncements(g.collection, g.findTable(dependency), g.self.Cluster().Company, 0, false)
}

func (g *ReadGate) handleProgress() {
	g.updateProbes()
	g.log.HandleReadProgress()
}

// memberRange holds the heights at which one member accepts and can execute a read.
type memberRange struct {
	ledger.HeightRange
	// limiter is the cluster whose progress determines High.
	limiter ledger.ClusterID
}

// evaluateRead requests the announcements that read needs. Unless it is executable, it returns a cluster that it waits for.
func (g *ReadGate) evaluateRead(read ledger.DependencyRead, allowsLookahead bool) (executable ledger.HeightRange, blocker *ledger.ClusterID) {
	table := g.findTable(read.Dependency)
	if table == nil || g.frontiers.IsClosedToReader(read.Dependency, g.frontiers[g.collection.ID].log.GetDelivered()) {
		return ledger.HeightRange{}, new(g.self.Cluster())
	}
	if seat, found := g.log.FindUnprotectedSeat(read.Dependency); found {
		return ledger.HeightRange{}, &seat
	}
	own := table.updateOwnAnnouncement(g.env.Now(), false)
	if !g.canNameUsableBlock(table) {
		table.addWaitingGate(g)
		return ledger.HeightRange{}, new(g.self.Cluster())
	}
	requestedHeight := max(read.MinHeight, min(own.getLowestHeight(&read), own.usableHeight), g.findJoinHeight(table))
	for _, company := range g.log.GetCommittee().Members {
		g.requestAnnouncements(g.collection, table, company, requestedHeight, allowsLookahead)
	}
	if executable, blocker = g.findQuorumRange(table, read, false); blocker == nil {
		return executable, nil
	}
	if read.LateHeight > 0 {
		if late, lateBlocker := g.findQuorumRange(table, read, true); lateBlocker == nil {
			return ledger.HeightRange{Low: late.Low, High: late.Low}, nil
		}
	}
	table.addWaitingGate(g)
	return ledger.HeightRange{}, blocker
}

func (g *ReadGate) findJoinHeight(table *progressTable) uint64 {
	return table.findJoinHeight(g.log.GetCommittee().Members)
}

// findQuorumRange returns the heights that the ranges of a quorum share, or else a cluster that read waits for.
func (g *ReadGate) findQuorumRange(table *progressTable, read ledger.DependencyRead, isLate bool) (executable ledger.HeightRange, blocker *ledger.ClusterID) {
	var submitter memberRange
	members := make([]memberRange, 0, 8)
	for _, company := range g.log.GetCommittee().Members {
		members = append(members, g.findMemberRange(table, company, read, isLate))
		if company == read.Submitter {
			submitter = members[len(members)-1]
		}
	}
	slices.SortStableFunc(members, func(a, b memberRange) int { return cmp.Compare(b.High, a.High) })
	for _, candidate := range members {
		executable, memberCount := ledger.HeightRange{High: candidate.High}, 0
		for _, member := range members {
			if member.ContainsHeight(candidate.High) {
				executable.Low, memberCount = max(executable.Low, member.Low), memberCount+1
			}
		}
		if memberCount >= consensus.CountQuorumClusters(len(members)) && submitter.ContainsHeight(candidate.High) {
			return executable, nil
		}
	}
	if submitter.Low > submitter.High {
		return ledger.HeightRange{}, new(submitter.limiter)
	}
	return ledger.HeightRange{}, new(members[len(members)-1].limiter)
}

// canNameUsableBlock reports whether a closed vector can name the dependency's last usable block. Before format 4 none can if that
// dependency has gained a member which lacks a block in its vector. The leader would be replaced again and again for omitting such a read.
func (g *ReadGate) canNameUsableBlock(table *progressTable) bool {
	if table.usable.GetLastAddedMember() == nil {
		return true
	}
	reads := ledger.ReadRanges{table.collection.ID: {High: table.usable.Height}}
	return g.frontiers.CanChooseVector(g.frontiers[g.collection.ID].log.GetDelivered(), nil, reads)
}

// findAcceptedRange returns the heights that both this orderer and company's voters hold, and now accept as fresh.
func (g *ReadGate) findAcceptedRange(table *progressTable, company ledger.CompanyID, read *ledger.DependencyRead) (accepted memberRange, isKnown bool) {
	own, seat := table.getOwnAnnouncement(), g.log.GetCommittee().GetCluster(company)
	accepted.HeightRange, isKnown = table.findAcceptedRange(seat, read, g.env.Now())
	accepted.Low, accepted.limiter = max(accepted.Low, own.getLowestHeight(read)), seat
	if own.usableHeight <= accepted.High {
		accepted.High, accepted.limiter = own.usableHeight, g.self.Cluster()
	}
	return accepted, isKnown
}

// findMemberRange returns the heights at which company's voters accept read, and its shards can execute it.
// With isLate, it disregards the shards whose steady lag keeps them below every such height.
func (g *ReadGate) findMemberRange(table *progressTable, company ledger.CompanyID, read ledger.DependencyRead, isLate bool) memberRange {
	limits, isKnown := g.findAcceptedRange(table, company, &read)
	if !isKnown {
		return memberRange{ledger.HeightRange{Low: 1}, g.log.GetCommittee().GetCluster(company)}
	}
	freshHeight := limits.Low
	if fixedHeight, isFixed := read.FreshHeights[company]; isFixed {
		freshHeight = min(freshHeight, max(fixedHeight, read.ParentHeight))
	}
	limits.Low = max(freshHeight, read.MinHeight, g.findJoinHeight(table))
	if !read.IgnoresIsolation {
		limits.Low = max(limits.Low, table.getOwnAnnouncement().deferralHeight)
	}
	isLate = isLate && table.willExecute(company, limits.Low, g.env.Now())
	for shard := range g.directory.ShardCount {
		cluster := ledger.ClusterID{Company: company, Shard: shard}
		// A stopped cluster executes nothing of the reading collection, so no read can delay it.
		if read.Section != shard && read.Section != g.directory.ShardCount || g.IsUnreachable(cluster) {
			continue
		}
		if height := table.findExecutableHeight(cluster); height < limits.High && (!isLate || height >= min(freshHeight, read.LateHeight)) {
			limits.High, limits.limiter = height, cluster
			if height < table.getCluster(cluster).usableHeight {
				limits.limiter = table.findSlowestCluster(company)
			}
		}
		// Another member's executors are not awaited, or their outage would stop the reads of every member.
		if company == read.Submitter {
			if height := table.findPromptHeight(cluster, g.env.Now()); height < limits.High {
				limits.High, limits.limiter = height, cluster
			}
		}
		if limits.Low <= limits.High && !g.canExecuteNamedBlocks(table, cluster, limits.High) {
			return memberRange{ledger.HeightRange{Low: 1}, cluster}
		}
	}
	return limits
}

// canExecuteNamedBlocks reports whether the entries of a dependency's own vector are executable at cluster.
// If that dependency's quorum can omit a member, it may have ordered a read that has stalled it there.
func (g *ReadGate) canExecuteNamedBlocks(table *progressTable, cluster ledger.ClusterID, height uint64) bool {
	if memberCount := table.collection.CountMembers(); consensus.CountQuorumClusters(memberCount) == memberCount || height < table.getFirstHeight() {
		return true
	}
	// A block is usable only where the named ones are. That suffices at a removed member, which gets no announcements of those.
	if table.getCluster(table.findSlowestCluster(cluster.Company)).usableHeight >= height {
		return true
	}
	header := table.log.GetHeader(height)
	for index, id := range header.Dependencies {
		named, namedHeight := g.findTable(id), header.DependencyHeights[index]
		// A company announces no progress in a collection that it does not share with this one, as after a closure.
		if namedHeight == 0 || named == nil || !named.isSharedWith(cluster.Orderer(0)) {
			continue
		}
		if named.updateOwnAnnouncement(g.env.Now(), false); named.findExecutableHeight(cluster) < namedHeight {
			g.requestAnnouncements(g.collection, named, cluster.Company, namedHeight, false)
			named.addWaitingGate(g)
			return false
		}
	}
	return true
}

package vector

import (
	"cmp"
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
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
}

// NewReadGate returns the gate of collection.
func NewReadGate(announcer *Announcer, collection *ledger.Collection, log ReaderLog) *ReadGate {
	return &ReadGate{Announcer: announcer, collection: collection, log: log}
}

// NewRead returns the read of a dependency by a batch that arrives now.
func (g *ReadGate) NewRead(dependency ledger.CollectionID, batch *ledger.BatchSummary) ledger.DependencyRead {
	return ledger.DependencyRead{
		Dependency: dependency, Submitter: batch.Origin.Cluster().Company, Section: batch.Section, MinHeight: g.frontiers.getUsable(dependency).Height,
	}
}

// FindExecutableRange returns the heights at which read is fresh and executable for a quorum of members that includes
// its submitter. If there is none, ReaderLog.HandleReadProgress follows the next announcement.
func (g *ReadGate) FindExecutableRange(read ledger.DependencyRead) (executable ledger.HeightRange, found bool) {
	executable, blocker := g.evaluateRead(read, true)
	return executable, blocker == nil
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
	if table == nil || g.frontiers.IsClosedTo(read.Dependency, g.log.GetCommittee().Members) {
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
	lowestHeight := max(read.MinHeight, own.requiredHeight, table.findJoinHeight(g.log.GetCommittee().Members))
	ownRange := memberRange{ledger.HeightRange{Low: lowestHeight, High: own.usableHeight}, g.self.Cluster()}
	var submitter memberRange
	members := make([]memberRange, 0, 8)
	for _, company := range g.log.GetCommittee().Members {
		g.requestAnnouncements(g.collection, table, company, ownRange.Low, allowsLookahead)
		members = append(members, g.findMemberRange(table, company, read.Section, ownRange))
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
	table.addWaitingGate(g)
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

// findMemberRange returns the part of limits in which company's voters accept a read, and its shards can execute it.
func (g *ReadGate) findMemberRange(table *progressTable, company ledger.CompanyID, section int, limits memberRange) memberRange {
	seat := g.log.GetCommittee().GetCluster(company)
	accepted, isKnown := table.findAcceptedRange(seat, g.env.Now())
	if !isKnown {
		return memberRange{ledger.HeightRange{Low: 1}, seat}
	}
	limits.Low = max(limits.Low, accepted.Low)
	if accepted.High < limits.High {
		limits.High, limits.limiter = accepted.High, seat
	}
	for shard := range g.directory.ShardCount {
		cluster := ledger.ClusterID{Company: company, Shard: shard}
		// A stopped cluster executes nothing of the reading collection, so no read can delay it.
		if section != shard && section != g.directory.ShardCount || g.IsUnreachable(cluster) {
			continue
		}
		if height := table.findExecutableHeight(cluster); height < limits.High {
			limits.High, limits.limiter = height, cluster
			if height < table.getCluster(cluster).usableHeight {
				limits.limiter = table.findSlowestCluster(company)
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

package vector

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

// maxScannedBlockCount bounds a search for cross sections. Executors that are further behind have a full window.
const maxScannedBlockCount = ledger.WindowCheckpoints * ledger.MaxBlocksPerCheckpoint

// announcement is an orderer's last wire.Announcement.
type announcement struct {
	usableHeight, requiredHeight, exchangedHeight uint64
	// firstBackloggedHeight is zero unless the sender's executors are backlogged.
	firstBackloggedHeight uint64
	minFreshHeight        uint64
	deferralHeight        uint64
	receivedAt            time.Time
}

// getLowestHeight returns the lowest height at which the sender will soon vote for read.
func (a *announcement) getLowestHeight(read *ledger.DependencyRead) uint64 {
	if read.IgnoresIsolation {
		return a.requiredHeight
	}
	return max(a.requiredHeight, a.deferralHeight)
}

type clusterProgress struct {
	// announcements is indexed by orderer.
	announcements []announcement
	// usableHeight is the highest one that f+1 orderers have announced, and so an honest one.
	usableHeight uint64
	// exchangedHeight is as in wire.Announcement. It never decreases.
	exchangedHeight uint64
	pace
	backlog executorBacklog
}

type memberProgress struct {
	// clusters is indexed by shard.
	clusters []clusterProgress
	// requestedHeight and requestedAt describe the last request to the member's orderers.
	requestedHeight uint64
	requestedAt     time.Time
	// neededAt is when a request was last sent, or omitted because of a subscription.
	neededAt time.Time
	// neededHeight is the highest one that a read has needed, and meanHeightGap its smoothed step.
	neededHeight  uint64
	meanHeightGap float64
}

func (m *memberProgress) noteNeededHeight(height uint64) {
	const sampleCount = 16
	if height > m.neededHeight {
		gap := float64(min(height-m.neededHeight, lookaheadBlockCount/2))
		m.neededHeight, m.meanHeightGap = height, m.meanHeightGap+(gap-m.meanHeightGap)/sampleCount
	}
}

// isAnnouncing reports whether 2f+1 orderers of every cluster have sent an announcement within requestInterval.
func (m *memberProgress) isAnnouncing(faultBound int, now time.Time) bool {
	return !slices.ContainsFunc(m.clusters, func(cluster clusterProgress) bool {
		recentCount := 0
		for _, each := range cluster.announcements {
			if timing.GetRemaining(requestInterval, each.receivedAt, now) > 0 {
				recentCount++
			}
		}
		return recentCount <= 2*faultBound
	})
}

// progressTable is what an orderer knows about the progress of the members' clusters in one collection.
type progressTable struct {
	*Frontier
	parameters ledger.Parameters
	self       ledger.NodeID
	members    map[ledger.CompanyID]*memberProgress
	// broadcasts is this company's progress according to its broadcasts alone. Unlike members, it does not depend
	// on any read, so announcements that derive from it show a partner nothing about other collections.
	broadcasts *memberProgress
	// connectionHeights has the usable height in the first announcement on the latest connection of each orderer of this company.
	connectionHeights map[ledger.NodeID]uint64

	subscriptions []subscription
	// unannouncedCrossHeight is the last delivered block with a cross section until that is usable, and then zero.
	unannouncedCrossHeight uint64
	// waitingGates are notified once, at the next change.
	waitingGates []*ReadGate
}

func newProgressTable(parameters ledger.Parameters, self ledger.NodeID, frontier *Frontier) *progressTable {
	return &progressTable{
		Frontier: frontier, parameters: parameters, self: self,
		members: map[ledger.CompanyID]*memberProgress{}, broadcasts: newMemberProgress(parameters), connectionHeights: map[ledger.NodeID]uint64{},
	}
}

func newMemberProgress(parameters ledger.Parameters) *memberProgress {
	member := &memberProgress{clusters: make([]clusterProgress, parameters.ShardCount)}
	for shard := range member.clusters {
		member.clusters[shard].announcements = make([]announcement, parameters.OrdererCount())
	}
	return member
}

func (t *progressTable) getMember(company ledger.CompanyID) *memberProgress {
	if t.members[company] == nil {
		t.members[company] = newMemberProgress(t.parameters)
	}
	return t.members[company]
}

func (t *progressTable) getCluster(id ledger.ClusterID) *clusterProgress {
	return &t.getMember(id.Company).clusters[id.Shard]
}

// heightBuffer has room for one height of each orderer of a cluster.
type heightBuffer [3*ledger.MaxFaultBound + 1]uint64

// selectHighest returns the highest value that count of heights reach. It sorts heights.
func selectHighest(heights []uint64, count int) uint64 {
	slices.Sort(heights)
	return heights[len(heights)-count]
}

func (t *progressTable) setAnnouncement(from ledger.NodeID, received announcement, isBroadcast bool) {
	cluster := t.getCluster(from.Cluster())
	previousHeight, observedAt := cluster.usableHeight, cluster.findObservationTime(t.parameters.OrdererFaults)
	t.getMember(from.Cluster().Company).setAnnouncement(from, received, t.parameters.OrdererFaults)
	if cluster.usableHeight > previousHeight {
		t.noteAdvance(cluster, observedAt, received.receivedAt)
	}
	cluster.updateBacklog(t.parameters.OrdererFaults, received.receivedAt)
	if from.Cluster().Company != t.self.Cluster().Company {
		return
	}
	if _, found := t.connectionHeights[from]; !found {
		t.connectionHeights[from] = received.usableHeight
	}
	if isBroadcast {
		t.broadcasts.setAnnouncement(from, received, t.parameters.OrdererFaults)
	}
}

func (m *memberProgress) setAnnouncement(from ledger.NodeID, received announcement, faultBound int) {
	cluster := &m.clusters[from.Cluster().Shard]
	cluster.announcements[from.Index()] = received
	usableHeights, exchangedHeights := new(heightBuffer)[:0], new(heightBuffer)[:0]
	for _, each := range cluster.announcements {
		usableHeights, exchangedHeights = append(usableHeights, each.usableHeight), append(exchangedHeights, each.exchangedHeight)
	}
	cluster.usableHeight = selectHighest(usableHeights, faultBound+1)
	cluster.exchangedHeight = max(cluster.exchangedHeight, selectHighest(exchangedHeights, faultBound+1))

	clusters, commonHeight := m.clusters, cluster.usableHeight
	for shard := range clusters {
		commonHeight = min(commonHeight, clusters[shard].usableHeight)
	}
	for shard := range clusters {
		clusters[shard].exchangedHeight = max(clusters[shard].exchangedHeight, commonHeight)
	}
}

// updateOwnAnnouncement records and returns this orderer's progress.
func (t *progressTable) updateOwnAnnouncement(now time.Time, isBroadcast bool) announcement {
	cluster, answeredHeight := t.getCluster(t.self.Cluster()), t.log.GetAnsweredHeight()
	cluster.exchangedHeight = max(cluster.exchangedHeight, answeredHeight)
	exchangedHeight := max(t.broadcasts.clusters[t.self.Cluster().Shard].exchangedHeight, answeredHeight)
	own := announcement{
		usableHeight: t.usable.Height, exchangedHeight: exchangedHeight, minFreshHeight: t.log.GetIsolationHeight(), receivedAt: now,
		requiredHeight: t.getRequiredHeight(now.Add(-requiredAge)), deferralHeight: t.log.GetMinFreshHeight(now.Add(-requiredAge)),
	}
	if lag, isOverdue := t.log.MeasureExecutionLag(); isOverdue {
		own.firstBackloggedHeight = answeredHeight + 1
	} else if lag > 0 {
		own.firstBackloggedHeight = max(answeredHeight, t.getUsableHeightAt(now.Add(-lag))) + 1
	}
	t.setAnnouncement(t.self, own, isBroadcast)
	return own
}

// getOwnAnnouncement returns the last result of updateOwnAnnouncement.
func (t *progressTable) getOwnAnnouncement() announcement {
	return t.getCluster(t.self.Cluster()).announcements[t.self.Index()]
}

// findAcceptedRange returns the heights that 2f+1 voters of seat hold, and accept as fresh for read. It may be empty.
//
// Voters that wait for a core answer at different times, so that 2f+1 announcements may never be within announcementLifetime.
// The latest 2f+1 then count, if they were received since read arrived, and within maxAnnouncementAge.
func (t *progressTable) findAcceptedRange(seat ledger.ClusterID, read *ledger.DependencyRead, now time.Time) (accepted ledger.HeightRange, isKnown bool) {
	cluster, lifetime := t.getCluster(seat), announcementLifetime
	if observedAt := cluster.findObservationTime(t.parameters.OrdererFaults); !observedAt.Before(read.ArrivedAt) {
		lifetime = max(lifetime, min(now.Sub(observedAt), maxAnnouncementAge)+time.Nanosecond)
	}
	usableHeights, requiredHeights := new(heightBuffer)[:0], new(heightBuffer)[:0]
	for _, each := range cluster.announcements {
		if timing.GetRemaining(lifetime, each.receivedAt, now) > 0 {
			usableHeights, requiredHeights = append(usableHeights, each.usableHeight), append(requiredHeights, each.getLowestHeight(read))
		}
	}
	voteCount := 2*t.parameters.OrdererFaults + 1
	if len(usableHeights) < voteCount {
		return ledger.HeightRange{}, false
	}
	slices.Sort(requiredHeights)
	return ledger.HeightRange{Low: requiredHeights[voteCount-1], High: selectHighest(usableHeights, voteCount)}, true
}

// findExecutableHeight returns the last usable block that a cluster's orderers have delivered, and
// through which every cross section is delivered at every shard of its company.
func (t *progressTable) findExecutableHeight(id ledger.ClusterID) uint64 {
	cluster := t.getCluster(id)
	height := min(cluster.usableHeight, t.usable.Height)
	for cluster.exchangedHeight < height && height-cluster.exchangedHeight <= maxScannedBlockCount && !t.mayHaveCrossSection(cluster.exchangedHeight+1) {
		cluster.exchangedHeight++
	}
	return min(height, cluster.exchangedHeight)
}

func (t *progressTable) mayHaveCrossSection(height uint64) bool {
	return height < t.log.GetFirstHeight() || t.log.GetHeader(height).Sections[t.parameters.ShardCount].TransactionCount > 0
}

// exceedsMaxHeights reports whether the vector of the usable block at height has an entry above maxHeights.
func (t *progressTable) exceedsMaxHeights(height uint64, maxHeights map[ledger.CollectionID]uint64) bool {
	if len(t.usable.Dependencies) == 0 || height < t.getFirstHeight() {
		return false
	}
	header := t.log.GetHeader(height)
	for index, id := range header.Dependencies {
		if maxHeight, found := maxHeights[id]; found && header.DependencyHeights[index] > maxHeight {
			return true
		}
	}
	return false
}

// findSlowestCluster returns the cluster of company with the lowest announced height.
func (t *progressTable) findSlowestCluster(company ledger.CompanyID) ledger.ClusterID {
	slowest, clusters := 0, t.getMember(company).clusters
	for shard := range clusters {
		if clusters[shard].usableHeight < clusters[slowest].usableHeight {
			slowest = shard
		}
	}
	return ledger.ClusterID{Company: company, Shard: slowest}
}

func (t *progressTable) addWaitingGate(gate *ReadGate) {
	if !slices.Contains(t.waitingGates, gate) {
		t.waitingGates = append(t.waitingGates, gate)
	}
}

func (t *progressTable) notifyGates() {
	for _, gate := range t.waitingGates {
		node.StartTimer(gate.progressTimer, 0)
	}
	t.waitingGates = nil
}

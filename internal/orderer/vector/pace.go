package vector

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// A cluster that lags in a dependency differs from one that has stopped only in that its announced height still advances.

const (
	// MaxReadLateness bounds how long the blocks of a shard wait behind a read that its orderers know to be late.
	MaxReadLateness = 5 * time.Second
	// minLag exceeds the lag of a healthy cluster, so that the last advance before its outage permits no late read.
	minLag = 250 * time.Millisecond
	// An advance shows for advanceLifetime that a lagging cluster still receives blocks.
	advanceLifetime = 500 * time.Millisecond
	// A cluster that has not advanced for advanceTimeout has stopped, instead of lagging.
	advanceTimeout = 5 * time.Second
	// After a longer gap between a cluster's announcements, only the earliest time of an advance is known.
	maxObservationGap = time.Second
)

// pace is what the changes of a cluster's announced height show.
type pace struct {
	// advancedAt is the time of the last observed advance, and laggedAt that of the last one which was minLag late.
	advancedAt, laggedAt time.Time
}

// findObservationTime returns the latest time since which 2f+1 orderers of the cluster have announced their heights.
func (c *clusterProgress) findObservationTime(faultBound int) time.Time {
	times := new([3*ledger.MaxFaultBound + 1]time.Time)[:0]
	for _, each := range c.announcements {
		times = append(times, each.receivedAt)
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[faultBound]
}

// noteAdvance takes a cluster that has reached its usableHeight between observedAt and now.
func (t *progressTable) noteAdvance(cluster *clusterProgress, observedAt, now time.Time) {
	if timing.GetRemaining(maxObservationGap, observedAt, now) == 0 {
		cluster.advancedAt = observedAt
		return
	}
	cluster.advancedAt = now
	if cluster.usableHeight <= t.getUsableHeightAt(observedAt.Add(-minLag)) {
		cluster.laggedAt = now
	}
}

// findProgress returns the height of a cluster for which the reads of submitter wait. The time of its last advance is zero if it has stopped.
func (t *progressTable) findProgress(id ledger.ClusterID, submitter ledger.CompanyID, now time.Time) (height uint64, advancedAt time.Time) {
	cluster := t.getCluster(id)
	height, advancedAt, timeout := cluster.usableHeight, cluster.advancedAt, advanceTimeout
	if t.awaitsExecutors(id, submitter) {
		height, advancedAt, timeout = cluster.backlog.executedHeight, cluster.backlog.advancedAt, ReleaseTimeout
	}
	if timing.GetRemaining(timeout, advancedAt, now) == 0 {
		return height, time.Time{}
	}
	return height, advancedAt
}

// classifyWait returns the state of a read of submitter that waits for blocker.
func (t *progressTable) classifyWait(blocker ledger.ClusterID, submitter ledger.CompanyID, now time.Time) ledger.ReadState {
	switch height, advancedAt := t.findProgress(blocker, submitter, now); {
	case advancedAt.IsZero() || height < t.getRequiredHeight(now.Add(-ledger.MaxReadLag)):
		return ledger.ReadStalled
	case height < t.getRequiredHeight(now.Add(-MaxReadLateness)):
		return ledger.ReadBehindLongLag
	default:
		return ledger.ReadBehindLag
	}
}

// willExecute reports whether every cluster of company has delivered height, or is expected to within MaxReadLateness.
// A cross section makes each of them wait for all others.
func (t *progressTable) willExecute(company ledger.CompanyID, height uint64, now time.Time) bool {
	lowestHeight := t.getRequiredHeight(now.Add(-MaxReadLateness))
	return !slices.ContainsFunc(t.getMember(company).clusters, func(cluster clusterProgress) bool {
		hasSteadyLag := timing.GetRemaining(advanceLifetime, cluster.laggedAt, now) > 0 && cluster.usableHeight >= lowestHeight
		return cluster.usableHeight < height && !hasSteadyLag
	})
}

package vector

import (
	"math"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// Orderers see execution only in releases, which not every block has. They take a delivered height for executable
// unless releases take over MaxReadLateness. The executors are then backlogged, and execute each block that much later.

const (
	// backlogLifetime is how long an announcement shows whether its sender's executors are backlogged.
	backlogLifetime = time.Second
	// ReleaseTimeout exceeds the time between the releases of a busy collection, which may be only timed checkpoints.
	ReleaseTimeout = ledger.CheckpointTimeout + advanceTimeout
)

// executorBacklog is the progress of a cluster's executors while they are backlogged. Otherwise it is zero.
type executorBacklog struct {
	isBacklogged   bool
	executedHeight uint64
	// advancedAt is the last increase of executedHeight during this backlog, or zero.
	advancedAt time.Time
}

// getPromptHeight returns the height through which a read does not wait long for the sender's executors.
func (a *announcement) getPromptHeight() uint64 {
	if a.firstBackloggedHeight == 0 {
		return math.MaxUint64
	}
	return a.firstBackloggedHeight - 1
}

// selectPromptHeight returns the highest prompt height that faultBound+1 recent announcements reach.
func (c *clusterProgress) selectPromptHeight(faultBound int, now time.Time) (height uint64, isKnown bool) {
	heights := new(heightBuffer)[:0]
	for index := range c.announcements {
		if each := &c.announcements[index]; timing.GetRemaining(backlogLifetime, each.receivedAt, now) > 0 {
			heights = append(heights, each.getPromptHeight())
		}
	}
	if len(heights) <= faultBound {
		return 0, false
	}
	return selectHighest(heights, faultBound+1), true
}

// updateBacklog runs after each announcement.
func (c *clusterProgress) updateBacklog(faultBound int, now time.Time) {
	switch height, isKnown := c.selectPromptHeight(faultBound, now); {

	case !isKnown || height == math.MaxUint64:
		c.backlog = executorBacklog{}
	case !c.backlog.isBacklogged:
		c.backlog = executorBacklog{isBacklogged: true, executedHeight: height}
	case height > c.backlog.executedHeight:
		c.backlog.executedHeight, c.backlog.advancedAt = height, now
	}
}

// findPromptHeight returns the height through which the executors of a cluster have no long backlog.
func (t *progressTable) findPromptHeight(id ledger.ClusterID, now time.Time) uint64 {
	height, _ := t.getCluster(id).selectPromptHeight(t.parameters.OrdererFaults, now)
	return height
}

// awaitsExecutors reports whether the reads of submitter that wait for a cluster wait for its executors.
func (t *progressTable) awaitsExecutors(id ledger.ClusterID, submitter ledger.CompanyID) bool {
	return id.Company == submitter && t.getCluster(id).backlog.isBacklogged
}

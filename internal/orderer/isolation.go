package orderer

import (
	"math"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

const (
	// reconnectionTime after its links return, a voter has the other members' highest certificates.
	reconnectionTime = 500 * time.Millisecond
	// reconnectionCheckPeriod separates the checks for an earlier end of that wait.
	reconnectionCheckPeriod = 20 * time.Millisecond
	// noFreshHeight exceeds every height.
	noFreshHeight = math.MaxUint64
)

// isolation tracks whether the other members can commit blocks of which this voter hears nothing. The log's last
// delivered block is then of unknown age, so no dependent may read it. See docs/internals/dependencies.md.
type isolation struct {
	log *collectionLog
	// minFreshHeight is noFreshHeight during an isolation, and afterwards the height that the log had reached by its end.
	minFreshHeight uint64
	// isStarting lasts until the first such end. A start counts as an isolation.
	isStarting bool
	// connectedAt is zero unless an isolation is ending.
	connectedAt time.Time
	timer       node.Timer
}

func newIsolation(log *collectionLog) *isolation {
	i := &isolation{log: log, isStarting: true}
	i.timer = log.env.NewTimer(i.updateState)
	return i
}

// isQuorumUnreachable is always false if every quorum includes this company.
func (i *isolation) isQuorumUnreachable() bool {
	l := i.log
	var unreachable []ledger.NodeID
	for _, company := range l.committee.Members {
		if seat := l.committee.GetCluster(company); company != l.self.Cluster().Company && l.announcer.CountConfirmedLinks(seat) <= l.directory.OrdererFaults {
			unreachable = append(unreachable, l.directory.ListOrderers(seat)...)
		}
	}
	return l.committee.ContainsQuorum(unreachable)
}

// updateState runs at the start of each epoch, and after each link event.
func (i *isolation) updateState() {
	l, now := i.log, i.log.env.Now()
	switch {
	case l.voter == nil:
		i.isStarting = false
		i.setMinFreshHeight(0)
	case i.isQuorumUnreachable():
		i.setMinFreshHeight(noFreshHeight)
	case i.minFreshHeight != noFreshHeight:
	case i.isStarting && l.voter.replica.IsCaughtUp(), !i.connectedAt.IsZero() && timing.GetRemaining(reconnectionTime, i.connectedAt, now) == 0:
		i.isStarting = false
		i.setMinFreshHeight(l.voter.replica.GetFinalizedHeight())
	default:
		if i.connectedAt.IsZero() {
			i.connectedAt = now
		}
		node.StartTimer(i.timer, reconnectionCheckPeriod)
	}
}

func (i *isolation) setMinFreshHeight(height uint64) {
	if i.connectedAt = (time.Time{}); height != i.minFreshHeight {
		i.minFreshHeight = height
		i.log.announcer.BroadcastSoon(i.log.collection.ID)
	}
}

// getMinFreshHeight returns the height below which a read at moment could miss blocks that this orderer's company has not heard of.
func (l *collectionLog) getMinFreshHeight(moment time.Time) uint64 {
	switch {
	case l.voter != nil:
		return l.isolation.minFreshHeight
	case l.standby.isNeeded():
		return l.standby.getMinFreshHeight(moment)
	default:
		return l.announcer.FindSeatMinFreshHeight(l.collection.ID, l.committee.GetCluster(l.self.Cluster().Company))
	}
}

package mempool

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// backlogPeriod follows the reconnection or the congestion of a member. A faulty fetcher can delay
	// an attempt, so at all other times each voter asks each offerer.
	backlogPeriod = 90 * time.Second
	// A link counts as congested if a requested body has not crossed it after congestionThreshold.
	congestionThreshold = time.Second
)

// linkEvents records one kind of event on the links to other members. It reports only events
// on f+1 links to one cluster, since a faulty peer can cause any event on its own link.
type linkEvents struct {
	*member
	timeByPeer  map[ledger.NodeID]time.Time
	confirmedAt time.Time
}

func newLinkEvents(m *member) *linkEvents {
	return &linkEvents{member: m, timeByPeer: map[ledger.NodeID]time.Time{}}
}

func (l *linkEvents) addEvent(peer ledger.NodeID) {
	if peer.Cluster().Company == l.Self.Cluster().Company {
		return
	}
	now := l.env.Now()
	l.timeByPeer[peer] = now
	recent := slices.DeleteFunc(l.Directory.ListOrderers(peer.Cluster()), func(id ledger.NodeID) bool {
		return timing.GetRemaining(maxAttemptTimeout, l.timeByPeer[id], now) == 0
	})
	if len(recent) > l.Directory.OrdererFaults {
		l.confirmedAt = now
	}
}

func (l *linkEvents) isInBacklogPeriod() bool {
	return timing.GetRemaining(backlogPeriod, l.confirmedAt, l.env.Now()) > 0
}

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
	// A link counts as congested if a body has not crossed it after congestionThreshold.
	congestionThreshold = time.Second
)

// linkEvents records one kind of event on the links to other members. It reports only events
// on f+1 links to one cluster, since a faulty peer can cause any event on its own link.
type linkEvents struct {
	*member
	*eventTimes
}

// eventTimes has the last event of each link, and the last time at which f+1 links to each member had one.
type eventTimes struct {
	timeByPeer  map[ledger.NodeID]time.Time
	confirmedAt map[ledger.CompanyID]time.Time
}

func newLinkEvents(m *member) *linkEvents { return &linkEvents{m, &eventTimes{}} }

func (l *linkEvents) addEvent(peer ledger.NodeID) {
	if peer.Cluster().Company == l.Self.Cluster().Company {
		return
	}
	if l.timeByPeer == nil {
		l.timeByPeer, l.confirmedAt = map[ledger.NodeID]time.Time{}, map[ledger.CompanyID]time.Time{}
	}
	if l.timeByPeer[peer] = l.env.Now(); l.isConfirmed(peer.Cluster(), maxAttemptTimeout) {
		l.confirmedAt[peer.Cluster().Company] = l.env.Now()
	}
}

// isConfirmed reports whether f+1 links to cluster have each had an event within period.
func (l *linkEvents) isConfirmed(cluster ledger.ClusterID, period time.Duration) bool {
	linkCount := 0
	for index := range l.Directory.OrdererCount() {
		if timing.GetRemaining(period, l.timeByPeer[cluster.Orderer(index)], l.env.Now()) > 0 {
			linkCount++
		}
	}
	return linkCount > l.Directory.OrdererFaults
}

func (l *linkEvents) isInBacklogPeriod() bool {
	return slices.ContainsFunc(l.Collection.Committee, func(seat ledger.ClusterID) bool {
		return timing.GetRemaining(backlogPeriod, l.confirmedAt[seat.Company], l.env.Now()) > 0
	})
}

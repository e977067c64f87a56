package budget

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// overloadTable holds when each orderer last requested each interval, in any collection.
//
// An overloaded cluster sends a collection's request only once it reaches that collection's proposal, which may be queued
// behind hundreds of others. Its requests therefore extend the timeouts of all of its collections. It could request
// the same interval in each of them, so it gains no influence.
type overloadTable struct {
	parameters ledger.Parameters
	// requestedAt is indexed by orderer and step.
	requestedAt map[ledger.ClusterID][][maxStep + 1]time.Time
}

func (t *overloadTable) addRequest(from ledger.NodeID, requested step, now time.Time) {
	if requested == 0 {
		return
	}
	if t.requestedAt[from.Cluster()] == nil {
		t.requestedAt[from.Cluster()] = make([][maxStep + 1]time.Time, t.parameters.OrdererCount())
	}
	for s := step(1); s <= requested; s++ {
		t.requestedAt[from.Cluster()][from.Index()][s] = now
	}
}

// findStep returns the highest step that f+1 orderers of one of collection's members have requested within renewalPeriod.
func (t *overloadTable) findStep(collection *ledger.Collection, now time.Time) (highest step) {
	for cluster := range t.requestedAt { // A maximum does not depend on the order.
		if t.countOrderers(cluster, 1, now) == 0 {
			delete(t.requestedAt, cluster)
		}
		for highest < maxStep && collection.HasMember(cluster.Company) && t.countOrderers(cluster, highest+1, now) > t.parameters.OrdererFaults {
			highest++
		}
	}
	return highest
}

func (t *overloadTable) countOrderers(cluster ledger.ClusterID, minStep step, now time.Time) (count int) {
	for index := range t.requestedAt[cluster] {
		if timing.GetRemaining(renewalPeriod, t.requestedAt[cluster][index][minStep], now) > 0 {
			count++
		}
	}
	return count
}

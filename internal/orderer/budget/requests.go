package budget

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// A request has only maxStep+1 values, since it tells another company about this one's load. A collection's own
	// pacing covers the intervals below minInterval.
	maxStep     step = 4
	minInterval      = 500 * time.Millisecond
	// MaxInterval is the longest interval that a cluster can request.
	MaxInterval = minInterval << (maxStep - 1)

	// An orderer repeats its request with the first block after renewalPeriod. A leader obeys it for requestTimeout.
	renewalPeriod  = MaxInterval + time.Second
	requestTimeout = 2 * renewalPeriod
	// toleranceMargin is how much longer a voter accepts an interval, since the leader may learn of a change later.
	toleranceMargin = 2 * time.Second
)

// step is a requested interval: none for zero, and otherwise minInterval times 2^(step-1).
type step uint32

func (s step) getInterval() time.Duration {
	if s == 0 {
		return 0
	}
	return minInterval << (s - 1)
}

// selectStep returns the step nearest to interval. It prefers current, so that noise causes no messages.
func selectStep(interval time.Duration, current step) step {
	if current > 0 && interval > current.getInterval()*5/8 && interval < current.getInterval()*7/4 {
		return current
	}
	var selected step
	for selected < maxStep && interval >= (selected+1).getInterval()*3/4 {
		selected++
	}
	return selected
}

// request is the state of one orderer's requests.
type request struct {
	step       step
	receivedAt time.Time
	// replacedAt holds, by step, when another step last replaced it.
	replacedAt [maxStep + 1]time.Time
}

func (r *request) getCurrentStep(now time.Time) step {
	if timing.GetRemaining(requestTimeout, r.receivedAt, now) == 0 {
		return 0
	}
	return r.step
}

// getRecentStep returns the highest step that was current within toleranceMargin.
func (r *request) getRecentStep(now time.Time) step {
	for s := maxStep; s > 0; s-- {
		if s == r.step && timing.GetRemaining(requestTimeout+toleranceMargin, r.receivedAt, now) > 0 ||
			timing.GetRemaining(toleranceMargin, r.replacedAt[s], now) > 0 {
			return s
		}
	}
	return 0
}

// requestTable holds the requests that an orderer has received for one collection.
type requestTable struct {
	parameters ledger.Parameters
	// byCluster holds the requests by orderer index. It is nil once all have expired.
	byCluster  map[ledger.ClusterID][]request
	receivedAt time.Time
}

func (t *requestTable) addRequest(from ledger.NodeID, requested step, now time.Time) {
	if t.byCluster == nil {
		t.byCluster = map[ledger.ClusterID][]request{}
	}
	if t.byCluster[from.Cluster()] == nil {
		t.byCluster[from.Cluster()] = make([]request, t.parameters.OrdererCount())
	}
	r := &t.byCluster[from.Cluster()][from.Index()]
	r.replacedAt[r.getCurrentStep(now)] = now
	r.step, r.receivedAt, t.receivedAt = requested, now, now
}

// getObeyedStep returns the highest step that 2f+1 orderers of one cluster request. f+1 of them are honest, and
// have sent their request to every voter.
func (t *requestTable) getObeyedStep(now time.Time) step {
	return t.findStep(2*t.parameters.OrdererFaults+1, (*request).getCurrentStep, now)
}

// getToleratedStep returns the highest step that f+1 orderers of one cluster have recently requested.
func (t *requestTable) getToleratedStep(now time.Time) step {
	return t.findStep(t.parameters.OrdererFaults+1, (*request).getRecentStep, now)
}

// findStep returns the highest step that getStep reaches for ordererCount orderers of one cluster.
func (t *requestTable) findStep(ordererCount int, getStep func(*request, time.Time) step, now time.Time) (highest step) {
	if t.byCluster != nil && timing.GetRemaining(requestTimeout+toleranceMargin, t.receivedAt, now) == 0 {
		t.byCluster = nil
	}
	for _, requests := range t.byCluster { // A maximum does not depend on the order.
		var countByStep [maxStep + 1]int
		for index := range requests {
			countByStep[getStep(&requests[index], now)]++
		}
		count := 0
		for s := maxStep; s > highest; s-- {
			if count += countByStep[s]; count >= ordererCount {
				highest = s
			}
		}
	}
	return highest
}

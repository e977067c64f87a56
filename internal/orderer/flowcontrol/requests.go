package flowcontrol

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// An orderer repeats its request after renewalPeriod. A leader obeys it for requestTimeout.
	renewalPeriod  = MaxInterval + time.Second
	requestTimeout = 2 * renewalPeriod
	// toleranceMargin is how much longer a voter accepts an interval, since the leader may learn of a change later.
	toleranceMargin = 2 * time.Second
)

// step is the level of a block interval or of a slowdown. Zero means none.
type step uint32

// sentRequest is the last request that an orderer sent to one group of recipients.
type sentRequest struct {
	step   step
	sentAt time.Time
}

func (r *sentRequest) isUnexpired(now time.Time) bool {
	return timing.GetRemaining(requestTimeout, r.sentAt, now) > 0
}

// isOutdated reports whether the recipients need a message to learn of current.
func (r *sentRequest) isOutdated(current step, now time.Time) bool {
	if current == 0 {
		return r.step != 0 && r.isUnexpired(now)
	}
	return current != r.step || timing.GetRemaining(renewalPeriod, r.sentAt, now) == 0
}

// request is the state of one orderer's requests.
type request struct {
	step       step
	receivedAt time.Time
	// replaced holds the earlier steps that may still be tolerated, from the highest and oldest to the lowest and newest.
	replaced []replacedStep
}

type replacedStep struct {
	step       step
	replacedAt time.Time
}

func (r *request) setStep(requested step, now time.Time) {
	current := r.getCurrentStep(now)
	r.replaced = slices.DeleteFunc(r.replaced, func(earlier replacedStep) bool {
		return earlier.step <= current || timing.GetRemaining(toleranceMargin, earlier.replacedAt, now) == 0
	})
	r.step, r.receivedAt, r.replaced = requested, now, append(r.replaced, replacedStep{current, now})
}

func (r *request) getCurrentStep(now time.Time) step {
	if timing.GetRemaining(requestTimeout, r.receivedAt, now) == 0 {
		return 0
	}
	return r.step
}

// getRecentStep returns the highest step that was current within toleranceMargin.
func (r *request) getRecentStep(now time.Time) (highest step) {
	if timing.GetRemaining(requestTimeout+toleranceMargin, r.receivedAt, now) > 0 {
		highest = r.step
	}
	for _, earlier := range r.replaced {
		if timing.GetRemaining(toleranceMargin, earlier.replacedAt, now) > 0 {
			return max(highest, earlier.step)
		}
	}
	return highest
}

// requestTable holds the last request of each orderer.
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
	t.byCluster[from.Cluster()][from.Index()].setStep(requested, now)
	t.receivedAt = now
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
		var countByStep [maxIntervalStep + 1]int
		for index := range requests {
			countByStep[getStep(&requests[index], now)]++
		}
		count := 0
		for s := maxIntervalStep; s > highest; s-- {
			if count += countByStep[s]; count >= ordererCount {
				highest = s
			}
		}
	}
	return highest
}

package admission

import (
	"errors"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// A request has 16 values and a bounded rate, since it tells another company about this one's load.
const (
	intervalStep           = 16 * time.Millisecond
	maxIntervalSteps       = uint32(maxSharedInterval / intervalStep)
	intervalRequestPeriod  = 500 * time.Millisecond
	intervalRequestTimeout = 4 * intervalRequestPeriod

	// An announcement is a copy of a request for the voters that do not lead. It is repeated less often, since
	// they are many. Their turnaround allowance covers an interval of fewer than minAnnouncedSteps without one.
	minAnnouncedSteps   = 2
	announcementPeriod  = 4 * time.Second
	announcementTimeout = 10 * time.Second
)

type intervalRequest struct {
	stepCount  uint32
	receivedAt time.Time
}

// intervalRequests holds the last request of each orderer of the members. The
// leader follows the slowest cluster, and believes only f+1 of its orderers.
type intervalRequests struct {
	parameters ledger.Parameters
	// timeout is how long a request counts.
	timeout time.Duration
	// byCluster holds the requests by orderer index.
	byCluster map[ledger.ClusterID][]intervalRequest
	// interval is the result, as of computedAt.
	interval   time.Duration
	computedAt time.Time
}

func newIntervalRequests(parameters ledger.Parameters, timeout time.Duration) *intervalRequests {
	return &intervalRequests{parameters: parameters, timeout: timeout, byCluster: map[ledger.ClusterID][]intervalRequest{}}
}

func (r *intervalRequests) handleRequest(from ledger.NodeID, request *wire.IntervalRequest, now time.Time) error {
	if from.Role() != ledger.RoleOrderer || request.GetStepCount() > maxIntervalSteps {
		return errors.New("interval request exceeds the longest interval, or is not from an orderer")
	}
	if r.byCluster[from.Cluster()] == nil {
		r.byCluster[from.Cluster()] = make([]intervalRequest, r.parameters.OrdererCount())
	}
	r.byCluster[from.Cluster()][from.Index()] = intervalRequest{request.GetStepCount(), now}
	return nil
}

// getInterval returns the longest interval that f+1 orderers of one cluster currently request.
func (r *intervalRequests) getInterval(now time.Time) time.Duration {
	if timing.GetRemaining(intervalRequestPeriod/4, r.computedAt, now) > 0 {
		return r.interval
	}
	r.interval, r.computedAt = 0, now
	stepCounts := make([]uint32, r.parameters.OrdererCount())
	for _, requests := range r.byCluster { // A maximum does not depend on the order.
		for index, request := range requests {
			stepCounts[index] = 0
			if timing.GetRemaining(r.timeout, request.receivedAt, now) > 0 {
				stepCounts[index] = request.stepCount
			}
		}
		slices.Sort(stepCounts)
		r.interval = max(r.interval, time.Duration(stepCounts[len(stepCounts)-1-r.parameters.OrdererFaults])*intervalStep)
	}
	return r.interval
}

package mempool

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

const (
	// A link to another member takes no further requested body while responseWindowBytes of them may be unsent.
	responseWindowBytes = 256 << 10
	// After queuedRequestTimeout the requester may have the body from another source. Otherwise it requests it again.
	queuedRequestTimeout = time.Second
	responsePollPeriod   = 2 * time.Millisecond
)

type queuedRequest struct {
	mempool     *Mempool
	digest      ledger.Hash
	isOverdue   bool
	requestedAt time.Time
}

// responseQueue sends large requested bodies of all collections to one orderer of another member at the rate of its link.
// A link cannot cancel a message, so redundant copies that it queued during congestion would delay all later batches.
type responseQueue struct {
	env        node.Env
	congestion *linkEvents
	requester  ledger.NodeID
	requests   []queuedRequest
	// getProgress tracks the bodies with sentDigests, which the link got at sentAt. It is nil if there are none.
	getProgress node.TransmissionTracker
	sentDigests []ledger.Hash
	sentAt      time.Time
	timer       node.Timer
}

func (m *Mempool) getResponseQueue(requester ledger.NodeID) *responseQueue {
	return getOrCreate(&m.uplinks.responseQueues, requester, func() *responseQueue {
		q := &responseQueue{env: m.env, congestion: m.congestion, requester: requester}
		q.timer = m.env.NewTimer(q.sendResponses)
		return q
	})
}

// addRequests queues the large ones of batches, and returns the others.
func (q *responseQueue) addRequests(m *Mempool, batches []*ledger.Batch, isOverdue bool) (small []*ledger.Batch) {
	for _, batch := range batches {
		request := queuedRequest{m, batch.Digest, isOverdue, q.env.Now()}
		if batch.ByteCount <= maxSharedBodyBytes {
			small = append(small, batch)
		} else if index := slices.IndexFunc(q.requests, func(each queuedRequest) bool { return each.digest == batch.Digest }); index >= 0 {
			q.requests[index] = request
		} else if !slices.Contains(q.sentDigests, batch.Digest) || !q.isWindowFull() {
			q.requests = append(q.requests, request)
		}
	}
	q.sendResponses()
	return small
}

func (q *responseQueue) isWindowFull() (isPending bool) {
	if q.getProgress != nil {
		_, isPending = q.getProgress()
	}
	return isPending
}

func (q *responseQueue) sendResponses() {
	now := q.env.Now()
	q.requests = slices.DeleteFunc(q.requests, func(each queuedRequest) bool {
		return timing.GetRemaining(queuedRequestTimeout, each.requestedAt, now) == 0
	})
	if !q.isWindowFull() {
		q.fillWindow()
	} else if timing.GetRemaining(congestionThreshold, q.sentAt, now) == 0 {
		q.congestion.addEvent(q.requester)
		if len(q.requests) == 0 {
			return
		}
	}
	if q.getProgress != nil {
		node.StartTimer(q.timer, min(max(now.Sub(q.sentAt)/8, responsePollPeriod), congestionThreshold/8))
	}
}

func (q *responseQueue) fillWindow() {
	q.getProgress, q.sentDigests, q.sentAt = nil, nil, q.env.Now()
	for byteCount := 0; len(q.requests) > 0 && (byteCount < responseWindowBytes || !q.isWindowFull()); q.requests = q.requests[1:] {
		m := q.requests[0].mempool
		if batch := m.findUnordered(q.requester, q.requests[0].digest); batch != nil {
			m.sendBodies([][]byte{batch.Encoded}, q.requests[0].isOverdue, q.requester)
			q.sentDigests = append(q.sentDigests, batch.Digest)
			byteCount, q.getProgress = byteCount+batch.ByteCount, m.env.TrackTransmission(m.Collection.ID, q.requester)
		}
	}
}

package exchange

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/requesterror"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// Limits of one sibling's waiting requests. The sibling repeats a dropped request.
const (
	maxQueuedRequests     = 128
	maxQueuedRequestBytes = 16 << 20
)

// A sibling's requests in all collections share one rate of peers.Throttle. An answer is charged these
// amounts in addition to the bytes that it reads, so that a sibling gets about a quarter of a core beyond its rateCredit.
const (
	requestCostBytes = 16 << 10
	keyCostBytes     = 1 << 10
)

func computeLoadCost(keyCount, readBytes int) int { return keyCount*keyCostBytes + readBytes }

// Storage provides the values of the blocks that this shard has stored.
type Storage interface {
	// HasReached reports whether the versions of collection through position are readable. It runs on the event loop.
	HasReached(collection ledger.CollectionID, position uint64) bool
	// LoadValues returns the encoded values that request selects from list, and the size of all that it read. It runs in a job.
	LoadValues(
		request *wire.SliceRequest, vector ledger.Vector, list plan.LoadList, isRequested []bool,
	) (values []byte, readBytes int, err error)
}

// queuedRequest is a request whose load list is not validated yet.
type queuedRequest struct {
	*wire.SliceRequest
	vector ledger.Vector
}

// requestQueue holds one sibling's waiting requests.
type requestQueue struct {
	entries   []queuedRequest
	byteCount int
	hasJob    bool
	// unchargedBytes is the cost of the last answer, until the throttle has charged it.
	unchargedBytes int
	// The credits are separate, so that reads of values that stay on this shard entitle the sibling to no traffic.
	loadCredit, sendCredit rateCredit
}

// HandleRequest queues a request for a block whose values were sent. Those of a later block are pushed in time.
func (e *Exchange) HandleRequest(from ledger.NodeID, request *wire.SliceRequest) {
	sender := e.findSibling(from)
	if sender == nil || request == nil {
		return
	}
	vector, err := e.collection.NewCompleteVector(request.AddedDependencies, request.DependencyPositions)
	if err != nil {
		e.env.ReportMisbehavior(from, err)
		return
	}
	if request.Height <= sender.executedHeight {
		sender.executedHeight = 0 // It has lost blocks in a restart, and needs their values again.
	}
	sender.lag.noteRequest(request.Height, e.env.Now())
	queue := &sender.requests
	isRepetition := func(queued queuedRequest) bool {
		return queued.Height == request.Height && queued.Replanned == request.Replanned &&
			(queued.ProbeNumber == 0) == (request.ProbeNumber == 0)
	}
	if !e.isStored(request) && e.findPushedValues(from, request) == nil || slices.ContainsFunc(queue.entries, isRepetition) ||
		len(queue.entries) >= maxQueuedRequests || queue.byteCount >= maxQueuedRequestBytes {
		return
	}
	// The copy does not retain the frame while the request is queued.
	queue.entries = append(queue.entries, queuedRequest{proto.CloneOf(request), vector})
	queue.byteCount += request.SizeVT()
	e.serveQueue(from, queue)
}

func (e *Exchange) isStored(request *wire.SliceRequest) bool {
	return request.Height <= e.storedHeight && e.storage.HasReached(e.collection.ID, request.Position)
}

func (e *Exchange) findPushedValues(peer ledger.NodeID, request *wire.SliceRequest) *wire.SliceValues {
	for _, pushed := range e.pushed {
		if pushed.shard == peer.Cluster().Shard && pushed.values.Height == request.Height {
			return pushed.values
		}
	}
	return nil
}

// serveQueue charges the last answer, and answers the next request once the sibling's rate allows it.
func (e *Exchange) serveQueue(peer ledger.NodeID, queue *requestQueue) {
	if queue.hasJob || len(queue.entries) == 0 && queue.unchargedBytes == 0 {
		return
	}
	e.throttle.ServeRequest(peer, func() (costBytes int) {
		costBytes, queue.unchargedBytes = queue.unchargedBytes, 0
		if costBytes == 0 {
			e.answerFirstRequest(peer, queue)
		}
		e.serveQueue(peer, queue)
		return costBytes
	})
}

// answerFirstRequest answers for an unstored block from memory, and for a stored one with a job.
func (e *Exchange) answerFirstRequest(peer ledger.NodeID, queue *requestQueue) {
	request := queue.entries[0]
	queue.entries, queue.byteCount = slices.Delete(queue.entries, 0, 1), queue.byteCount-request.SizeVT()
	queue.unchargedBytes = requestCostBytes + len(request.LoadList)
	if request.ProbeNumber != 0 {
		answer := &wire.SliceProbeAnswer{Height: request.Height, ProbeNumber: request.ProbeNumber}
		e.sendMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_SliceProbeAnswer{SliceProbeAnswer: answer}}, peer)
	} else if values := e.findPushedValues(peer, request.SliceRequest); values != nil {
		e.sendValues(values, peer)
		queue.unchargedBytes += len(values.Values)
	} else if e.isStored(request.SliceRequest) {
		e.startLoading(peer, queue, request)
	}
}

func (e *Exchange) startLoading(peer ledger.NodeID, queue *requestQueue, request queuedRequest) {
	var isReached []bool
	for index, dependency := range request.vector.Dependencies {
		isReached = append(isReached, e.storage.HasReached(dependency, request.vector.DependencyPositions[index]))
	}
	isAheadOfStorage := func(key plan.Key) bool {
		index, isDependency := key.Space.GetDependency()
		return isDependency && !isReached[index]
	}
	var answer *wire.SliceValues
	var keyCount, readBytes int
	var invalid, failure error
	queue.hasJob = true
	e.env.RunAsync(func() {
		list, isRequested, err := plan.DecodeLoadList(request.LoadList, len(isReached))
		keyCount, invalid = len(list.Keys), err
		if err == nil && !slices.ContainsFunc(list.Keys, isAheadOfStorage) {
			answer = &wire.SliceValues{Height: request.Height, Replanned: request.Replanned}
			answer.Values, readBytes, failure = e.storage.LoadValues(request.SliceRequest, request.vector, list, isRequested)
		}
	}, func() {
		switch {
		case errors.Is(failure, records.ErrHistoryMissing):
			// The sibling repeats its request until enough executors have answered.
		case failure != nil:
			if requesterror.Handle(e.env, peer, fmt.Errorf("load the values of block %d of %q: %w", request.Height, e.collection.Name, failure)) {
				return
			}
			answer = nil
		case invalid != nil:
			e.env.ReportMisbehavior(peer, invalid)
		case answer != nil:
			e.sendValues(answer, peer)
		}
		queue.hasJob = false
		queue.unchargedBytes += max(
			queue.loadCredit.deductCost(computeLoadCost(keyCount, readBytes)), queue.sendCredit.deductCost(len(answer.GetValues())))
		e.serveQueue(peer, queue)
	})
}

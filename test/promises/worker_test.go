package promises

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/client"
)

const (
	callTimeout = 3 * time.Second
	// maxShortTimeout is near the latency, so that calls end at every stage of their path.
	maxShortTimeout = 30 * time.Millisecond
	// finalTimeout detects a stall after the last fault.
	finalTimeout = 60 * time.Second
	// restrictedPeriod is the number of new requests per one with a restricted credential.
	restrictedPeriod = 8
	burstCount       = 8
	// maxTagBytes keeps a tagged idempotency key within 64 bytes.
	maxTagBytes = 32
)

// worker is a closed-loop client of one flow.
type worker struct {
	generator
	recorder *recorder
	name     string
	flow     flow
	// primary and secondary have one client name and separate connections.
	primary, secondary *session
	// gateway has that credential too, or is secondary.
	gateway    *session
	restricted []*session
	// users act through one profile. purger has the role purger.
	users  []*session
	purger *session
	// resolvesAtOnce is set if a retention could pass an outcome that stays unknown.
	resolvesAtOnce bool
	// foreignCollection is a collection of the company that the flow's cannot read, or "".
	foreignCollection string
	maxPause          time.Duration
	// feedPause is the time between two connections to a feed.
	feedPause time.Duration
	// bulkWriteCount is the number of transactions of maxKeyCount rows that the worker sends before its first step.
	bulkWriteCount int

	requestCount int
	// sent holds the requests of primary's credential that were sent.
	sent            []*request
	unresolved      []attempt
	lastUserRequest *request
}

func (w *worker) runSteps(ctx context.Context) {
	for index := 0; index < w.bulkWriteCount && ctx.Err() == nil; index++ {
		w.submitRequest(w.primary, w.newRequest(w.primary, w.drawBulkOperations()))
	}
	for ctx.Err() == nil {
		switch draw := w.IntN(100); {
		case draw < 10 && len(w.unresolved) > 0:
			index := w.IntN(len(w.unresolved))
			pending := w.unresolved[index]
			w.unresolved = slices.Delete(w.unresolved, index, index+1)
			if a := w.recorder.resolveAttempt(pending, w.drawTimeout()); a.Status == client.StatusNotSent {
				w.trackAttempt(pending)
			} else {
				w.trackAttempt(a)
			}
		case draw < 18 && len(w.sent) > 0:
			w.submitRequest(drawElement(w.Rand, w.primary, w.secondary, w.gateway), w.drawSentRequest())
		case draw < 23 && len(w.sent) > 0:
			w.reuseIdempotencyKey()
		case draw < 28 || draw >= 95:
			w.submitConcurrently()
		case draw < 32:
			w.readAtObservedPosition()
		case draw < 44:
			w.runRandomQuery(w.drawSession())
		case draw < 46:
			w.submitBurst()
		default:
			w.submitNewRequest()
		}
		switch draw := w.IntN(100); {
		case draw < 8:
			w.submitUserRequest()
		case draw < 12:
			w.runRandomQuery(drawElement(w.Rand, w.users...))
		case draw < 14 || draw < 50 && w.flow.collection == purgeFlow.collection:
			w.submitSecretRequest()
		}
		if w.resolvesAtOnce {
			w.resolveAll()
		}
		time.Sleep(time.Duration(w.Int64N(int64(w.maxPause))))
	}
}

func (w *worker) drawSentRequest() *request {
	return drawElement(w.Rand, drawElement(w.Rand, w.sent, w.sent[max(0, len(w.sent)-10):])...)
}

func (w *worker) drawSession() *session {
	if w.drawOneIn(restrictedPeriod) {
		return drawElement(w.Rand, w.restricted...)
	}
	return drawElement(w.Rand, w.primary, w.gateway)
}

func (w *worker) drawTimeout() time.Duration {
	if w.drawOneIn(8) {
		return time.Duration(w.Int64N(int64(maxShortTimeout)))
	}
	return callTimeout
}

func (w *worker) newRequest(s *session, operations []operation) *request {
	w.requestCount++
	// The keys of one credential are not ascending, unlike those of the SDK.
	key := fmt.Sprintf("%04x-%s-%d", w.IntN(1<<16), w.name, w.requestCount)
	r := &request{Credential: s.credential, Collection: w.flow.collection, IdempotencyKey: key, Operations: operations}
	// A tagged key and a generated one need no claim, and any other key usually does.
	switch writtenKeys := r.listWrittenKeys(); {
	case w.requestCount%4 == 0:
		r.HasGeneratedKey = s.gateway == nil
	case w.requestCount%4 == 1 && len(writtenKeys) > 0 && len(writtenKeys[0]) <= maxTagBytes:
		r.IdempotencyKey += "{" + writtenKeys[0] + "}"
	}
	return r
}

func (w *worker) submitRequest(s *session, r *request) attempt {
	a := w.recorder.submitRequest(s, r, w.drawTimeout())
	w.trackAttempt(a)
	return a
}

func (w *worker) trackAttempt(a attempt) {
	if a.Status == client.StatusUnknown && a.Reason != client.ReasonUnauthorized && a.Request.isAuthorized() {
		w.unresolved = append(w.unresolved, a)
	}
	if a.hasReceipt() && a.Request.Collection == w.flow.collection && a.Position > w.lastPositions[""] {
		w.lastPositions = maps.Clone(a.Dependencies)
		w.lastPositions[""] = a.Position
	}
}

func (w *worker) submitNewRequest() {
	s := w.drawSession()
	r := w.newRequest(s, w.drawOperations())
	if w.foreignCollection != "" && w.drawOneIn(50) {
		r.Operations = append(r.Operations, operation{Kind: "get", Key: itemKeys[0], From: w.foreignCollection})
	}
	if a := w.submitRequest(s, r); s.credential == w.primary.credential && a.Status != client.StatusNotSent {
		w.sent = append(w.sent, r)
	}
}

// reuseIdempotencyKey sends other operations under the key of a recent request, which may be unresolved.
func (w *worker) reuseIdempotencyKey() {
	r := w.newRequest(w.primary, []operation{w.drawIncrement(), w.drawIncrement()})
	r.IdempotencyKey = drawElement(w.Rand, w.sent[max(0, len(w.sent)-3):]...).IdempotencyKey
	r.HasGeneratedKey = false
	w.submitRequest(w.primary, r)
}

// submitConcurrently sends one idempotency key over two sets of connections at once, half of the time with different operations.
func (w *worker) submitConcurrently() {
	r := w.newRequest(w.primary, w.drawOperations())
	r.HasGeneratedKey = false
	concurrent := r
	if w.drawOneIn(2) {
		concurrent = new(*r)
		concurrent.Operations = []operation{drawElement(w.Rand, w.drawIncrement(), w.drawCall())}
	}
	other := make(chan attempt)
	go func() { other <- w.recorder.submitRequest(w.gateway, concurrent, callTimeout) }()
	w.submitRequest(w.primary, r)
	w.trackAttempt(<-other)
}

// submitBurst sends several requests at once, so that large and small ones share a submission and its reservations.
func (w *worker) submitBurst() {
	attempts := make([]attempt, burstCount)
	var group sync.WaitGroup
	for index := range attempts {
		operations := w.drawOperations()
		if w.drawOneIn(3) {
			operations = []operation{{Kind: "get", Key: drawElement(w.Rand, blobKeys...)}, w.drawIncrement()}[:1+w.IntN(2)]
		}
		r, timeout := w.newRequest(w.primary, operations), w.drawTimeout()
		group.Go(func() { attempts[index] = w.recorder.submitRequest(w.primary, r, timeout) })
	}
	group.Wait()
	for _, a := range attempts {
		if w.trackAttempt(a); a.Status != client.StatusNotSent {
			w.sent = append(w.sent, a.Request)
		}
	}
}

// readAtObservedPosition writes to a dependency, and passes that position to another Client.
func (w *worker) readAtObservedPosition() {
	source := drawElement(w.Rand, w.sources...)
	if source == "" {
		return
	}
	write := w.newRequest(w.primary, []operation{w.drawIncrement()})
	write.Collection = source
	written := w.recorder.submitRequest(w.primary, write, callTimeout/6)
	if written.unknown != nil {
		w.unresolved = append(w.unresolved, written)
	}
	if written.hasReceipt() && w.secondary.ObservePosition(source, written.Position) == nil {
		read := w.newRequest(w.secondary, []operation{{Kind: "get", Key: write.Operations[0].Key, From: source}})
		read.Minimums = map[string]uint64{source: written.Position}
		w.submitRequest(w.secondary, read)
	}
}

// resolveAll calls Resolve once for each unknown outcome, and keeps those that another call may resolve. The checker reports any that remains.
func (w *worker) resolveAll() {
	var group sync.WaitGroup
	pending, results := w.unresolved, make([]attempt, len(w.unresolved))
	for index := range pending {
		group.Go(func() { results[index] = w.recorder.resolveAttempt(pending[index], finalTimeout) })
	}
	group.Wait()
	w.unresolved = nil
	for index, a := range results {
		if !a.hasReceipt() && a.Reason != client.ReasonHistoryPruned {
			w.unresolved = append(w.unresolved, pending[index])
		}
	}
}

// readAllKeys reads each contended key from its own shard, and then the rows. It returns false if one read has no receipt.
func (w *worker) readAllKeys() bool {
	for _, key := range allKeys {
		if !w.recorder.submitRequest(w.primary, w.newRequest(w.primary, []operation{{Kind: "get", Key: key}}), finalTimeout).hasReceipt() {
			return false
		}
	}
	for keys := range slices.Chunk(w.rowKeys, maxKeyCount) {
		var operations []operation
		for _, key := range keys {
			operations = append(operations, operation{Kind: "get", Key: key})
		}
		if !w.recorder.submitRequest(w.primary, w.newRequest(w.primary, operations), finalTimeout).hasReceipt() {
			return false
		}
	}
	return true
}

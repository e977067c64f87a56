package fetch

import (
	"cmp"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// The limits of what one peer can make a node do.
const (
	// defaultServedBytesPerSecond is that of Config.ServedBytesPerSecond.
	defaultServedBytesPerSecond = 64 << 20
	// maxWaitingBytes bounds the waiting queries. Each counts as its size and queryOverheadBytes.
	maxWaitingBytes    = 2 << 20
	queryOverheadBytes = 1 << 10
	// No response is built while those that await chunk requests have maxHeldBytes.
	maxHeldBytes = 16 << 20
	// A response then makes room after heldResponseTimeout without a chunk request.
	heldResponseTimeout = 10 * time.Second
)

// Responder takes the response to a query, and the work that it took beyond its size, in bytes.
type Responder func(response *wire.Message, extraCostBytes int)

// ServeQuery calls build once the rate of the sender allows it, unless the query has been closed by then.
// The sender's other queries of that priority wait until build has called its argument, which it must do, now or later.
func (f *Fetcher) ServeQuery(from ledger.NodeID, query *wire.Message, priority Priority, build func(Responder)) {
	if query.Fetch == nil {
		return // Version 0.4.0 omits the header before its first connection to this node, and asks again once it is connected.
	}
	served := &servedQuery{
		collection: query.Collection, requestID: query.Fetch.RequestId, chunkCount: int(query.Fetch.ChunkCount),
		byteCount: query.SizeVT() + queryOverheadBytes, priority: priority, build: build,
	}
	f.server.addQuery(from, served)
}

type servedQuery struct {
	collection, requestID uint64
	// chunkCount chunks may be sent without a chunk request.
	chunkCount int
	byteCount  int
	priority   Priority
	// build is nil once it has been called.
	build func(Responder)
}

type heldResponse struct {
	requestID uint64
	// envelope has the collection of the response, and an empty body of its type.
	envelope  *wire.Message
	encoded   []byte
	expiresAt time.Duration
	// remainingChunkCount bounds the chunks that may still be sent, repetitions included.
	remainingChunkCount int
}

// requester is the state of one peer's queries.
type requester struct {
	id ledger.NodeID
	// queries holds those without a response, in order of arrival.
	queries      []*servedQuery
	waitingBytes int
	// nextBuildAt is by priority, and is never while a response is being built.
	nextBuildAt     [priorityCount]time.Duration
	lastCollections [priorityCount]uint64
	responses       []*heldResponse
	heldBytes       int
}

type server struct {
	env            node.Env
	clock          *clock
	bytesPerSecond int
	requesterByID  map[ledger.NodeID]*requester
	// active holds the requesters with a query.
	active []*requester
	timer  node.Timer
}

func newServer(env node.Env, clock *clock, bytesPerSecond int) *server {
	s := &server{env: env, clock: clock, bytesPerSecond: cmp.Or(bytesPerSecond, defaultServedBytesPerSecond), requesterByID: map[ledger.NodeID]*requester{}}
	s.timer = env.NewTimer(s.serveRequesters)
	return s
}

func (s *server) getRequester(id ledger.NodeID) *requester {
	if s.requesterByID[id] == nil {
		s.requesterByID[id] = &requester{id: id}
	}
	return s.requesterByID[id]
}

func (r *requester) findResponse(requestID uint64) *heldResponse {
	for _, response := range r.responses {
		if response.requestID == requestID {
			return response
		}
	}
	return nil
}

func (r *requester) removeQueries(shouldRemove func(*servedQuery) bool) {
	r.queries = slices.DeleteFunc(r.queries, func(q *servedQuery) bool {
		isRemoved := shouldRemove(q)
		if isRemoved {
			r.waitingBytes -= q.byteCount
		}
		return isRemoved
	})
}

func (r *requester) removeResponses(shouldRemove func(*heldResponse) bool) {
	r.responses = slices.DeleteFunc(r.responses, func(response *heldResponse) bool {
		isRemoved := shouldRemove(response)
		if isRemoved {
			r.heldBytes -= len(response.encoded)
		}
		return isRemoved
	})
}

func (s *server) addQuery(from ledger.NodeID, q *servedQuery) {
	r := s.getRequester(from)
	// The first chunks of a repeated query may be in transit, so the requester decides which ones it lacks.
	if response := r.findResponse(q.requestID); response != nil {
		s.sendSize(r, response)
		return
	}
	if slices.ContainsFunc(r.queries, func(other *servedQuery) bool { return other.requestID == q.requestID }) {
		return
	}
	if r.waitingBytes >= maxWaitingBytes {
		s.refuseRequest(from, q.collection, q.requestID)
		return
	}
	r.queries, r.waitingBytes = append(r.queries, q), r.waitingBytes+q.byteCount
	if !slices.Contains(s.active, r) {
		s.active = append(s.active, r)
	}
	s.timer.Reset(0)
}

func (s *server) refuseRequest(to ledger.NodeID, collection, requestID uint64) {
	sendControl(s.env, ledger.CollectionID(collection), &wire.FetchControl{Action: wire.FetchAction_FETCH_ACTION_REFUSE, Id: requestID}, to)
}

// serveRequesters builds at most one response for each requester and priority, so that other events run in between.
func (s *server) serveRequesters() {
	now := s.clock.getElapsed()
	for _, r := range slices.Clone(s.active) {
		r.removeResponses(func(response *heldResponse) bool { return r.heldBytes >= maxHeldBytes && response.expiresAt <= now })
		for priority := range priorityCount {
			if q := r.findNextQuery(priority); q != nil && r.nextBuildAt[priority] <= now {
				s.buildResponse(r, q)
			}
		}
	}
	s.scheduleTimer()
}

// findNextQuery lets the collections take turns, in the cyclic order of their IDs.
func (r *requester) findNextQuery(priority Priority) (next *servedQuery) {
	if r.heldBytes >= maxHeldBytes {
		return nil
	}
	getDistance := func(q *servedQuery) uint64 { return q.collection - r.lastCollections[priority] - 1 }
	for _, q := range r.queries {
		if q.priority == priority && q.build != nil && (next == nil || getDistance(q) < getDistance(next)) {
			next = q
		}
	}
	return next
}

func (s *server) scheduleTimer() {
	deadline := never
	s.active = slices.DeleteFunc(s.active, func(r *requester) bool { return len(r.queries) == 0 })
	for _, r := range s.active {
		for _, response := range r.responses {
			if r.heldBytes >= maxHeldBytes {
				deadline = min(deadline, response.expiresAt)
			}
		}
		for priority := range priorityCount {
			if r.findNextQuery(priority) != nil {
				deadline = min(deadline, r.nextBuildAt[priority])
			}
		}
	}
	if deadline == never {
		s.timer.Stop()
	} else {
		s.timer.Reset(max(deadline-s.clock.getElapsed(), 0))
	}
}

func (s *server) buildResponse(r *requester, q *servedQuery) {
	build := q.build
	q.build, r.nextBuildAt[q.priority], r.lastCollections[q.priority] = nil, never, q.collection
	build(func(response *wire.Message, extraCostBytes int) {
		costBytes := q.byteCount + response.SizeVT() + extraCostBytes
		r.nextBuildAt[q.priority] = s.clock.getElapsed() + time.Duration(costBytes)*time.Second/time.Duration(s.bytesPerSecond)
		if slices.Contains(r.queries, q) {
			s.sendResponse(r, q, response)
		}
		r.removeQueries(func(other *servedQuery) bool { return other == q })
		s.scheduleTimer()
	})
}

func (s *server) sendResponse(r *requester, q *servedQuery, message *wire.Message) {
	message.Collection = q.collection
	if interceptor, isSimulated := s.env.(node.ResponseInterceptor); isSimulated && message.SizeVT() > ChunkBytes {
		if message = interceptor.InterceptResponse(message, r.id); message == nil {
			return
		}
	}
	if message.SizeVT() <= ChunkBytes {
		message.Fetch = &wire.FetchHeader{Part: wire.FetchPart_FETCH_PART_RESPONSE, RequestId: q.requestID}
		s.env.Send(message, r.id)
		return
	}
	response := &heldResponse{requestID: q.requestID, envelope: buildEnvelope(message), encoded: wire.Encode(message)}
	chunkCount := countChunks(len(response.encoded))
	response.remainingChunkCount, response.expiresAt = 2*chunkCount, s.clock.getElapsed()+heldResponseTimeout
	r.responses, r.heldBytes = append(r.responses, response), r.heldBytes+len(response.encoded)
	s.sendSize(r, response)
	for index := range min(q.chunkCount, chunkCount) {
		s.sendChunk(r, response, index)
	}
}

// buildEnvelope keeps the type of the body, by which a link queues and counts a message.
func buildEnvelope(response *wire.Message) *wire.Message {
	envelope, reflected := &wire.Message{Collection: response.Collection, Epoch: response.Epoch}, response.ProtoReflect()
	if body := reflected.WhichOneof(reflected.Descriptor().Oneofs().ByName("body")); body != nil && body.Message() != nil {
		envelope.ProtoReflect().Mutable(body)
	}
	return envelope
}

// sendSize precedes the chunks. The time between the two tells the requester the rate of the link.
func (s *server) sendSize(r *requester, response *heldResponse) {
	s.sendPart(r, response, &wire.FetchHeader{Part: wire.FetchPart_FETCH_PART_SIZE})
}

func (s *server) sendChunk(r *requester, response *heldResponse, index int) {
	response.remainingChunkCount--
	data := response.encoded[index*ChunkBytes : min((index+1)*ChunkBytes, len(response.encoded))]
	s.sendPart(r, response, &wire.FetchHeader{Part: wire.FetchPart_FETCH_PART_CHUNK, ChunkIndex: uint32(index), Data: data})
}

func (s *server) sendPart(r *requester, response *heldResponse, header *wire.FetchHeader) {
	header.RequestId, header.ByteCount = response.requestID, uint32(len(response.encoded))
	envelope := response.envelope
	s.env.Send(&wire.Message{Collection: envelope.Collection, Epoch: envelope.Epoch, Fetch: header, Body: envelope.Body}, r.id)
}

func (s *server) handleChunkRequest(from ledger.NodeID, message *wire.Message) {
	r, control := s.getRequester(from), message.GetFetchControl()
	response := r.findResponse(control.Id)
	if response == nil || len(control.ChunkIndexes) > response.remainingChunkCount {
		s.closeRequest(from, control.Id)
		s.refuseRequest(from, message.Collection, control.Id)
		return
	}
	for _, index := range control.ChunkIndexes {
		if int(index) < countChunks(len(response.encoded)) {
			response.expiresAt = s.clock.getElapsed() + heldResponseTimeout
			s.sendChunk(r, response, int(index))
		}
	}
}

func (s *server) closeRequest(from ledger.NodeID, requestID uint64) {
	r := s.getRequester(from)
	r.removeQueries(func(q *servedQuery) bool { return q.requestID == requestID })
	r.removeResponses(func(response *heldResponse) bool { return response.requestID == requestID })
	s.scheduleTimer()
}

// discardRequests keeps the times of the next builds, so that a reconnection does not raise the peer's rate.
func (s *server) discardRequests(id ledger.NodeID) {
	if r := s.requesterByID[id]; r != nil {
		*r = requester{id: id, nextBuildAt: r.nextBuildAt}
		s.scheduleTimer()
	}
}

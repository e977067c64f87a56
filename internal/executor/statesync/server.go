package statesync

import (
	"errors"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// The budget for serving all peers in all collections. While one executor of three recovers, every
// receipt needs both others, so any delay at the server is a delay for clients.
const (
	// The rates count the bytes that are read, and recordCostBytes for each block record. The minimum is
	// several times the rate at which an executor at its limit writes records, so a transfer catches up.
	minServedBytesPerSecond, maxServedBytesPerSecond = 32 << 20, 64 << 20
	recordCostBytes                                  = 2 << 10
	// minAnswerCostBytes bounds the rate of requests that read little or nothing.
	minAnswerCostBytes = 32 << 10
	// Within those rates, the server pauses for pauseFactor times as long as its last job took. That
	// includes the job's wait for a processor, so the server slows down when the node is busy.
	pauseFactor = 3
	// maxQueuedRequests is for one peer and collection. The peer repeats a dropped request.
	maxQueuedRequests = 2 * maxOpenParts
)

// errUnfinished makes the server call an answerFunc again, in its queue's next turn.
var errUnfinished = errors.New("the answer needs another step")

// answerFunc runs off the event loop. It returns a nil answer if the requested data is not stored.
type answerFunc func() (answer *wire.ExecutorMessage, costBytes int, err error)

// requestQueue holds one peer's requests in one collection.
type requestQueue struct {
	scope
	peer     ledger.NodeID
	requests []answerFunc
	// slowChunk belongs to the job.
	slowChunk slowChunk
}

// server answers one request at a time, from each nonempty queue in turn.
type server struct {
	env node.Env
	// turns holds the nonempty queues.
	turns       []*requestQueue
	isAnswering bool
	pause       node.Timer
	// lastTruncated belongs to the job. It saves reading a large record again for each of its pages.
	lastTruncated cachedRecord
}

type cachedRecord struct {
	collection, height uint64
	encoded            []byte
}

func newServer(env node.Env) *server {
	s := &server{env: env}
	s.pause = env.NewTimer(s.answerNext)
	return s
}

// addRequest copies the request's fields, so that a queue does not retain a frame whose size the peer chose.
func (s *server) addRequest(queue *requestQueue, message *wire.ExecutorMessage) {
	var answer answerFunc
	if r := message.GetRecordRequest(); r != nil {
		request := &wire.RecordRequest{Height: r.Height, Offset: r.Offset, LowestHeight: r.LowestHeight}
		storeCost := queue.measureStoreCost()
		answer = func() (*wire.ExecutorMessage, int, error) { return queue.loadRecordPage(request, storeCost) }
	} else if r := message.GetPartRequest(); r.GetTablePage() > 0 {
		part, page := r.Part, r.TablePage
		answer = func() (*wire.ExecutorMessage, int, error) { return queue.loadTablePage(part, page) }
	} else if r != nil {
		height, part := r.Height, r.Part
		answer = func() (*wire.ExecutorMessage, int, error) { return queue.loadStatePart(height, part) }
	}
	if answer == nil || len(queue.requests) >= maxQueuedRequests {
		return
	}
	if len(queue.requests) == 0 {
		s.turns = append(s.turns, queue)
	}
	queue.requests = append(queue.requests, answer)
	s.answerNext()
}

func (s *server) answerNext() {
	if s.isAnswering || s.pause.IsRunning() || len(s.turns) == 0 {
		return
	}
	queue := s.turns[0]
	buildAnswer := queue.requests[0]
	s.isAnswering = true
	var answer *wire.ExecutorMessage
	var costBytes int
	var answerError error
	start := s.env.Now()
	queue.runJob(func() error {
		answer, costBytes, answerError = buildAnswer()
		if errors.Is(answerError, errUnfinished) || errors.Is(answerError, records.ErrChunkChanged) {
			return nil
		}
		return answerError
	}, func() {
		if errors.Is(answerError, records.ErrChunkChanged) {
			// Stopping would let one peer's request stop every executor of the cluster.
			s.env.Logger().Error("cannot serve a snapshot", "collection", queue.collection.Name, "cause", answerError)
		}
		if !errors.Is(answerError, errUnfinished) {
			queue.requests = queue.requests[1:]
		}
		s.turns = s.turns[1:]
		if len(queue.requests) > 0 {
			s.turns = append(s.turns, queue)
		}
		if answer != nil {
			queue.sendMessage(answer, queue.peer)
		}
		s.isAnswering = false
		s.pause.Reset(computePause(max(costBytes, answer.SizeVT(), minAnswerCostBytes), s.env.Now().Sub(start)))
	})
}

// computePause returns the pause after a job that took elapsed, which a jump of the clock can make arbitrary.
func computePause(costBytes int, elapsed time.Duration) time.Duration {
	minInterval := time.Duration(costBytes) * time.Second / maxServedBytesPerSecond
	maxInterval := time.Duration(costBytes) * time.Second / minServedBytesPerSecond
	elapsed = min(max(elapsed, 0), maxInterval)
	return min(max((1+pauseFactor)*elapsed, minInterval), maxInterval) - elapsed
}

func (q *requestQueue) loadRecordPage(request *wire.RecordRequest, storeCost uint64) (_ *wire.ExecutorMessage, costBytes int, _ error) {
	page := &wire.RecordPage{Request: request, StoreCost: storeCost}
	offset, remainingBytes := request.Offset, uint64(pageBytes)
	for height := request.Height; height >= max(request.LowestHeight, 1) && remainingBytes > 0; height-- {
		record, readBytes, err := q.loadRecord(height)
		costBytes += recordCostBytes + readBytes
		isMissing := offset >= uint64(len(record))
		if err != nil || isMissing && len(page.Fragments) == 0 {
			return nil, costBytes, err
		}
		if isMissing {
			break // Another peer may have this record, and lack the ones in the page.
		}
		end := min(offset+remainingBytes, uint64(len(record)))
		page.Fragments, page.Truncated = append(page.Fragments, record[offset:end]), end < uint64(len(record))
		if page.Truncated {
			q.server.lastTruncated = cachedRecord{q.getID(), height, record}
		}
		offset, remainingBytes = 0, remainingBytes-(end-offset)
	}
	return &wire.ExecutorMessage{Body: &wire.ExecutorMessage_RecordPage{RecordPage: page}}, costBytes, nil
}

func (q *requestQueue) loadRecord(height uint64) (encoded []byte, readBytes int, err error) {
	cached := q.server.lastTruncated
	if cached.collection == q.getID() && cached.height == height {
		q.server.lastTruncated = cachedRecord{}
		return cached.encoded, 0, nil
	}
	encoded, found, err := q.store.GetBlock(q.getID(), height)
	if !found && (err == nil || errors.Is(err, records.ErrHistoryMissing)) {
		encoded, err = q.store.GetSalvagedBlock(q.getID(), height)
	}
	if errors.Is(err, records.ErrSalvageUnscanned) {
		return nil, 0, errUnfinished
	}
	return encoded, len(encoded), err
}

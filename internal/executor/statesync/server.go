package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/requesterror"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// The budget for serving all peers in all collections. While one executor of three recovers, every
// receipt needs both others, so any delay at the server is a delay for clients.
const (
	// The rates count the bytes that are read, and recordCostBytes for each block record. The minimum is
	// several times the rate at which an executor at its limit writes records, so a transfer catches up.
	minServedBytesPerSecond, maxServedBytesPerSecond = 64 << 20, 256 << 20
	recordCostBytes                                  = 2 << 10
	// minAnswerCostBytes bounds the rate of requests that read little or nothing.
	minAnswerCostBytes = 32 << 10
	// Within those rates, the server pauses for pauseFactor times as long as its last job took. That
	// includes the job's wait for a processor, so the server slows down when the node is busy.
	pauseFactor = 3
)

// errUnfinished makes the server call an answerFunc again, after the other jobs.
var errUnfinished = errors.New("the answer needs another step")

// answerFunc runs off the event loop. It returns a nil answer if the requested data is not stored.
type answerFunc func() (answer *wire.ExecutorMessage, costBytes int, err error)

// peerReader reads the answers to one peer in one collection.
type peerReader struct {
	scope
	replica *Replica
	peer    ledger.NodeID
	// slowChunk belongs to the job. A peer has only one request for a part among the jobs.
	slowChunk slowChunk
}

type answerJob struct {
	reader      *peerReader
	buildAnswer answerFunc
	sendAnswer  func(*wire.ExecutorMessage)
}

// server runs one step of one answer at a time. The fetcher queues the requests, and passes on two of each peer.
type server struct {
	env         node.Env
	jobs        []answerJob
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

func (s *server) addRequest(reader *peerReader, message *wire.Message) {
	job, priority := answerJob{reader: reader}, fetch.PriorityCatchUp
	if r := message.GetExecutor().GetRecordRequest(); r != nil {
		request, storeCost := &wire.RecordRequest{Height: r.Height, Offset: r.Offset, LowestHeight: r.LowestHeight}, reader.measureStoreCost()
		job.buildAnswer = func() (*wire.ExecutorMessage, int, error) { return reader.loadRecordPage(request, storeCost) }
	} else if r := message.GetExecutor().GetRecentBlocksRequest(); r != nil {
		firstHeight, blockCount, storedHeight := r.FirstHeight, int(r.BlockCount), reader.replica.storedHeight
		job.buildAnswer = func() (*wire.ExecutorMessage, int, error) {
			return reader.loadRecentBlocks(firstHeight, blockCount, storedHeight)
		}
	} else if r := message.GetExecutor().GetStepListRequest(); r != nil {
		height, lowestHeight, storedHeight := r.Height, r.LowestHeight, reader.replica.storedHeight
		job.buildAnswer = func() (*wire.ExecutorMessage, int, error) {
			return reader.loadStepList(height, lowestHeight, storedHeight)
		}
	} else {
		// The chunk of a snapshot can take many steps, for which block records must not wait.
		priority = fetch.PriorityHistory
		r := message.GetExecutor().GetPartRequest()
		height, part, page := r.Height, r.Part, r.TablePage
		job.buildAnswer = func() (*wire.ExecutorMessage, int, error) {
			if page > 0 {
				return reader.loadTablePage(height, part, page)
			}
			return reader.loadStatePart(height, part)
		}
	}
	reader.fetcher.ServeQuery(reader.peer, message, priority, func(respond fetch.Responder) {
		job.sendAnswer = func(answer *wire.ExecutorMessage) {
			respond(wrapMessage(cmp.Or(answer, &wire.ExecutorMessage{})), 0)
		}
		s.jobs = append(s.jobs, job)
		s.answerNext()
	})
}

func (s *server) answerNext() {
	if s.isAnswering || s.pause.IsRunning() || len(s.jobs) == 0 {
		return
	}
	job := s.jobs[0]
	s.isAnswering = true
	var answer *wire.ExecutorMessage
	var costBytes int
	var answerError error
	start := s.env.Now()
	s.env.RunAsync(func() { answer, costBytes, answerError = job.buildAnswer() }, func() {
		if answerError != nil && !errors.Is(answerError, errUnfinished) &&
			requesterror.Handle(s.env, job.reader.peer, fmt.Errorf("serve the state of collection %q: %w", job.reader.collection.Name, answerError)) {
			return
		}
		if s.jobs = s.jobs[1:]; errors.Is(answerError, errUnfinished) {
			s.jobs = append(s.jobs, job)
		} else {
			job.sendAnswer(answer)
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

func (p *peerReader) loadRecordPage(request *wire.RecordRequest, storeCost uint64) (_ *wire.ExecutorMessage, costBytes int, _ error) {
	base := p.getBase()
	page := &wire.RecordPage{Request: request, StoreCost: storeCost, Pruned: base != nil && request.Height <= base.Height}
	offset, remainingBytes := request.Offset, uint64(pageBytes)
	if request.Height > request.LowestHeight {
		p.store.StartReadingEarlierBlocks(p.getID(), request.Height, pageBytes)
	}
	// A page ends at the base, although the store may still have earlier records: the requester infers the base from that end.
	for height := request.Height; height >= max(request.LowestHeight, base.GetHeight()+1) && remainingBytes > 0; height-- {
		record, readBytes, err := p.loadRecord(height)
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
			p.server.lastTruncated = cachedRecord{p.getID(), height, record}
		}
		offset, remainingBytes = 0, remainingBytes-(end-offset)
	}
	return &wire.ExecutorMessage{Body: &wire.ExecutorMessage_RecordPage{RecordPage: page}}, costBytes, nil
}

func (p *peerReader) loadRecord(height uint64) (encoded []byte, readBytes int, err error) {
	cached := p.server.lastTruncated
	if cached.collection == p.getID() && cached.height == height {
		p.server.lastTruncated = cachedRecord{}
		return cached.encoded, 0, nil
	}
	encoded, found, err := p.store.GetBlock(p.getID(), height)
	if !found && (err == nil || errors.Is(err, records.ErrHistoryMissing)) {
		encoded, err = p.store.GetSalvagedBlock(p.getID(), height)
	}
	if errors.Is(err, records.ErrSalvageUnscanned) {
		return nil, 0, errUnfinished
	}
	return encoded, len(encoded), err
}

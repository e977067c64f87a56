package fetch

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// The least times without progress after which another source is asked. A spurious timeout costs only the chunks of one query.
	minLiveTimeout   = 25 * time.Millisecond
	minLocalTimeout  = 50 * time.Millisecond
	minRemoteTimeout = 200 * time.Millisecond
	// maxTimeout bounds the wait for one chunk, so it is also a minimum rate.
	maxTimeout = 4 * time.Second
)

type chunk struct {
	requestedAt time.Duration
	// data is nil until the chunk has arrived.
	data []byte
}

// attempt is a request at one peer.
type attempt struct {
	transfer  *Transfer
	peer      *peer
	requestID uint64
	query     *wire.Message

	// An attempt that is not promoted gets no further chunk than those of its query, which measure its rate.
	isPromoted bool
	// A stalled attempt has timed out. It takes no room in the windows, and resumes if a part arrives.
	isStalled  bool
	stallCount int
	// progressedAt is the start of the current wait for a part, and respondedAt the time of the last part or else startedAt.
	startedAt, progressedAt, respondedAt time.Duration

	// byteCount is zero until the peer has stated the size of its response.
	byteCount, expectedBytes int
	// chunks holds those that were requested, which are the first ones of the response.
	chunks        []chunk
	receivedCount int
	// transmissionTime is what the received chunks have taken, without round trips.
	transmissionTime time.Duration
}

func (t *Transfer) startAttempt(p *peer, chunkCount int, now time.Duration) *attempt {
	f := t.fetcher
	a := &attempt{transfer: t, peer: p, requestID: f.drawRequestID(), query: t.request.BuildQuery(p.id)}
	a.startedAt, a.progressedAt, a.respondedAt = now, now, now
	a.query.Collection = uint64(t.request.Collection)
	a.query.Fetch = &wire.FetchHeader{Part: wire.FetchPart_FETCH_PART_QUERY, RequestId: a.requestID, ChunkCount: uint32(chunkCount)}
	a.updateWindows(func() { a.chunks = slices.Repeat([]chunk{{requestedAt: now}}, chunkCount) })
	t.attempts, p.attempts = append(t.attempts, a), append(p.attempts, a)
	f.env.Send(a.query, p.id)
	return a
}

func (a *attempt) isRunning() bool { return a.isPromoted && !a.isStalled }

func (a *attempt) countPendingChunks() int {
	if a.isStalled {
		return 0
	}
	return len(a.chunks) - a.receivedCount
}

func (a *attempt) countUnrequestedChunks() int {
	if a.isStalled || !a.isPromoted && a.byteCount > 0 {
		return 0
	}
	return max(countChunks(cmp.Or(a.byteCount, a.expectedBytes))-len(a.chunks), 0)
}

// updateWindows applies a change of countPendingChunks to the windows.
func (a *attempt) updateWindows(change func()) {
	previousCount := a.countPendingChunks()
	change()
	a.peer.addPendingChunks(a.countPendingChunks() - previousCount)
}

func (a *attempt) sendControl(action wire.FetchAction, chunkIndexes []uint32) {
	control := &wire.FetchControl{Action: action, Id: a.requestID, ChunkIndexes: chunkIndexes}
	sendControl(a.transfer.fetcher.env, a.transfer.request.Collection, control, a.peer.id)
}

// requestChunks fills the room in the windows. It waits for room for a quarter of the pending chunks, which saves messages.
func (a *attempt) requestChunks(now time.Duration) {
	remainingCount := countChunks(a.byteCount) - len(a.chunks)
	count := min(remainingCount, a.peer.countFreeChunks(now))
	if count <= 0 || count < min(remainingCount, a.countPendingChunks()/4) {
		return
	}
	if a.countPendingChunks() == 0 {
		a.progressedAt = now
	}
	var indexes []uint32
	a.updateWindows(func() {
		for range count {
			indexes, a.chunks = append(indexes, uint32(len(a.chunks))), append(a.chunks, chunk{requestedAt: now})
		}
	})
	a.sendControl(wire.FetchAction_FETCH_ACTION_SEND_CHUNKS, indexes)
}

func (t *Transfer) getMinTimeout(p *peer) time.Duration {
	switch {
	case p.id.Cluster().Company != t.fetcher.config.Self.Cluster().Company:
		return minRemoteTimeout
	case t.request.Priority == PriorityLive:
		return minLiveTimeout
	default:
		return minLocalTimeout
	}
}

// getWaitStart returns the start of the timeout. The next part may be queued behind a window of the
// peer's other responses, so those postpone it, but by no more than two windows take.
func (a *attempt) getWaitStart() time.Duration {
	return min(max(a.progressedAt, a.peer.respondedAt), a.progressedAt+2*windowPeriod)
}

// getDeadline returns the time at which the attempt stalls.
func (a *attempt) getDeadline() time.Duration {
	t := a.transfer
	if a.countPendingChunks() == 0 {
		return never
	}
	timeout := timing.ComputeBackoff(max(t.getMinTimeout(a.peer), 3*a.peer.recentWait, 3*t.fetcher.getCongestionDelay(a.peer)), maxTimeout, t.countBackoffs())
	return a.getWaitStart() + timeout
}

func (a *attempt) markStalled(now time.Duration) {
	a.updateWindows(func() { a.isStalled = true })
	a.peer.chargeTime(now-a.progressedAt, now)
	a.stallCount++
	if a.byteCount > 0 {
		a.repeatRequest()
	}
}

// resume is for a stalled attempt whose peer is asked again.
func (a *attempt) resume(now time.Duration) {
	a.updateWindows(func() { a.isStalled = false })
	a.progressedAt = now
	a.repeatRequest()
}

// repeatRequest asks again for the chunks that a later one has overtaken. The others may still be in transit,
// so it asks only for the last of those, whose arrival shows which ones are lost.
func (a *attempt) repeatRequest() {
	if a.byteCount == 0 {
		a.transfer.fetcher.env.Send(a.query, a.peer.id)
		return
	}
	var indexes []uint32
	isOvertaken := false
	for index, each := range slices.Backward(a.chunks) {
		if each.data != nil {
			isOvertaken = true
		} else if isOvertaken || indexes == nil {
			indexes = append(indexes, uint32(index))
		}
	}
	slices.Reverse(indexes)
	a.sendControl(wire.FetchAction_FETCH_ACTION_SEND_CHUNKS, indexes)
}

func (a *attempt) noteProgress(now time.Duration) {
	p := a.peer
	p.respondedAt, p.recentWait = now, max(now-a.progressedAt, p.recentWait*7/8)
	p.noteRoundTrip(now - a.startedAt)
	p.delayForgottenAt = max(p.delayForgottenAt, now+delayMemoryFactor*min(now-a.progressedAt-p.link.roundTrip, maxTimeout))
	a.progressedAt, a.respondedAt = now, now
	a.updateWindows(func() { a.isStalled = false })
}

func (a *attempt) handlePart(message *wire.Message) {
	switch header := message.Fetch; header.Part {
	case wire.FetchPart_FETCH_PART_RESPONSE:
		a.handleWholeResponse(message)
	case wire.FetchPart_FETCH_PART_SIZE, wire.FetchPart_FETCH_PART_CHUNK:
		if err := a.setByteCount(int(header.ByteCount)); err != nil {
			a.finish(err)
		} else if header.Part == wire.FetchPart_FETCH_PART_CHUNK {
			a.handleChunk(int(header.ChunkIndex), header.Data)
		}
	default:
		a.finish(fmt.Errorf("unknown fetch part %d", header.Part))
	}
}

func (a *attempt) handleWholeResponse(response *wire.Message) {
	now := a.transfer.fetcher.clock.getElapsed()
	a.noteProgress(now)
	a.peer.growWindows(now)
	a.deliverResponse(response)
}

// setByteCount also runs for each chunk, since the part with only the size may be lost.
func (a *attempt) setByteCount(byteCount int) error {
	switch maxBytes := a.transfer.request.MaxBytes; {
	case byteCount <= ChunkBytes || byteCount > maxBytes:
		return fmt.Errorf("chunked response of %d bytes is outside %d..%d", byteCount, ChunkBytes+1, maxBytes)
	case a.byteCount == 0 && a.peer.countIncompleteBytes() >= maxIncompleteBytes:
		return ErrUnavailable
	case a.byteCount == 0:
		a.byteCount = byteCount
		a.updateWindows(func() { a.chunks = a.chunks[:min(len(a.chunks), countChunks(byteCount))] })
		a.noteProgress(a.transfer.fetcher.clock.getElapsed())
	case a.byteCount != byteCount:
		return fmt.Errorf("response changed its size from %d to %d bytes", a.byteCount, byteCount)
	}
	return nil
}

func (a *attempt) handleChunk(index int, data []byte) {
	if index >= len(a.chunks) || len(data) != min(ChunkBytes, a.byteCount-index*ChunkBytes) {
		a.finish(fmt.Errorf("chunk %d of %d bytes was not requested", index, len(data)))
		return
	}
	if a.chunks[index].data != nil {
		return
	}
	f, p, wasStalled := a.transfer.fetcher, a.peer, a.isStalled
	now := f.clock.getElapsed()
	a.transmissionTime += max(now-max(a.progressedAt, a.chunks[index].requestedAt+p.roundTrip), 0)
	a.noteProgress(now)
	// The copy keeps the chunk from retaining a frame whose size the peer chose.
	a.updateWindows(func() { a.chunks[index].data, a.receivedCount = bytes.Clone(data), a.receivedCount+1 })
	p.growWindows(now)
	p.chunkTime, p.chunkTimeExpiresAt = a.transmissionTime/time.Duration(a.receivedCount), now+chunkTimeLifetime
	switch {
	case a.receivedCount == countChunks(a.byteCount):
		a.assembleResponse()
	case wasStalled && index == len(a.chunks)-1 && a.countPendingChunks() > 0:
		a.repeatRequest()
	}
}

func (a *attempt) assembleResponse() {
	encoded := make([]byte, 0, a.byteCount)
	for _, each := range a.chunks {
		encoded = append(encoded, each.data...)
	}
	if response, err := ledger.DecodeMessage(a.peer.id.Role(), a.peer.id.Role(), encoded); err != nil {
		a.finish(fmt.Errorf("chunked response: %w", err))
	} else {
		a.deliverResponse(response)
	}
}

// deliverResponse removes the attempt first, since the caller may cancel the transfer or start others.
func (a *attempt) deliverResponse(response *wire.Message) {
	t := a.transfer
	a.finish(nil)
	switch err := t.request.HandleResponse(a.peer.id, response); {
	case err == nil:
		p := a.peer
		p.responseBytes = a.byteCount
		p.link.usefulAvoidedUntil = max(p.link.usefulAvoidedUntil, a.respondedAt+min(scoreFactor*(a.respondedAt-a.startedAt), maxScore))
		t.chargeClaimants(a)
		t.Cancel()
	case !errors.Is(err, ErrUnavailable):
		t.fetcher.RejectPeer(a.peer.id, err)
	}
}

// finish removes the attempt and charges its time to the peer. It reports any cause but nil and ErrUnavailable.
func (a *attempt) finish(cause error) {
	t, p := a.transfer, a.peer
	now := t.fetcher.clock.getElapsed()
	if isPaused := !a.isStalled && a.countPendingChunks() == 0; isPaused {
		p.chargeTime(a.progressedAt-a.startedAt, now)
	} else {
		p.chargeTime(now-a.startedAt, now)
	}
	a.updateWindows(func() { a.isStalled = true })
	isSame := func(other *attempt) bool { return other == a }
	t.attempts, p.attempts = slices.DeleteFunc(t.attempts, isSame), slices.DeleteFunc(p.attempts, isSame)
	if cause != nil || a.byteCount > 0 {
		a.sendControl(wire.FetchAction_FETCH_ACTION_CLOSE, nil)
	}
	if cause != nil && !errors.Is(cause, ErrUnavailable) {
		t.fetcher.RejectPeer(p.id, cause)
	}
	t.fetcher.scheduleAdvance(0)
}

package statesync

import (
	"errors"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

const (
	// chunkListPart is the PartRequest part of the chunk list.
	chunkListPart = 0
	// genesisHeight is the PartRequest height of the genesis.
	genesisHeight = 0
	// maxOpenParts bounds the parts that are requested from one peer or being stored.
	maxOpenParts = 8
)

// chunkReceiver verifies and stores chunks. Its AddChunk runs in concurrent jobs.
type chunkReceiver interface {
	ListMissingChunks() []int
	AddChunk(index int, chunk []byte) error
}

// partTransfer copies the chunk list and then the chunks of a genesis or a snapshot. Each connected
// peer has its own window of requests, so a slow one supplies fewer chunks and delays no others.
type partTransfer struct {
	scope
	source *source
	height uint64
	// openReceiver verifies the chunk list in a job. receiver is its result.
	openReceiver func(records.ChunkList) (chunkReceiver, error)
	receiver     chunkReceiver
	done         func(isComplete bool)
	// Each missing part is unrequested, requested or being stored.
	unrequested []uint32
	requested   []partRequest
	// openCounts holds, by peer, the parts that are requested or being stored. It has no zero entry.
	openCounts map[ledger.NodeID]int
	// hasFailedPart restricts the requests to the source's current peer.
	hasFailedPart bool
	// slowPeer is the peer that the current one replaced for being slow, or 0.
	slowPeer ledger.NodeID
	// waitStartedAt is when the current peer was selected or last answered.
	waitStartedAt time.Time
	// attemptCount counts the calls of repeatRequests since the last valid part.
	attemptCount, maxAttemptCount int
}

type partRequest struct {
	part uint32
	peer ledger.NodeID
}

// fetchParts calls done once no job of the transfer runs. It gives up after maxAttemptCount failures in a row.
func (r *Replica) fetchParts(
	height uint64, maxAttemptCount int, openReceiver func(records.ChunkList) (chunkReceiver, error), done func(isComplete bool),
) {
	r.partTransfer = &partTransfer{
		scope: r.scope, source: r.source, height: height, maxAttemptCount: maxAttemptCount, openReceiver: openReceiver,
		unrequested: []uint32{chunkListPart}, openCounts: make(map[ledger.NodeID]int),
		done: func(isComplete bool) {
			r.partTransfer = nil
			done(isComplete)
		},
	}
	r.source.startTransfer(r.partTransfer.repeatRequests)
}

func (t *partTransfer) repeatRequests() {
	t.cancelRequests(func(ledger.NodeID) bool { return true })
	t.attemptCount++
	t.advance()
}

func (t *partTransfer) cancelRequests(isCanceled func(ledger.NodeID) bool) {
	for index, request := range slices.Backward(t.requested) {
		if isCanceled(request.peer) {
			t.unrequested, t.requested = slices.Insert(t.unrequested, 0, request.part), slices.Delete(t.requested, index, index+1)
			t.closePart(request.peer)
		}
	}
	t.slowPeer, t.waitStartedAt = 0, t.env.Now()
}

// replaceSlowPeer takes an answer of the only peer that gets requests. Its outstanding requests stay valid.
func (t *partTransfer) replaceSlowPeer() {
	source, peer := t.source, t.source.current
	source.latencies.addSample(source.measureWait(t.waitStartedAt))
	t.waitStartedAt = t.env.Now()
	if source.replaceSlowPeer(); source.current != peer {
		t.slowPeer = peer
	}
}

// handleFailedPart follows an invalid or unavailable part. Unless the transfer relied on peer, it repeats only that
// peer's requests, so that trying another peer makes no chunk cross a slow link twice.
func (t *partTransfer) handleFailedPart(peer ledger.NodeID) {
	source := t.source
	if !t.hasFailedPart || peer == source.current && t.slowPeer == 0 {
		t.hasFailedPart = true
		source.skipPeer(peer)
		return
	}
	source.latencies.penalizePeer(peer, maxTransferTimeout, t.env.Now())
	if peer == source.current {
		source.selectPeer(func(other ledger.NodeID) bool { return other == t.slowPeer })
	}
	t.cancelRequests(func(other ledger.NodeID) bool { return other == peer })
	t.advance()
}

// advance sends the requests that the windows allow, or ends the transfer.
func (t *partTransfer) advance() {
	if t.attemptCount <= t.maxAttemptCount {
		t.requestParts()
	}
	if len(t.openCounts) == 0 {
		t.source.finishTransfer()
		t.done(len(t.unrequested) == 0)
	}
}

func (t *partTransfer) requestParts() {
	for _, peer := range slices.Concat([]ledger.NodeID{t.source.current}, t.peers) {
		if peer != t.source.current && (t.hasFailedPart || t.env.IsLinkDown(peer)) {
			continue
		}
		for len(t.unrequested) > 0 && t.openCounts[peer] < maxOpenParts {
			request := &wire.PartRequest{Part: t.unrequested[0], Height: t.height}
			t.unrequested, t.requested = t.unrequested[1:], append(t.requested, partRequest{request.Part, peer})
			t.openCounts[peer]++
			t.source.sendRequest(peer, &wire.ExecutorMessage{Body: &wire.ExecutorMessage_PartRequest{PartRequest: request}})
		}
	}
}

func (t *partTransfer) closePart(peer ledger.NodeID) {
	if t.openCounts[peer]--; t.openCounts[peer] == 0 {
		delete(t.openCounts, peer)
	}
}

func (t *partTransfer) handlePart(from ledger.NodeID, part *wire.StatePart) {
	index := slices.Index(t.requested, partRequest{part.Part, from})
	if index < 0 || part.Height != t.height {
		t.source.extension.noteLateAnswer()
		return
	}
	if part.Unavailable && t.height != genesisHeight {
		t.handleFailedPart(from)
		return
	}
	if t.hasFailedPart && from == t.source.current && from != 0 {
		t.replaceSlowPeer()
	}
	t.requested = slices.Delete(t.requested, index, index+1)
	t.source.noteAnswer(from, len(t.requested) > 0)
	receiver := t.receiver
	var peerError error
	t.runJob(func() (err error) {
		if receiver == nil {
			receiver, err = t.openReceiver(part.Data)
		} else {
			err = receiver.AddChunk(int(part.Part)-1, part.Data)
		}
		if errors.Is(err, records.ErrInvalidChunk) {
			peerError, err = err, nil
		}
		return err
	}, func() {
		t.closePart(from)
		if peerError != nil {
			t.unrequested = slices.Insert(t.unrequested, 0, part.Part)
			t.env.ReportMisbehavior(from, peerError)
			t.handleFailedPart(from)
			return
		}
		if t.receiver == nil {
			t.receiver = receiver
			for _, chunk := range receiver.ListMissingChunks() {
				t.unrequested = append(t.unrequested, uint32(chunk)+1)
			}
		}
		t.attemptCount = 0
		t.source.extension.noteProgress()
		t.advance()
	})
}

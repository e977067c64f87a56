package statesync

import (
	"errors"
	"slices"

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
	for _, request := range slices.Backward(t.requested) {
		t.unrequested = slices.Insert(t.unrequested, 0, request.part)
		t.closePart(request.peer)
	}
	t.requested = nil
	t.attemptCount++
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
		t.hasFailedPart = true
		t.source.skipPeer(from)
		return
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
			t.unrequested, t.hasFailedPart = slices.Insert(t.unrequested, 0, part.Part), true
			t.source.rejectPeer(from, peerError)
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

package statesync

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

const (
	// chunkListPart is the PartRequest part of the chunk list.
	chunkListPart = 0
	// genesisHeight is the PartRequest height of the genesis.
	genesisHeight = 0
	// maxOpenParts bounds the parts that are requested or being stored.
	maxOpenParts = 16
	// A chunk has about expectedChunkBytes.
	expectedChunkBytes = 1 << 20
)

// chunkReceiver verifies and stores chunks. Its AddChunk runs in concurrent jobs.
type chunkReceiver interface {
	ListMissingChunks() []int
	AddChunk(index int, chunk []byte) error
}

// partTransfer copies the chunk list and then the chunks of a genesis or a snapshot.
type partTransfer struct {
	scope
	height uint64
	// openReceiver verifies the chunk list in a job. receiver is its result.
	openReceiver func(records.ChunkList) (chunkReceiver, error)
	receiver     chunkReceiver
	done         func(isComplete bool)
	// Each missing part is unrequested, requested, or one of storingCount.
	unrequested  []uint32
	requested    []*partRequest
	storingCount int
	// failureCounts holds, by part, how often it was invalid, or no peer supplied it, since the last valid part.
	failureCounts   map[uint32]int
	maxFailureCount int
	isAbandoned     bool
	// canSkip, unless nil, reports whether to give up on a part that a peer has deleted and that no other supplies.
	canSkip         func() bool
	isDeletedAtPeer bool
	// refusingPeers have answered without a requested part, or with an invalid one.
	refusingPeers map[ledger.NodeID]bool
	// recovery, unless nil, takes over the chunks that no peer supplies.
	recovery *tableRecovery
}

type partRequest struct {
	part     uint32
	transfer *fetch.Transfer
}

// fetchParts calls done once no job of the transfer runs. It gives up after maxFailureCount failures of one part.
func (r *Replica) fetchParts(
	height uint64, maxFailureCount int, openReceiver func(records.ChunkList) (chunkReceiver, error), done func(isComplete bool),
) *partTransfer {
	t := &partTransfer{
		scope: r.scope, height: height, maxFailureCount: maxFailureCount, openReceiver: openReceiver, done: done,
		unrequested: []uint32{chunkListPart}, failureCounts: map[uint32]int{}, refusingPeers: map[ledger.NodeID]bool{},
	}
	t.advance()
	return t
}

// advance requests further parts, or ends the transfer.
func (t *partTransfer) advance() {
	for ; !t.isAbandoned && len(t.unrequested) > 0 && len(t.requested)+t.storingCount < maxOpenParts; t.unrequested = t.unrequested[1:] {
		t.requestPart(t.unrequested[0])
	}
	if len(t.requested)+t.storingCount == 0 {
		t.recovery.stopRecovery()
		t.done(!t.isAbandoned)
	}
}

// buildPartRequest returns a request for the answer to query from one of sources. It passes an available part to handlePart.
func (s scope) buildPartRequest(query *wire.PartRequest, sources []ledger.NodeID, handlePart func(ledger.NodeID, []byte)) fetch.Request {
	isAnswer := func(message *wire.Message) bool {
		part := message.GetExecutor().GetStatePart()
		return part != nil && part.Part == query.Part && part.Height == query.Height && part.TablePage == query.TablePage
	}
	return fetch.Request{
		Collection: s.collection.ID, Priority: fetch.PriorityCatchUp, MaxBytes: ledger.MaxMessageBytes,
		ListSources: func() []ledger.NodeID { return sources },
		BuildQuery: func(ledger.NodeID) *wire.Message {
			return wrapMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_PartRequest{PartRequest: query}})
		},
		HandleResponse: func(source ledger.NodeID, response *wire.Message) error {
			part := response.GetExecutor().GetStatePart()
			if !isAnswer(response) || part.Unavailable {
				return fetch.ErrUnavailable
			}
			handlePart(source, part.Data)
			return nil
		},
	}
}

func (t *partTransfer) requestPart(part uint32) {
	if len(t.peers) == 0 && t.height != genesisHeight {
		t.copySalvagedPart(part)
		return
	}
	request := t.buildPartRequest(&wire.PartRequest{Part: part, Height: t.height}, t.peers, func(source ledger.NodeID, data []byte) {
		t.storePart(part, data, func(cause error) {
			t.refusingPeers[source] = true
			t.fetcher.RejectPeer(source, cause)
		})
	})
	handleResponse := request.HandleResponse
	request.HandleResponse = func(source ledger.NodeID, response *wire.Message) error {
		t.isDeletedAtPeer = t.isDeletedAtPeer || response.GetExecutor().GetStatePart().GetUnavailable()
		err := handleResponse(source, response)
		if err != nil {
			t.refusingPeers[source] = true
		}
		return err
	}
	if request.HandleFailure = func() { t.noteFailure(part) }; part != chunkListPart {
		request.ExpectedBytes = expectedChunkBytes
	}
	t.requested = append(t.requested, &partRequest{part, t.fetcher.StartTransfer(request)})
}

func (t *partTransfer) isRefusedByAll() bool { return len(t.refusingPeers) == len(t.peers) }

func (t *partTransfer) noteFailure(part uint32) {
	t.failureCounts[part]++
	isRecoverable := t.recovery != nil && part != chunkListPart
	if t.failureCounts[part] >= t.maxFailureCount && !isRecoverable || t.isDeletedAtPeer && t.canSkip != nil && t.canSkip() {
		t.abandon()
	}
	t.advance()
}

// abandon lets the next call of advance end the transfer, once no job of it runs.
func (t *partTransfer) abandon() {
	for _, request := range t.requested {
		request.transfer.Cancel()
	}
	t.isAbandoned, t.requested = true, nil
}

// storePart verifies and stores part, unless it is not missing or is being stored.
func (t *partTransfer) storePart(part uint32, data []byte, rejectSource func(cause error)) {
	if index := slices.IndexFunc(t.requested, func(request *partRequest) bool { return request.part == part }); index >= 0 {
		t.requested[index].transfer.Cancel()
		t.requested = slices.Delete(t.requested, index, index+1)
	} else if index := slices.Index(t.unrequested, part); index >= 0 {
		t.unrequested = slices.Delete(t.unrequested, index, index+1)
	} else {
		return
	}
	t.storingCount++
	receiver := t.receiver
	var peerError error
	t.runJob(func() (err error) {
		if receiver == nil {
			receiver, err = t.openReceiver(data)
		} else {
			err = receiver.AddChunk(int(part)-1, data)
		}
		if errors.Is(err, records.ErrInvalidChunk) {
			peerError, err = err, nil
		}
		return err
	}, func() {
		if t.storingCount--; peerError != nil {
			t.unrequested = slices.Insert(t.unrequested, 0, part)
			rejectSource(peerError)
			t.noteFailure(part)
			return
		}
		if t.receiver == nil {
			t.receiver = receiver
			for _, chunk := range receiver.ListMissingChunks() {
				t.unrequested = append(t.unrequested, uint32(chunk)+1)
			}
		}
		clear(t.failureCounts)
		t.advance()
	})
}

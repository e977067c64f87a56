package statesync

import (
	"errors"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

const (
	// maxPartBytes leaves room for the other fields of a message. Only the chunk list of a snapshot of over 3 TB exceeds it.
	maxPartBytes = ledger.MaxMessageBytes - 1<<10
	// keyCostBytes is charged to the server's budget for each key that the read of a snapshot's chunk passes.
	keyCostBytes = 16
)

// slowChunk is the last chunk of a snapshot that took several steps. It stays after its last step, since the
// peer may have had a timeout meanwhile, and then asks again.
type slowChunk struct {
	height uint64
	index  int
	reader *records.SnapshotChunkReader
}

func (q *requestQueue) loadStatePart(height uint64, part uint32) (_ *wire.ExecutorMessage, costBytes int, err error) {
	answer, keyCount := &wire.StatePart{Part: part, Height: height}, 0
	switch {
	case height == genesisHeight && part == chunkListPart:
		answer.Data, err = q.store.GetIncompleteChunkList(q.getID())
	case height == genesisHeight:
		if answer.Data, err = q.store.ReadChunk(q.getID(), int(part)-1); errors.Is(err, records.ErrNoGenesis) {
			answer.Data, err = q.store.ReadChunkOfIncompleteGenesis(q.getID(), int(part)-1)
		}
	case part == chunkListPart:
		answer.Data, err = q.store.GetSnapshotChunkList(q.getID(), height)
		// Each hash is an entry of the kv.Store, which costs about as much as one key for each of its bytes.
		keyCount = len(answer.Data)
	default:
		answer.Data, keyCount, err = q.readSnapshotChunk(height, int(part)-1)
	}
	costBytes = len(answer.Data) + keyCostBytes*keyCount
	switch {
	case errors.Is(err, records.ErrChunkIndex), errors.Is(err, records.ErrNoGenesis):
		return nil, 0, nil
	case errors.Is(err, records.ErrNoSnapshot), len(answer.Data) > maxPartBytes:
		answer.Data, answer.Unavailable = nil, true
	case err != nil:
		return nil, costBytes, err
	}
	return &wire.ExecutorMessage{Body: &wire.ExecutorMessage_StatePart{StatePart: answer}}, costBytes, nil
}

func (q *requestQueue) loadTablePage(part, page uint32) (_ *wire.ExecutorMessage, costBytes int, err error) {
	answer := &wire.StatePart{Part: part, TablePage: page}
	if answer.Data, err = q.store.ReadTablePage(q.getID(), int(part)-1, int(page)-1); err != nil {
		return nil, 0, err
	}
	return &wire.ExecutorMessage{Body: &wire.ExecutorMessage_StatePart{StatePart: answer}}, len(answer.Data), nil
}

// readSnapshotChunk runs one step, and returns errUnfinished unless that was the last.
func (q *requestQueue) readSnapshotChunk(height uint64, index int) (chunk []byte, keyCount int, err error) {
	reader := q.slowChunk.reader
	if q.slowChunk.height != height || q.slowChunk.index != index {
		if reader, err = q.store.NewSnapshotChunkReader(q.getID(), height, index); err != nil {
			return nil, 0, err
		}
	}
	chunk, keyCount, err = reader.RunStep()
	if err == nil && chunk == nil {
		q.slowChunk, err = slowChunk{height, index, reader}, errUnfinished
	}
	return chunk, keyCount, err
}

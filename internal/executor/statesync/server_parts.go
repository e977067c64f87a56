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

func (p *peerReader) loadStatePart(height uint64, part uint32) (_ *wire.ExecutorMessage, costBytes int, err error) {
	answer, keyCount := &wire.StatePart{Part: part, Height: height}, 0
	switch {
	case height == genesisHeight && p.getBase() != nil:
		err = records.ErrNoSnapshot
	case height == genesisHeight && part == chunkListPart:
		answer.Data, err = p.store.GetIncompleteChunkList(p.getID())
	case height == genesisHeight:
		if answer.Data, err = p.store.ReadChunk(p.getID(), int(part)-1); errors.Is(err, records.ErrNoGenesis) {
			answer.Data, err = p.store.ReadChunkOfIncompleteGenesis(p.getID(), int(part)-1)
		}
	case part == chunkListPart:
		answer.Data, err = p.store.GetSnapshotChunkList(p.getID(), height)
		// Each hash is an entry of the kv.Store, which costs about as much as one key for each of its bytes.
		keyCount = len(answer.Data)
	default:
		answer.Data, keyCount, err = p.readSnapshotChunk(height, int(part)-1)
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

func (p *peerReader) loadTablePage(part, page uint32) (_ *wire.ExecutorMessage, costBytes int, err error) {
	answer := &wire.StatePart{Part: part, TablePage: page}
	if answer.Data, err = p.store.ReadTablePage(p.getID(), int(part)-1, int(page)-1); err != nil {
		return nil, 0, err
	}
	return &wire.ExecutorMessage{Body: &wire.ExecutorMessage_StatePart{StatePart: answer}}, len(answer.Data), nil
}

// readSnapshotChunk runs one step, and returns errUnfinished unless that was the last.
func (p *peerReader) readSnapshotChunk(height uint64, index int) (chunk []byte, keyCount int, err error) {
	reader := p.slowChunk.reader
	if p.slowChunk.height != height || p.slowChunk.index != index {
		if reader, err = p.store.NewSnapshotChunkReader(p.getID(), height, index); err != nil {
			return nil, 0, err
		}
	}
	chunk, keyCount, err = reader.RunStep()
	if err == nil && chunk == nil {
		p.slowChunk, err = slowChunk{height, index, reader}, errUnfinished
	}
	return chunk, keyCount, err
}

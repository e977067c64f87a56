package statesync

import (
	"cmp"
	"errors"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/snapshot"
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
	case height == genesisHeight:
		answer.Data, err = p.readGenesisPart(part)
	case part == chunkListPart:
		answer.Data, err = p.store.GetSnapshotChunkList(p.getID(), height)
		// Each hash is an entry of the kv.Store, which costs about as much as one key for each of its bytes.
		keyCount = len(answer.Data)
	default:
		answer.Data, keyCount, err = p.readSnapshotChunk(height, int(part)-1)
	}
	if height != genesisHeight && errors.Is(err, records.ErrNoSnapshot) {
		answer.Data, err = p.readKeptPart(height, part)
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

// readGenesisPart returns records.ErrNoSnapshot if a base has replaced the genesis.
func (p *peerReader) readGenesisPart(part uint32) (data []byte, err error) {
	chunkIndex := max(int(part)-1, 0)
	if p.getBase() != nil {
		return nil, records.ErrNoSnapshot
	} else if part == chunkListPart {
		data, err = p.store.GetIncompleteChunkList(p.getID())
	} else if data, err = p.store.ReadChunk(p.getID(), chunkIndex); errors.Is(err, records.ErrNoGenesis) {
		data, err = p.store.ReadChunkOfIncompleteGenesis(p.getID(), chunkIndex)
	}
	if !errors.Is(err, records.ErrNoGenesis) {
		return data, err
	}
	if isReplaced, err := p.store.IsGenesisReplaced(p.getID(), chunkIndex); isReplaced || err != nil {
		return nil, cmp.Or(err, records.ErrNoSnapshot)
	}
	return nil, err
}

// readKeptPart reads a part of the installed or a salvaged snapshot from its tables. The error may be errUnfinished.
func (s scope) readKeptPart(height uint64, part uint32) (data []byte, err error) {
	if chunkCost := snapshot.ComputeChunkCost(s.directory.Parameters); part == chunkListPart {
		data, err = s.store.ReadKeptChunkList(s.getID(), height, chunkCost)
	} else {
		data, err = s.store.ReadKeptChunk(s.getID(), height, chunkCost, int(part)-1)
	}
	if errors.Is(err, records.ErrSalvageUnscanned) {
		return nil, errUnfinished
	}
	return data, err
}

func (p *peerReader) loadTablePage(height uint64, part, page uint32) (_ *wire.ExecutorMessage, costBytes int, err error) {
	answer := &wire.StatePart{Part: part, Height: height, TablePage: page}
	if height == genesisHeight {
		answer.Data, err = p.store.ReadTablePage(p.getID(), int(part)-1, int(page)-1)
	} else {
		answer.Data, err = p.store.ReadSnapshotTablePage(p.getID(), height, int(part)-1, int(page)-1)
	}
	if err != nil {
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

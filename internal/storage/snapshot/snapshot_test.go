package snapshot

import (
	"bytes"
	"errors"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

var testParameters = ledger.Parameters{ShardCount: 2, CheckpointBytes: 1 << 20}

func newHeader(height uint64) *ledger.Header {
	return &ledger.Header{Header: wire.Header{Height: height, FirstPosition: height}}
}

func TestScheduleBoundsCostPerWriteAndWorkOfRejoin(t *testing.T) {
	const checkpointCost = 1 << 20
	for name, computeStateCost := range map[string]func(logCost uint64) uint64{
		"only new keys":  func(logCost uint64) uint64 { return logCost },
		"some new keys":  func(logCost uint64) uint64 { return logCost / 20 },
		"bounded state":  func(logCost uint64) uint64 { return min(logCost, 500*checkpointCost) },
		"one hot record": func(uint64) uint64 { return 100 },
	} {
		var schedule *wire.SnapshotSchedule
		var scannedCost uint64
		loadComputed := func(height uint64) (*wire.Snapshot, error) {
			computed := &wire.Snapshot{Height: height, LogCost: height * checkpointCost, Cost: computeStateCost(height * checkpointCost)}
			scannedCost += computed.Cost
			if window := schedule.DueLogCost - computed.LogCost; 3*scannedCost > 4*computed.LogCost || computed.Cost > ScanFactor*window+1 {
				t.Fatalf("%s: the snapshots through block %d cost %d, and the last had a window of %d", name, height, scannedCost, window)
			}
			return computed, nil
		}
		for height := uint64(1); height <= 100_000; height++ {
			schedule = require.Value(AdvanceSchedule(testParameters, schedule, newHeader(height), height*checkpointCost, loadComputed))
			certified := schedule.Certified
			if laterCost := schedule.LogCost - certified.GetLogCost(); laterCost > 5*certified.GetCost()+8*checkpointCost {
				t.Fatalf("%s: at block %d the records after a snapshot of cost %d cost %d", name, height, certified.GetCost(), laterCost)
			}
		}
	}
}

func TestFirstBlockOfFormat2CountsEarlierBatches(t *testing.T) {
	header := newHeader(1000)
	header.LogBytes = 1000*testParameters.CheckpointBytes/ledger.MaxBlocksPerCheckpoint + 16<<30
	first := AddBlockCost(testParameters, 0, header, 2, 100)
	if expected := uint64(1<<30 + 676); first != expected || AddBlockCost(testParameters, first, header, 0, 0) != expected+blockCost {
		t.Errorf("the first cost is %d, expected %d, and only the next block's to be added", first, expected)
	}
}

func TestChunkEncoding(t *testing.T) {
	var encoder, again ChunkEncoder
	encoder.AddEntry(&Entry{Key: []byte("\x00ab"), Data: []byte("xy"), Position: 300, OmittedCount: 4})
	encoder.AddEntry(&Entry{Key: []byte("\x00ac"), Position: 1, IsDeleted: true})
	const first, second = "\x00\xac\x02\x08\x03\x00ab\x02xy", "\x02\x01\x01\x01c\x00"
	if string(encoder.Chunk) != first+second || encoder.Cost != 70 {
		t.Fatalf("the chunk is %q of cost %d, expected %q of cost 70", encoder.Chunk, encoder.Cost, first+second)
	}
	addAgain := func(entry *Entry) error {
		again.AddEntry(entry)
		return nil
	}
	if require.NoError(t, VisitEntries(encoder.Chunk, addAgain)); !bytes.Equal(again.Chunk, encoder.Chunk) {
		t.Errorf("the decoded entries encode to %q", again.Chunk)
	}
	for _, malformed := range []string{first[:2], first[:6], first[:10], second, "\x00\x01\x0a\x01a\x00"} {
		if err := VisitEntries([]byte(malformed), addAgain); !errors.Is(err, ErrMalformedChunk) {
			t.Errorf("%q gave %v, expected %v", malformed, err, ErrMalformedChunk)
		}
	}
}

func TestChunksGrowWithTheirIndex(t *testing.T) {
	for chunkIndex, fullCost := range map[int]uint64{0: 1000, chunksPerDoubling - 1: 1000, chunksPerDoubling: 2000, 1 << 30: maxChunkCost} {
		if (&ChunkEncoder{Cost: fullCost - 1}).IsFull(1000, chunkIndex) || !(&ChunkEncoder{Cost: fullCost}).IsFull(1000, chunkIndex) {
			t.Errorf("chunk %d does not end at cost %d", chunkIndex, fullCost)
		}
	}
}

package apply

import (
	"encoding/binary"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// The last outcome of the base is from a submission that lived for a day, and a reused key copies it 40 hours later.
func TestScanFindsLateCopyOfLongLivedOutcome(t *testing.T) {
	const collection, basePosition, outcomeCount = 1, 5, 6
	buildOutcome := func(index uint32, position uint64, lifetime time.Duration, outcome *wire.Outcome) *wire.RecordWrite {
		outcome.TransactionDigest = []byte("digest")
		return &wire.RecordWrite{
			Namespace: uint32(records.NamespaceExpiring), Key: binary.BigEndian.AppendUint32(make([]byte, records.OutcomeKeyBytes-4), index),
			Position: position, Data: wire.AppendEncoded(records.AppendExpiry(nil, uint64(lifetime/time.Second)), outcome),
		}
	}
	var baseWrites []*wire.RecordWrite
	for index := range uint32(outcomeCount) { // They take more than one step.
		baseWrites = append(baseWrites, buildOutcome(index, 1, ledger.OutcomeRetention, &wire.Outcome{WrittenValues: [][]byte{make([]byte, copyScanStepBytes/4)}}))
	}
	baseWrites = append(baseWrites, buildOutcome(outcomeCount, 3, ledger.OutcomeRetention+24*time.Hour, &wire.Outcome{}))
	copied := buildOutcome(outcomeCount, basePosition+3, 70*time.Hour, &wire.Outcome{Position: 3, WrittenValues: [][]byte{[]byte("purged")}})
	store := records.NewStore(memorykv.New())
	require.Value(store.InstallGenesisRecords(collection, nil))
	blocks := []struct {
		age    time.Duration
		writes []*wire.RecordWrite
	}{{0, baseWrites}, {time.Second, nil}, {30 * time.Hour, nil}, {40 * time.Hour, []*wire.RecordWrite{copied}}, {80 * time.Hour, nil}}
	for index, block := range blocks {
		header := &wire.Header{Height: uint64(index + 1), TimestampNs: int64(block.age), FormatVersion: ledger.Format3.Encode()}
		require.NoError(t, store.Update(collection, func(batch *records.Batch) {
			batch.PutWrites(header.Height, block.writes)
			batch.PutBlock(header.Height, wire.Encode(&wire.BlockRecord{Header: wire.Encode(header)}))
		}))
	}
	scan := NewCopyScan(Loader{Store: store, Collection: collection}, &wire.Snapshot{Height: 1, Position: basePosition})
	for !scan.HasReached(uint64(len(blocks))) {
		require.NoError(t, scan.RunStep(uint64(len(blocks))))
	}
	if position := scan.GetCleanPosition(); position != 2 || !scan.isComplete {
		t.Errorf("the clean position is %d, expected 2, and isComplete is %v", position, scan.isComplete)
	}
}

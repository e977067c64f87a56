package statesync

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

func TestMissingCostCountsWholeBatchesOfFormat1(t *testing.T) {
	const height, shardBytes = 1000, 180 << 20
	var directory ledger.Directory
	directory.ShardCount, directory.CheckpointBytes = 2, 1<<20
	var header ledger.Header
	header.Height = height
	header.LogBytes = height*(directory.CheckpointBytes/ledger.MaxBlocksPerCheckpoint) + 2*shardBytes
	logCost := snapshot.AddBlockCost(directory.Parameters, 0, &header, 0, 0)
	record := &wire.BlockRecord{Header: wire.Encode(&header.Header), Snapshots: &wire.SnapshotSchedule{LogCost: logCost}}
	var probe scheduleSink
	if _, err := probe.StoreRecord(wire.Encode(record), ledger.Hash{}); err != nil {
		t.Fatal(err)
	}
	upgraded, current := &ledger.Collection{Format: ledger.Format1}, &ledger.Collection{Format: ledger.Format2}
	for _, test := range []struct {
		name                    string
		collection              *ledger.Collection
		storedLogCost, expected uint64
	}{
		{"format 1 is missing", upgraded, 0, logCost - shardBytes/8 + shardBytes},
		{"format 1 is stored", upgraded, logCost - 100, 100},
		{"created in format 2", current, 0, logCost},
	} {
		replica := &Replica{scope: scope{&Service{directory: &directory}, test.collection}}
		if cost := replica.estimateMissingCost(CatchUp{StoredLogCost: test.storedLogCost}, &probe); cost != test.expected {
			t.Errorf("%s: the missing cost is %d, expected %d", test.name, cost, test.expected)
		}
	}
}

func TestOnlyLargeSnapshotMustSaveMostOfTheHistory(t *testing.T) {
	for _, test := range []struct {
		cost, replacedCost uint64
		expected           bool
	}{{1 << 30, 11 << 27, true}, {1 << 30, 5 << 30, false}, {1 << 20, 11 << 17, false}} {
		if actual := savesTooLittle(&wire.Snapshot{Cost: test.cost}, test.replacedCost); actual != test.expected {
			t.Errorf("savesTooLittle of a snapshot of cost %d for records of cost %d is %t", test.cost, test.replacedCost, actual)
		}
	}
}

package statesync

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// The snapshot advances only while execution waits, which is the slowest that it can be.
func TestWaitForSnapshotDoesNotGrowWithItsCost(t *testing.T) {
	const blockCost, stepCost = 1 << 20, 1 << 20
	for _, snapshotCost := range []uint64{1 << 30, 100 << 30} {
		for startLogCost, slope := range map[uint64]uint64{0: 3, snapshotCost / 4: 6} {
			schedule := &wire.SnapshotSchedule{Pending: &wire.Snapshot{Height: 1}, DueLogCost: snapshotCost / snapshot.ScanFactor}
			pace, maxWaitCost := snapshotPace{height: 1, startLogCost: startLogCost}, uint64(0)
			// The last third is the reserve for a restart.
			for logCost := startLogCost; logCost <= startLogCost+(schedule.DueLogCost-startLogCost)*2/3+blockCost; logCost += blockCost {
				previousProgress := pace.progress
				for pace.isOverdue(schedule, logCost) {
					pace.progress += stepCost
				}
				maxWaitCost = max(maxWaitCost, pace.progress-previousProgress)
			}
			if remainingCost := snapshotCost - pace.progress; maxWaitCost > slope*blockCost+stepCost || remainingCost > maxDeficitCost {
				t.Errorf("snapshot of cost %d from log cost %d: a block waited for %d, and %d remained after two thirds", snapshotCost, startLogCost, maxWaitCost, remainingCost)
			}
		}
	}
}

// Each restart comes one block before the snapshot would be complete, and loses all of its progress.
func TestWaitAfterRestartDoesNotGrowWithSnapshotCost(t *testing.T) {
	const blockCost, stepCost = 1 << 20, 1 << 20
	for _, snapshotCost := range []uint64{4 << 30, 100 << 30} {
		schedule := &wire.SnapshotSchedule{Pending: &wire.Snapshot{Height: 1}, DueLogCost: snapshotCost / snapshot.ScanFactor}
		logCost := uint64(0)
		for restartCount, maxWaitCost := range []uint64{math.MaxUint64, 10 * blockCost, 28 * blockCost} {
			for pace := (snapshotPace{height: 1, startLogCost: logCost}); pace.progress+maxDeficitCost < snapshotCost; {
				previousProgress := pace.progress
				for logCost += blockCost; pace.isOverdue(schedule, logCost); {
					pace.progress += stepCost
				}
				waitCost := pace.progress - previousProgress
				if logCost >= schedule.DueLogCost {
					waitCost = snapshotCost - previousProgress
				}
				if waitCost > maxWaitCost {
					t.Fatalf("snapshot of cost %d after %d restarts: a block waited for %d, expected at most %d", snapshotCost, restartCount, waitCost, maxWaitCost)
				}
				if logCost >= schedule.DueLogCost {
					break
				}
			}
			logCost -= blockCost
		}
	}
}

func TestExecutionThatOutrunsSnapshotWaitsAndResumes(t *testing.T) {
	store := records.NewStoreWithLimits(memorykv.New(), records.Limits{MemtableBytes: 64 << 10})
	require.Value(store.InstallGenesisRecords(1, nil))
	var writes []*wire.RecordWrite
	for index := range uint64(5000) {
		writes = append(writes, &wire.RecordWrite{Key: binary.BigEndian.AppendUint64(nil, index), Position: 1, Data: make([]byte, 100)})
	}
	require.NoError(t, store.Update(1, func(batch *records.Batch) { batch.PutWrites(1, writes) }))
	directory := &ledger.Directory{Parameters: ledger.Parameters{ShardCount: 1}}
	network, id, script := simnet.New(1, directory.Parameters), ledger.ClusterID{Company: 1}.Executor(0), &simnet.Script{}
	network.MaxJobDelay = time.Millisecond
	schedule := &wire.SnapshotSchedule{Pending: &wire.Snapshot{Height: 1, Position: 1, ChunkCost: 4 << 10}, DueLogCost: 1 << 30}
	var replica *Replica
	isResumed := false
	script.OnStart = func() {
		service := NewService(script.Env, directory, id, store, func() { isResumed = !replica.AwaitSnapshotPace() })
		replica = service.NewReplica(require.Value(service.NewReadiness(&ledger.Collection{ID: 1}, func() {})), nil, nil)
		replica.AdvanceBackgroundWork(schedule, 0)
	}
	network.AddHost(id, script.Build)
	for replica == nil || replica.snapshots.pace.height == 0 {
		network.RunFor(100 * time.Microsecond)
	}
	for _, logCost := range []uint64{maxDeficitCost / 4, maxDeficitCost} {
		if replica.snapshots.logCost = logCost; replica.AwaitSnapshotPace() != (logCost == maxDeficitCost) {
			t.Fatalf("at log cost %d, AwaitSnapshotPace is %v", logCost, replica.AwaitSnapshotPace())
		}
	}
	if network.RunFor(time.Minute); !isResumed {
		t.Error("execution did not resume after the snapshot")
	}
	require.NoError(t, network.CheckFailures())
}

package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/votelog"
	"pinegate.example/cordon/internal/wire"
)

func TestFirstDamageToEachSegmentKeepsVotes(t *testing.T) {
	const segmentCount = maxQuarantineCount + 1
	id, voteKey := ledger.ClusterID{Company: 1}.Orderer(0), []byte("vote")
	config := &wire.NodeConfig{Node: uint32(id), DataDirectory: filepath.Join(t.TempDir(), "data")}
	d := &daemon{configuration: configuration{config, &ledger.Directory{}}, logger: slog.New(slog.DiscardHandler)}
	useLog := func(use func(*votelog.Log)) {
		store, network := require.Value(d.openStore()), simnet.New(1, ledger.Parameters{ShardCount: 1})
		var script simnet.Script
		network.AddHost(id, script.Build)
		use(require.Value(votelog.Open(script.Env, store)))
		network.RunFor(time.Minute)
		require.NoError(t, store.Close())
	}
	repairSegment := func(segment int, expectsVote bool) {
		require.NoError(t, d.repairStore(files.NewCorruptionError(fmt.Sprintf("batches-%08d", segment), "checksum mismatch")))
		useLog(func(log *votelog.Log) {
			if _, found, err := log.GetRecord(voteKey, 1); err != nil || found != expectsVote {
				t.Errorf("after damage to segment %d, the vote exists: %t, expected %t (error %v)", segment, found, expectsVote, err)
			}
		})
	}
	for range segmentCount { // Each Open starts a segment.
		useLog(func(log *votelog.Log) {
			log.AppendBody(make([]byte, 1<<20))
			log.SetRecord(voteKey, 1, []byte{1})
		})
	}
	for index := range segmentCount {
		repairSegment(index+1, true)
	}
	repairSegment(1, false) // Repeated damage must not cause a loop of repairs.
}

func TestFullDiskDuringRepairKeepsStore(t *testing.T) {
	config := &wire.NodeConfig{Node: uint32(ledger.ClusterID{Company: 1}.Orderer(0)), DataDirectory: filepath.Join(t.TempDir(), "data")}
	d := &daemon{configuration: configuration{config, &ledger.Directory{}}, logger: slog.New(slog.DiscardHandler)}
	var batch kv.Batch
	batch.Set([]byte("vote"), 0, nil)
	store := require.Value(d.openStore())
	require.NoError(t, errors.Join(store.Apply(&batch), store.Sync(), store.Close()))
	// A supervisor restarts the node until space is free.
	for range maxQuarantineCount + 1 {
		require.ErrorIs(t, d.discardOrQuarantine(kv.ErrCorrupt, func(kv.Store) error { return syscall.ENOSPC }, true), syscall.ENOSPC)
	}
	require.NoError(t, d.discardOrQuarantine(kv.ErrCorrupt, func(store kv.Store) error {
		_, found, err := store.Get([]byte("vote"), 0)
		if !found {
			t.Error("the vote is lost")
		}
		return err
	}, true))
}

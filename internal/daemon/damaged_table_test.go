package daemon

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/damagetest"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/votelog"
	"pinegate.example/cordon/internal/wire"
)

func TestDamagedKeyValueFileKeepsIntactVotes(t *testing.T) {
	id, voteKey, otherKey := ledger.ClusterID{Company: 1}.Orderer(0), binary.BigEndian.AppendUint64([]byte("v"), 1), []byte("other")
	directory := &ledger.Directory{Collections: []*ledger.Collection{{ID: 1}}}
	config := &wire.NodeConfig{Node: uint32(id), DataDirectory: filepath.Join(t.TempDir(), "data")}
	d := &daemon{configuration: configuration{config, directory}, logger: slog.New(slog.DiscardHandler)}
	options := selectStoreOptions(config)
	options.Logger, options.DisablesCompactions = d.logger, true
	useLog := func(use func(*votelog.Log)) {
		store, network := require.Value(pebblekv.Open(config.DataDirectory, options)), simnet.New(1, ledger.Parameters{ShardCount: 1})
		var script simnet.Script
		network.AddHost(id, script.Build)
		use(require.Value(votelog.Open(script.Env, store)))
		network.RunFor(time.Minute)
		require.NoError(t, store.Close())
	}
	checkVote := func(log *votelog.Log, isSalvaged bool) {
		stored, _, err := log.GetRecord(voteKey, 0)
		expected := &wire.VotingRecord{Term: 7, Recovering: isSalvaged, Salvaged: isSalvaged}
		if require.NoError(t, err); !slices.Equal(stored, wire.Encode(expected)) {
			t.Errorf("the voting record is %x, expected %v", stored, expected)
		}
	}
	// Each Open flushes the preceding writes to a new table.
	useLog(func(log *votelog.Log) { log.SetRecord(voteKey, 0, wire.Encode(&wire.VotingRecord{Term: 7})) })
	const recordCount = 1000
	useLog(func(log *votelog.Log) {
		random := rand.NewChaCha8([32]byte{})
		for version := range uint64(recordCount) {
			value := make([]byte, 100)
			require.Value(random.Read(value))
			log.SetRecord(otherKey, version+1, value)
		}
	})
	useLog(func(*votelog.Log) {})
	tables := require.Value(filepath.Glob(filepath.Join(config.DataDirectory, "*.sst")))
	require.NoError(t, damagetest.NewBitFlip(50).Apply(slices.Max(tables)))

	var cause error
	useLog(func(log *votelog.Log) {
		checkVote(log, false)
		for version := uint64(1); version <= recordCount && cause == nil; version++ {
			_, _, cause = log.GetRecord(otherKey, version)
		}
	})
	require.ErrorIs(t, cause, kv.ErrCorrupt)
	require.NoError(t, d.repairStore(cause))
	useLog(func(log *votelog.Log) { checkVote(log, true) })
}

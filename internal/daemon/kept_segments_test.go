package daemon

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/votelog"
	"pinegate.example/cordon/internal/wire"
)

func TestRepairedSegmentsAreKeptTwiceOnlyIfSpaceAllows(t *testing.T) {
	const segmentCount = 3
	originalMeasure := measureFreeBytes
	defer func() { measureFreeBytes = originalMeasure }()
	for freeBytes, expectedCount := range map[uint64]int{0: 0, 1 << 40: segmentCount} {
		measureFreeBytes = func(string) (uint64, error) { return freeBytes, nil }
		id := ledger.ClusterID{Company: 1}.Orderer(0)
		config := &wire.NodeConfig{Node: uint32(id), DataDirectory: filepath.Join(t.TempDir(), "data")}
		d := &daemon{configuration: configuration{config, &ledger.Directory{}}, logger: slog.New(slog.DiscardHandler)}
		for range segmentCount { // Each Open starts a segment.
			store, network, script := require.Value(d.openStore()), simnet.New(1, ledger.Parameters{ShardCount: 1}), &simnet.Script{}
			network.AddHost(id, script.Build)
			log := require.Value(votelog.Open(script.Env, store))
			log.AppendBody(make([]byte, 1000))
			log.SetRecord([]byte("vote"), 1, []byte{1})
			network.RunFor(time.Minute)
			require.NoError(t, store.Close())
		}
		for index := range segmentCount {
			require.NoError(t, d.repairStore(files.NewCorruptionError(fmt.Sprintf("batches-%08d", index+1), "checksum mismatch")))
		}
		if paths := require.Value(filepath.Glob(config.DataDirectory + quarantineInfix + "*/batches-*")); len(paths) != expectedCount {
			t.Errorf("with %d free bytes the repairs have kept %q, expected %d segments", freeBytes, paths, expectedCount)
		}
	}
}

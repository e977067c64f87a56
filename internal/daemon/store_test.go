package daemon

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/damagetest"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

const damagedCollection = 1

// createDamagedGenesis returns an executor whose genesis has two tables, with one flipped bit in the middle of each.
func createDamagedGenesis(t *testing.T) (d *daemon, causes []error, chunkCount int) {
	config := &wire.NodeConfig{Node: uint32(ledger.ClusterID{Company: 1}.Executor(0)), DataDirectory: filepath.Join(t.TempDir(), "data")}
	d = &daemon{configuration: configuration{config, &ledger.Directory{}}, logger: slog.New(slog.DiscardHandler)}
	genesis, random := make([]records.GenesisRecord, 300), rand.NewChaCha8([32]byte{})
	for index := range genesis {
		genesis[index] = records.GenesisRecord{Key: fmt.Append(nil, index), Value: make([]byte, 64<<10)}
		require.Value(random.Read(genesis[index].Value))
	}
	backend := require.Value(d.openStore())
	store := records.NewStore(backend)
	require.Value(store.InstallGenesisRecords(damagedCollection, genesis))
	chunkCount = require.Value(store.GetChunkList(damagedCollection)).GetChunkCount()
	require.NoError(t, backend.Close())
	for _, name := range require.Value(files.NewDiskDirectory(config.DataDirectory).List("genesis")) {
		paths := require.Value(filepath.Glob(filepath.Join(config.DataDirectory, name+"*")))
		require.NoError(t, damagetest.NewBitFlip(50).Apply(paths[0]))
		causes = append(causes, files.NewCorruptionError(name, "checksum mismatch"))
	}
	if len(causes) != 2 {
		t.Fatalf("the genesis has %d tables, expected 2", len(causes))
	}
	return d, causes, chunkCount
}

// checkIntactChunks returns an error unless the store in path serves all but the two damaged chunks.
func checkIntactChunks(t *testing.T, path string, chunkCount int) error {
	backend := require.Value(pebblekv.Open(path, pebblekv.RecordOptions()))
	defer func() { require.NoError(t, backend.Close()) }()
	store, servedCount := records.NewStore(backend), 0
	for index := range chunkCount {
		if _, err := store.ReadChunkOfIncompleteGenesis(damagedCollection, index); err == nil {
			servedCount++
		}
	}
	if servedCount != chunkCount-2 {
		return fmt.Errorf("the store serves %d chunks, expected %d", servedCount, chunkCount-2)
	}
	return nil
}

func TestSecondDamagedGenesisTableKeepsIntactChunks(t *testing.T) {
	d, causes, chunkCount := createDamagedGenesis(t)
	for _, cause := range causes {
		require.NoError(t, d.repairStore(cause))
	}
	require.NoError(t, checkIntactChunks(t, d.config.DataDirectory, chunkCount))
	if copies := require.Value(filepath.Glob(d.config.DataDirectory + quarantineInfix + "*")); len(copies) != 1 {
		t.Errorf("the copies of the store are %v, expected one", copies)
	}
}

func TestQuarantineKeepsIntactChunksOfDamagedGenesis(t *testing.T) {
	d, _, chunkCount := createDamagedGenesis(t)
	emptyRoot := require.Value(records.ComputeGenesisRoot(nil))
	isGenesisRoot := func(root records.GenesisRoot) bool { return root != emptyRoot }
	sourcePath := d.config.DataDirectory
	for range 2 {
		path := t.TempDir()
		successor := require.Value(pebblekv.Open(path, pebblekv.RecordOptions()))
		require.NoError(t, records.NewStore(successor).Salvage(files.NewDiskDirectory(sourcePath), damagedCollection, isGenesisRoot))
		require.NoError(t, successor.Close())
		require.NoError(t, checkIntactChunks(t, path, chunkCount))
		sourcePath = path
	}
}

func TestFailedQuarantineAsksToKeepTheStore(t *testing.T) {
	d, causes, _ := createDamagedGenesis(t)
	for index := range maxQuarantineCount {
		require.NoError(t, os.Mkdir(fmt.Sprint(d.config.DataDirectory, quarantineInfix, index), 0o700))
	}
	if err := d.quarantineStore(causes[0]); err == nil || !strings.Contains(err.Error(), "keep "+d.config.DataDirectory) {
		t.Errorf("the error is %v, expected one that asks to keep the data directory", err)
	}
	require.NoError(t, os.Remove(d.config.DataDirectory+quarantineInfix+"0"))
	require.NoError(t, d.quarantineStore(causes[0]))
}

package records

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

// installTwoTables returns a store whose collection 1 has a genesis of 18 chunks, with values of fillByte.
func installTwoTables(fillByte byte) (*Store, GenesisRoot, ChunkList) {
	genesis := make([]GenesisRecord, 8*(chunksPerTable+2))
	for index := range genesis {
		genesis[index] = GenesisRecord{Key: fmt.Append(nil, index), Value: bytes.Repeat([]byte{fillByte}, targetChunkBytes/8)}
	}
	store := NewStore(memorykv.New())
	root := require.Value(store.InstallGenesisRecords(1, genesis))
	return store, root, require.Value(store.GetChunkList(1))
}

func TestDamagedCopiesAreCombinedDespiteAForgedOne(t *testing.T) {
	original, root, list := installTwoTables('a')
	forger, _, _ := installTwoTables('b')
	readCopy := func(store *Store) []byte {
		return require.Value(store.readTableCopy(1, chunksPerTable, 0, MaxTableBytes))
	}
	forged, zeroed, truncated := readCopy(forger), readCopy(original), readCopy(original)[:targetChunkBytes/2]
	clear(zeroed[:4096])
	store := NewStore(memorykv.New())
	require.Value(store.NewGenesisReceiver(1, root, list))
	if chunks := require.Value(store.CombineTableCopies(1, chunksPerTable, [][]byte{forged, zeroed}, 1)); chunks != nil {
		t.Errorf("got %d chunks without an intact first frame", len(chunks))
	}
	chunks := require.Value(store.CombineTableCopies(1, chunksPerTable+1, [][]byte{forged, zeroed, nil, truncated}, 2))
	for index := chunksPerTable; index < list.GetChunkCount(); index++ {
		if !bytes.Equal(chunks[index], require.Value(original.ReadChunk(1, index))) {
			t.Errorf("chunk %d differs from the original", index)
		}
	}
}

func TestSalvageInstallsIntactTablesOfIncompleteGenesis(t *testing.T) {
	original, root, list := installTwoTables('a')
	require.NoError(t, original.backend.GetFiles().Remove(formatGenesisTableName(1, chunksPerTable)))
	successor := NewStore(memorykv.New())
	require.NoError(t, successor.Salvage(original.backend.GetFiles(), 1, func(other GenesisRoot) bool { return other == root }))
	missing := require.Value(successor.NewGenesisReceiver(1, root, list)).ListMissingChunks()
	if expected := []int{chunksPerTable, chunksPerTable + 1}; !slices.Equal(missing, expected) {
		t.Errorf("the missing chunks are %v, expected %v", missing, expected)
	}
}

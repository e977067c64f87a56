package table

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"pinegate.example/cordon/internal/require"
)

// Each base of a retention replaces all tables of the previous one.
func TestKnownBugCacheKeepsPartsOfClosedTables(t *testing.T) {
	content, cache := encodeTable(t, drawEntries(rand.New(rand.NewPCG(1, 2)), 2000), true), NewCache(1<<20)
	replaceTable := func() (cachedBytes int) {
		table := require.Value(openContent(content, cache))
		require.Value(table.loadIndexBlock(0))
		defer func() { require.NoError(t, table.GetFile().Close()) }()
		return cache.usedBytes
	}
	var violation error
	if firstBytes, secondBytes := replaceTable(), replaceTable(); secondBytes > firstBytes {
		violation = fmt.Errorf("usedBytes grew from %d to %d with one open table", firstBytes, secondBytes)
	}
	require.ExpectFailure(t, violation, "usedBytes grew")
}

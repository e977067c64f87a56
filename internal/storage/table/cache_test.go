package table

import (
	"math/rand/v2"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestCacheKeepsNoPartOfReleasedTable(t *testing.T) {
	content, cache := encodeTable(t, drawEntries(rand.New(rand.NewPCG(1, 2)), 2000), true), NewCache(1<<20)
	kept, released := require.Value(openContent(content, cache)), require.Value(openContent(content, cache))
	require.Value(kept.loadIndexBlock(0))
	expectedBytes := cache.usedBytes
	require.Value(released.loadIndexBlock(0))
	Run{released}.ReleaseCachedParts()
	// A reader may still have the table.
	require.Value(released.loadIndexBlock(0))
	if cache.usedBytes != expectedBytes || released.indexBlocks[0].Load() != nil || kept.indexBlocks[0].Load() == nil {
		t.Errorf("the cache has %d bytes in %d parts, expected only the %d of the other table", cache.usedBytes, len(cache.parts), expectedBytes)
	}
}

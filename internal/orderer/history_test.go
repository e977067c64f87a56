package orderer

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// A busy machine orders the same transactions in fewer blocks. maxGrowthRatio is BenchmarkMemory's limit for the whole heap.
func TestKnownBugBlockCacheGrowsWithBlockSize(t *testing.T) {
	const transactionCount, maxGrowthRatio = 2 * maxCachedBlocks, 1.1
	c := startCluster(t)
	measureCachedBytes := func(transactionsPerBlock int) int {
		for range transactionCount / transactionsPerBlock {
			var batches []*ledger.Batch
			for range transactionsPerBlock {
				batches = append(batches, c.buildBatch(largestName, 200, nil))
			}
			c.deliverBlock(c.buildBlock(largestName, nil, batches...))
		}
		return c.subject.findLog(largestName).history.cachedBytes
	}
	initialBytes := measureCachedBytes(1)
	limitBytes := int(maxGrowthRatio * float64(initialBytes))
	if cachedBytes := measureCachedBytes(1); cachedBytes > limitBytes {
		t.Fatalf("cachedBytes grew from %d to %d at a constant block size, expected at most %d", initialBytes, cachedBytes, limitBytes)
	}
	var violation error
	if cachedBytes := measureCachedBytes(2); cachedBytes > limitBytes {
		violation = fmt.Errorf("cachedBytes grew from %d to %d with 2 transactions per block, expected at most %d", initialBytes, cachedBytes, limitBytes)
	}
	require.ExpectFailure(t, violation, "cachedBytes grew")
}

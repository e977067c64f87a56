package orderer

import (
	"math"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/vector"
	"pinegate.example/cordon/internal/wire"
)

func (c *testCluster) checkVerdict(block *consensus.Block, expected string) {
	c.t.Helper()
	receivedAt := c.Now()
	if len(block.Batches) > 0 {
		_ = c.subject.voter.CheckBlock(block, c.subject.history.committed, receivedAt) // This starts the signature checks.
		c.RunFor(c.MaxJobDelay)
	}
	checkError(c.t, c.subject.voter.CheckBlock(block, c.subject.history.committed, receivedAt), expected)
}

func TestVectorMustBeHeldAndClosed(t *testing.T) {
	c := startCluster(t)
	c.appendBlock(largestName, nil, 1)
	c.appendBlock(largestName, nil, 1)
	c.appendBlock(sharedName, namedHeights{largestName: 2}, 1)
	for _, test := range []struct {
		heights  namedHeights
		expected string
	}{
		{nil, ""},
		{namedHeights{largestName: 1}, ""},
		{namedHeights{largestName: 2, sharedName: 1}, ""},
		{namedHeights{largestName: 1, sharedName: 1}, "lower than that of the block"},
		{namedHeights{largestName: 3}, consensus.ErrDeferred.Error()},
		{namedHeights{largestName: 2, sharedName: math.MaxUint64}, consensus.ErrDeferred.Error()},
		// A deferral does not hide an error.
		{namedHeights{largestName: 0, sharedName: 1}, "lower than that of the block"},
	} {
		c.checkVerdict(c.buildBlock(privateName, test.heights), test.expected)
	}
}

func TestVectorPositionMustEndItsBlock(t *testing.T) {
	c := startCluster(t)
	c.appendBlock(largestName, nil, 1)
	index, _ := c.subject.collection.FindDependency(c.ComputeCollectionID(largestName))
	for height := range uint64(2) {
		block := c.buildBlock(privateName, namedHeights{largestName: height})
		block.Header.DependencyPositions[index]++
		c.checkVerdict(block, "does not end the named block")
	}
}

func TestVectorMustMeetMinimums(t *testing.T) {
	c := startCluster(t)
	c.appendBlock(largestName, nil, 1)
	batch := c.buildBatch(privateName, 1, c.setMinimum(largestName, 1))
	c.checkVerdict(c.buildBlock(privateName, nil, batch), "minimum")
	c.checkVerdict(c.buildBlock(privateName, namedHeights{largestName: 1}, batch), "")
}

func TestVectorMustBeFreshExceptInFirstBlockOfTerm(t *testing.T) {
	c := startCluster(t)
	c.appendBlock(privateName, nil, 1)
	c.appendBlock(largestName, nil, 1)
	c.RunFor(vector.FreshnessBound - time.Millisecond)
	c.checkVerdict(c.buildBlock(privateName, nil), "")
	c.RunFor(time.Millisecond)
	c.appendBlock(largestName, nil, 1)
	c.checkVerdict(c.buildBlock(privateName, namedHeights{largestName: 1}), "")
	stale := c.buildBlock(privateName, nil)
	c.checkVerdict(stale, "stale")
	stale.Header.Term++
	c.checkVerdict(stale, "")
}

func TestLeaderChoosesLatestClosedVector(t *testing.T) {
	c := startCluster(t)
	checkChoice := func(expected namedHeights) {
		t.Helper()
		var chosen wire.Header
		c.subject.frontiers.ChooseVector(&chosen, c.subject.history.committed, nil)
		if heights := c.buildBlock(privateName, expected).Header.DependencyHeights; !slices.Equal(chosen.DependencyHeights, heights) {
			t.Errorf("vector is %v, expected %v", chosen.DependencyHeights, heights)
		}
	}
	// The shared collection runs ahead of the blocks that this company holds of the largest one.
	for height := range uint64(4) {
		c.appendBlock(sharedName, namedHeights{largestName: (height + 2) / 2}, 1)
	}
	checkChoice(nil)
	c.appendBlock(largestName, nil, 1)
	checkChoice(namedHeights{largestName: 1, sharedName: 2})
	c.appendBlock(largestName, nil, 1)
	checkChoice(namedHeights{largestName: 2, sharedName: 4})
	c.appendBlock(privateName, namedHeights{largestName: 3, sharedName: 4}, 1)
	checkChoice(namedHeights{largestName: 3, sharedName: 4})
}

func TestTimestampMustBeNearTheClock(t *testing.T) {
	c := startCluster(t)
	checkTimestamp := func(timestampNs int64, expected string) {
		t.Helper()
		block := c.buildBlock(privateName, nil)
		block.Header.TimestampNs = timestampNs
		c.checkVerdict(block, expected)
	}
	earliest, latest := c.Now().Add(-ledger.MaxClockError).UnixNano(), c.Now().Add(ledger.MaxClockError).UnixNano()
	checkTimestamp(earliest, "")
	checkTimestamp(latest, "")
	for _, timestampNs := range []int64{earliest - 1, latest + 1, math.MinInt64, math.MaxInt64} {
		checkTimestamp(timestampNs, "timestamp")
	}
	// After a parent at the limit, only the least possible timestamp is valid.
	c.subject.history.committed.TimestampNs = latest
	checkTimestamp(latest+1, "")
	checkTimestamp(latest+2, "timestamp")
}

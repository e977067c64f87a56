package orderer

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/vector"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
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

// setFormat makes directory one whose collections have started in format.
func setFormat(directory *ledger.Directory, format ledger.Format) *ledger.Directory {
	for _, collection := range directory.Collections {
		collection.Format = format
	}
	return directory
}

func runInEachFormat(t *testing.T, test func(*testing.T, *ledger.Directory)) {
	for _, format := range []ledger.Format{ledger.Format2, ledger.Format3} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { test(t, setFormat(buildDirectory(), format)) })
	}
}

// buildReads returns a batch of the private collection for each dependency in names, which it reads.
func (c *testCluster) buildReads(names ...string) (batches []*ledger.Batch) {
	for _, name := range names {
		batches = append(batches, c.buildBatch(privateName, 1, c.setMinimum(name, 0)))
	}
	return batches
}

func (c *testCluster) checkChosenVector(reads namedHeights, change *wire.Change, expected namedHeights) {
	c.t.Helper()
	ranges, chosen, header := ledger.ReadRanges{}, &wire.Header{}, c.buildChangeBlock(privateName, expected, change).Header
	for name, height := range reads {
		ranges.AddRange(c.ComputeCollectionID(name), ledger.HeightRange{High: height})
	}
	c.subject.frontiers.ChooseVector(chosen, c.subject.history.committed, header.Change, ranges)
	if !slices.Equal(chosen.DependencyHeights, header.DependencyHeights) {
		c.t.Errorf("vector is %v, expected %v", chosen.DependencyHeights, header.DependencyHeights)
	}
}

func TestVectorMustBeHeldAndClosed(t *testing.T) { runInEachFormat(t, testVectorMustBeHeldAndClosed) }

func testVectorMustBeHeldAndClosed(t *testing.T, directory *ledger.Directory) {
	c := startClusterWith(t, directory)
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
		c.checkVerdict(c.buildBlock(privateName, test.heights, c.buildReads(largestName, sharedName)...), test.expected)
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

func TestOnlyReadEntriesMustBeFresh(t *testing.T) {
	c := startCluster(t)
	c.appendBlock(privateName, nil, 1)
	c.appendBlock(largestName, nil, 1)
	c.RunFor(vector.FreshnessBound - time.Millisecond)
	c.checkVerdict(c.buildBlock(privateName, nil, c.buildReads(largestName)...), "")
	c.RunFor(time.Millisecond)
	c.checkVerdict(c.buildBlock(privateName, nil), "")
	c.checkVerdict(c.buildBlock(privateName, nil, c.buildReads(sharedName)...), "")
	c.checkVerdict(c.buildBlock(privateName, namedHeights{largestName: 1}, c.buildReads(largestName)...), "")
	stale := c.buildBlock(privateName, nil, c.buildReads(largestName)...)
	c.checkVerdict(stale, "stale")
	stale.Header.Term++
	c.checkVerdict(stale, "stale")
}

func TestReadMustBeFreshAtArrivalOfEveryBatch(t *testing.T) {
	for format, expected := range map[ledger.Format]string{ledger.Format3: "stale", ledger.Format4: ""} {
		c := startClusterWith(t, setFormat(buildDirectory(), format))
		c.appendBlock(privateName, nil, 1)
		// No announcement arrives, so the batches stay in the pool.
		c.OnDeliver = func(_, _ *simnet.Host, _ *wire.Message) bool { return false }
		offerRead := func() *ledger.Batch {
			batch := c.buildBatch(privateName, 1, c.setMinimum(largestName, 0))
			body := &wire.Message_Batches{Batches: &wire.Batches{Batches: [][]byte{batch.Encoded}}}
			c.FindHost(c.subject.self).GetMachine().HandleMessage(c.subject.self.Cluster().Orderer((c.subject.self.Index()+1)%4), &wire.Message{Collection: uint64(c.subject.collection.ID), Body: body})
			return batch
		}
		early := offerRead()
		c.appendBlock(largestName, nil, 1)
		c.RunFor(2 * vector.FreshnessBound)
		c.checkVerdict(c.buildBlock(privateName, nil, early), expected)
		c.checkVerdict(c.buildBlock(privateName, nil, offerRead(), early), "stale")
		c.checkVerdict(c.buildBlock(privateName, nil, append(c.buildReads(largestName), early)...), "stale")
	}
}

func TestIsolatedVoterAcceptsOnlyBlockWhoseReadsAllAllowStaleData(t *testing.T) {
	c := startCluster(t)
	c.appendBlock(privateName, nil, 1)
	c.subject.findLog(largestName).isolation.minFreshHeight = noFreshHeight
	allowStaleReads := func(envelope *wire.Envelope) {
		c.setMinimum(largestName, 0)(envelope)
		envelope.ProtoReflect().SetUnknown(wire.Encode(&wire.ReadExtension{AllowsStaleReads: true}))
	}
	stale, strict := c.buildBatch(privateName, 1, allowStaleReads), c.buildBatch(privateName, 1, c.setMinimum(largestName, 0))
	deferred := consensus.ErrDeferred.Error()
	c.checkVerdict(c.buildBlock(privateName, nil, stale), "")
	c.checkVerdict(c.buildBlock(privateName, nil, stale, strict), deferred)
	c.checkVerdict(c.buildBlock(privateName, nil, strict, stale), deferred)
	// A faulty origin mixes both kinds of submission in one batch.
	for _, mixed := range [][]*ledger.Batch{{stale, strict}, {strict, stale}} {
		fields := &wire.Batch{Origin: uint32(stale.Origin), BaseHeight: stale.BaseHeight}
		fields.Submissions = [][]byte{mixed[0].Submissions[0].Encoded, mixed[1].Submissions[0].Encoded}
		c.checkVerdict(c.buildBlock(privateName, nil, require.Value(c.subject.directory.ParseBatch(c.subject.collection, wire.Encode(fields)))), deferred)
	}
}

func TestOnlyReadsAndClosureRaiseEntries(t *testing.T) {
	c := startCluster(t)
	c.appendBlock(largestName, nil, 1)
	c.appendBlock(largestName, nil, 1)
	c.appendBlock(sharedName, namedHeights{largestName: 1}, 1)
	const unneeded = "neither a read nor closure requires"
	closed := namedHeights{largestName: 1, sharedName: 1}
	c.checkVerdict(c.buildBlock(privateName, namedHeights{largestName: 1}), unneeded)
	c.checkVerdict(c.buildBlock(privateName, closed, c.buildReads(largestName)...), unneeded)
	c.checkVerdict(c.buildBlock(privateName, namedHeights{largestName: 2, sharedName: 1}, c.buildReads(sharedName)...), unneeded)
	c.checkVerdict(c.buildBlock(privateName, closed, c.buildReads(sharedName)...), "")

	c.checkChosenVector(nil, nil, nil)
	c.checkChosenVector(namedHeights{largestName: 2}, nil, namedHeights{largestName: 2})
	c.checkChosenVector(namedHeights{sharedName: 1}, nil, closed)
	c.subject.findLog(largestName).store.firstHeight = 2
	if c.subject.frontiers.CanChooseVector(c.subject.history.committed, nil, ledger.ReadRanges{c.ComputeCollectionID(sharedName): {High: 1}}) {
		t.Error("the leader chooses a vector that names a block that it has not backfilled")
	}
	c.appendBlock(privateName, namedHeights{largestName: 2}, 1)
	c.checkChosenVector(namedHeights{sharedName: 1}, nil, namedHeights{largestName: 2, sharedName: 1})
}

func TestFormat2VectorMustBeFreshExceptInFirstBlockOfTerm(t *testing.T) {
	c := startClusterWith(t, setFormat(buildDirectory(), ledger.Format2))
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

func TestFormat2LeaderChoosesLatestClosedVector(t *testing.T) {
	c := startClusterWith(t, setFormat(buildDirectory(), ledger.Format2))
	// The shared collection runs ahead of the blocks that this company holds of the largest one.
	for height := range uint64(4) {
		c.appendBlock(sharedName, namedHeights{largestName: (height + 2) / 2}, 1)
	}
	c.checkChosenVector(nil, nil, nil)
	c.appendBlock(largestName, nil, 1)
	c.checkChosenVector(nil, nil, namedHeights{largestName: 1, sharedName: 2})
	c.appendBlock(largestName, nil, 1)
	c.checkChosenVector(nil, nil, namedHeights{largestName: 2, sharedName: 4})
	c.appendBlock(privateName, namedHeights{largestName: 3, sharedName: 4}, 1)
	c.checkChosenVector(nil, nil, namedHeights{largestName: 3, sharedName: 4})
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

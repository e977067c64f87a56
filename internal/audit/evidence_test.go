package audit

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// servePages lets each orderer serve the log of a from its entry of firstHeights, and fail if that is zero.
func (f *fixture) servePages(firstHeights [4]int) PageFetcher {
	return func(_ context.Context, orderer ledger.NodeID, collection string, firstHeight uint64) ([]*wire.Block, error) {
		log := f.logs[collection]
		if collection == "a" {
			if firstHeights[orderer.Index()] == 0 {
				return nil, errors.New("connection refused")
			}
			firstHeight = max(firstHeight, uint64(firstHeights[orderer.Index()]))
		}
		log = log[min(int(firstHeight)-1, len(log)):]
		return log[:min(len(log), pageBlockCount)], nil
	}
}

func TestGapThatTheClockDoesNotExplainNamesOnlyOrderersWithoutWitnesses(t *testing.T) {
	// The simulated clock of the audit shows the year 2000, so the blocks are too recent for any retention.
	f := newFixture(t, func(_ string, height int, header *wire.Header) {
		header.TimestampNs = time.Date(2000, 1, 1, 0, 0, height, 0, time.UTC).UnixNano()
	})
	collection := f.directory.FindCollection(f.directory.ComputeCollectionID("a"))
	collection.LogRetention = collection.BuildLogRetention(24 * time.Hour)
	for _, test := range []struct {
		firstHeights        [4]int
		expectedFirstHeight uint64
		expectedFinding     string
	}{
		{[4]int{40, 40, 40, 40}, 40, ""},
		{[4]int{90, 41, 40, 40}, 41, ""},
		{[4]int{40, 1, 1, 1}, 1, "a-s0-orderer0, in a: block 1: blocks 1 to 39 are missing"},
	} {
		result, err := f.verifyPages(0, f.servePages(test.firstHeights))
		findings := strings.Join(result.Findings, "\n")
		if err != nil || result.Height != blockCount || result.FirstHeight != test.expectedFirstHeight ||
			!strings.HasPrefix(findings, test.expectedFinding) || (findings == "") != (test.expectedFinding == "") {
			t.Errorf("with the first heights %v, the result is %+v and the error %v", test.firstHeights, result, err)
		}
	}
}

func TestAuditThroughAHeightAsksEveryOrderer(t *testing.T) {
	f := newFixture(t, func(string, int, *wire.Header) {})
	if result, err := f.verifyPages(5, f.servePages([4]int{1, 0, 1, 0})); err != nil || len(result.Findings) != 2 {
		t.Errorf("the findings are %q and the error %v, expected two silent orderers", result.Findings, err)
	}
	fork := newFixture(t, func(_ string, _ int, header *wire.Header) { header.TimestampNs++ })
	result, err := f.verifyPages(5, func(ctx context.Context, orderer ledger.NodeID, collection string, firstHeight uint64) ([]*wire.Block, error) {
		if orderer.Index() == 3 {
			return fork.servePages([4]int{3: 1})(ctx, orderer, collection, firstHeight)
		}
		return f.servePages([4]int{1, 1, 1})(ctx, orderer, collection, firstHeight)
	})
	if findings := strings.Join(result.Findings, "\n"); err != nil || !strings.HasPrefix(findings, "a-s0-orderer3, in a: it has another block 5") {
		t.Errorf("the findings are %q and the error %v, expected the last orderer's other block", findings, err)
	}
}

func TestFilesFromBeforeARetentionAccuseNoOrderer(t *testing.T) {
	f := newFixture(t, func(string, int, *wire.Header) {})
	if result, err := f.verifyPages(0, f.servePages([4]int{40, 40, 40, 40})); !errors.Is(err, errUnknownRetention) || len(result.Findings) > 0 {
		t.Errorf("the findings are %q and the error %v, expected only a request for new files", result.Findings, err)
	}
	if result, err := f.verifyPages(0, f.servePages([4]int{40, 1, 1, 1})); err != nil || len(result.Findings) != 1 {
		t.Errorf("the findings are %q and the error %v, expected the one orderer that lacks blocks", result.Findings, err)
	}
}

func TestPruningAfterAnUnfinalizedPageAccusesNoOrderer(t *testing.T) {
	const firstKeptHeight = pageBlockCount + 5
	f := newFixture(t, func(string, int, *wire.Header) {})
	collection := f.directory.FindCollection(f.directory.ComputeCollectionID("a"))
	collection.LogRetention = collection.BuildLogRetention(24 * time.Hour)
	pageEnd := &f.logs["a"][pageBlockCount-1]
	*pageEnd = f.certifyHeader(require.Value(f.directory.ParseHeader(collection, (*pageEnd).Header)), wire.VoteKind_VOTE_KIND_NOTARIZE)
	result, err := f.verifyPages(0, func(ctx context.Context, orderer ledger.NodeID, collection string, firstHeight uint64) ([]*wire.Block, error) {
		if firstHeight == 1 {
			return f.servePages([4]int{1, 1, 1, 1})(ctx, orderer, collection, firstHeight)
		}
		return f.servePages([4]int{firstKeptHeight, firstKeptHeight, firstKeptHeight, firstKeptHeight})(ctx, orderer, collection, firstHeight)
	})
	if err != nil || len(result.Findings) > 0 || result.Height != blockCount || result.FirstHeight != firstKeptHeight {
		t.Errorf("the result is %+v and the error %v, expected blocks %d to %d without a finding", result, err, firstKeptHeight, blockCount)
	}
}

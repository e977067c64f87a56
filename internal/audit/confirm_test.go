package audit

import (
	"context"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestForkOfRetiredKeysFailsTheAudit(t *testing.T) {
	f := newFixture(t, func(string, int, *wire.Header) {})
	genesis := ledger.NewGenesisHeader(f.directory.FindCollection(f.directory.ComputeCollectionID("a")))
	fork := f.certifyHeader(f.directory.NewHeader(genesis, &wire.Header{
		Term: 1, TimestampNs: 99, Sections: []*wire.SectionSummary{{}, {}},
		DependencyHeights: genesis.DependencyHeights, DependencyPositions: genesis.DependencyPositions,
	}), wire.VoteKind_VOTE_KIND_FINALIZE)
	member := f.consortium.GetMember(1)
	for index := 1; index < f.directory.OrdererCount(); index++ {
		member = require.Value(member.ReplaceOrdererKey(provisiontest.NewEnvironment(f.directory.Suite), ledger.ClusterID{Company: 1}.Orderer(index)))
	}
	f.directory = member.Directory
	for _, lastHeight := range []uint64{0, 1} {
		require.Value(f.verifyLog(f.logs["a"], lastHeight))
		if _, err := f.verifyLog([]*wire.Block{fork}, lastHeight); err == nil || !strings.Contains(err.Error(), "retired keys may have forged") {
			t.Errorf("with lastHeight %d, the audit of the fork has the error %v", lastHeight, err)
		}
	}
}

func TestKnownBugDependencyThatIsPrunedDuringTheAuditCountsAsForged(t *testing.T) {
	const lastHeight, firstKeptHeight = 5, 40
	f := newFixture(t, func(string, int, *wire.Header) {})
	environment := provisiontest.NewEnvironment(f.directory.Suite)
	f.directory = require.Value(f.consortium.GetMember(1).ReplaceOrdererKey(environment, ledger.ClusterID{Company: 1}.Orderer(1))).Directory
	dependency := f.directory.FindCollection(f.directory.ComputeCollectionID("a+b"))
	dependency.LogRetention = dependency.BuildLogRetention(24 * time.Hour)
	servePage := f.servePages([4]int{1, 1, 1, 1})
	require.Value(f.verifyPages(lastHeight, servePage))
	_, err := f.verifyPages(lastHeight, func(ctx context.Context, orderer ledger.NodeID, collection string, firstHeight uint64) ([]*wire.Block, error) {
		if collection == dependency.Name && firstHeight > 1 {
			firstHeight = max(firstHeight, firstKeptHeight)
		}
		return servePage(ctx, orderer, collection, firstHeight)
	})
	require.ExpectFailure(t, err, `block 5 of a\+b, which retired keys may have forged`)
}

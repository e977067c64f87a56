package audit

import (
	"strings"
	"testing"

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

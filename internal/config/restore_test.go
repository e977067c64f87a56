package config

import (
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestReportFilesOfThisAndThePreviousReleaseLoad(t *testing.T) {
	path, cluster := filepath.Join(t.TempDir(), "report.json"), ledger.ClusterID{Company: 1}
	executor := &wire.CollectionReport{MinResumeHeight: 5, Purges: []*wire.PurgedKey{{Key: []byte("key"), Position: 7}}, OmittedPurgePosition: 3}
	orderer := &wire.CollectionReport{Height: 9, Header: []byte("header")}
	for _, test := range []struct {
		node            ledger.NodeID
		saved, expected *wire.CollectionReport
	}{
		{cluster.Executor(0), executor, executor},
		{cluster.Executor(0), &wire.CollectionReport{Header: wire.Encode(executor)}, executor},
		{cluster.Orderer(0), orderer, orderer},
	} {
		require.NoError(t, SaveStoreReport(path, &wire.StoreReport{Node: uint32(test.node), Collections: []*wire.CollectionReport{test.saved}}))
		if loaded := require.Value(LoadStoreReport(path)).Collections[0]; !proto.Equal(loaded, test.expected) {
			t.Errorf("the loaded report is %v, expected %v", loaded, test.expected)
		}
	}
}

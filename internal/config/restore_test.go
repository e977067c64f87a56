package config

import (
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestReportFileHasOnlyFieldsOfPreviousRelease(t *testing.T) {
	const lastPreviousFieldNumber = 14
	path, cluster := filepath.Join(t.TempDir(), "report.json"), ledger.ClusterID{Company: 1}
	for node, collection := range map[ledger.NodeID]*wire.CollectionReport{
		cluster.Executor(0): {Height: 9, MinResumeHeight: 5, Purges: []*wire.PurgedKey{{Key: []byte("key"), Position: 7}}, OmittedPurgePosition: 3},
		cluster.Orderer(0):  {Height: 9, Header: []byte("header")},
	} {
		saved, raw := &wire.StoreReport{FormatVersion: FormatVersion, Node: uint32(node), Collections: []*wire.CollectionReport{collection}}, &wire.StoreReport{}
		require.NoError(t, SaveStoreReport(path, saved))
		require.NoError(t, readFile(path, raw))
		for field := range raw.Collections[0].ProtoReflect().Range {
			if field.Number() > protoreflect.FieldNumber(lastPreviousFieldNumber) {
				t.Errorf("the file of %s has the field %s, which v0.3.0 refuses", node, field.Name())
			}
		}
		if loaded := require.Value(LoadStoreReport(path)); !proto.Equal(loaded, saved) {
			t.Errorf("the loaded report is %v, expected %v", loaded, saved)
		}
	}
}

package records

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

func TestGenesisWithPositionsIsTransferred(t *testing.T) {
	source, target := NewStore(memorykv.New()), NewStore(memorykv.New())
	require.Value(source.InstallGenesisRecords(testCollection, []GenesisRecord{
		{NamespaceUser, []byte("kept"), []byte("1"), 7}, {NamespaceSystem, buildDeletionKey([]byte("deleted")), nil, 5},
	}))
	transferGenesis(t, source, target)
	require.NoError(t, target.UseDeletionDigests(testCollection))
	for key, expected := range map[string]Value{"kept": {Exists: true, Position: 7}, "deleted": {Position: 5}, "unwritten": {}} {
		actual := require.Value(target.GetRecord(testCollection, NamespaceUser, []byte(key), 7))
		if actual.Exists != expected.Exists || actual.Position != expected.Position {
			t.Errorf("record %q is %+v, expected %+v", key, actual, expected)
		}
	}
}

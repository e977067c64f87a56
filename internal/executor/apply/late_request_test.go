package apply

import (
	"testing"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// Block n has the only position n. The cross section of block 3 has loaded a record of block 1, which the base reduces or omits.
func TestValuesOfBlockBeforeTheBasesCheckpointAreUnavailable(t *testing.T) {
	const collection = 1
	outcome := &wire.Outcome{TransactionDigest: []byte("digest"), WrittenValues: [][]byte{[]byte("value")}}
	for _, keyBytes := range []int{records.OutcomeKeyBytes, records.StagedKeyBytes} {
		store, name := records.NewStore(memorykv.New()), make([]byte, keyBytes)
		for height, writes := range [][]*wire.RecordWrite{
			1: {{Namespace: uint32(records.NamespaceExpiring), Key: name, Position: 1, Data: wire.AppendEncoded(records.AppendExpiry(nil, 100), outcome)}},
			3: {{Namespace: uint32(records.NamespaceExchange), Key: name, Position: 3, Data: []byte{1}}},
			5: nil,
		} {
			require.NoError(t, store.Update(collection, func(batch *records.Batch) {
				batch.PutWrites(uint64(height), writes)
				batch.PutBlock(uint64(height), wire.Encode(&wire.BlockRecord{Header: wire.Encode(&wire.Header{FirstPosition: uint64(height)})}))
			}))
		}
		loadValues := func(position uint64) error {
			list := plan.LoadList{Keys: []plan.Key{{Name: name, Space: plan.SpaceExpiring, Need: plan.NeedData}}}
			_, _, err := Loader{Store: store, Collection: collection}.LoadEncodedValues(list, []bool{true}, Snapshot{Position: position, Rules: ledger.Format3.GetRules()})
			return err
		}
		require.NoError(t, loadValues(2))
		installBase(store, collection, &wire.Snapshot{Height: 2, Position: 2, ChunkCost: 512, Base: &wire.BaseOrigin{Height: 4, Position: 4}})
		require.ErrorIs(t, loadValues(2), records.ErrHistoryMissing)
		require.NoError(t, loadValues(4))
	}
}

func installBase(store *records.Store, collection uint64, described *wire.Snapshot) {
	var computed *wire.Snapshot
	for builder := require.Value(store.NewSnapshotBuilder(collection, described)); computed == nil; {
		computed = require.Value(builder.RunStep())
	}
	installer := require.Value(store.NewBaseInstaller(collection, computed))
	for isInstalled := false; !isInstalled; {
		isInstalled = require.Value(installer.RunStep())
	}
}

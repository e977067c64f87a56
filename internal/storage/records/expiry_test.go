package records

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

func TestMergesDropOnlyRecordsBeforeTheExpiryHorizon(t *testing.T) {
	const recordCount, horizonSeconds = 2000, 50
	backend := memorykv.New()
	store := NewStoreWithLimits(backend, tinyLimits)
	require.NoError(t, store.SetExpiryHorizon(testCollection, horizonSeconds))
	// The first runs become empty. Later ones mix namespaces, expiries, and inline data with pointers.
	buildWrite := func(position uint64) *wire.RecordWrite {
		namespace, expirySeconds := NamespaceExpiring, uint64(1)
		if position > recordCount/10 {
			namespace, expirySeconds = Namespace(position%3), horizonSeconds-2+position%5
		}
		data := append(AppendExpiry(nil, expirySeconds), make([]byte, position%2*maxInlineBytes)...)
		return &wire.RecordWrite{Namespace: uint32(namespace), Key: encodeNumber(position), Position: position, Data: data}
	}
	for position := uint64(1); position <= recordCount; position++ {
		putWrites(t, store, testCollection, position, buildWrite(position))
		finishMaintenance(t, store)
	}
	store = NewStoreWithLimits(backend, tinyLimits)
	for position := uint64(1); position <= recordCount*9/10; position++ {
		write := buildWrite(position)
		isDropped := Namespace(write.Namespace) == NamespaceExpiring && IsExpired(write.Data, horizonSeconds)
		if value := require.Value(store.GetRecord(testCollection, Namespace(write.Namespace), write.Key, position)); value.Exists == isDropped {
			t.Fatalf("the record of position %d exists: %t, expected %t", position, value.Exists, !isDropped)
		}
	}
	require.NoError(t, store.CheckExpiryHorizon(testCollection, horizonSeconds))
	if err := store.CheckExpiryHorizon(testCollection, horizonSeconds-1); !errors.Is(err, ErrBeforeExpiryHorizon) {
		t.Errorf("a time before the horizon got the error %v", err)
	}
}

// A claim outlasts the outcome that replaces it, and a state transfer stores the two in either order.
func TestExpiredRunStillHidesEarlierVersion(t *testing.T) {
	for _, positions := range [][]uint64{{1, 2}, {2, 1}} {
		store := NewStore(memorykv.New())
		for _, position := range positions {
			require.NoError(t, store.Update(testCollection, func(batch *Batch) {
				batch.PutWrites(position, []*wire.RecordWrite{
					{Namespace: uint32(NamespaceExpiring), Key: []byte("both"), Position: position, Data: AppendExpiry(nil, 300-100*position)},
					{Namespace: uint32(NamespaceExpiring), Key: []byte{byte(position)}, Position: position, Data: AppendExpiry(nil, 300-100*position)},
				})
			}))
			store.findCollection(testCollection).freezeMemtable()
			finishMaintenance(t, store)
		}
		for nowSeconds, expected := range map[uint64][]uint64{100: {2, 1, 2}, 101: {2, 1, 0}, 201: {0, 0, 0}} {
			for index, value := range require.Value(store.GetUnexpiredRecords(testCollection, [][]byte{[]byte("both"), {1}, {2}}, 2, nowSeconds)) {
				if value.Position != expected[index] {
					t.Errorf("order %v: at %d s, key %d has the version %d, expected %d", positions, nowSeconds, index, value.Position, expected[index])
				}
			}
		}
	}
}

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

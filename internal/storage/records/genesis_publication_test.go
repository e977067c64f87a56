package records

import (
	"bytes"
	"errors"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

// observedBackend calls afterApply as soon as a batch is visible, where a concurrent job could run.
type observedBackend struct {
	kv.Store
	afterApply func()
}

func (b *observedBackend) Apply(batch *kv.Batch) error {
	err := b.Store.Apply(batch)
	b.afterApply()
	return err
}

// An executor serves its peers' requests for chunks while it installs its own genesis.
func TestGenesisIsAbsentOrReadableDuringInstallation(t *testing.T) {
	genesisRecords := generateRecords(10)
	backend := &observedBackend{Store: memorykv.New()}
	store := NewStore(backend)
	// This opens the collection, with a view that has no genesis.
	_, _, err := store.GetProgress(testCollection)
	require.NoError(t, err)
	readableCount := 0
	backend.afterApply = func() {
		_, err := store.ReadChunk(testCollection, 0)
		if errors.Is(err, ErrNoGenesis) {
			return
		}
		require.NoError(t, err)
		readableCount++
		expected := genesisRecords[0]
		value, err := store.GetRecord(testCollection, expected.Namespace, expected.Key, 0)
		if err != nil || !value.Exists || !bytes.Equal(value.Data, expected.Value) {
			t.Errorf("record %q of a complete genesis: exists %v, error %v", expected.Key, value.Exists, err)
		}
	}
	_, err = store.InstallGenesisRecords(testCollection, genesisRecords)
	require.NoError(t, err)
	if readableCount == 0 {
		t.Error("no write of the installation made the genesis readable")
	}
}

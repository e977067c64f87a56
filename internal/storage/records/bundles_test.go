package records

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

func TestStartDetectsEveryMissingOrShortenedBundlesFile(t *testing.T) {
	for _, firstHeight := range []uint64{1, 20} {
		backend := memorykv.New()
		store := NewStoreWithLimits(backend, tinyLimits)
		for height := range uint64(60) {
			require.NoError(t, modelBatch{height + 1, true}.writeBatch(store, int(height+1)))
		}
		require.NoError(t, errors.Join(store.Sync(testCollection), store.DropBundlesBefore(testCollection, firstHeight)))
		require.Value(NewStore(backend).getCollection(testCollection))
		names := require.Value(backend.GetFiles().List(kindBundles))
		if len(names) < 3 {
			t.Fatalf("the bundles have %d files, expected at least 3", len(names))
		}
		for _, name := range names {
			missing, shortened := backend.Clone(), backend.Clone()
			file := require.Value(shortened.GetFiles().Open(name))
			require.NoError(t, errors.Join(missing.GetFiles().Remove(name), file.Truncate(file.GetSize()-1)))
			for _, damaged := range []kv.Store{missing, shortened} {
				if _, err := NewStore(damaged).getCollection(testCollection); !errors.Is(err, kv.ErrCorrupt) {
					t.Errorf("a start after damage to %s returned %v, expected ErrCorrupt", name, err)
				}
			}
		}
	}
}

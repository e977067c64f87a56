package records

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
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

func TestVerifyFilesFindsEveryDamagedBundleAndIgnoresTornOnes(t *testing.T) {
	backend, isSelected := memorykv.New(), func(string) bool { return true }
	for _, firstHeight := range []uint64{1, 31} {
		store := NewStoreWithLimits(backend, tinyLimits)
		for height := firstHeight; height < firstHeight+30; height++ {
			require.NoError(t, modelBatch{height, true}.writeBatch(store, int(height)))
		}
		require.NoError(t, store.Sync(testCollection))
		if firstHeight == 1 {
			// The process is killed while it appends a bundle.
			require.Value(store.findCollection(testCollection).bundles.appendFrame([]byte("torn frame")))
		}
	}
	store := NewStoreWithLimits(backend, tinyLimits)
	require.NoError(t, errors.Join(store.DropBundlesBefore(testCollection, 20), VerifyFiles(backend, isSelected)))
	for height := uint64(20); height <= 60; height++ {
		c, _, pointer, err := store.findBundle(testCollection, height)
		if require.NoError(t, err); pointer.length == 0 {
			continue
		}
		segment, damaged := require.Value(c.bundles.findSegment(pointer)), backend.Clone()
		content := files.ReadDamagedRange(segment.file, 0, segment.file.GetSize())
		content[pointer.offset-segment.start] ^= 1
		require.NoError(t, require.Value(damaged.GetFiles().Create(segment.file.GetName())).Append(content))
		if err := VerifyFiles(damaged, isSelected); !errors.Is(err, kv.ErrCorrupt) {
			t.Errorf("VerifyFiles returned %v after damage to the bundle of block %d, expected ErrCorrupt", err, height)
		}
	}
}

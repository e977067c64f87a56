package daemon

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestLargestStoreIncludesKeptStores(t *testing.T) {
	root := t.TempDir()
	for index, name := range []string{"data", "data.corrupt-1", "data/store.corrupt-2"} {
		expected := uint64(index+1) << 18
		require.NoError(t, os.Mkdir(filepath.Join(root, name), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name, "batches-00000001.cordon"), make([]byte, expected), 0o600))
		if actual := measureLargestStore(filepath.Join(root, "data")); actual != expected {
			t.Errorf("with %s the largest store has %d bytes, expected %d", name, actual, expected)
		}
	}
}

func TestEarlierStoresIncludeThoseBesideALinkAndItsTarget(t *testing.T) {
	root := require.Value(filepath.EvalSymlinks(t.TempDir()))
	expected := []string{filepath.Join(root, "data.corrupt-1"), filepath.Join(root, "disk", "moved.corrupt-2")}
	for _, path := range append([]string{filepath.Join(root, "disk", "moved")}, expected...) {
		require.NoError(t, os.MkdirAll(path, 0o700))
	}
	require.NoError(t, os.Symlink("disk/moved", filepath.Join(root, "data")))
	if actual := listEarlierStores(filepath.Join(root, "data")); !slices.Equal(actual, expected) {
		t.Errorf("the earlier stores are %q, expected %q", actual, expected)
	}
}

package daemon

import (
	"os"
	"path/filepath"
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

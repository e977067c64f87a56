package files

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

func TestLinkAllOmitsFileCreatedDuringIt(t *testing.T) {
	directory, destinationPath := NewDiskDirectory(t.TempDir()), t.TempDir()
	created := make(chan File, 1)
	require.NoError(t, directory.LinkAll(destinationPath, func() error {
		go func() { created <- require.Value(directory.Create("later")) }()
		time.Sleep(50 * time.Millisecond) // This gives Create time to return if it does not wait.
		return nil
	}))
	require.NoError(t, (<-created).Close())
	if names := require.Value(NewDiskDirectory(destinationPath).List("")); len(names) > 0 {
		t.Errorf("LinkAll linked the files %v, expected none", names)
	}
}

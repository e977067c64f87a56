package company

import (
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestCloseReleasesLockDespiteInheritedDescriptor(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	directory := require.Value(lockDirectory(path))
	inherited := require.Value(syscall.Dup(int(directory.lockFile.Fd())))
	defer func() { require.NoError(t, syscall.Close(inherited)) }()
	directory.Close()
	reopened, err := lockDirectory(path)
	require.NoError(t, err)
	reopened.Close()
}

package promises

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"pinegate.example/cordon/internal/require"
)

const (
	// shutdownRequest is EXT4_IOC_SHUTDOWN, and shutdownWithoutFlush is EXT4_GOING_FLAGS_NOLOGFLUSH.
	shutdownRequest      = 0x8004587d
	shutdownWithoutFlush = 2
)

func runProgram(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v: %s", name, arguments, err, output)
	}
}

// mountFileSystem mounts a new ext4 image at directory until the test ends. The returned
// function discards every write that was not synced. No file may be open when it is called.
func mountFileSystem(t *testing.T, directory string) (discardUnsyncedWrites func()) {
	imagePath := filepath.Join(t.TempDir(), "disk.img")
	mountImage := func() { runProgram(t, "mount", "-o", "loop,discard,noinit_itable", imagePath, directory) }
	runProgram(t, "mkfs.ext4", "-q", imagePath, "32G")
	mountImage()
	t.Cleanup(func() { runProgram(t, "umount", directory) })
	return func() {
		// The request stops the whole file system that holds the descriptor, which must be the image.
		var rootStatus, parentStatus unix.Stat_t
		root, err := os.Open(directory)
		require.NoError(t, err)
		require.NoError(t, unix.Fstat(int(root.Fd()), &rootStatus))
		require.NoError(t, unix.Stat(filepath.Dir(directory), &parentStatus))
		if rootStatus.Dev == parentStatus.Dev {
			t.Fatalf("directory %s is not a mount point", directory)
		}
		require.NoError(t, unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, shutdownWithoutFlush))
		require.NoError(t, root.Close())
		runProgram(t, "umount", directory)
		mountImage()
	}
}

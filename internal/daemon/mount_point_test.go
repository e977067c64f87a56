package daemon_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
)

// expectMarker requires exactly one store that matches pattern, with or without markerKey.
func (n testNode) expectMarker(pattern string, expected bool) {
	paths := require.Value(filepath.Glob(n.getPath(pattern)))
	if len(paths) != 1 {
		n.t.Fatalf("%s matches %v, expected one store", pattern, paths)
	}
	store := require.Value(pebblekv.Open(paths[0], pebblekv.RecordOptions()))
	_, hasMarker, err := store.Get(markerKey, 0)
	if requireNoError(n.t, errors.Join(err, store.Close())); hasMarker != expected {
		n.t.Fatalf("%s: hasMarker is %v, expected %v", paths[0], hasMarker, expected)
	}
}

func TestCorruptStoreStaysInsideMountPoint(t *testing.T) {
	n := provisionNode(t, maker.Executor(0))
	n.writeMarker()
	n.stopProcess(n.startProcess(mountPointFault))
	n.expectMarker("data/store.corrupt-*", true)
	n.expectMarker("data", false)
}

func TestStartFinishesInterruptedReplacementInMountPoint(t *testing.T) {
	for _, name := range []string{"successor", "successor.installing"} {
		n, source := provisionNode(t, maker.Executor(0)), testNode{t, t.TempDir()}
		source.writeMarker()
		if name == "successor" {
			n.stopProcess(n.startProcess(noFault))
		}
		requireNoError(t, errors.Join(os.MkdirAll(n.getPath("data"), 0o700), os.Rename(source.getPath("data"), n.getPath("data/"+name))))
		n.stopProcess(n.startProcess(noFault))
		n.expectMarker("data", true)
	}
}

const unprivilegedUserID = 65534

func TestCorruptStoreStaysInsideDirectoryWithReadOnlyParent(t *testing.T) {
	n := provisionNode(t, maker.Executor(0))
	n.writeMarker()
	parent, target := n.getPath("disk"), n.getPath("disk/cordon")
	requireNoError(t, errors.Join(os.Mkdir(parent, 0o700), os.Rename(n.getPath("data"), target), os.Symlink(target, n.getPath("data"))))
	if os.Getuid() == 0 {
		owner := strconv.Itoa(unprivilegedUserID)
		if err := exec.CommandContext(t.Context(), "chown", "-R", owner, filepath.Dir(n.directory)).Run(); err != nil {
			require.SkipUnlessCI(t, "user %s is unavailable: %v", owner, err)
		}
	}
	requireNoError(t, os.Chmod(parent, 0o500))
	t.Cleanup(func() { requireNoError(t, os.Chmod(parent, 0o700)) })
	n.stopProcess(n.startProcess(unprivilegedFault))
	n.expectMarker("data/store.corrupt-*", true)
	n.expectMarker("data", false)
}

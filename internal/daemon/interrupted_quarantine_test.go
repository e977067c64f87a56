package daemon_test

import (
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestStartInstallsSuccessorOnlyIfCompleteAndDataDirectoryIsAbsent(t *testing.T) {
	for name, test := range map[string]struct {
		successor, linkTarget            string
		hasOldStore, expectsInstallation bool
	}{
		"between the renames": {successor: "data.successor", expectsInstallation: true},
		"dangling link":       {successor: "volume.successor", linkTarget: "volume/", expectsInstallation: true},
		"before the renames":  {successor: "data.successor", hasOldStore: true},
		"incomplete":          {successor: "data.successor.partial"},
	} {
		t.Run(name, func(t *testing.T) {
			n := provisionNode(t, maker.Orderer(0))
			n.writeMarker()
			requireNoError(t, os.Rename(n.getPath("data"), n.getPath(test.successor)))
			if test.hasOldStore {
				requireNoError(t, os.Mkdir(n.getPath("data"), 0o700))
			}
			if test.linkTarget != "" {
				requireNoError(t, os.Symlink(test.linkTarget, n.getPath("data")))
			}
			n.stopProcess(n.startProcess(noFault))
			n.expectMarker("data", test.expectsInstallation)
			if remaining := require.Value(filepath.Glob(n.getPath("*.successor"))); len(remaining) > 0 {
				t.Errorf("%v remains after the start", remaining)
			}
		})
	}
}

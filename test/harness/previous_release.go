package harness

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// Release is an earlier version of the program.
type Release struct {
	Version, Commit string
	// Format is the newest one that the release knows.
	Format ledger.Format
}

// A company can upgrade from Version040 under load, and from earlier releases with its nodes stopped.
var (
	Version030 = Release{"v0.3.0", "1c64d1d2a31dfd73575172b261103b586018eab3", ledger.Format3}
	Version040 = Release{"v0.4.0", "35dbc484fc0ced06f2f5c39d598add163f82ee54", ledger.Format4}
)

var releaseDirectory = flag.String("releases", "", "absolute path of a directory with programs such as cordon-v0.4.0, for a checkout without its history")

// BuildRelease builds the cordon command of release from the repository's history, once per
// process, and returns its path. Under -short it skips the test.
func BuildRelease(t testing.TB, release Release) string {
	t.Helper()
	require.SkipIfShort(t)
	if *releaseDirectory != "" {
		return filepath.Join(*releaseDirectory, "cordon-"+release.Version)
	}
	build, _ := executables.LoadOrStore(release.Commit, sync.OnceValues(func() (string, error) {
		directory := filepath.Join(buildDirectory, release.Version)
		for _, arguments := range [][]string{
			{"git", "-C", GetRepositoryPath(t, ""), "archive", "--prefix", release.Version + "/", "--output", directory + ".tar", release.Commit},
			{"tar", "-x", "-f", directory + ".tar", "-C", buildDirectory},
			{"go", "-C", directory, "build", "-buildvcs=false", "-o", "cordon", CordonPackage},
		} {
			if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
				return "", fmt.Errorf("build %s, which needs a full clone or -releases: %q: %w\n%s", release.Version, arguments, err, output)
			}
		}
		return filepath.Join(directory, "cordon"), nil
	}))
	path, err := build.(func() (string, error))()
	require.NoError(t, err)
	return path
}

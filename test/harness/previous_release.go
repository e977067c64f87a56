package harness

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"pinegate.example/cordon/internal/require"
)

// previousReleaseCommit is v0.2.0.
const previousReleaseCommit = "315a6fc2ad826471a890de5ae970d6cca5d8085f"

var previousReleasePath = flag.String("previous-release", "", "absolute path of the previous release's program, for a checkout without its history")

// BuildPreviousRelease builds the cordon command of the previous release from the repository's history, once per
// process, and returns its path. Under -short it skips the test.
func BuildPreviousRelease(t testing.TB) string {
	t.Helper()
	require.SkipIfShort(t)
	if *previousReleasePath != "" {
		return *previousReleasePath
	}
	build, _ := executables.LoadOrStore(previousReleaseCommit, sync.OnceValues(func() (string, error) {
		directory := filepath.Join(buildDirectory, "previous")
		for _, arguments := range [][]string{
			{"git", "-C", GetRepositoryPath(t, ""), "archive", "--prefix", "previous/", "--output", directory + ".tar", previousReleaseCommit},
			{"tar", "-x", "-f", directory + ".tar", "-C", buildDirectory},
			{"go", "-C", directory, "build", "-buildvcs=false", "-o", "cordon", CordonPackage},
		} {
			if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
				return "", fmt.Errorf("build the previous release, which needs a full clone or -previous-release: %q: %w\n%s", arguments, err, output)
			}
		}
		return filepath.Join(directory, "cordon"), nil
	}))
	path, err := build.(func() (string, error))()
	require.NoError(t, err)
	return path
}

package mirror

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

// VACUUM copies the database to the same kind of file as a temporary table, which stays open.
func TestTemporaryFilesStayBesideTheDatabase(t *testing.T) {
	d, _, logPath := openWithPendingErasure(t)
	require.Value(d.connections.Exec("PRAGMA temp_store = FILE; PRAGMA temp.cache_size = 10; CREATE TEMP TABLE padding AS SELECT randomblob(1000000)"))
	var paths []string
	for _, descriptor := range require.Value(filepath.Glob("/proc/self/fd/*")) {
		if path, _ := os.Readlink(descriptor); strings.HasSuffix(path, " (deleted)") {
			paths = append(paths, filepath.Dir(path))
		}
	}
	if !slices.Contains(paths, filepath.Dir(logPath)) {
		t.Errorf("the temporary files are in %q, expected %q", paths, filepath.Dir(logPath))
	}
}

package records

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
)

// A flipped bit may be harmless, as in padding, but then the artifact must still install the right records.
func TestArtifactWithFlippedBitIsRefusedOrRight(t *testing.T) {
	records := generateRecords(8)
	built := require.Value(buildArtifact(t, records, defaultRunBytes))
	for _, path := range require.Value(filepath.Glob(filepath.Join(built.directory, "*"))) {
		original := require.Value(os.ReadFile(path))
		replaceContent := func(content []byte) {
			require.NoError(t, errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600)))
		}
		for offset := range original {
			damaged := slices.Clone(original)
			damaged[offset] ^= 1 << (offset % 8)
			replaceContent(damaged)
			artifact, err := OpenGenesisArtifact(built.directory)
			if err != nil && (!errors.Is(err, ErrInvalidArtifact) || errors.Is(err, kv.ErrCorrupt) || strings.Contains(err.Error(), "confidential")) {
				t.Fatalf("offset %d of %s: error %q is of the wrong kind or quotes a key", offset, path, err)
			}
			if err == nil && artifact.Root == built.Root && artifact.Collection == built.Collection {
				store := openDiskStore(t)
				require.NoError(t, store.InstallGenesisArtifact(artifact))
				requireGenesis(t, store, built.Root, records)
			}
		}
		replaceContent(original)
	}
}

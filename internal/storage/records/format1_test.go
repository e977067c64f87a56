package records

import (
	"testing"

	"pinegate.example/cordon/internal/require"
)

// The artifact was written by v0.1.0.
func TestFormat1ArtifactIsInstalled(t *testing.T) {
	expected := []GenesisRecord{{NamespaceUser, []byte("a"), []byte("1"), 0}, {NamespaceUser, []byte("b"), []byte("2"), 0}}
	store := openDiskStore(t)
	require.NoError(t, store.InstallGenesisArtifact(require.Value(OpenGenesisArtifact("testdata/format1-artifact"))))
	requireGenesis(t, store, require.Value(ComputeGenesisRoot(expected)), expected)
}

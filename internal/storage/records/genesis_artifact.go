package records

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

const (
	manifestName   = "manifest.json"
	manifestFormat = "cordon-genesis-2"
	// maxManifestBytes holds two longest keys for each chunk of the largest shard.
	maxManifestBytes = 512 << 20
)

// GenesisArtifact is a built genesis: a directory of sorted tables and a
// manifest. It can be installed into any number of stores, also concurrently,
// and its directory may be deleted afterwards.
type GenesisArtifact struct {
	Root        GenesisRoot
	Collection  uint64
	RecordCount uint64

	directory string
	manifest  genesisManifest
}

type genesisManifest struct {
	Format      string
	Collection  uint64
	RecordCount uint64
	ChunkList   ChunkList
	Bounds      []chunkBounds
}

// writeManifest makes the artifact durable. The tables must already be synced.
func writeManifest(directory string, manifest genesisManifest) error {
	data, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, manifestName)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		return err
	}
	return errors.Join(durable.SyncPath(path), durable.SyncPath(directory), durable.SyncPath(filepath.Join(directory, "..")))
}

// OpenGenesisArtifact reads the whole artifact that a GenesisBuilder wrote to directory. It returns
// ErrInvalidArtifact unless the records have the artifact's Root, which the caller compares with the agreed one.
func OpenGenesisArtifact(directory string) (*GenesisArtifact, error) {
	artifact, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	if err := artifact.verifyTables(); err != nil {
		return nil, err
	}
	return artifact, nil
}

// ReadGenesisRoot returns the root that the artifact in directory claims. It does not read the records.
func ReadGenesisRoot(directory string) (GenesisRoot, error) {
	artifact, err := readManifest(directory)
	if err != nil {
		return GenesisRoot{}, err
	}
	return artifact.Root, nil
}

func readManifest(directory string) (*GenesisArtifact, error) {
	var artifact *GenesisArtifact
	data, err := boundedfile.Read(filepath.Join(directory, manifestName), maxManifestBytes)
	if err == nil {
		artifact, err = decodeManifest(data)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %s", ErrInvalidArtifact, directory, err.Error())
	}
	artifact.directory = directory
	return artifact, nil
}

func decodeManifest(data []byte) (*GenesisArtifact, error) {
	var manifest genesisManifest
	// The decoder's error may quote the manifest, which contains keys.
	if json.Unmarshal(data, &manifest) != nil {
		return nil, fmt.Errorf("%w: %s cannot be decoded", kv.ErrCorrupt, manifestName)
	}
	if manifest.Format != manifestFormat && manifest.Format != format1ManifestFormat {
		return nil, fmt.Errorf("unknown genesis format %q, this program reads %q", manifest.Format, manifestFormat)
	}
	root, err := manifest.ChunkList.ComputeRoot()
	if err != nil || len(manifest.Bounds) != manifest.ChunkList.GetChunkCount() {
		return nil, fmt.Errorf("%w: %s has an inconsistent chunk list", kv.ErrCorrupt, manifestName)
	}
	return &GenesisArtifact{Root: root, Collection: manifest.Collection, RecordCount: manifest.RecordCount, manifest: manifest}, nil
}

// InstallGenesisArtifact durably installs artifact. It
// hard-links the tables where it can, and does not read them again. Installing
// the same genesis again does nothing; installing another returns ErrGenesisMismatch.
func (s *Store) InstallGenesisArtifact(artifact *GenesisArtifact) error {
	err := s.installGenesisTables(artifact.Collection, artifact.Root, artifact.manifest.ChunkList, artifact.manifest.Bounds, artifact.copyTable)
	if err != nil {
		return fmt.Errorf("install genesis from %s: %w", artifact.directory, err)
	}
	return nil
}

func (s *Store) installGenesisTables(
	collection uint64, root GenesisRoot, list ChunkList, allBounds []chunkBounds, copyTable func(destination files.Directory, firstChunk int) error,
) error {
	if complete, err := s.beginGenesis(collection, root, list); err != nil || complete {
		return err
	}
	for firstChunk := 0; firstChunk < list.GetChunkCount(); firstChunk += chunksPerTable {
		if err := copyTable(s.backend.GetFiles(), firstChunk); err != nil {
			return err
		}
	}
	if err := s.putChunkBounds(collection, 0, allBounds); err != nil {
		return err
	}
	return s.completeGenesis(collection, root, list)
}

func (a *GenesisArtifact) copyTable(destination files.Directory, firstChunk int) error {
	if a.manifest.Format == format1ManifestFormat {
		return a.convertFormat1Table(destination, firstChunk)
	}
	name := formatGenesisTableName(a.Collection, firstChunk)
	return files.Import(destination, name, files.NewDiskDirectory(a.directory), name)
}

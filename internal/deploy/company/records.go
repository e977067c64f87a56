package company

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/deploy/genesis"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/records"
)

// getRecordsPath returns the directory that holds a collection's imported records until every executor has been given them.
func (d *Directory) getRecordsPath(collection string) string {
	return filepath.Join(d.path, fmt.Sprintf("records-%016x", uint64(d.company.Parameters.ComputeCollectionID(collection))))
}

// ImportRecords makes the records of source, in place of an earlier import, those with which a
// collection starts. It returns their number and their digest, which Sign compares among the members.
// After Sign it accepts only the signed records, which repairs a damaged import.
func (d *Directory) ImportRecords(ctx context.Context, collection string, source genesis.Source, progress genesis.Progress) (recordCount uint64, digest string, err error) {
	if !slices.ContainsFunc(d.state.Spec.Collections, func(c provision.Collection) bool { return c.Name == collection }) {
		return 0, "", fmt.Errorf("the company has no collection %q; pass a consortium file that has it as --config", collection)
	}
	state := d.state.Collections[collection]
	isSigned := state != nil && state.Agreement.Descriptor != nil
	parameters := d.company.Parameters
	var roots []ledger.Hash
	err = durable.ReplaceDirectory(d.getRecordsPath(collection), func(stagingPath string) error {
		artifacts, err := genesis.Build(ctx, stagingPath, parameters.ComputeCollectionID(collection), parameters.ShardCount, source, progress)
		if err != nil {
			return err
		}
		for _, artifact := range artifacts {
			recordCount, roots = recordCount+artifact.RecordCount, append(roots, artifact.Root)
		}
		if recordCount == 0 {
			return errors.New("the files have no records; a collection that starts empty needs no import")
		}
		if isSigned {
			if !slices.Equal(roots, state.Offer.GenesisRoots) {
				return fmt.Errorf("collection %q is already signed with the digest %s, but these records have %s; import them into a new collection",
					collection, formatDigest(state.Offer.GenesisRoots), formatDigest(roots))
			}
			return nil
		}
		// An offer must not outlive the records that it describes.
		delete(d.state.Collections, collection)
		return d.saveState()
	})
	if err != nil {
		return 0, "", err
	}
	return recordCount, formatDigest(roots), nil
}

func formatDigest(roots []ledger.Hash) string {
	var concatenated []byte
	for _, root := range roots {
		concatenated = append(concatenated, root[:]...)
	}
	digest := ledger.ComputeHash("genesis-roots", concatenated)
	return fmt.Sprintf("%x", digest[:])
}

func (d *Directory) hasRecords(collection string) bool {
	return !durable.IsAbsent(d.getRecordsPath(collection))
}

func (d *Directory) listGenesisRoots(collection string) ([]ledger.Hash, error) {
	roots, err := provision.ListEmptyGenesisRoots(d.state.Spec.ShardCount)
	if err != nil || !d.hasRecords(collection) {
		return roots, err
	}
	for shard := range roots {
		roots[shard], err = records.ReadGenesisRoot(genesis.GetShardDirectory(d.getRecordsPath(collection), shard))
		if err != nil {
			return nil, err
		}
	}
	return roots, nil
}

// verifyRecords reads a collection's imported records, and checks that they are those of the company's offer.
func (d *Directory) verifyRecords(collection string) error {
	if err := d.checkGenesisRoots(collection); err != nil || !d.hasRecords(collection) {
		return err
	}
	for shard := range d.state.Spec.ShardCount {
		if err := d.verifyArtifact(collection, shard, genesis.GetShardDirectory(d.getRecordsPath(collection), shard)); err != nil {
			return err
		}
	}
	return nil
}

// checkGenesisRoots reads only the manifests. It also detects an import that is missing altogether.
func (d *Directory) checkGenesisRoots(collection string) error {
	roots, err := d.listGenesisRoots(collection)
	if err == nil && !slices.Equal(roots, d.state.Collections[collection].Offer.GenesisRoots) {
		err = records.ErrInvalidArtifact
	}
	return d.explainRecordsError(collection, err)
}

// verifyArtifact checks that path holds exactly the offered records of one shard.
func (d *Directory) verifyArtifact(collection string, shard int, path string) error {
	artifact, err := records.OpenGenesisArtifact(path)
	if err == nil && (artifact.Root != d.state.Collections[collection].Offer.GenesisRoots[shard] ||
		artifact.Collection != uint64(d.company.Parameters.ComputeCollectionID(collection))) {
		err = records.ErrInvalidArtifact
	}
	return d.explainRecordsError(collection, err)
}

func (d *Directory) explainRecordsError(collection string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s lacks the records with which collection %q was proposed; import the same records again: %w",
		d.getRecordsPath(collection), collection, err)
}

// copyArtifacts copies the imported records that node has not been given to getDestination of their collection.
// It verifies each copy, since the original is deleted once every executor has one.
func (d *Directory) copyArtifacts(member *provision.Member, node ledger.NodeID, getDestination func(ledger.CollectionID) string) error {
	for _, collection := range member.Directory.Collections {
		if node.Role() != ledger.RoleExecutor || member.GetAgreement(collection.ID).Secret == nil {
			continue
		}
		if err := d.checkGenesisRoots(collection.Name); err != nil {
			return err
		}
		if !d.hasRecords(collection.Name) {
			continue
		}
		shard, destination := node.Cluster().Shard, getDestination(collection.ID)
		if err := os.CopyFS(destination, os.DirFS(genesis.GetShardDirectory(d.getRecordsPath(collection.Name), shard))); err != nil {
			return err
		}
		if err := d.verifyArtifact(collection.Name, shard, destination); err != nil {
			return err
		}
	}
	return nil
}

func (d *Directory) removeIssuedRecords() (err error) {
	for name, c := range d.state.Collections {
		if c.IsAccepted && c.Agreement.Secret == nil {
			err = errors.Join(err, os.RemoveAll(d.getRecordsPath(name)))
		}
	}
	return err
}

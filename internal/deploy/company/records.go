package company

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/deploy/genesis"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/records"
)

const recordsPrefix = "records-"

// getRecordsPath returns the directory that holds a collection's imported records until every executor has been given them.
func (d *Directory) getRecordsPath(collection string) string {
	return filepath.Join(d.path, fmt.Sprintf("%s%016x", recordsPrefix, uint64(d.company.Parameters.ComputeCollectionID(collection))))
}

// ImportRecords makes the records of source, in place of an earlier import, those with which a
// collection starts. It returns their number and their digest, which Sign compares among the members.
// After Sign it accepts only the signed records, which repairs a damaged import. If the directory lacks their roots, it accepts none.
func (d *Directory) ImportRecords(ctx context.Context, collection string, source genesis.Source, progress genesis.Progress) (recordCount uint64, digest string, err error) {
	if state := d.state.Collections[collection]; state != nil && state.lacksGenesisRoots() {
		return 0, "", fmt.Errorf("collection %q already exists, so an import adds no record to it; import into a new collection, or use \"cordon load\"; "+
			"to supply the records with which it started to executors that have lost them, add --repair", collection)
	}
	return d.buildImport(ctx, collection, source, progress)
}

// RepairImport is ImportRecords for the records with which a signed collection started. It also works if the directory lacks their roots.
func (d *Directory) RepairImport(ctx context.Context, collection string, source genesis.Source, progress genesis.Progress) (recordCount uint64, digest string, err error) {
	if state := d.state.Collections[collection]; state == nil || state.Agreement.Descriptor == nil {
		return 0, "", fmt.Errorf("the company has signed no collection %q, so there is no import to repair", collection)
	}
	return d.buildImport(ctx, collection, source, progress)
}

func (d *Directory) buildImport(ctx context.Context, collection string, source genesis.Source, progress genesis.Progress) (recordCount uint64, digest string, err error) {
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
		if state != nil && state.acceptsGenesisRoots(roots) {
			if state.lacksGenesisRoots() {
				d.warnings = append(d.warnings, fmt.Sprintf("this directory cannot verify the records of collection %q; executors accept only those with which it started, "+
					"and refuse the next update otherwise; to discard the import, delete %s", collection, d.getRecordsPath(collection)))
			}
			return nil // A partner may have signed the offer.
		}
		if isSigned {
			return fmt.Errorf("collection %q is already signed with the digest %s, but these records have %s; import them into a new collection, or use \"cordon load\"",
				collection, formatDigest(state.Offer.GenesisRoots), formatDigest(roots))
		}
		// An offer must not outlive the records that it describes.
		delete(d.state.Collections, collection)
		return d.saveState()
	})
	if err != nil {
		return 0, "", err
	}
	return recordCount, formatDigest(roots), d.removeUnusedImports(roots)
}

// lacksGenesisRoots is true in a development directory of v0.4.0, and after RecoverState for a collection that was
// signed after the backup. Only the executors then verify its records, since that takes the collection's key.
func (c *collectionState) lacksGenesisRoots() bool {
	return c.IsAccepted && len(c.Offer.GenesisRoots) == 0
}

// acceptsGenesisRoots reports whether roots may be the collection's.
func (c *collectionState) acceptsGenesisRoots(roots []ledger.Hash) bool {
	return c.lacksGenesisRoots() || slices.Equal(roots, c.Offer.GenesisRoots)
}

// listUnusedImports returns the directories of imported records whose collection the consortium file no longer has.
func (d *Directory) listUnusedImports() (paths []string, _ error) {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		path := filepath.Join(d.path, entry.Name())
		if strings.HasPrefix(entry.Name(), recordsPrefix) && filepath.Ext(entry.Name()) == "" &&
			!slices.ContainsFunc(d.state.Spec.Collections, func(c provision.Collection) bool { return d.getRecordsPath(c.Name) == path }) {
			paths = append(paths, path)
		}
	}
	return paths, err
}

// removeUnusedImports deletes the unused imports that have roots, whose records were imported under another name.
func (d *Directory) removeUnusedImports(roots []ledger.Hash) error {
	paths, err := d.listUnusedImports()
	for _, path := range paths {
		if unusedRoots, readErr := d.readGenesisRoots(path); readErr == nil && slices.Equal(unusedRoots, roots) {
			err = errors.Join(err, os.RemoveAll(path))
			d.warnings = append(d.warnings, "deleted the import of the same records for a collection that the consortium file no longer has; "+
				"if you restore that collection, import them for it again")
		}
	}
	return err
}

// checkImportsUsed keeps a collection that was renamed after its import from starting empty.
func (d *Directory) checkImportsUsed() error {
	paths, err := d.listUnusedImports()
	if err == nil && len(paths) > 0 {
		err = fmt.Errorf("%s has records that were imported for a collection that the consortium file no longer has; "+
			"import them again under its new name, with --config, or delete that directory", paths[0])
	}
	return err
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
	if !d.hasRecords(collection) {
		return provision.ListEmptyGenesisRoots(d.state.Spec.ShardCount)
	}
	return d.readGenesisRoots(d.getRecordsPath(collection))
}

func (d *Directory) readGenesisRoots(recordsPath string) (roots []ledger.Hash, err error) {
	roots = make([]ledger.Hash, d.state.Spec.ShardCount)
	for shard := range roots {
		roots[shard], err = records.ReadGenesisRoot(genesis.GetShardDirectory(recordsPath, shard))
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
	if err == nil && !d.state.Collections[collection].acceptsGenesisRoots(roots) {
		err = records.ErrInvalidArtifact
	}
	return d.explainRecordsError(collection, err)
}

// verifyArtifact checks that path holds exactly the offered records of one shard.
func (d *Directory) verifyArtifact(collection string, shard int, path string) error {
	artifact, err := records.OpenGenesisArtifact(path)
	roots := d.state.Collections[collection].Offer.GenesisRoots
	if err == nil && (len(roots) > 0 && artifact.Root != roots[shard] ||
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

// visitArtifacts calls visit with the directory of each collection's imported records that node has not been given, or that
// were imported again. It verifies them first, since they are deleted once every executor has a copy.
func (d *Directory) visitArtifacts(member *provision.Member, node ledger.NodeID, visit func(id ledger.CollectionID, source string) error) error {
	for _, collection := range member.Directory.Collections {
		if node.Role() != ledger.RoleExecutor || member.GetAgreement(collection.ID).Secret == nil && !d.hasRecords(collection.Name) {
			continue
		}
		if err := d.checkGenesisRoots(collection.Name); err != nil {
			return err
		}
		if !d.hasRecords(collection.Name) {
			continue
		}
		source := genesis.GetShardDirectory(d.getRecordsPath(collection.Name), node.Cluster().Shard)
		if err := d.verifyArtifact(collection.Name, node.Cluster().Shard, source); err != nil {
			return err
		}
		if err := visit(collection.ID, source); err != nil {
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

package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/backup"
	"pinegate.example/cordon/internal/executor/export"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// ExportState writes to outputPath the records with which a company that was added to a collection starts, as far as
// the executor at configPath has them. That executor may be running. Two temporary copies of its store lie beside outputPath.
func ExportState(ctx context.Context, configPath, collectionName, memberName, outputPath string) (_ *ledger.Header, _ *records.GenesisArtifact, err error) {
	c, err := loadConfiguration(configPath)
	if err != nil {
		return nil, nil, err
	}
	collection := c.directory.FindCollection(c.directory.ComputeCollectionID(collectionName))
	companies := c.config.Directory.Companies
	memberIndex := slices.IndexFunc(companies, func(company *wire.Company) bool { return company.Name == memberName })
	switch {
	case ledger.NodeID(c.config.Node).Role() != ledger.RoleExecutor:
		return nil, nil, errors.New("only an executor has records to export")
	case collection == nil || memberIndex < 0:
		return nil, nil, fmt.Errorf("the executor has no collection %.80q with the member %.80q", collectionName, memberName)
	}
	workPath := outputPath + "-store"
	defer func() { err = errors.Join(err, os.RemoveAll(workPath)) }()
	store, err := c.openStoreCopy(ctx, workPath)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	recordStore := records.NewStore(store)
	joinBlock, err := export.FindJoinBlock(recordStore, c.directory, collection, ledger.CompanyID(companies[memberIndex].Id))
	if err != nil {
		return nil, nil, err
	}
	builder, err := records.NewGenesisBuilder(outputPath, uint64(collection.ID))
	if err != nil {
		return nil, nil, err
	}
	defer builder.Close()
	if err := export.VisitRecords(recordStore, collection, joinBlock, func(record records.GenesisRecord) error {
		return cmp.Or(ctx.Err(), builder.AddVersion(record))
	}); err != nil {
		return nil, nil, err
	}
	artifact, err := builder.Finish()
	return joinBlock, artifact, err
}

func (c configuration) openStoreCopy(ctx context.Context, workPath string) (*pebblekv.Store, error) {
	chunksPath, storePath := filepath.Join(workPath, "backup"), filepath.Join(workPath, "store")
	if err := os.MkdirAll(storePath, 0o700); err != nil {
		return nil, err
	}
	if _, err := c.updateBackup(ctx, chunksPath); err != nil {
		return nil, err
	}
	directory, err := backup.Open(chunksPath)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	if err := directory.ExtractFiles(ctx, storePath); err != nil {
		return nil, err
	}
	return pebblekv.OpenBackup(storePath, pebblekv.RecordOptions())
}

package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/backup"
	"pinegate.example/cordon/internal/executor/export"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// ExportState writes to outputPath the records with which a company that was added to a collection starts, as far as
// the executor at configPath has them. That executor may be running. A temporary copy of its store needs space on the volume of outputPath.
func ExportState(ctx context.Context, configPath, collectionName, memberName, outputPath string) (joinBlock *ledger.Header, artifact *records.GenesisArtifact, _ error) {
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
	var spool *backup.Spool
	if err := c.useBackupSource(ctx, func(openStream backup.StreamOpener) (err error) {
		spool, err = backup.SpoolStream(ctx, openStream, filepath.Dir(outputPath))
		return err
	}); err != nil {
		return nil, nil, err
	}
	err = readSpooledRecords(spool, filepath.Dir(outputPath), func(store *records.Store) (err error) {
		if joinBlock, err = export.FindJoinBlock(store, c.directory, collection, ledger.CompanyID(companies[memberIndex].Id)); err == nil {
			artifact, err = writeExportedRecords(ctx, store, collection, joinBlock, outputPath)
		}
		return err
	})
	return joinBlock, artifact, err
}

func writeExportedRecords(ctx context.Context, store *records.Store, collection *ledger.Collection, joinBlock *ledger.Header, outputPath string) (*records.GenesisArtifact, error) {
	builder, err := records.NewGenesisBuilder(outputPath, uint64(collection.ID))
	if err != nil {
		return nil, err
	}
	defer builder.Close()
	if err := export.VisitRecords(store, collection, joinBlock, func(record records.GenesisRecord) error {
		return cmp.Or(ctx.Err(), builder.AddVersion(record))
	}); err != nil {
		return nil, err
	}
	return builder.Finish()
}

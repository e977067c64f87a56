package nodestate

import (
	"context"
	"path/filepath"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/records"
)

// Export identifies the records of one shard after the block that added a member to a collection.
type Export struct {
	Collection ledger.CollectionID `json:"collection,string"`
	// JoinBlock is an encoded header.
	JoinBlock []byte      `json:"join_block"`
	Root      ledger.Hash `json:"root"`
}

// GetExportedRecordsPath returns the genesis artifact in an output of WriteExport.
func GetExportedRecordsPath(exportPath string) string { return filepath.Join(exportPath, "records") }

// WriteExport creates the directory outputPath with the records with which member starts in collection, and a state
// that identifies them. It runs on the machine of the executor at configPath, and replaces only an earlier export.
func WriteExport(ctx context.Context, configPath, collection, member, outputPath string) (recordCount uint64, _ error) {
	nodeConfig, err := config.LoadNodeConfig(configPath)
	if _, readErr := records.ReadGenesisRoot(GetExportedRecordsPath(outputPath)); err == nil && readErr != nil {
		err = durable.CheckAbsent(outputPath)
	}
	if err != nil {
		return 0, err
	}
	err = durable.ReplaceDirectory(outputPath, func(stagingPath string) error {
		joinBlock, artifact, err := daemon.ExportState(ctx, configPath, collection, member, GetExportedRecordsPath(stagingPath))
		if err != nil {
			return err
		}
		recordCount = artifact.RecordCount
		export := &Export{ledger.CollectionID(artifact.Collection), joinBlock.Encoded, artifact.Root}
		state := State{Node: ledger.NodeID(nodeConfig.Node), ProgramVersion: host.GetProgramVersion(), NewestFormat: ledger.CurrentFormat, Export: export}
		return Save(filepath.Join(stagingPath, FileName), state, nodeConfig.Tls)
	})
	return recordCount, err
}

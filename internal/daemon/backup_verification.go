package daemon

import (
	"context"
	"fmt"
	"io"

	"pinegate.example/cordon/internal/backup"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/votelog"
)

// VerifyBackup returns an error unless the backup at path has every byte that was copied, and those were intact in the store.
func VerifyBackup(ctx context.Context, path string) (result BackupResult, _ error) {
	directory, err := backup.Open(path)
	if err != nil {
		return result, err
	}
	defer directory.Close()
	if err := directory.VerifyChunks(ctx); err != nil {
		return result, err
	}
	report := directory.GetReport()
	if err := checkStoreCopy(ledger.NodeID(report.GetNode()), directory.OpenFiles(), func(string) bool { return true }); err != nil {
		return result, fmt.Errorf("the store in backup %s is damaged, so repeat \"cordon node backup\" with a new directory: %w", path, err)
	}
	return BackupResult{Report: report, StoreBytes: directory.CountBytes()}, directory.VerifyReport()
}

// checkStoreCopy is backup.Source.CheckFiles for the store of owner.
func checkStoreCopy(owner ledger.NodeID, contents map[string]*io.SectionReader, isSelected func(name string) bool) error {
	if owner.Role() == ledger.RoleExecutor {
		return pebblekv.CheckBackup(contents, isSelected, records.VerifyFiles)
	}
	return pebblekv.CheckBackup(contents, isSelected, votelog.VerifySegments)
}

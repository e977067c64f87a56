package daemon

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"pinegate.example/cordon/internal/backup"
	"pinegate.example/cordon/internal/executor"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// ScanBackups visits the records of the named collection in one executor backup of each shard, as of the highest position
// that all of them have reached, and returns that position. It copies one backup at a time to the volume of workDirectory.
// If isSingleShard is set, paths must be one backup, and only its shard is visited.
func ScanBackups(ctx context.Context, paths []string, isSingleShard bool, name, workDirectory string, visit func(key, value []byte) error) (position uint64, _ error) {
	var directories []*backup.Directory
	var reports []*wire.StoreReport
	for _, path := range paths {
		directory, err := backup.Open(path)
		if err != nil {
			return 0, err
		}
		defer directory.Close()
		directories, reports = append(directories, directory), append(reports, directory.GetReport())
	}
	collection, position, err := findCommonPosition(paths, reports, isSingleShard, name)
	for index := 0; err == nil && index < len(directories); index++ {
		if err = scanBackup(ctx, directories[index], workDirectory, collection, position, visit); err != nil {
			err = fmt.Errorf("backup %s: %w", paths[index], err)
		}
	}
	return position, err
}

func findCommonPosition(paths []string, reports []*wire.StoreReport, isSingleShard bool, name string) (collection, position uint64, _ error) {
	position = math.MaxUint64
	for index, report := range reports {
		id := ledger.NodeID(report.Node)
		found := slices.IndexFunc(report.Collections, func(held *wire.CollectionReport) bool { return held.Name == name })
		switch {
		case id.Role() != ledger.RoleExecutor:
			return 0, 0, fmt.Errorf("%s is the backup of an orderer, which holds only ciphertext", paths[index])
		case !bytes.Equal(report.AuthorityKey, reports[0].AuthorityKey) || report.RestartPosition != reports[0].RestartPosition:
			return 0, 0, fmt.Errorf("%s and %s are backups of different companies, or from before and after a restore", paths[0], paths[index])
		case slices.ContainsFunc(reports[:index], func(other *wire.StoreReport) bool { return ledger.NodeID(other.Node).Cluster() == id.Cluster() }):
			return 0, 0, fmt.Errorf("%s is a second backup of shard %d", paths[index], id.Cluster().Shard)
		case isSingleShard && len(reports) != 1:
			return 0, 0, fmt.Errorf("%d backups, expected one with --single-shard", len(reports))
		case !isSingleShard && int(report.ShardCount) != len(reports):
			return 0, 0, fmt.Errorf("%d backups, expected an executor's of each of the %d shards, or one with --single-shard", len(reports), report.ShardCount)
		case found < 0:
			return 0, 0, fmt.Errorf("%s has no collection %q", paths[index], name)
		}
		collection, position = report.Collections[found].Collection, min(position, report.Collections[found].Position)
	}
	return collection, position, nil
}

func scanBackup(ctx context.Context, directory *backup.Directory, workDirectory string, collection, position uint64, visit func(key, value []byte) error) error {
	spool, err := directory.SpoolFiles(ctx, workDirectory)
	if err != nil {
		return err
	}
	return readSpooledRecords(spool, workDirectory, func(store *records.Store) error {
		return executor.ScanUnpurgedRecords(ctx, store, collection, position, visit)
	})
}

// readSpooledRecords calls read with the executor's store in spool, and closes spool. An index rebuild uses the volume of workDirectory.
func readSpooledRecords(spool *backup.Spool, workDirectory string, read func(*records.Store) error) error {
	defer spool.Close()
	return pebblekv.ReadBackup(spool.Contents, func(store kv.Store) error { return read(records.NewReadOnlyStore(store, workDirectory)) })
}

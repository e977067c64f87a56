package records

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

// A backup copies the kv.Store first. Its links to the value log then grow until they are archived.
func TestBackupGetsNoProgressPastLaterSnapshot(t *testing.T) {
	for name, restartsAfterInstallation := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			f, entries := newRecoveryFixture(t, 1), memorykv.New()
			original := filesOnDisk{entries, t.TempDir()}
			store := newStoreWithBlocks(t, original, DefaultLimits(), 7)
			var backups []filesOnDisk
			for _, served := range f.snapshots {
				backup := filesOnDisk{entries.Clone(), t.TempDir()}
				require.NoError(t, files.NewDiskDirectory(original.path).LinkAll(backup.path, func() error { return nil }))
				backups = append(backups, backup)
				served.installInto(t, store, getBlockEnd(uint64(countStoredBatches(t, store))))
				if restartsAfterInstallation {
					store = NewStore(original)
				}
				require.NoError(t, modelBatch{height: served.Height + 1}.writeBatch(store, int(served.Height)+1))
			}
			for _, backup := range backups {
				f.checkReads(NewStore(backup), 200)
			}
			f.finishRecovery(store)
		})
	}
}

func TestSnapshotIsInstalledAfterEmptySegment(t *testing.T) {
	f, disk := newRecoveryFixture(t, 1), memorykv.New()
	// A power loss leaves an empty segment if it tears that segment's first frame.
	log := newStoreWithBlocks(t, disk, DefaultLimits(), 7).findCollection(testCollection).log
	_, logEnd := log.getRange()
	require.Value(log.directory.Create(log.series.formatName(uint64(logEnd))))
	f.finishRecovery(NewStore(disk))
	f.checkReads(NewStore(disk), 200)
}

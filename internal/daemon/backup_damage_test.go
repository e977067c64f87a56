package daemon_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/backup"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/damagetest"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/votelog"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// appendFrames gives the stopped node's store a synced frame in a new or the last file of a log, and returns the first file's path.
func (n testNode) appendFrames(id ledger.NodeID) string {
	store, pattern := require.Value(pebblekv.Open(n.getPath("data"), pebblekv.LogOptions())), "data/batches-*"
	if id.Role() == ledger.RoleOrderer {
		network, script := simnet.New(1, ledger.Parameters{ShardCount: 1}), &simnet.Script{}
		network.AddHost(id, script.Build)
		log := require.Value(votelog.Open(script.Env, store))
		log.AppendBody(make([]byte, 1000))
		log.SetRecord(markerKey, 1, []byte{1})
		network.RunFor(time.Minute)
	} else {
		const unusedCollection = 1
		recordStore := records.NewStore(store)
		requireNoError(n.t, recordStore.Update(unusedCollection, func(batch *records.Batch) { batch.PutProgress(make([]byte, 1000)) }))
		requireNoError(n.t, recordStore.Sync(unusedCollection))
		pattern = "data/values-*"
	}
	requireNoError(n.t, store.Close())
	return require.Value(filepath.Glob(n.getPath(pattern)))[0]
}

func (n testNode) updateBackup() error {
	_, err := daemon.UpdateBackup(n.t.Context(), n.getPath("config.json"), n.getPath("backup"))
	return err
}

func (n testNode) verifyBackup() error {
	_, err := daemon.VerifyBackup(n.t.Context(), n.getPath("backup"))
	return err
}

// copyUncheckedStore replaces the backup as version 0.3.0 does, with the stopped node's files as they are.
func (n testNode) copyUncheckedStore() {
	store, path := require.Value(pebblekv.Open(n.getPath("data"), pebblekv.LogOptions())), n.getPath("copy")
	requireNoError(n.t, errors.Join(store.WriteBackup(path), store.Close()))
	directory := require.Value(backup.OpenForUpdate(n.getPath("backup")))
	defer directory.Close()
	source := backup.Source{Path: path, Report: directory.GetReport(), CopyFile: func(output io.Writer, name string, _ int64) error {
		_, err := output.Write(require.Value(os.ReadFile(filepath.Join(path, name))))
		return err
	}}
	require.Value(directory.Update(n.t.Context(), func(request io.Reader) (io.ReadCloser, error) {
		var stream bytes.Buffer
		return io.NopCloser(&stream), backup.WriteStream(&stream, request, source)
	}, func(*wire.StoreReport) error { return nil }))
}

func TestDamagedSegmentNeitherReplacesABackupNorVerifies(t *testing.T) {
	for _, id := range []ledger.NodeID{maker.Executor(0), maker.Orderer(0)} {
		t.Run(id.Role().String(), func(t *testing.T) {
			n := provisionNode(t, id)
			n.stopProcess(n.startProcess(noFault))
			path := n.appendFrames(id)
			requireNoError(t, n.updateBackup())
			requireNoError(t, damagetest.NewBitFlip(50).Apply(path))
			require.ErrorIs(t, n.updateBackup(), kv.ErrCorrupt)
			requireNoError(t, n.verifyBackup())
			n.copyUncheckedStore()
			require.ErrorIs(t, n.verifyBackup(), kv.ErrCorrupt)
		})
	}
}

func TestBackupOfDamagedSegmentStartsTheRepair(t *testing.T) {
	n := provisionNode(t, maker.Orderer(0))
	n.stopProcess(n.startProcess(noFault))
	requireNoError(t, damagetest.NewBitFlip(50).Apply(n.appendFrames(maker.Orderer(0))))
	process := n.startProcess(noFault)
	if err := n.updateBackup(); err == nil || !strings.Contains(err.Error(), "no valid frame") {
		t.Errorf("the backup has the error %v, expected one that names the damage", err)
	}
	transporttest.WaitUntil(t, "a backup succeeds", func() bool { return n.updateBackup() == nil })
	n.stopProcess(process)
	requireNoError(t, n.verifyBackup())
}

func TestBackupOfDamagedManifestStartsTheRepair(t *testing.T) {
	n := provisionNode(t, maker.Orderer(0))
	process := n.startProcess(noFault)
	requireNoError(t, damagetest.NewBitFlip(30).Apply(slices.Max(require.Value(filepath.Glob(n.getPath("data/MANIFEST-*"))))))
	if err := n.updateBackup(); err == nil || !strings.Contains(err.Error(), "MANIFEST-") {
		t.Fatalf("the backup has the error %v, expected one that names the manifest", err)
	}
	transporttest.WaitUntil(t, "a backup succeeds", func() bool { return n.updateBackup() == nil })
	n.stopProcess(process)
	n.expectQuarantineCount(1)
}

func TestBackupWithChangedReportDoesNotVerify(t *testing.T) {
	n := provisionNode(t, maker.Orderer(0))
	directory := n.writeBackup()
	requireNoError(t, n.verifyBackup())
	path := filepath.Join(directory, backup.ReportName)
	requireNoError(t, os.WriteFile(path, bytes.Replace(require.Value(os.ReadFile(path)), []byte("orderer0"), []byte("orderer1"), 1), 0o600))
	if err := n.verifyBackup(); err == nil || !strings.Contains(err.Error(), backup.ReportName) {
		t.Errorf("the verification has the error %v, expected one that names %s", err, backup.ReportName)
	}
	if name := require.Value(backup.LoadReport(directory)).NodeName; !strings.HasSuffix(name, "orderer0") {
		t.Errorf("the directory's report is that of %s, expected orderer0", name)
	}
}

func TestCollectionWithoutGenesisRefusesNoOtherCollection(t *testing.T) {
	n := provisionNode(t, maker.Executor(0))
	complete := require.Value(backup.LoadReport(n.writeBackup())).Collections
	store := require.Value(pebblekv.Open(n.getPath("data"), pebblekv.RecordOptions()))
	table, _ := records.FindDamagedFile(files.NewCorruptionError(fmt.Sprintf("genesis-%016x-0", complete[0].Collection), "damaged by the test"))
	requireNoError(t, errors.Join(table.Discard(store), store.Close()))
	requireOtherCollections := func(path string) {
		t.Helper()
		if actual := require.Value(backup.LoadReport(path)).Collections; len(actual) == 0 || len(actual) != len(complete)-1 || actual[0].Name != complete[1].Name {
			t.Errorf("%s has the collections %v, expected those of %v without the first", path, actual, complete)
		}
	}
	if names := require.Value(daemon.WriteReport(n.getPath("config.json"), n.getPath("report.json"))); !slices.Equal(names, []string{complete[0].Name}) {
		t.Errorf("the report omits %q, expected %q", names, complete[0].Name)
	}
	requireOtherCollections(n.getPath("report.json"))

	if err := n.updateBackup(); err == nil || len(require.Value(backup.LoadReport(n.getPath("backup"))).Collections) != len(complete) {
		t.Errorf("the update of a backup that has the collection returned %v, expected a refusal", err)
	}
	requireNoError(t, os.RemoveAll(n.getPath("backup")))
	require.ErrorIs(t, n.updateBackup(), records.ErrIncomplete)
	requireNoError(t, errors.Join(n.verifyBackup(), os.RemoveAll(n.getPath("data"))))
	requireOtherCollections(n.getPath("backup"))
	requireNoError(t, daemon.Restore(t.Context(), n.getPath("config.json"), n.getPath("backup")))
	n.stopProcess(n.startProcess(noFault))
	n.expectQuarantineCount(0)
}

func TestBackupOfOrdererWithoutQuorumIsNotCounted(t *testing.T) {
	n := provisionNode(t, maker.Orderer(0))
	n.writeBackup()
	requireNoError(t, n.updateBackup())
	_, err := os.Stat(n.getPath("data.last-backup"))
	require.ErrorIs(t, err, os.ErrNotExist)
}

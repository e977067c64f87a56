package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// crashedRun is the data directory of an orderer that has voted twice, and its files after each vote.
type crashedRun struct {
	*daemon
	t            *testing.T
	path         string
	early, final map[string]copiedFile
}

// crashAfterVotes syncs two writes, and applies a third. It leaves the files as a kill would.
func crashAfterVotes(t *testing.T, usesLogTail bool) crashedRun {
	directory := t.TempDir()
	nodeConfig := &wire.NodeConfig{Node: uint32(ledger.ClusterID{Company: 1}.Orderer(0)), DataDirectory: directory}
	r := crashedRun{t: t, path: directory, daemon: &daemon{configuration: configuration{config: nodeConfig}, logger: slog.New(slog.DiscardHandler)}}
	store := require.Value(r.openStore())
	if usesLogTail {
		require.NoError(t, store.EnableLogTail())
	}
	require.NoError(t, errors.Join(WriteIdentityFile(directory), require.Value(createHeartbeat(directory)).file.Close()))
	var batch kv.Batch
	batch.Set([]byte("vote"), 0, []byte("term"))
	voteAndCopy := func() map[string]copiedFile {
		require.NoError(t, errors.Join(store.Apply(&batch), store.Sync()))
		copies := map[string]copiedFile{}
		for _, entry := range require.Value(os.ReadDir(directory)) {
			copies[filepath.Join(directory, entry.Name())] = readCopiedFile(filepath.Join(directory, entry.Name()))
		}
		return copies
	}
	r.early, r.final = voteAndCopy(), voteAndCopy()
	require.NoError(t, errors.Join(store.Apply(&batch), store.Close()))
	r.writeBack(r.final)
	return r
}

// writeBack imitates "rsync -rc --inplace", which writes the store's files exactly as the orderer does.
func (r crashedRun) writeBack(copies map[string]copiedFile) {
	for path, copied := range copies {
		if durable.IsAbsent(path) {
			require.NoError(r.t, os.WriteFile(path, nil, 0o600))
		}
		writeBackMethod{skipsUnchanged: true, comparesOnlyContent: true}.writeFile(r.t, path, copied)
	}
}

func (r crashedRun) getMarkerPath() string {
	return filepath.Join(r.path, syncMarkerName)
}

// isCopyAtStart opens the store twice, since the first start may crash too.
func (r crashedRun) isCopyAtStart() bool {
	for range 2 {
		require.NoError(r.t, require.Value(r.openStore()).Close())
	}
	return require.Value(isCopiedDirectory(r.path))
}

func TestInPlaceWriteBackWithoutTimesIsDetected(t *testing.T) {
	for _, usesLogTail := range []bool{true, false} {
		if crashAfterVotes(t, usesLogTail).isCopyAtStart() {
			t.Errorf("with usesLogTail %t, the directory of a killed orderer counts as a copy", usesLogTail)
		}
		r := crashAfterVotes(t, usesLogTail)
		if r.writeBack(r.early); !r.isCopyAtStart() {
			t.Errorf("with usesLogTail %t, the copy counts as the original directory", usesLogTail)
		}
	}
}

// A command's writes could raise the sequence number past the marker.
func TestCommandOnStoppedStoreChecksSyncMarker(t *testing.T) {
	r := crashAfterVotes(t, true)
	r.writeBack(r.early)
	r.config = transporttest.NewConsortium(t).BuildNodeConfig(t, transporttest.Maker.Orderer(0))
	r.config.DataDirectory, r.directory = r.path, require.Value(ledger.NewDirectory(r.config.Directory, crypto.NewSuite()))
	require.NoError(t, r.useStoppedStore(func(*pebblekv.Store) error { return nil }))
	if !require.Value(isCopiedDirectory(r.path)) {
		t.Error("the copy counts as the original directory")
	}
}

func TestOnlyHigherMarkerOfCrashedRunShowsCopy(t *testing.T) {
	for name, changeDirectory := range map[string]func(r crashedRun) error{
		"power loss": func(r crashedRun) error {
			return os.Chtimes(r.getMarkerPath(), time.Time{}, r.early[r.getMarkerPath()].modification)
		},
		"deleted marker": func(r crashedRun) error { return os.Remove(r.getMarkerPath()) },
		"touched marker": func(r crashedRun) error { return os.Chtimes(r.getMarkerPath(), time.Time{}, time.Now()) },
		"orderly stop": func(r crashedRun) error {
			return errors.Join(WriteIdentityFile(r.path), os.Chtimes(r.getMarkerPath(), time.Time{}, time.Unix(1000, 0)))
		},
	} {
		r := crashAfterVotes(t, true)
		if require.NoError(t, changeDirectory(r)); r.isCopyAtStart() {
			t.Errorf("%s: the directory counts as a copy", name)
		}
	}
}

// The marker is not synced, so a power loss can return it to its state in the copy.
func TestKnownBugInPlaceWriteBackWithoutTimesIsUndetected(t *testing.T) {
	r := crashAfterVotes(t, true)
	require.NoError(t, os.Chtimes(r.getMarkerPath(), time.Time{}, r.early[r.getMarkerPath()].modification))
	var violation error
	if r.writeBack(r.early); !r.isCopyAtStart() {
		violation = errors.New("the copy counts as the original directory")
	}
	require.ExpectFailure(t, violation, "counts as the original")
}

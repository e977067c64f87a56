package daemon

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// A directory of v0.2.0 has a store and no identity file, like one that provisioning or a restore has written.
func TestUsedStoreWithoutIdentityFileCountsAsCopy(t *testing.T) {
	const collection = 1
	recordKey := binary.BigEndian.AppendUint64([]byte{'v'}, collection)
	setRecord := func(store kv.Store, key, value []byte) {
		var batch kv.Batch
		batch.Set(key, 0, value)
		require.NoError(t, store.Apply(&batch))
	}
	vote := func(store kv.Store) {
		setRecord(store, recordKey, wire.Encode(&wire.VotingRecord{Term: 2, VotedHash: make([]byte, len(ledger.Hash{}))}))
	}
	follow := func(store kv.Store) {
		setRecord(store, binary.BigEndian.AppendUint64([]byte{'c'}, collection), []byte("hash"))
	}
	for name, test := range map[string]struct {
		run    func(kv.Store)
		isCopy bool
	}{
		"provisioned": {func(kv.Store) {}, false},
		"voter":       {vote, true},
		"follower":    {follow, true},
		"restored": {func(store kv.Store) {
			follow(store)
			require.NoError(t, orderer.DiscardVotes(store))
		}, false},
	} {
		store := memorykv.New()
		require.NoError(t, orderer.InitializeCollections(store, []ledger.CollectionID{collection}))
		test.run(store)
		d := &daemon{configuration: configuration{config: &wire.NodeConfig{DataDirectory: t.TempDir()}}, logger: slog.New(slog.DiscardHandler)}
		require.NoError(t, d.createMissingIdentity(store))
		require.NoError(t, orderer.InitializeCollections(store, []ledger.CollectionID{collection}))
		require.NoError(t, d.checkStoreIdentity(store))
		entry, _, err := store.Get(recordKey, 0)
		var record wire.VotingRecord
		require.NoError(t, err)
		require.NoError(t, record.UnmarshalVT(entry.Value))
		if record.Copied != test.isCopy {
			t.Errorf("%s: VotingRecord.Copied = %t, expected %t", name, record.Copied, test.isCopy)
		}
	}
}

// copiedFile is a file's content and modification time when it was copied.
type copiedFile struct {
	content      []byte
	modification time.Time
}

func readCopiedFile(path string) copiedFile {
	return copiedFile{require.Value(os.ReadFile(path)), require.Value(os.Stat(path)).ModTime()}
}

// writeBackMethod is how a tool writes a copy over a directory.
type writeBackMethod struct{ restoresTimes, skipsUnchanged, comparesOnlyContent, replacesFiles bool }

func (m writeBackMethod) writeFile(t *testing.T, path string, copied copiedFile) {
	present := readCopiedFile(path)
	if m.skipsUnchanged && (m.comparesOnlyContent || present.modification.Equal(copied.modification)) && bytes.Equal(present.content, copied.content) {
		return
	}
	if m.replacesFiles {
		// The old file keeps its inode until the new one exists.
		require.NoError(t, os.Rename(path, filepath.Join(t.TempDir(), "replaced")))
	}
	require.NoError(t, os.WriteFile(path, copied.content, 0o600))
	if m.restoresTimes {
		require.NoError(t, os.Chtimes(path, time.Time{}, copied.modification))
	}
}

// waitForLaterFileTime returns once a write gets a later time than the earlier ones. File systems use a coarse clock.
func waitForLaterFileTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "clock")
	getTime := func() time.Time {
		require.NoError(t, os.WriteFile(path, []byte("time"), 0o600))
		return readCopiedFile(path).modification
	}
	for start := getTime(); !getTime().After(start); {
		time.Sleep(time.Millisecond)
	}
}

// isWriteBackDetected copies the directory of a running orderer, which then votes and is killed, and writes the copy back.
// A nil method leaves the directory alone. A heartbeat follows the copy if copyAge is positive.
func isWriteBackDetected(t *testing.T, method *writeBackMethod, copyAge time.Duration) bool {
	directory := t.TempDir()
	require.NoError(t, WriteIdentityFile(directory))
	running, votesPath := require.Value(createHeartbeat(directory)), filepath.Join(directory, pebblekv.ListSyncedFileNames()[0])
	require.NoError(t, running.writeTime(time.Now().Add(-copyAge)))
	require.NoError(t, os.WriteFile(votesPath, []byte("term 1"), 0o600))
	copies := map[string]copiedFile{}
	for _, entry := range require.Value(os.ReadDir(directory)) {
		copies[filepath.Join(directory, entry.Name())] = readCopiedFile(filepath.Join(directory, entry.Name()))
	}
	waitForLaterFileTime(t)
	require.NoError(t, os.WriteFile(votesPath, []byte("term 2"), 0o600))
	if copyAge > 0 {
		require.NoError(t, running.rewriteFile())
	}
	require.NoError(t, running.file.Close())
	waitForLaterFileTime(t)
	for path, copied := range copies {
		if method != nil {
			method.writeFile(t, path, copied)
		}
	}
	require.NoError(t, recordOverwrittenStore(directory))
	return require.Value(isCopiedDirectory(directory))
}

func TestCopyWrittenBackAfterKillIsDetected(t *testing.T) {
	const oneHeartbeat, outdated = 2 * heartbeatPeriod, 2 * maxHeartbeatLagSeconds * time.Second
	for name, test := range map[string]struct {
		method writeBackMethod
		minAge time.Duration
	}{
		"cp -r":               {writeBackMethod{}, 0},
		"cp -a":               {writeBackMethod{restoresTimes: true}, 0},
		"tar -x":              {writeBackMethod{restoresTimes: true, replacesFiles: true}, 0},
		"rsync -a":            {writeBackMethod{restoresTimes: true, skipsUnchanged: true, replacesFiles: true}, 0},
		"rsync -a --inplace":  {writeBackMethod{restoresTimes: true, skipsUnchanged: true}, 0},
		"rsync -rc":           {writeBackMethod{skipsUnchanged: true, comparesOnlyContent: true, replacesFiles: true}, oneHeartbeat},
		"rsync -rc --inplace": {writeBackMethod{skipsUnchanged: true, comparesOnlyContent: true}, outdated},
	} {
		for _, copyAge := range []time.Duration{0, oneHeartbeat, outdated} {
			if copyAge >= test.minAge && !isWriteBackDetected(t, &test.method, copyAge) {
				t.Errorf("%s of a copy of the age %s is not detected", name, copyAge)
			}
		}
	}
	if isWriteBackDetected(t, nil, 0) || isWriteBackDetected(t, nil, outdated) {
		t.Error("the directory of a killed orderer counts as a copy")
	}
}

func TestEachSyncChangesFileWhoseWriteBackIsDetected(t *testing.T) {
	for _, name := range pebblekv.ListSyncedFileNames() {
		directory := t.TempDir()
		nodeConfig := &wire.NodeConfig{Node: uint32(ledger.ClusterID{Company: 1}.Orderer(0)), DataDirectory: directory}
		d := &daemon{configuration: configuration{config: nodeConfig}, logger: slog.New(slog.DiscardHandler)}
		store := require.Value(d.openStore())
		require.NoError(t, errors.Join(store.EnableLogTail(), WriteIdentityFile(directory), require.Value(createHeartbeat(directory)).file.Close()))
		readFiles := func() (content []byte) {
			for _, name := range pebblekv.ListSyncedFileNames() {
				content = append(content, readCopiedFile(filepath.Join(directory, name)).content...)
			}
			return content
		}
		// The largest value does not fit the log's tail.
		for _, valueBytes := range []int{1, 1, 2 << 20, 1} {
			var batch kv.Batch
			batch.Set([]byte("vote"), 0, make([]byte, valueBytes))
			earlier := readFiles()
			require.NoError(t, errors.Join(store.Apply(&batch), store.Sync(), recordOverwrittenStore(directory)))
			if bytes.Equal(earlier, readFiles()) || require.Value(isCopiedDirectory(directory)) {
				t.Errorf("a sync of %d bytes changes none of the files, or counts as a copy", valueBytes)
			}
		}
		// Closing the store removes its tail, so the test takes the file of a killed run.
		path := filepath.Join(directory, name)
		copied := readCopiedFile(path)
		require.NoError(t, store.Close())
		waitForLaterFileTime(t)
		if durable.IsAbsent(path) {
			require.NoError(t, os.WriteFile(path, copied.content, 0o600))
		}
		require.NoError(t, errors.Join(os.Chtimes(path, time.Time{}, copied.modification), require.Value(d.openStore()).Close()))
		if !require.Value(isCopiedDirectory(directory)) {
			t.Errorf("a write-back of %s is not detected", name)
		}
	}
}

// A power loss can keep the times of the last heartbeat, and the content of the last synced one.
func TestUnsyncedHeartbeatsAreNoCopy(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, WriteIdentityFile(directory))
	running := require.Value(createHeartbeat(directory))
	require.NoError(t, errors.Join(running.writeTime(time.Now().Add(-heartbeatsPerSync*heartbeatPeriod)), running.file.Close()))
	if require.Value(isCopiedDirectory(directory)) {
		t.Error("the directory counts as a copy")
	}
}

func TestChangedModeCountsAsCopyOnlyAfterKill(t *testing.T) {
	for _, isKilled := range []bool{true, false} {
		directory := t.TempDir()
		require.NoError(t, WriteIdentityFile(directory))
		require.NoError(t, require.Value(createHeartbeat(directory)).file.Close())
		if !isKilled {
			require.NoError(t, WriteIdentityFile(directory))
		}
		waitForLaterFileTime(t)
		for _, name := range []string{IdentityFileName, heartbeatFileName} {
			require.NoError(t, os.Chmod(filepath.Join(directory, name), 0o640))
		}
		if actual := require.Value(isCopiedDirectory(directory)); actual != isKilled {
			t.Errorf("after a kill %t: isCopiedDirectory = %t", isKilled, actual)
		}
	}
}

func TestCommandOnStoppedStoreKeepsEvidenceOfWriteBack(t *testing.T) {
	for name, runCommand := range map[string]func(configPath string) error{
		"report": func(configPath string) error {
			_, err := WriteReport(configPath, filepath.Join(t.TempDir(), "report"))
			return err
		},
		"replay": PrepareReplay,
	} {
		directory, configPath := t.TempDir(), filepath.Join(t.TempDir(), "config.json")
		nodeConfig := transporttest.NewConsortium(t).BuildNodeConfig(t, transporttest.Maker.Orderer(0))
		nodeConfig.DataDirectory = directory
		require.NoError(t, config.SaveNodeConfig(configPath, nodeConfig))
		require.NoError(t, require.Value(pebblekv.Open(directory, selectStoreOptions(nodeConfig))).Close())
		require.NoError(t, errors.Join(WriteIdentityFile(directory), require.Value(createHeartbeat(directory)).file.Close()))
		path := filepath.Join(directory, pebblekv.ListSyncedFileNames()[1])
		waitForLaterFileTime(t)
		require.NoError(t, os.Chtimes(path, time.Time{}, readCopiedFile(path).modification))
		require.NoError(t, runCommand(configPath))
		if !require.Value(isCopiedDirectory(directory)) {
			t.Errorf("after the command %s, the directory counts as the original", name)
		}
	}
}

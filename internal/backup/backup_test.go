package backup

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// fixture is a store's files and their backup.
type fixture struct {
	t                     *testing.T
	storePath, backupPath string
	node                  uint32
	// streamBytes is the length of the last stream.
	streamBytes int
}

var longAgo = time.Unix(1e9, 0)

func newFixture(t *testing.T) *fixture {
	return &fixture{t: t, storePath: t.TempDir(), backupPath: filepath.Join(t.TempDir(), "backup"), node: 1}
}

func drawBytes(byteCount int) []byte {
	content := make([]byte, byteCount)
	require.Value(rand.Read(content))
	return content
}

func (f *fixture) writeFile(name string, content []byte, modifiedAt time.Time) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.storePath, name), content, 0o600))
	require.NoError(f.t, os.Chtimes(filepath.Join(f.storePath, name), modifiedAt, modifiedAt))
}

// updateBackup drops the last droppedBytes of the stream.
func (f *fixture) updateBackup(droppedBytes int) (int64, error) {
	directory := require.Value(OpenForUpdate(f.backupPath))
	defer directory.Close()
	source := Source{Path: f.storePath, Report: &wire.StoreReport{Node: f.node}, CopyFile: func(output io.Writer, name string, _ int64) error {
		_, err := output.Write(require.Value(os.ReadFile(filepath.Join(f.storePath, name))))
		return err
	}}
	return directory.Update(f.t.Context(), func(request io.Reader) (io.ReadCloser, error) {
		var stream bytes.Buffer
		err := WriteStream(&stream, request, source)
		f.streamBytes = stream.Len()
		stream.Truncate(stream.Len() - droppedBytes)
		return io.NopCloser(&stream), err
	}, func(*wire.StoreReport) error { return nil })
}

func (f *fixture) expectFiles(expected map[string][]byte) {
	f.t.Helper()
	directory, path := require.Value(Open(f.backupPath)), f.t.TempDir()
	defer directory.Close()
	require.NoError(f.t, directory.ExtractFiles(f.t.Context(), path))
	if entries := require.Value(os.ReadDir(path)); len(entries) != len(expected) {
		f.t.Errorf("the backup has %d files, expected %d", len(entries), len(expected))
	}
	for name, content := range expected {
		extracted, read := require.Value(os.ReadFile(filepath.Join(path, name))), require.Value(io.ReadAll(directory.OpenFiles()[name]))
		if !bytes.Equal(extracted, content) || !bytes.Equal(read, content) {
			f.t.Errorf("%s differs from the store's", name)
		}
	}
}

func (f *fixture) listChunks() []string {
	return require.Value(filepath.Glob(filepath.Join(f.backupPath, chunksName, "*", "*")))
}

func TestUpdateCopiesOnlyWhatHasChanged(t *testing.T) {
	f, table, log := newFixture(t), drawBytes(2*chunkBytes), drawBytes(chunkBytes+200)
	f.writeFile("table", table, longAgo)
	f.writeFile("log", log[:chunkBytes+100], longAgo)
	f.writeFile("merged", drawBytes(10), longAgo)
	f.writeFile("marker", nil, longAgo)
	require.Value(f.updateBackup(0))
	f.writeFile("log", log, longAgo)
	require.NoError(t, os.Remove(filepath.Join(f.storePath, "merged")))
	if writtenBytes := require.Value(f.updateBackup(0)); writtenBytes != 200 || f.streamBytes > len(log)+1000 || len(f.listChunks()) != 4 {
		t.Errorf("read %d bytes, wrote %d and kept %d chunks, expected only the log, 200 and 4", f.streamBytes, writtenBytes, len(f.listChunks()))
	}
	f.expectFiles(map[string][]byte{"table": table, "log": log, "marker": nil})
}

func TestUpdateCopiesOtherContentOfEqualSize(t *testing.T) {
	recently := time.Now().Add(time.Hour)
	for name, test := range map[string]struct {
		firstTime, secondTime time.Time
		secondNode            uint32
	}{
		"rewritten":              {longAgo, longAgo.Add(time.Second), 1},
		"rewritten in one tick":  {recently, recently, 1},
		"a file of another node": {longAgo, longAgo, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeFile("log", []byte("old"), test.firstTime)
			require.Value(f.updateBackup(0))
			f.writeFile("log", []byte("new"), test.secondTime)
			f.node = test.secondNode
			require.Value(f.updateBackup(0))
			f.expectFiles(map[string][]byte{"log": []byte("new")})
		})
	}
}

func TestInterruptedUpdateKeepsBackupAndResumes(t *testing.T) {
	f, log := newFixture(t), drawBytes(chunkBytes+100)
	f.writeFile("log", log[:10], longAgo)
	require.Value(f.updateBackup(0))
	f.writeFile("log", log, longAgo)
	if _, err := f.updateBackup(1); err == nil {
		t.Fatal("a short stream was accepted")
	}
	f.expectFiles(map[string][]byte{"log": log[:10]})
	if writtenBytes := require.Value(f.updateBackup(0)); writtenBytes != 100 {
		t.Errorf("the repetition wrote %d bytes, expected 100", writtenBytes)
	}
	f.expectFiles(map[string][]byte{"log": log})
}

func TestUpdateRewritesChunkThatFailedVerification(t *testing.T) {
	f := newFixture(t)
	f.writeFile("table", []byte("right"), longAgo)
	require.Value(f.updateBackup(0))
	require.NoError(t, os.WriteFile(f.listChunks()[0], []byte("wrong"), 0o600))
	directory := require.Value(Open(f.backupPath))
	require.ErrorIs(t, directory.VerifyChunks(t.Context()), errChecksum)
	if _, err := OpenForUpdate(f.backupPath); err == nil {
		t.Error("an update started during a read")
	}
	directory.Close()
	require.Value(f.updateBackup(0))
	f.expectFiles(map[string][]byte{"table": []byte("right")})
}

func TestDamagedManifestAndForeignDirectoryAreRefused(t *testing.T) {
	f := newFixture(t)
	f.writeFile("table", []byte("content"), longAgo)
	require.Value(f.updateBackup(0))
	path := filepath.Join(f.backupPath, manifestName)
	require.NoError(t, os.WriteFile(path, bytes.Replace(require.Value(os.ReadFile(path)), []byte("table"), []byte("cable"), 1), 0o600))
	if _, err := Open(f.backupPath); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Errorf("a changed manifest gives the error %v, expected a checksum failure", err)
	}
	if _, err := OpenForUpdate(f.storePath); err == nil {
		t.Error("a directory with other files was accepted as a backup directory")
	}
}

func TestChunkStaysReadableAfterTransientFailure(t *testing.T) {
	f, expected := newFixture(t), map[string][]byte{"table": []byte("right")}
	f.writeFile("table", expected["table"], longAgo)
	require.Value(f.updateBackup(0))
	path := f.listChunks()[0]
	file := require.Value(os.OpenFile(path, os.O_WRONLY, 0))
	require.Value(file.WriteAt([]byte("wrong"), 0))
	directory := require.Value(Open(f.backupPath))
	defer directory.Close()
	require.ErrorIs(t, directory.VerifyChunks(t.Context()), errChecksum)
	require.Value(file.WriteAt(expected["table"], 0))
	require.NoError(t, errors.Join(file.Close(), directory.VerifyChunks(t.Context())))
	if durable.IsAbsent(path) {
		t.Error("the verification has removed the chunk")
	}
	// This is what a failed verification of version 0.3.0 leaves.
	require.NoError(t, os.Rename(path, path+damageMarkerSuffix))
	f.expectFiles(expected)
}

// A kill can follow the removal of the report, or the replacement of the manifest.
func TestUpdateThatIsKilledWhileItCommitsLeavesAVerifiableBackup(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", []byte("content"), longAgo)
	require.Value(f.updateBackup(0))
	directory := require.Value(OpenForUpdate(f.backupPath))
	manifestPath, reportPath := filepath.Join(f.backupPath, manifestName), filepath.Join(f.backupPath, ReportName)
	// A directory in its place makes the replacement of the manifest fail.
	require.NoError(t, errors.Join(os.Rename(manifestPath, manifestPath+".kept"), os.Mkdir(manifestPath, 0o700)))
	if err := directory.commitManifest(directory.manifest); err == nil || !durable.IsAbsent(reportPath) {
		t.Errorf("the commit returned %v, expected a failure after the removal of the previous report", err)
	}
	directory.Close()
	require.NoError(t, errors.Join(os.Remove(manifestPath), os.Rename(manifestPath+".kept", manifestPath), os.RemoveAll(reportPath)))

	directory = require.Value(Open(f.backupPath))
	defer directory.Close()
	require.NoError(t, directory.VerifyReport())
	if node := require.Value(LoadReport(reportPath)).Node; node != f.node {
		t.Errorf("the report is of node %d, expected %d", node, f.node)
	}
}

package files

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func createFile(t *testing.T, directory Directory, name string, content []byte) File {
	t.Helper()
	file := require.Value(directory.Create(name))
	require.NoError(t, errors.Join(file.Append(content), file.Sync()))
	return file
}

func checkContent(t *testing.T, file File, expected string) {
	t.Helper()
	actual := make([]byte, file.GetSize())
	require.NoError(t, file.ReadAt(actual, 0))
	if string(actual) != expected {
		t.Fatalf("%s holds %q, expected %q", file.GetName(), actual, expected)
	}
}

func TestDirectoriesBehaveAlike(t *testing.T) {
	for _, directory := range []Directory{NewDiskDirectory(t.TempDir()), NewMemoryDirectory()} {
		file := createFile(t, directory, "log", []byte("first second"))
		require.NoError(t, errors.Join(file.Truncate(6), file.Append([]byte("third"))))
		checkContent(t, require.Value(directory.Open("log")), "first third")
		require.ErrorIs(t, file.ReadAt(make([]byte, 2), 10), ErrCorrupt)

		require.NoError(t, Import(directory, "log-copy", directory, "log"))
		createFile(t, directory, "log", []byte("replaced"))
		createFile(t, directory, "other", nil)
		copied := require.Value(directory.Open("log-copy"))
		if names := require.Value(directory.List("log")); !slices.Equal(names, []string{"log", "log-copy"}) {
			t.Fatalf("List returned %q", names)
		}
		require.NoError(t, errors.Join(directory.Remove("log-copy"), directory.Remove("log-copy")))
		checkContent(t, copied, "first third")
		_, err := directory.Open("log-copy")
		require.ErrorIs(t, err, ErrCorrupt)
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}

func TestCrashShortensOnlyUnsyncedBytesOfOneClone(t *testing.T) {
	directory := NewMemoryDirectory()
	file := createFile(t, directory, "log", []byte("synced"))
	require.NoError(t, file.Append([]byte("1234")))
	clone := directory.Clone()
	clone.Crash(func(unsyncedBytes int) int { return unsyncedBytes / 2 })
	cloned := require.Value(clone.Open("log"))
	require.NoError(t, cloned.Append([]byte("x")))
	checkContent(t, cloned, "synced12x")
	checkContent(t, file, "synced1234")
}

func TestScanFramesStopsAtAnyDamage(t *testing.T) {
	first := AppendFrame(nil, []byte("first"))
	intact := AppendFrame(slices.Clone(first), []byte("second"))
	contents := [][]byte{append(slices.Clone(first), make([]byte, 64)...)}
	for offset := len(first); offset < len(intact); offset++ {
		flipped := bytes.Clone(intact)
		flipped[offset] ^= 2
		contents = append(contents, flipped, intact[:offset])
	}
	scanContent := func(content []byte) int {
		file := createFile(t, NewMemoryDirectory(), "log", content)
		return int(require.Value(ScanFrames(file, 0, func(int64, []byte) bool { return true })))
	}
	if end := scanContent(intact); end != len(intact) {
		t.Fatalf("the intact frames end at %d, expected %d", end, len(intact))
	}
	for _, content := range contents {
		if end := scanContent(content); end != len(first) {
			t.Errorf("the valid frames of %x end at %d, expected %d", content, end, len(first))
		}
	}
}

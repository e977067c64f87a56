package files

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestReadAllReadsPartlyCachedFiles(t *testing.T) {
	const readBytes = 10_000
	file, content := require.Value(NewDiskDirectory(t.TempDir()).Create("file")), make([]byte, 100*readBytes)
	require.Value(rand.NewChaCha8([32]byte{}).Read(content))
	require.NoError(t, errors.Join(file.Append(content), file.Sync()))
	EvictPages(file, int64(len(content)/2))
	actual := make([]byte, len(content))
	var reads []Read
	for buffer := range slices.Chunk(actual, readBytes) {
		reads = append(reads, Read{file, buffer, int64(len(reads) * readBytes)})
	}
	if require.NoError(t, ReadAll(reads)); !bytes.Equal(actual, content) {
		t.Error("the reads returned other bytes than the file has")
	}
	err := ReadAll([]Read{{file, actual[:1], 0}, {file, actual[:2], int64(len(content) - 1)}})
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("a read past the end got the error %v, expected ErrCorrupt", err)
	}
}

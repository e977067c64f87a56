package batchlog

import (
	"bytes"
	"path/filepath"
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
)

// fullDirectory creates files that take no data.
type fullDirectory struct{ files.Directory }

func (d fullDirectory) Create(name string) (files.File, error) {
	file, err := d.Directory.Create(name)
	return fullFile{file}, err
}

type fullFile struct{ files.File }

func (fullFile) Append([]byte) error { return syscall.ENOSPC }

func TestRepairOnFullDiskKeepsIntactBodies(t *testing.T) {
	for _, directory := range []files.Directory{files.NewMemoryDirectory(), files.NewDiskDirectory(t.TempDir())} {
		log := require.Value(Open(directory, nil, DefaultSegmentBytes))
		location := log.AppendBody([]byte("undelivered"))
		require.NoError(t, (&Flush{writer: &log.writer, bodies: log.appended}).Write())
		repairSegment := func(target files.Directory) error {
			repair := NewSegmentRepair(target, location.Segment, location.GetEnd())
			if !require.Value(repair.KeepBody(location)) {
				t.Fatal("the intact body is lost")
			}
			err := repair.WriteSegment()
			if names := require.Value(directory.List("")); len(names) != 1 {
				t.Fatalf("the files are %v, expected only the segment", names)
			}
			return err
		}
		require.NoError(t, repairSegment(directory))
		require.ErrorIs(t, repairSegment(fullDirectory{directory}), syscall.ENOSPC)
		require.NoError(t, repairSegment(directory))
	}
}

// The lost bodies are fetched into a new segment, which needs their space.
func TestLostBodiesTakeNoSpaceAfterRepair(t *testing.T) {
	const bodyBytes = 32 << 20 // APFS allocates smaller holes.
	path, keptBody := t.TempDir(), []byte("kept")
	directory := files.NewDiskDirectory(path)
	log := require.Value(Open(directory, nil, DefaultSegmentBytes))
	log.AppendBody(make([]byte, bodyBytes))
	kept, length := log.AppendBody(keptBody), log.AppendBody(make([]byte, bodyBytes)).GetEnd()
	require.NoError(t, log.StartFlush().Write())
	for _, expectsBody := range []bool{true, false} {
		repair := NewSegmentRepair(directory, 1, length)
		require.Value(repair.KeepBody(kept))
		require.NoError(t, repair.WriteSegment())
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(filepath.Join(path, "batches-00000001.cordon"), &status))
		if allocatedBytes := status.Blocks * 512; allocatedBytes > 1<<20 {
			t.Errorf("the segment takes %d bytes for at most one body of %d", allocatedBytes, len(keptBody))
		}
		require.Value(VerifySegment(directory, 1, 0, int64(length)))
		body, _ := require.Value(Open(directory, []uint32{length}, DefaultSegmentBytes)).ReadBody(kept)
		if bytes.Equal(body, keptBody) != expectsBody {
			t.Errorf("the body is %q, although expectsBody is %t", body, expectsBody)
		}
		require.NoError(t, directory.Remove(formatSegmentName(1)))
	}
}

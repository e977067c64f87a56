package batchlog

import (
	"fmt"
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

// The lost bodies are fetched into a new segment.
func TestKnownBugRepairFillsMissingSegmentWithZeros(t *testing.T) {
	const length = 1 << 20
	directory := files.NewMemoryDirectory()
	require.NoError(t, NewSegmentRepair(directory, 1, length).WriteSegment())
	var violation error
	if size := require.Value(directory.Open(formatSegmentName(1))).GetSize(); size >= length {
		violation = fmt.Errorf("a segment without a body takes %d bytes", size)
	}
	require.ExpectFailure(t, violation, "a segment without a body takes")
}

package pebblekv

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
)

type badSectorFile struct{ vfs.File }

func (badSectorFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestReadErrorsOfBlocksDiffer(t *testing.T) {
	file := blockFile{badSectorFile{}, "000001.sst"}
	_, first := file.ReadAt(nil, 0)
	_, second := file.ReadAt(nil, minVerifiedBytes)
	require.ErrorIs(t, convertError(first), kv.ErrCorrupt)
	if convertError(first).Error() == convertError(second).Error() {
		t.Errorf("two offsets have the error %q", first)
	}
}

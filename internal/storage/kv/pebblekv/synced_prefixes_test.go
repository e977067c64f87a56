package pebblekv

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
)

func TestDamageToLastSyncedBatchIsDetectedAfterPowerLoss(t *testing.T) {
	disk, options, writer := vfs.NewCrashableMem(), LogOptions(), &syncedWriter{expected: map[string][]byte{}}
	options.FileSystem = disk
	store := openTestStore(t, damagedStoreDirectory, options)
	require.NoError(t, errors.Join(writer.writeBatch(store), writer.writeBatch(store)))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, store.Close())

	names := require.Value(crashed.List(damagedStoreDirectory))
	logNames := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	path := crashed.PathJoin(damagedStoreDirectory, slices.Max(logNames))
	content := require.Value(io.ReadAll(require.Value(crashed.Open(path))))
	content[len(content)-100] ^= 1
	options.FileSystem = cloneWithFile(t, crashed, path, content)
	require.ErrorIs(t, runOnStore(damagedStoreDirectory, options, writer.checkStore), kv.ErrCorrupt)
}

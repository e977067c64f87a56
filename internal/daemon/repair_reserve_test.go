package daemon

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/require"
)

func writeSparseFiles(t *testing.T, directory string, sizesMiB map[string]int64) {
	for name, sizeMiB := range sizesMiB {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Truncate(path, sizeMiB<<20))
	}
}

func TestRepairBytesCountOnlyWhatRepairWritesTwice(t *testing.T) {
	for expectedMiB, sizesMiB := range map[uint64]map[string]int64{
		1: {"repair.reserve": 100},
		(2*(12+4)+256)*5/4 + 1: {
			"000001.sst": 12, "000002.blob": 4, "batches-00000001.cordon": 256, "batches-00000002.cordon": 256, "batches-00000003.cordon": 7,
		},
		(32+20+4+8+16+12)*5/4 + 1: {
			"values-1-0.cordon": 16, "values-1-1.cordon": 32, "values-1-2.cordon": 20, "values-1-3.cordon": 4, "values-2-0.cordon": 8,
			"genesis-1-0.cordon": 16, "genesis-1-1.cordon": 16, "bundles-1-0.cordon": 12, "index-1-0.cordon": 64, "salvagedvalues-1-1.cordon": 9,
		},
	} {
		directory := t.TempDir()
		writeSparseFiles(t, directory, sizesMiB)
		if actual := MeasureRepairBytes(directory, 4<<20); actual != expectedMiB<<20 {
			t.Errorf("%v need %d bytes, expected %d MiB", sizesMiB, actual, expectedMiB)
		}
	}
}

func TestRepairReserveFollowsStoreOfReadyNode(t *testing.T) {
	directory, freeBytes := t.TempDir(), uint64(1<<30)
	defer func(original func(string) (uint64, error)) { measureFreeBytes = original }(measureFreeBytes)
	measureFreeBytes = func(string) (uint64, error) { return freeBytes, nil }
	synctest.Test(t, func(t *testing.T) {
		d, ready := &daemon{logger: slog.New(slog.DiscardHandler)}, make(chan struct{})
		expectReserve := func(situation string, storeMiB int64, heldMiB, missingMiB uint64) {
			writeSparseFiles(t, directory, map[string]int64{"000001.sst": storeMiB})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			d.maintainRepairReserve(ctx, directory, 0, ready)
			if held, missing := getRepairReserve(directory).MeasureBytes(), d.missingReserveBytes.Load(); held != heldMiB<<20 || missing != missingMiB<<20 {
				t.Errorf("%s: %d bytes are held and %d missing, expected %d and %d MiB", situation, held, missing, heldMiB, missingMiB)
			}
		}
		expectReserve("during a recovery", 2, 0, 0)
		close(ready)
		freeBytes = 7 << 20
		expectReserve("upgraded on a nearly full disk", 2, 0, 6)
		freeBytes = 12 << 20
		expectReserve("on an enlarged disk", 2, 6, 0)
		ready = nil
		expectReserve("restarted and not ready yet", 4, 11, 0)
		freeBytes = 0
		expectReserve("on a full disk", 6, 11, 5)
		expectReserve("after a compaction", 2, 6, 0)
		for range 3 {
			require.NoError(t, freeSpaceForStart(directory, 0))
			expectReserve("after a start on a full disk", 2, 5, 1)
		}
	})
}

package files

import (
	"os"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestSparseCopyOfReserveIsAllocatedAgain(t *testing.T) {
	const byteCount = 32 << 20
	reserve := NewDiskDirectory(t.TempDir()).GetReserve("test")
	expectBytes := func(expected uint64) {
		t.Helper()
		if actual := reserve.MeasureBytes(); actual != expected {
			t.Errorf("the reserve holds %d bytes, expected %d", actual, expected)
		}
	}
	require.NoError(t, os.WriteFile(string(reserve), nil, 0o600))
	require.NoError(t, os.Truncate(string(reserve), byteCount))
	expectBytes(0)
	require.NoError(t, reserve.Resize(byteCount/2))
	expectBytes(byteCount / 2)
	for range 2 {
		require.NoError(t, reserve.Release())
		expectBytes(0)
	}
}

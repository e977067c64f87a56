package executor

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/require"
)

// The value log fills 70% of the disk.
func TestKnownBugRefetchNeedsOneFreeSegmentPerCollection(t *testing.T) {
	w := newRejoinWorld(t, 20)
	w.network.FindHost(w.emptied).Crash()
	w.quarantineStore(w.emptied)
	salvageBytes := w.measureFileBytes(w.emptied, "salvagedvalues")
	w.freeBytes = salvageBytes * 3 / 7
	w.network.FindHost(w.emptied).Restart()
	var peakBytes uint64
	w.runUntil("the collections are restored", func() bool {
		peakBytes = max(peakBytes, w.measureFileBytes(w.emptied, "salvagedvalues", "values"))
		return w.findPipeline(w.emptied, w.all).progress.height == w.all.header.Height &&
			w.findPipeline(w.emptied, w.private).progress.height == w.private.header.Height
	})
	var violation error
	if diskBytes := salvageBytes + w.freeBytes; peakBytes > diskBytes {
		violation = fmt.Errorf("the value log and its salvage took %d of %d bytes", peakBytes, diskBytes)
	}
	require.ExpectFailure(t, violation, "the value log and its salvage took")
}

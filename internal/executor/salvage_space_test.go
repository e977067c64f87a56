package executor

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/records"
)

// The disk's only free space is the repair reserve.
func TestRefetchOfAllCollectionsFitsRepairReserve(t *testing.T) {
	w := newRejoinWorld(t, 20)
	w.network.FindHost(w.emptied).Crash()
	sizes := map[string]uint64{}
	for _, name := range require.Value(w.stores[w.emptied].GetFiles().List("values")) {
		sizes[name] = w.measureFileBytes(w.emptied, name)
	}
	w.quarantineStore(w.emptied)
	salvageBytes := w.measureFileBytes(w.emptied, "salvagedvalues")
	w.freeBytes = records.ComputeRepairBytes(sizes, 0)
	w.network.FindHost(w.emptied).Restart()
	var peakBytes uint64
	w.runUntil("the collections are restored", func() bool {
		peakBytes = max(peakBytes, w.measureFileBytes(w.emptied, "salvagedvalues", "values"))
		return w.findPipeline(w.emptied, w.all).progress.height == w.all.header.Height &&
			w.findPipeline(w.emptied, w.private).progress.height == w.private.header.Height
	})
	if diskBytes := salvageBytes + w.freeBytes; peakBytes > diskBytes {
		t.Errorf("the value log and its salvage took %d of %d bytes", peakBytes, diskBytes)
	}
}

package executor

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// By the executor's estimate, the disk holds both histories, and not both snapshots beside them. The histories are
// withheld, so a real disk would report almost the same free space to both collections.
func TestKnownBugSnapshotsOfSeveralCollectionsExceedFreeSpace(t *testing.T) {
	const bytesPerCost = 2
	w, hasFetchedSnapshot := newRejoinWorld(t, 400), map[uint64]bool{}
	w.editMessage = func(_ ledger.NodeID, message *wire.Message) bool {
		if message.GetExecutor().GetStatePart().GetHeight() > 0 {
			hasFetchedSnapshot[message.Collection] = true
		}
		return true
	}
	requiredBytes, snapshotBytes := uint64(0), map[uint64]uint64{}
	for _, log := range []*testLog{w.all, w.private} {
		schedule := w.findPipeline(w.emptied, log).progress.schedule
		requiredBytes += bytesPerCost * schedule.LogCost
		snapshotBytes[uint64(log.collection.ID)] = bytesPerCost * schedule.Certified.GetCost()
	}
	w.freeBytes, w.isHistoryWithheld = requiredBytes, true
	w.emptyDisk()
	w.network.RunFor(5 * time.Second)
	require.NoError(t, w.network.CheckFailures())
	for collection := range hasFetchedSnapshot {
		requiredBytes += snapshotBytes[collection]
	}
	var violation error
	if requiredBytes > w.freeBytes {
		violation = fmt.Errorf("%d snapshots and the histories need %d of %d free bytes", len(hasFetchedSnapshot), requiredBytes, w.freeBytes)
	}
	require.ExpectFailure(t, violation)
}

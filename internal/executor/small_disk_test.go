package executor

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// smallDisk is a store whose directory has world.freeBytes, less those of the reserve.
type smallDisk struct {
	kv.Store
	files.Directory
	world   *world
	reserve files.Reserve
}

func (d smallDisk) GetFiles() files.Directory { return d }
func (d smallDisk) MeasureFreeBytes() (uint64, error) {
	if d.world.updateFreeBytes != nil {
		d.world.updateFreeBytes()
	}
	return d.world.freeBytes - min(d.world.freeBytes, d.reserve.MeasureBytes()), nil
}
func (d smallDisk) GetReserve(string) files.Reserve { return d.reserve }

func (w *world) getReserve(id ledger.NodeID) files.Reserve {
	if w.reserveDirectory == nil {
		w.reserveDirectory = files.NewDiskDirectory(w.t.(testing.TB).TempDir())
	}
	return w.reserveDirectory.GetReserve(fmt.Sprint(uint32(id)))
}

func TestExecutorFetchesSnapshotOnlyIfItFitsBesideTheHistory(t *testing.T) {
	for _, logCopyCount := range []uint64{1, 10} {
		w, hasFetchedSnapshot := newRejoinWorld(t, 400), false
		w.editMessage = func(_ ledger.NodeID, message *wire.Message) bool {
			hasFetchedSnapshot = hasFetchedSnapshot || message.GetExecutor().GetStatePart().GetHeight() > 0
			return true
		}
		w.freeBytes = logCopyCount * w.getSchedule(w.emptied).LogCost
		w.emptyDisk()
		if w.checkAgainstModel(); hasFetchedSnapshot != (logCopyCount > 1) {
			t.Errorf("hasFetchedSnapshot is %v with space for %d copies of the log", hasFetchedSnapshot, logCopyCount)
		}
	}
}

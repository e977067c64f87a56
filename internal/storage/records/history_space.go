package records

import (
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/wire"
)

// A received snapshot stays until the history before it is complete, since it may be the last copy of the records.
// The space of that history is therefore checked before the snapshot is fetched, and reserved until it is written.

const (
	// HistoryReserveName is the name of the files.Reserve for the history.
	HistoryReserveName = "history"
	// bytesPerCost allows for the index and its compactions.
	bytesPerCost = 2
	// The reserve allows only for the index of typical records, which adds a cost divided by indexCostDivisor.
	indexCostDivisor = 4
	// historyHeadroomBytes is the free space that a growing reserve leaves for the writes until its next update.
	historyHeadroomBytes = 256 << 20
)

// limitedDirectory is a files.Directory whose space can run out.
type limitedDirectory interface {
	MeasureFreeBytes() (uint64, error)
	GetReserve(name string) files.Reserve
}

var _ limitedDirectory = (*files.DiskDirectory)(nil)

// HasLimitedSpace is false for a store in memory. It does not block.
func (s *Store) HasLimitedSpace() bool {
	_, isLimited := s.backend.GetFiles().(limitedDirectory)
	return isLimited
}

// measureHistorySpace returns the history's reserve, and the sum of its size and the free space.
func (s *Store) measureHistorySpace() (reserve files.Reserve, availableBytes uint64, isKnown bool) {
	disk, isLimited := s.backend.GetFiles().(limitedDirectory)
	if !isLimited {
		return "", 0, false
	}
	reserve = disk.GetReserve(HistoryReserveName)
	freeBytes, err := disk.MeasureFreeBytes()
	return reserve, freeBytes + reserve.MeasureBytes(), err == nil
}

// HasSpaceForSnapshot reports whether the disk holds certified beside other data of missingCost. It is true if the free space is unknown.
func (s *Store) HasSpaceForSnapshot(certified *wire.Snapshot, missingCost uint64) bool {
	_, availableBytes, isKnown := s.measureHistorySpace()
	return !isKnown || availableBytes >= bytesPerCost*(certified.GetCost()+min(missingCost, availableBytes))
}

// ReserveHistorySpace holds the space for data of missingCost, as far as that is free. The reserve shrinks only with
// missingCost, so the caller repeats the call while it writes that data, and finally passes 0. Calls must not overlap.
func (s *Store) ReserveHistorySpace(missingCost uint64) error {
	reserve, availableBytes, isKnown := s.measureHistorySpace()
	if !isKnown {
		return nil
	}
	if missingCost == 0 {
		return reserve.Release()
	}
	maxBytes := max(reserve.MeasureBytes(), availableBytes-min(availableBytes, historyHeadroomBytes))
	return reserve.Resize(min(missingCost+missingCost/indexCostDivisor, maxBytes))
}

// ConvertBytesToCost returns the cost for which HasSpaceForSnapshot requires byteCount.
func ConvertBytesToCost(byteCount uint64) uint64 { return byteCount / bytesPerCost }

// MeasureLogBytes returns the size of an open collection's value log, without I/O.
func (s *Store) MeasureLogBytes(collection uint64) uint64 {
	start, end := s.findCollection(collection).log.getRange()
	return uint64(end - start)
}

// MeasurePermanentBytes returns the size of an open collection's value log, index and genesis, without I/O.
func (s *Store) MeasurePermanentBytes(collection uint64) uint64 {
	c := s.findCollection(collection)
	if c == nil {
		return 0
	}
	start, end := c.log.getRange()
	current := c.view.Load()
	byteCount := end - start + current.genesis.GetSize()
	for _, indexRun := range current.runs {
		byteCount += indexRun.tables.GetSize()
	}
	return uint64(byteCount)
}

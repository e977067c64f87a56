package records

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/storage/table"
	"pinegate.example/cordon/internal/wire"
)

// A collection that installs a snapshot lacks the blocks before it, until it has fetched them in descending order.
// This file keeps the durable record of that gap, and history_read.go decides which reads it affects.

func (s *Store) loadHistoryState(collection uint64) (*wire.HistoryState, error) {
	key, history := buildMetadataKey(metadataHistory, collection), &wire.HistoryState{}
	encoded, _, err := s.getMetadata(key)
	if err != nil {
		return nil, err
	}
	return history, decodeMetadata(key, encoded, history)
}

func (c *collection) openSnapshotTables(gap *wire.HistoryGap) (tables table.Run, err error) {
	tables = make(table.Run, gap.GetTableCount())
	for index := 0; index < len(tables) && err == nil; index++ {
		tables[index], err = c.store.openTable(c.formatSnapshotTableName(gap.Snapshot.GetHeight(), index))
	}
	return tables, err
}

// getHistoryLogEnd returns the length of the value log that holds all fetched history.
func (v *view) getHistoryLogEnd() int64 {
	if ranges := v.history.GetLogRanges(); len(ranges) > 0 {
		return ranges[len(ranges)-1].End
	}
	return 0
}

// GetHistoryGap returns the read-only description of the blocks that an open collection lacks before its installed
// snapshot, or nil if there are none or if it is a base. It does not block.
func (s *Store) GetHistoryGap(collection uint64) *wire.HistoryGap {
	if v := s.findCollection(collection).view.Load(); v.getBase() == nil {
		return v.history.GetGap()
	}
	return nil
}

// ShrinkHistoryGap durably replaces the missing range that has the base of remaining, whose later blocks are now stored.
// With the last missing block it deletes the snapshot's tables.
func (s *Store) ShrinkHistoryGap(collection uint64, remaining *wire.BlockRange) error {
	c, err := s.getCollection(collection)
	if err != nil {
		return err
	}
	return c.updateGap(func(gap *wire.HistoryGap) *wire.HistoryGap {
		if gap.GetSnapshot().GetBase() != nil {
			return gap
		}
		var ranges []*wire.BlockRange
		for _, missing := range gap.GetMissingRanges() {
			if missing.Base.GetHeight() == remaining.Base.GetHeight() {
				missing = remaining
			}
			if missing.Last.GetHeight() > missing.Base.GetHeight() {
				ranges = append(ranges, missing)
			}
		}
		return buildGap(gap, ranges)
	})
}

// buildGap returns a gap with the snapshot of installed, or nil if missingRanges is empty.
func buildGap(installed *wire.HistoryGap, missingRanges []*wire.BlockRange) *wire.HistoryGap {
	if len(missingRanges) == 0 {
		return nil
	}
	return &wire.HistoryGap{
		Snapshot: installed.Snapshot, TableCount: installed.TableCount, SnapshotEnd: installed.SnapshotEnd,
		Base: missingRanges[0].Base, Last: missingRanges[len(missingRanges)-1].Last, MissingRanges: missingRanges,
	}
}

// updateGap replaces the gap, which is nil if there is none, with the result of change.
func (c *collection) updateGap(change func(*wire.HistoryGap) *wire.HistoryGap) error {
	c.historyMutex.Lock()
	earlier := c.view.Load().history.GetGap()
	var err error
	gap := change(earlier)
	if gap != earlier {
		err = c.storeGap(gap)
	}
	c.historyMutex.Unlock()
	earlierHeight := earlier.GetSnapshot().GetHeight()
	if err != nil || gap.GetSnapshot().GetHeight() == earlierHeight {
		return err
	}
	c.abandonStreams(func(s *chunkStream) bool { return s.scanner.snapshot.Height < gap.GetSnapshot().GetHeight() })
	return c.removeReceivedSnapshots(func(height uint64) bool { return height <= earlierHeight })
}

// storeGap syncs the value log, then stores gap, and then shows it to readers. The caller holds historyMutex.
func (c *collection) storeGap(gap *wire.HistoryGap) (err error) {
	current := c.view.Load()
	earlier, tables := current.history.GetGap(), current.snapshotTables
	if gap.GetSnapshot().GetHeight() != earlier.GetSnapshot().GetHeight() {
		if tables, err = c.openSnapshotTables(gap); err != nil {
			return err
		}
	}
	logEnd := c.getLogEnd()
	if err := c.syncAndRecordEnd(); err != nil {
		return err
	}
	if gap.GetSnapshot().GetBase() != nil {
		history := proto.CloneOf(current.history)
		history.Gap, history.LogRanges = gap, nil
		defer c.store.maintenance.isDue.Store(true)
		return c.storeHistory(history, tables)
	}
	ranges, written := current.history.GetLogRanges(), &wire.LogRange{Start: logEnd, End: logEnd}
	if earlier != nil {
		written.Start, ranges = ranges[len(ranges)-1].Start, ranges[:len(ranges)-1]
	}
	return c.storeHistory(&wire.HistoryState{Gap: gap, LogRanges: append(slices.Clip(ranges), written)}, tables)
}

// storeHistory stores history, and then shows it to readers with its snapshot's tables. The caller holds historyMutex.
func (c *collection) storeHistory(history *wire.HistoryState, tables table.Run) error {
	if err := c.store.setMetadata(buildMetadataKey(metadataHistory, c.id), wire.Encode(history)); err != nil {
		return err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	v := *c.view.Load()
	v.history, v.snapshotTables = history, tables
	c.publishView(v)
	return nil
}

// startSegmentAfterSnapshot keeps a progress record that relies on the installed snapshot out of the older segments.
// A running backup may have links to those, and a copy of the kv.Store without the gap. The caller holds writeMutex.
func (c *collection) startSegmentAfterSnapshot() error {
	history := c.view.Load().history
	installedHeight := history.GetGap().GetSnapshot().GetHeight()
	if installedHeight <= max(c.segmentSnapshotHeight, history.ReleasedHeight) {
		return nil
	}
	c.segmentSnapshotHeight = installedHeight
	return c.log.startSegment()
}

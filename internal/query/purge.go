package query

import (
	"cmp"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// isPurged reports whether a version of key is a purge, or precedes one. A failure sets p.purgeErr.
func (p *pageBuilder) isPurged(key []byte, position uint64, exists bool) bool {
	if p.LastPurgePosition == 0 || position > p.LastPurgePosition {
		return false
	}
	purgePosition, err := p.LoadPurgePosition(key)
	p.work, p.purgeErr = p.work+rowWork, cmp.Or(p.purgeErr, err)
	// The purge itself is an absent version.
	return position < purgePosition || position == purgePosition && position > 0 && !exists
}

// hidePurgedVersion removes the data from row, a version of key, if that is purged.
func (p *pageBuilder) hidePurgedVersion(key []byte, row *Row) *Row {
	if p.isPurged(key, row.Position, row.Kind == RowRecord) {
		row.Kind, row.Data, row.IsPurged = RowAbsent, nil, true
	}
	return row
}

// omitPurgedEvents removes the events of each transaction that has a purged version among writes.
func (p *pageBuilder) omitPurgedEvents(events []Row, writes []*wire.RecordWrite) []Row {
	if len(events) == 0 || events[0].Position > p.LastPurgePosition {
		return events
	}
	isShown := map[uint64]bool{}
	for index := range events {
		isShown[events[index].Position] = true
	}
	for _, write := range writes {
		if isShown[write.Position] && p.isPurged(write.Key, write.Position, !write.Deleted) {
			delete(isShown, write.Position)
		}
	}
	return slices.DeleteFunc(events, func(event Row) bool { return !isShown[event.Position] })
}

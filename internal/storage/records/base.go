package records

import "pinegate.example/cordon/internal/wire"

// getBase returns the installed base, or nil.
func (v *view) getBase() *wire.Snapshot { return findBase(v.history) }

func findBase(history *wire.HistoryState) *wire.Snapshot {
	if installed := history.GetGap().GetSnapshot(); installed.GetBase() != nil {
		return installed
	}
	return nil
}

// GetBase returns the read-only description of an open collection's installed base, or nil. It does not block.
func (s *Store) GetBase(collection uint64) *wire.Snapshot {
	return s.findCollection(collection).view.Load().getBase()
}

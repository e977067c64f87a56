package pebblekv

// format3Marker exists in addition to formatMarker. Version 0.2.0 refuses a store, or a backup, that has it.
const format3Marker = formatMarkerPrefix + "3"

// MarkFormat3 durably excludes v0.2.0 from the store. Call it before writing anything that v0.2.0 cannot read.
// It syncs an existing marker too, since the process that created it may have been killed before its sync.
func (s *Store) MarkFormat3() error {
	s.hasFormat3Marker.Store(true)
	if err := s.createMarker(format3Marker); err != nil {
		return err
	}
	return syncPath(s.fileSystem, s.directory)
}

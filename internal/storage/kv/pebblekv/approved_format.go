package pebblekv

import (
	"slices"
	"strconv"

	"pinegate.example/cordon/internal/wire"
)

// The ledger formats from logTailFormat through newestFormat have a marker in addition to formatMarker.
// A program refuses a store, or a backup, that has the marker of a format that it does not know.
const newestFormat = uint32(wire.CurrentVersion)

// logTailFormat is the first format whose programs read the log tail.
const logTailFormat = 3

func getApprovalMarker(format uint32) string { return formatMarkerPrefix + strconv.Itoa(int(format)) }

func isApprovalMarker(name string) bool {
	for format := uint32(logTailFormat); format <= newestFormat; format++ {
		if name == getApprovalMarker(format) {
			return true
		}
	}
	return false
}

// MarkApprovedFormat durably excludes the programs that do not know format. Call it before writing anything that they cannot read.
// It syncs an existing marker too, since the process that created it may have been killed before its sync.
func (s *Store) MarkApprovedFormat(format uint32) error {
	if err := s.createMarker(getApprovalMarker(format)); err != nil {
		return err
	}
	return syncPath(s.fileSystem, s.directory)
}

// listApprovalMarkers returns the names of the markers that MarkApprovedFormat has created.
func (s *Store) listApprovalMarkers() ([]string, error) {
	names, err := s.fileSystem.List(s.directory)
	return slices.DeleteFunc(names, func(name string) bool { return !isApprovalMarker(name) }), err
}

package pebblekv

import (
	"slices"
	"strconv"
)

// approvedFormats lists the ledger formats that have a marker in addition to formatMarker.
// A program refuses a store, or a backup, that has the marker of a format that it does not know.
var approvedFormats = []uint32{3, 4}

// logTailFormat is the first format whose programs read the log tail.
const logTailFormat = 3

func getApprovalMarker(format uint32) string { return formatMarkerPrefix + strconv.Itoa(int(format)) }

func isApprovalMarker(name string) bool {
	return slices.ContainsFunc(approvedFormats, func(format uint32) bool { return name == getApprovalMarker(format) })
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

package vector

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// IsClosedTo reports whether a known collection is closed, or lacks one of members. A log that members order then
// has no further read of it, and raises its entry only as far as closure requires.
func (all Frontiers) IsClosedTo(id ledger.CollectionID, members []ledger.CompanyID) bool {
	return all[id] != nil && !all[id].log.IsReadableBy(members)
}

// IsClosureUsable reports whether a collection is closed, and this orderer has delivered every block that it names.
func (all Frontiers) IsClosureUsable(id ledger.CollectionID) bool {
	return all.getUsable(id).IsClosed()
}

// listMembers returns the companies that order the current epoch of header's collection.
func (all Frontiers) listMembers(header *ledger.Header) []ledger.CompanyID {
	return all[ledger.CollectionID(header.Collection)].log.GetCommittee().Members
}

func (t *progressTable) isSharedWith(peer ledger.NodeID) bool {
	return slices.Contains(t.log.GetCommittee().Members, peer.Cluster().Company)
}

// findJoinHeight returns the lowest height at which all of members have the log's state.
func (f *Frontier) findJoinHeight(members []ledger.CompanyID) uint64 {
	return f.log.GetCommittee().Genesis.FindJoinHeight(members...)
}

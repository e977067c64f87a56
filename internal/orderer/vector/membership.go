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

// IsClosedToReader is IsClosedTo for the current members of reader's collection. It also holds if reader has recorded a split of those.
func (all Frontiers) IsClosedToReader(id ledger.CollectionID, reader *ledger.Header) bool {
	return all.IsClosedTo(id, all.listMembers(reader)) || reader.IsSplitBy(id)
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

// isUnneeded reports whether header names a block that this company never gets, because a collection read it before the company
// joined, or that lies below the horizon. Two collections that read each other would otherwise wait for each other's first block.
func (all Frontiers) isUnneeded(header *ledger.Header, id ledger.CollectionID, height uint64) bool {
	if isForeign := all.isForeign(header, id); isForeign || all[id] == nil {
		return isForeign
	}
	log := all[id].log
	return height+1 < log.GetHorizon() && height <= log.GetDelivered().Height || log.HasApprovedClosure() && all.isInherited(id, height)
}

// isInherited is ledger.Directory.IsInheritedEntry.
func (all Frontiers) isInherited(id ledger.CollectionID, height uint64) bool {
	for _, frontier := range all { // The result does not depend on the order.
		if frontier.collection.HasJoinEntry(id, height) {
			return true
		}
	}
	return false
}

// isUnshared reports whether this orderer knows that one of members lacks the block at height. It needs only the ends of
// the epochs, which no retention deletes.
func (f *Frontier) isUnshared(height uint64, members []ledger.CompanyID) bool {
	epochStart := f.log.FindCommittee(height + 1).Genesis
	return !epochStart.IsReadableBy(members) || height <= f.log.GetDelivered().Height && !epochStart.IsSharedBy(members)
}

// isUnrelated reports whether the entry of id in named has another collection than this company's with that ID, and reader may skip it.
func (all Frontiers) isUnrelated(reader, named *ledger.Header, id ledger.CollectionID) bool {
	return reader.GetRules().CopiesUnsharedEntries && all[id] != nil && all.isForeign(named, id)
}

// CanGrowVector is false if no child of header can adopt a dependency. Before format 4, voters then check every entry
// again, and refuse one that names a block from after the removal of a member that the collection has gained since.
func (all Frontiers) CanGrowVector(header *ledger.Header) bool {
	if header.GetRules().CopiesUnsharedEntries || header.GetLastAddedMember() == nil {
		return true
	}
	for index, id := range header.Dependencies {
		height := header.DependencyHeights[index]
		if all[id] != nil && !all.isPruned(header, id, height) && !all[id].log.FindCommittee(height+1).Genesis.IsReadableBy(all.listMembers(header)) {
			return false
		}
	}
	return true
}

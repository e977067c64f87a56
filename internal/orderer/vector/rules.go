package vector

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ChooseVector writes into header the latest closed vector that is no lower than parent's.
// If change, which may be nil, adds a dependency, parent must be usable.
func (all Frontiers) ChooseVector(header *wire.Header, parent *ledger.Header, change *ledger.Change) {
	header.DependencyHeights = slices.Clone(parent.DependencyHeights)
	header.DependencyPositions = slices.Clone(parent.DependencyPositions)
	for index, id := range parent.Dependencies {
		if usable := all.getUsable(id); usable.Height > parent.DependencyHeights[index] {
			header.DependencyHeights[index], header.DependencyPositions[index] = usable.Height, usable.GetLastPosition()
		}
	}
	if change != nil && change.AddedDependency != 0 {
		usable := all.getUsable(ledger.CollectionID(change.AddedDependency))
		header.DependencyHeights = append(header.DependencyHeights, usable.Height)
		header.DependencyPositions = append(header.DependencyPositions, usable.GetLastPosition())
	}
}

// CheckVector verifies that a monotonic vector is committed, held by this company, closed
// and fresh. A quorum has checked the entries equal to the parent's, unless the vector has grown.
func (all Frontiers) CheckVector(header, parent *ledger.Header, receivedAt time.Time) error {
	var deferral error
	hasGrown := len(header.Dependencies) > len(parent.Dependencies)
	for index, id := range header.Dependencies {
		height, position, target := header.DependencyHeights[index], header.DependencyPositions[index], all[id]
		// The first block of a term is exempt, so that a company that lags in a
		// dependency cannot keep every leader from committing.
		if target != nil && header.Term == parent.Term && height < target.getFreshHeight(receivedAt) {
			return fmt.Errorf("block %d records a stale position of %s", header.Height, target.collection.Name)
		}
		if height == 0 && position == 0 ||
			!hasGrown && height == parent.DependencyHeights[index] && position == parent.DependencyPositions[index] {
			continue
		}
		if !all.holdsBlock(id, height) {
			deferral = consensus.ErrDeferred
			continue
		}
		named := target.log.GetHeader(height)
		if named.GetLastPosition() != position {
			return fmt.Errorf("block %d records a position of %s that does not end the named block",
				header.Height, target.collection.Name)
		}
		if !header.IsClosedOver(named) {
			return fmt.Errorf("vector of block %d is lower than that of the block of %s that it names",
				header.Height, target.collection.Name)
		}
		if !all.holdsOmittedEntries(header, named) {
			deferral = consensus.ErrDeferred
		}
	}
	return deferral
}

// holdsBlock reports whether a block of another collection is delivered and stored. It demands an undelivered one.
func (all Frontiers) holdsBlock(id ledger.CollectionID, height uint64) bool {
	target := all[id]
	if target == nil {
		return false
	}
	if height > target.log.GetDelivered().Height {
		target.log.DemandNextBlock()
		return false
	}
	return height == 0 || height >= target.log.GetFirstHeight()
}

// holdsOmittedEntries covers the dependencies that named's collection has added and header's has not.
// Executors need their blocks, and what those name in turn, to execute named.
func (all Frontiers) holdsOmittedEntries(header, named *ledger.Header) bool {
	for index, id := range named.Dependencies {
		if _, found := header.FindDependency(id); !found && named.DependencyHeights[index] > all.getUsable(id).Height {
			all.holdsBlock(id, named.DependencyHeights[index])
			return false
		}
	}
	return true
}

package vector

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Through format 2, every block names the latest position of every dependency.

// chooseFormat2Vector writes into header the latest closed vector that is no lower than parent's.
// If change, which may be nil, adds a dependency, parent must be usable.
func (all Frontiers) chooseFormat2Vector(header *wire.Header, parent *ledger.Header, change *ledger.Change) {
	header.DependencyHeights = slices.Clone(parent.DependencyHeights)
	header.DependencyPositions = slices.Clone(parent.DependencyPositions)
	builder := &vectorBuilder{frontiers: all, parent: parent, dependencies: parent.Dependencies, header: header}
	if change != nil && change.AddedDependency != 0 {
		builder.dependencies = append(slices.Clip(parent.Dependencies), ledger.CollectionID(change.AddedDependency))
		header.DependencyHeights, header.DependencyPositions = append(header.DependencyHeights, 0), append(header.DependencyPositions, 0)
	}
	for _, id := range builder.dependencies {
		if !all.IsClosedTo(id, all.listMembers(parent)) {
			builder.raiseEntry(id, all.getUsable(id).Height)
		}
	}
}

func (all Frontiers) checkFormat2Vector(header, parent *ledger.Header, receivedAt time.Time) error {
	for index, id := range header.Dependencies {
		// The first block of a term is exempt, so that a company that lags in a
		// dependency cannot keep every leader from committing.
		target := all[id]
		if target == nil || all.IsClosedTo(id, all.listMembers(header)) {
			continue
		}
		if header.Term == parent.Term && header.DependencyHeights[index] < target.getUsableHeightAt(receivedAt.Add(-FreshnessBound)) {
			return fmt.Errorf("block %d records a stale position of %s", header.Height, target.collection.Name)
		}
	}
	_, err := all.checkChangedEntries(header, parent)
	return err
}

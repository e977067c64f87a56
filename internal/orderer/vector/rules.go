package vector

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// AdvancesOnlyReads returns Rules.AdvancesOnlyReadDependencies of the child of parent with change, which may be nil.
func AdvancesOnlyReads(parent *ledger.Header, change *ledger.Change) bool {
	return parent.GetRules().AdvancesOnlyReadDependencies || change != nil && change.GetFormat().GetRules().AdvancesOnlyReadDependencies
}

// ChooseVector writes into header the lowest closed vector that is no lower than parent's, and has the highest
// height of each of reads. If a range is empty, its low end applies, and a shard that lags executes that read late.
// If change, which may be nil, adds a dependency, parent must be usable. The result is false, and header invalid, if
// a block to name is not stored, or a split forbids one of reads.
func (all Frontiers) ChooseVector(header *wire.Header, parent *ledger.Header, change *ledger.Change, reads ledger.ReadRanges) bool {
	if !AdvancesOnlyReads(parent, change) {
		all.chooseFormat2Vector(header, parent, change)
		return true
	}
	header.DependencyHeights, header.DependencyPositions = slices.Clone(parent.DependencyHeights), slices.Clone(parent.DependencyPositions)
	builder := &vectorBuilder{frontiers: all, parent: parent, dependencies: parent.Dependencies, header: header}
	if change != nil && change.AddedDependency != 0 {
		builder.dependencies = append(slices.Clip(parent.Dependencies), ledger.CollectionID(change.AddedDependency))
		header.DependencyHeights, header.DependencyPositions = append(header.DependencyHeights, 0), append(header.DependencyPositions, 0)
		for index := range parent.Dependencies {
			builder.setEntry(index, parent.DependencyHeights[index])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(reads)) {
		if parent.IsSplitBy(id) {
			return false
		}
		builder.raiseEntry(id, max(reads[id].Low, reads[id].High))
	}
	return !builder.lacksBlock
}

// CanChooseVector returns the result of ChooseVector.
func (all Frontiers) CanChooseVector(parent *ledger.Header, change *ledger.Change, reads ledger.ReadRanges) bool {
	return all.ChooseVector(&wire.Header{}, parent, change, reads)
}

// CanAddDependency reports whether this orderer holds the blocks over which the longer vector must be closed.
func (all Frontiers) CanAddDependency(parent *ledger.Header, change *ledger.Change) bool {
	return all.IsUsable(parent) && all.CanChooseVector(parent, change, nil)
}

type vectorBuilder struct {
	frontiers    Frontiers
	parent       *ledger.Header
	dependencies []ledger.CollectionID
	header       *wire.Header
	lacksBlock   bool
}

func (b *vectorBuilder) raiseEntry(id ledger.CollectionID, height uint64) {
	if height == 0 {
		return
	}
	if index := slices.Index(b.dependencies, id); index >= 0 && height > b.header.DependencyHeights[index] {
		b.setEntry(index, height)
	}
}

// setEntry takes a usable height, and raises the entries that closure then requires.
func (b *vectorBuilder) setEntry(index int, height uint64) {
	if height == 0 {
		return
	}
	if b.frontiers.isPruned(b.parent, b.dependencies[index], height) && height == b.header.DependencyHeights[index] {
		return
	}
	if !b.frontiers.holdsBlock(b.dependencies[index], height) {
		b.lacksBlock = true
		return
	}
	named := b.frontiers[b.dependencies[index]].log.GetHeader(height)
	if !named.IsReadableBy(b.frontiers.listMembers(b.parent)) {
		b.lacksBlock = true
		return
	}
	b.header.DependencyHeights[index], b.header.DependencyPositions[index] = height, named.GetLastPosition()
	for namedIndex, id := range named.Dependencies {
		if b.frontiers.isUnrelated(b.parent, named, id) {
			continue
		}
		namedHeight, ownIndex := named.DependencyHeights[namedIndex], slices.Index(b.dependencies, id)
		if ownIndex >= 0 && namedHeight > b.header.DependencyHeights[ownIndex] && b.frontiers.isPruned(b.parent, id, namedHeight) {
			b.header.DependencyHeights[ownIndex], b.header.DependencyPositions[ownIndex] = namedHeight, named.DependencyPositions[namedIndex]
		}
		b.raiseEntry(id, namedHeight)
	}
}

// CheckVector verifies that a monotonic vector is committed, held by this company and closed. reads has the
// collections for which the block's batches have a minimum. Their entries must be fresh, and the others no
// higher than closure requires.
func (all Frontiers) CheckVector(header, parent *ledger.Header, reads []ledger.BlockRead, receivedAt time.Time) error {
	if !header.GetRules().AdvancesOnlyReadDependencies {
		return all.checkFormat2Vector(header, parent, receivedAt)
	}
	if !header.HasVector() || !parent.HasVector() {
		return fmt.Errorf("vector of block %d or of its parent is unknown", header.Height)
	}
	var deferral error
	for _, read := range reads {
		id := read.Dependency
		freshHeight := all.GetFreshHeight(id, receivedAt)
		if header.GetRules().MeasuresFreshnessAtArrival {
			freshHeight = min(freshHeight, read.ArrivalHeight)
		}
		switch index, found := header.FindDependency(id); {
		case !found:
			// The minimum has no effect. The verdict must not show whether this company has such a collection.
		case all[id] == nil:
			if all.isForeign(header, id) {
				return consensus.ErrDeferred // This company is no member, or this orderer lacks the update that makes it one.
			}
		case all.IsClosedToReader(id, header):
			return fmt.Errorf("block %d reads %s, which is closed to its members", header.Height, all[id].collection.Name)
		case header.DependencyHeights[index] < max(freshHeight, all[id].findJoinHeight(all.listMembers(header))):
			return fmt.Errorf("block %d reads a stale position of %s", header.Height, all[id].collection.Name)
		case ledger.IgnoresIsolation(read.AllowsStale, parent):
		case header.DependencyHeights[index] < all[id].log.GetMinFreshHeight(receivedAt.Add(-FreshnessBound)):
			deferral = consensus.ErrDeferred // An honest leader may not know of this company's isolation yet.
		}
	}
	namedHeaders, err := all.checkChangedEntries(header, parent)
	if err != nil {
		return err
	}
	for index, id := range header.Dependencies {
		height := header.DependencyHeights[index]
		isRaised := height > 0 && (index >= len(parent.Dependencies) || height > parent.DependencyHeights[index])
		isRead := func(read ledger.BlockRead) bool { return read.Dependency == id }
		if isRaised && !slices.ContainsFunc(reads, isRead) && !isNamedByAny(namedHeaders, id, height) {
			return fmt.Errorf("block %d raises its position of %s, which neither a read nor closure requires", header.Height, all[id].collection.Name)
		}
	}
	return deferral
}

func isNamedByAny(headers []*ledger.Header, id ledger.CollectionID, height uint64) bool {
	return slices.ContainsFunc(headers, func(header *ledger.Header) bool {
		index, found := header.FindDependency(id)
		return found && header.DependencyHeights[index] == height
	})
}

// checkChangedEntries verifies that a vector is committed, held and closed, and returns the blocks that its changed
// entries name. A quorum has checked the entries equal to the parent's, unless the vector has grown.
func (all Frontiers) checkChangedEntries(header, parent *ledger.Header) (namedHeaders []*ledger.Header, deferral error) {
	hasGrown := len(header.Dependencies) > len(parent.Dependencies)
	var prunedIndexes []int
	for index, id := range header.Dependencies {
		height, position, target := header.DependencyHeights[index], header.DependencyPositions[index], all[id]
		if height == 0 && position == 0 ||
			!hasGrown && height == parent.DependencyHeights[index] && position == parent.DependencyPositions[index] {
			continue
		}
		if all.isPruned(header, id, height) {
			prunedIndexes = append(prunedIndexes, index)
			continue
		}
		if !all.holdsBlock(id, height) {
			deferral = consensus.ErrDeferred
			continue
		}
		named := target.log.GetHeader(height)
		if !named.IsReadableBy(all.listMembers(header)) {
			return nil, fmt.Errorf("block %d names a block of %s that not all of its members share", header.Height, target.collection.Name)
		}
		if named.GetLastPosition() != position {
			return nil, fmt.Errorf("block %d records a position of %s that does not end the named block",
				header.Height, target.collection.Name)
		}
		if !header.IsClosedOver(named, func(id ledger.CollectionID) bool { return all.isUnrelated(header, named, id) }) {
			return nil, fmt.Errorf("vector of block %d is lower than that of the block of %s that it names",
				header.Height, target.collection.Name)
		}
		if !all.holdsOmittedEntries(header, named) {
			deferral = consensus.ErrDeferred
		}
		namedHeaders = append(namedHeaders, named)
	}
	for _, index := range prunedIndexes {
		// A quorum has checked an equal entry of a committed block, and that block's vector is closed over it.
		hasEqualEntry := func(other *ledger.Header) bool {
			otherIndex, found := other.FindDependency(header.Dependencies[index])
			return found && other.DependencyHeights[otherIndex] == header.DependencyHeights[index] &&
				other.DependencyPositions[otherIndex] == header.DependencyPositions[index]
		}
		if !hasEqualEntry(parent) && !slices.ContainsFunc(namedHeaders, hasEqualEntry) {
			deferral = consensus.ErrDeferred
		}
	}
	return namedHeaders, deferral
}

// isPruned reports whether a member of reader may lack the block at height of a dependency for good: it was no member
// then, or the retention may have deleted the block or the base of its vector.
func (all Frontiers) isPruned(reader *ledger.Header, id ledger.CollectionID, height uint64) bool {
	target := all[id]
	if height == 0 || target == nil {
		return height > 0 && all.isForeign(reader, id)
	}
	if reader.GetRules().CopiesUnsharedEntries {
		// A removed member is not told, but finds that its join block names a block which it does not get.
		isMissing := height > target.log.GetDelivered().Height && all[ledger.CollectionID(reader.Collection)].collection.HasJoinEntry(id, height)
		if isMissing || all.isForeign(reader, id) || target.isUnshared(height, all.listMembers(reader)) {
			return true
		}
	}
	firstHeight, horizon := target.collection.GetFirstHeight(), target.log.GetHorizon()
	return height+1 < firstHeight || horizon > firstHeight && height < horizon+ledger.MaxBlocksPerCheckpoint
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
	return height == 0 || height >= target.getFirstHeight()
}

// holdsOmittedEntries covers the dependencies that named's collection has added and header's has not.
// Executors need their blocks, and what those name in turn, to execute named.
func (all Frontiers) holdsOmittedEntries(header, named *ledger.Header) bool {
	for index, id := range named.Dependencies {
		if _, found := header.FindDependency(id); !found && named.DependencyHeights[index] > all.getUsable(id).Height && !all.isUnneeded(named, id, named.DependencyHeights[index]) {
			all.holdsBlock(id, named.DependencyHeights[index])
			return false
		}
	}
	return true
}

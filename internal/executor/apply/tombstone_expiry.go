package apply

import (
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// A record whose tombstone has expired cannot be told from one that was never written. Both count as deleted at the
// earliest position, so a condition on an earlier position fails, and loses no update. The horizon of the collection that
// is read decides that, and not the format of the reader.

// raiseAbsentPositions gives each absent user record of values at least the position of its collection's snapshot.TombstoneExpiry.
func (l Loader) raiseAbsentPositions(keys []plan.Key, values []*wire.Value, state Snapshot) (err error) {
	// expiry is that of space.
	var space plan.Space
	var expiry snapshot.TombstoneExpiry
	isLoaded := false
	for index, key := range keys {
		value := values[index]
		if value.Exists || value == skippedValue || key.Space.GetNamespace() != records.NamespaceUser {
			continue
		}
		if !isLoaded || key.Space != space {
			space, expiry, isLoaded = key.Space, state.tombstoneExpiry, true
			if dependency, isDependency := space.GetDependency(); isDependency {
				if expiry, err = l.loadDependencyExpiry(state.Dependencies[dependency], state.DependencyPositions[dependency]); err != nil {
					return err
				}
			}
		}
		if value.Position < expiry.GetPosition() {
			values[index] = &wire.Value{Position: expiry.GetPosition()}
		}
	}
	return nil
}

// loadDependencyExpiry must follow the reads of the dependency at position.
func (l Loader) loadDependencyExpiry(dependency ledger.CollectionID, position uint64) (snapshot.TombstoneExpiry, error) {
	// No snapshot other than a base follows the start of a retention.
	if gap := l.Store.GetHistoryGap(uint64(dependency)); gap != nil && position <= gap.Snapshot.GetPosition() {
		return nil, nil
	}
	horizon, err := Loader{Store: l.Store, Collection: dependency}.LoadHorizon(position)
	if err != nil {
		return nil, err
	}
	return horizon.TombstoneExpiry, l.Store.CheckTombstoneExpiry(uint64(dependency), horizon.TombstoneExpiry)
}

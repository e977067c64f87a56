package plan

import (
	"math/bits"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
)

// ShardSet has one bit per shard; ledger.MaxShardCount is 64.
type ShardSet uint64

// HasShard reports whether s contains shard.
func (s ShardSet) HasShard(shard int) bool { return s>>shard&1 != 0 }

// ListShards returns the shards in ascending order.
func (s ShardSet) ListShards() (shards []int) {
	for ; s != 0; s &= s - 1 {
		shards = append(shards, bits.TrailingZeros64(uint64(s)))
	}
	return shards
}

// Space is the collection and the namespace of a key.
type Space uint32

// The spaces. Dependency i of the block's vector is SpaceFirstDependency plus i.
const (
	SpaceOwn Space = iota
	SpaceSystem
	// SpaceExpiring has the outcome records and the read markers of format 2.
	SpaceExpiring
	SpaceFirstDependency
)

// FindSpace returns the space of a declared key. It is valid unless the key's collection is no dependency in header.
func FindSpace(header *ledger.Header, collection ledger.CollectionID) (space Space, isValid bool) {
	if collection == 0 {
		return SpaceOwn, true
	}
	dependency, found := header.FindDependency(collection)
	return SpaceFirstDependency + Space(dependency), found
}

// GetDependency returns the space's index in the dependency vector.
func (s Space) GetDependency() (index int, isDependency bool) {
	return int(s - SpaceFirstDependency), s >= SpaceFirstDependency
}

// GetCollection returns the ID of the collection that stores the space.
func (s Space) GetCollection(own ledger.CollectionID, dependencies []ledger.CollectionID) uint64 {
	if index, isDependency := s.GetDependency(); isDependency {
		return uint64(dependencies[index])
	}
	return uint64(own)
}

// GetNamespace returns the namespace that stores the space.
func (s Space) GetNamespace() records.Namespace {
	switch s {
	case SpaceSystem:
		return records.NamespaceSystem
	case SpaceExpiring:
		return records.NamespaceExpiring
	default:
		return records.NamespaceUser
	}
}

// Need is how much of a key's stored record a section uses. A higher one includes the lower ones.
type Need uint8

// The needs. The metadata of a record are its existence and its position.
const (
	NeedNothing Need = iota
	NeedMetadata
	NeedData
)

// Key is a key that a section declares.
type Key struct {
	Name  []byte
	Space Space
	Shard uint8
	Need  Need
	// IsShared is true if the section declares the key more than once.
	IsShared bool
}

// ComputeNeed returns what one transaction needs of a key that it declares.
func ComputeNeed(key *contract.Key, rules *ledger.Rules) Need {
	switch {
	case key.IsOverwritten:
		return NeedNothing
	case key.NeedsData || !rules.LoadsFairly:
		return NeedData
	default:
		return NeedMetadata
	}
}

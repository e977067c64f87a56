package submission

import (
	"encoding/binary"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// With Rules.HidesUnreadablePositions, a transaction ID has only the entries that the asking credential may read. The client
// knows that credential, so a reply names entries by their index in it, and omits those that are zero.

// listReadableDependencies returns the collections that a wire.ScopedVector indexes. c must have no wildcard.
func (c *credential) listReadableDependencies(collection *ledger.Collection) (readable []ledger.CollectionID) {
	if c.ReadsDescriptorDependencies {
		readable = slices.Clone(collection.Dependencies)
	}
	for _, id := range c.ReadableDependencies {
		readable = append(readable, ledger.CollectionID(id))
	}
	return readable
}

// computeScopeHash is equal for two credentials of a collection only if their replies have the same vector.
func (c *credential) computeScopeHash() ledger.Hash {
	if c.hasWildcard() {
		return c.digest
	}
	scope := &wire.Credential{ReadsDescriptorDependencies: c.ReadsDescriptorDependencies, ReadableDependencies: c.ReadableDependencies}
	return ledger.ComputeHash("credential-scope", wire.Encode(scope))
}

// VectorFilter removes from the vectors of one collection the entries that a credential may not read.
type VectorFilter struct {
	opened     *Opened
	collection *ledger.Collection
	// isReadable is aligned with the longest vector so far, of which every other is a prefix.
	isReadable []bool
}

// NewVectorFilter returns the filter for the credential of a submission that Admit accepts.
func (o *Opened) NewVectorFilter(collection *ledger.Collection) *VectorFilter {
	return &VectorFilter{opened: o, collection: collection}
}

// FilterVector takes and returns the arguments of Collection.NewVector.
func (f *VectorFilter) FilterVector(addedIDs, positions []uint64) (namedIDs, readablePositions []uint64) {
	vector, _ := f.collection.NewVector(addedIDs, positions) // An invalid vector has no entry.
	for _, id := range vector.Dependencies[min(len(f.isReadable), len(vector.Dependencies)):] {
		f.isReadable = append(f.isReadable, f.opened.CanReadDependency(id))
	}
	if len(vector.Dependencies) == len(positions) && !slices.Contains(f.isReadable[:len(positions)], false) {
		return addedIDs, positions
	}
	for index, id := range vector.Dependencies {
		if f.isReadable[index] {
			namedIDs, readablePositions = append(namedIDs, uint64(id)), append(readablePositions, positions[index])
		}
	}
	return namedIDs, readablePositions
}

// replyVector is the vector of a reply, with its fields of the wire.ReplyBody.
type replyVector struct {
	dependencyCommitment
	encodedPositions, namedIDs []uint64
	// delta is set only for the vector of a header that is not self-contained.
	scoped, delta *wire.ScopedVector
}

// selectVector returns the part of positions that the reply to opened shows. positions is the
// vector of the sealer's block or of an earlier one. It is empty unless Admit has accepted opened.
func (s *ReplySealer) selectVector(opened *Opened, positions []uint64) *replyVector {
	var scopeHash ledger.Hash
	isScoped := s.header.GetRules().HidesUnreadablePositions && len(positions) > 0
	if isScoped {
		scopeHash = opened.credential.scopeHash
	}
	isCurrent := isEqualSlice(positions, s.header.DependencyPositions)
	if cached := s.vectors[scopeHash]; cached != nil && isCurrent {
		return cached
	}
	selected := &replyVector{encodedPositions: positions, namedIDs: s.header.ListAddedDependencies(len(positions))}
	if isScoped {
		selected = s.buildScopedVector(opened, selected.namedIDs, positions, isCurrent)
	} else {
		selected.dependencyCommitment = s.opener.commitDependencies(s.header, positions)
	}
	if isCurrent {
		s.vectors[scopeHash] = selected
	}
	return selected
}

func (s *ReplySealer) buildScopedVector(opened *Opened, addedIDs, positions []uint64, isCurrent bool) *replyVector {
	selected, collection := &replyVector{}, s.opener.collection
	if opened.credential.hasWildcard() {
		selected.namedIDs, selected.encodedPositions = opened.NewVectorFilter(collection).FilterVector(addedIDs, positions)
		selected.Vector, _ = collection.NewVector(selected.namedIDs, selected.encodedPositions) // FilterVector returns a valid one.
	} else {
		readable := opened.credential.listReadableDependencies(collection)
		selected.scoped = s.encodeScopedVector(readable, positions)
		selected.Vector, _ = decodeScopedVector(readable, selected.scoped) // It was just encoded.
		if isCurrent {
			selected.delta = s.selectChangedEntries(readable, selected.scoped)
		}
	}
	// The seed depends only on what the client sees, so it does not show when another entry changes.
	encoded := make([]byte, 0, 16*len(selected.Dependencies))
	for index, id := range selected.Dependencies {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, uint64(id)), selected.DependencyPositions[index])
	}
	mac := s.opener.key.ComputeMAC("scoped-dependency-seed", encoded)
	selected.seed = mac[:saltSize]
	selected.root = s.opener.roots.computeRoot(selected.seed, selected.Vector)
	return selected
}

func (s *ReplySealer) encodeScopedVector(readable []ledger.CollectionID, positions []uint64) *wire.ScopedVector {
	if s.entryIndexes == nil {
		s.entryIndexes = make(map[ledger.CollectionID]int, len(s.header.Dependencies))
		for index, id := range s.header.Dependencies {
			s.entryIndexes[id] = index
		}
	}
	scoped := &wire.ScopedVector{}
	for index, id := range readable {
		if entryIndex, found := s.entryIndexes[id]; !found || entryIndex >= len(positions) {
			scoped.AbsentIndexes = append(scoped.AbsentIndexes, uint32(index))
		} else if positions[entryIndex] > 0 {
			scoped.Indexes, scoped.Positions = append(scoped.Indexes, uint32(index)), append(scoped.Positions, positions[entryIndex])
		}
	}
	return scoped
}

func decodeScopedVector(readable []ledger.CollectionID, scoped *wire.ScopedVector) (ledger.Vector, error) {
	vector := ledger.Vector{Dependencies: make([]ledger.CollectionID, 0, len(readable)), DependencyPositions: make([]uint64, 0, len(readable))}
	absentIndexes, indexes, positions := scoped.AbsentIndexes, scoped.Indexes, scoped.Positions
	for index, id := range readable {
		var position uint64
		if len(absentIndexes) > 0 && absentIndexes[0] == uint32(index) {
			absentIndexes = absentIndexes[1:]
			continue
		}
		if len(indexes) > 0 && len(positions) > 0 && indexes[0] == uint32(index) {
			position, indexes, positions = positions[0], indexes[1:], positions[1:]
		}
		vector.Dependencies, vector.DependencyPositions = append(vector.Dependencies, id), append(vector.DependencyPositions, position)
	}
	if len(absentIndexes)+len(indexes)+len(positions) > 0 {
		return ledger.Vector{}, errors.New("dependency positions do not match the credential's readable dependencies")
	}
	return vector, nil
}

// isEqualSlice is slices.Equal, which takes constant time if a and b share their memory.
func isEqualSlice[T comparable](a, b []T) bool {
	return len(a) == len(b) && len(a) > 0 && &a[0] == &b[0] || slices.Equal(a, b)
}

package ledger

import (
	"fmt"
	"slices"
	"strings"
)

// Vector is the position at which a block reads each dependency. Its slices are aligned and read-only.
type Vector struct {
	Dependencies        []CollectionID
	DependencyPositions []uint64
}

// NewVector names positions with namedIDs. If those are fewer, the descriptor's dependencies precede them.
func (c *Collection) NewVector(namedIDs, positions []uint64) (Vector, error) {
	vector := Vector{DependencyPositions: positions}
	if len(namedIDs) < len(positions) {
		vector.Dependencies = slices.Clip(c.Dependencies)
	}
	if expectedCount := len(vector.Dependencies) + len(namedIDs); len(positions) != expectedCount || expectedCount > MaxVectorLength {
		return Vector{}, fmt.Errorf("%d dependency positions, expected %d and at most %d", len(positions), expectedCount, MaxVectorLength)
	}
	for _, id := range namedIDs {
		vector.Dependencies = append(vector.Dependencies, CollectionID(id))
	}
	return vector, nil
}

// NewCompleteVector is NewVector for the added dependencies and the positions of a header.
func (c *Collection) NewCompleteVector(addedIDs, positions []uint64) (Vector, error) {
	if expectedCount := len(c.Dependencies) + len(addedIDs); len(positions) != expectedCount {
		return Vector{}, fmt.Errorf("%d dependency positions, expected %d", len(positions), expectedCount)
	}
	return c.NewVector(addedIDs, positions)
}

// GetVector returns the header's dependency positions.
func (h *Header) GetVector() Vector { return Vector{h.Dependencies, h.DependencyPositions} }

// ListAddedDependencies returns the added dependencies of an earlier block, whose vector has entryCount entries.
func (h *Header) ListAddedDependencies(entryCount int) []uint64 {
	return h.AddedDependencies[:max(0, len(h.AddedDependencies)-max(0, len(h.Dependencies)-entryCount))]
}

// FindPosition returns the entry of the collection with the given ID.
func (v Vector) FindPosition(id CollectionID) (position uint64, found bool) {
	if index := slices.Index(v.Dependencies, id); index >= 0 {
		return v.DependencyPositions[index], true
	}
	return 0, false
}

// FormatCollectionName returns the collection's name, or its ID in hexadecimal if the directory lacks it.
func (d *Directory) FormatCollectionName(id CollectionID) string {
	if collection := d.FindCollection(id); collection != nil {
		return collection.Name
	}
	return fmt.Sprintf("0x%016x", uint64(id))
}

// FormatTransactionID returns an ID such as maker+supplier:1042[all:98877].
func (d *Directory) FormatTransactionID(collection *Collection, position uint64, vector Vector) string {
	entries := make([]string, len(vector.Dependencies))
	for index, id := range vector.Dependencies {
		entries[index] = fmt.Sprintf("%s:%d", d.FormatCollectionName(id), vector.DependencyPositions[index])
	}
	slices.Sort(entries)
	return fmt.Sprintf("%s:%d[%s]", collection.Name, position, strings.Join(entries, ","))
}

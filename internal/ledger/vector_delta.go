package ledger

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// With Rules.HasLongVectors, a header is either self-contained or has a wire.VectorDelta: the entries that have changed since
// the last self-contained header, its base. The delta is cumulative, so the base or any later ancestor resolves it. The first
// block after each checkpoint is self-contained, so a node that starts at a checkpoint needs no earlier header.

// HasVector reports whether Dependencies and the vector's fields are set. ParseHeader sets them only in a self-contained header.
func (h *Header) HasVector() bool { return h.VectorDelta == nil || h.Dependencies != nil }

// countEncodedEntries returns the entries by which the size limit of h may exceed that of format 2.
func (h *Header) countEncodedEntries() int {
	if !h.GetRules().HasLongVectors {
		return 0
	}
	return len(h.Dependencies) + len(h.VectorDelta.GetIndexes())
}

// GetVectorBase returns the height and the first position of the last self-contained header through h.
func (h *Header) GetVectorBase() (height, firstPosition uint64) {
	if h.VectorDelta == nil {
		return h.Height, h.FirstPosition
	}
	return h.VectorDelta.BaseHeight, h.VectorDelta.BasePosition
}

// ResolveVector sets the vector of h, unless it has one. ancestor must have the same base, and a vector.
func (h *Header) ResolveVector(ancestor *Header) error {
	if h.HasVector() {
		return nil
	}
	delta := h.VectorDelta
	if baseHeight, _ := ancestor.GetVectorBase(); baseHeight != delta.BaseHeight || ancestor.Height >= h.Height || len(ancestor.Dependencies) == 0 {
		return fmt.Errorf("vector of block %d does not have the base of block %d", h.Height, ancestor.Height)
	}
	heights, heightErr := ApplyVectorEntries(ancestor.DependencyHeights, delta.Indexes, delta.Heights)
	positions, positionErr := ApplyVectorEntries(ancestor.DependencyPositions, delta.Indexes, delta.Positions)
	if err := errors.Join(heightErr, positionErr); err != nil {
		return fmt.Errorf("block %d: %w", h.Height, err)
	}
	h.Dependencies, h.AddedDependencies = ancestor.Dependencies, ancestor.AddedDependencies
	h.DependencyHeights, h.DependencyPositions = heights, positions
	return nil
}

// ApplyVectorEntries returns base with values at indexes. It returns base itself if that changes nothing, and otherwise a copy.
func ApplyVectorEntries(base []uint64, indexes []uint32, values []uint64) ([]uint64, error) {
	if len(values) != len(indexes) || len(indexes) > 0 && int(slices.Max(indexes)) >= len(base) {
		return nil, fmt.Errorf("changed entries do not fit a vector of %d entries", len(base))
	}
	result, isCopy := base, false
	for offset, index := range indexes {
		if result[index] == values[offset] {
			continue
		}
		if !isCopy {
			result, isCopy = slices.Clone(base), true
		}
		result[index] = values[offset]
	}
	return result, nil
}

func (p Parameters) allowsVectorDelta(parent *Header, change *Change) bool {
	return parent.GetRules().HasLongVectors && change == nil && parent.Height > 0 && !p.IsCheckpoint(parent)
}

// IsLongVector reports whether leaders encode a vector of entryCount entries as a delta. An executor prepares a delta only after it has
// verified the base, once per checkpoint interval. That wait is not worth the bytes of a short vector: 32 entries at the default interval.
func (p Parameters) IsLongVector(entryCount int) bool {
	return uint64(entryCount) > p.CheckpointBytes/(DefaultCheckpointBytes/32)
}

// NewCompactHeader is NewHeader, but encodes a long vector as a delta if the rules allow that.
func (p Parameters) NewCompactHeader(parent *Header, fields *wire.Header) *Header {
	if !p.IsLongVector(len(fields.DependencyHeights)) || fields.SignedChange != nil || !p.allowsVectorDelta(parent, nil) {
		return p.NewHeader(parent, fields)
	}
	delta, parentIndexes := &wire.VectorDelta{}, parent.VectorDelta.GetIndexes()
	delta.BaseHeight, delta.BasePosition = parent.GetVectorBase()
	for index, height := range fields.DependencyHeights {
		isInParent := len(parentIndexes) > 0 && parentIndexes[0] == uint32(index)
		if isInParent {
			parentIndexes = parentIndexes[1:]
		}
		if position := fields.DependencyPositions[index]; isInParent || height != parent.DependencyHeights[index] || position != parent.DependencyPositions[index] {
			delta.Indexes, delta.Heights, delta.Positions = append(delta.Indexes, uint32(index)), append(delta.Heights, height), append(delta.Positions, position)
		}
	}
	return p.buildHeader(parent, fields, delta, parent.Restarts)
}

// checkVectorDelta resolves the vector of header, and verifies that its base and all later ancestors give the same result.
func (p Parameters) checkVectorDelta(header, parent *Header) error {
	delta := header.VectorDelta
	if !parent.HasVector() {
		return fmt.Errorf("vector of block %d is unknown", parent.Height)
	} else if delta == nil {
		return nil
	}
	if !p.allowsVectorDelta(parent, header.Change) {
		return fmt.Errorf("block %d must be self-contained", header.Height)
	}
	if height, position := parent.GetVectorBase(); delta.BaseHeight != height || delta.BasePosition != position {
		return fmt.Errorf("vector of block %d does not have its parent's base", header.Height)
	}
	omittedIndexes := parent.VectorDelta.GetIndexes()
	for offset, index := range delta.Indexes {
		if offset > 0 && index <= delta.Indexes[offset-1] {
			return fmt.Errorf("changed entries of block %d do not ascend", header.Height)
		}
		if len(omittedIndexes) > 0 && omittedIndexes[0] == index {
			omittedIndexes = omittedIndexes[1:]
		}
	}
	if len(omittedIndexes) != 0 {
		return fmt.Errorf("block %d omits a changed entry of its parent", header.Height)
	}
	return header.ResolveVector(parent)
}

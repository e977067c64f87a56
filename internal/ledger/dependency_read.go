package ledger

// HeightRange holds the heights from Low through High.
type HeightRange struct{ Low, High uint64 }

// ContainsHeight reports whether height is in the range.
func (r HeightRange) ContainsHeight(height uint64) bool { return r.Low <= height && height <= r.High }

// DependencyRead is a batch's read of one dependency.
type DependencyRead struct {
	Dependency CollectionID
	Submitter  CompanyID
	// Section is a shard, or the shard count for the cross section.
	Section int
	// MinHeight was usable at this orderer when the batch arrived. A lower height could hide a confirmed write.
	MinHeight uint64
	// ParentHeight is the dependency's entry in the parent block, below which no block can read.
	ParentHeight uint64
	// FreshHeights holds, by member, a height that its voters accept for this batch however old that height becomes.
	FreshHeights map[CompanyID]uint64
	// A shard with a steady lag need not be awaited while it is below LateHeight. It then executes the read, and its later blocks, late.
	LateHeight uint64
}

// ReadRanges holds, for each dependency that a block reads, the heights that are executable for all of its batches.
type ReadRanges map[CollectionID]HeightRange

// AddRange takes the heights at which one more read is executable.
func (r ReadRanges) AddRange(id CollectionID, added HeightRange) {
	if current, found := r[id]; found {
		added = HeightRange{max(current.Low, added.Low), min(current.High, added.High)}
	}
	r[id] = added
}

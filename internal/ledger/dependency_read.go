package ledger

import "time"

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
	// MinHeight was usable at this orderer at ArrivedAt, when the batch arrived. A lower height could hide a confirmed write.
	MinHeight uint64
	ArrivedAt time.Time
	// IgnoresIsolation is set if the read need not wait while a member is cut off from Dependency.
	IgnoresIsolation bool
	// ParentHeight is the dependency's entry in the parent block, below which no block can read.
	ParentHeight uint64
	// FreshHeights holds, by member, a height that its voters accept for this batch however old that height becomes.
	FreshHeights map[CompanyID]uint64
	// A shard with a steady lag need not be awaited while it is below LateHeight. It then executes the read, and its later blocks, late.
	LateHeight uint64
}

// IgnoresIsolation returns DependencyRead.IgnoresIsolation for a batch with BatchSummary.AllowsStaleReads in a child of parent.
func IgnoresIsolation(allowsStaleReads bool, parent *Header) bool {
	return allowsStaleReads || !parent.GetRules().DefersIsolatedReads
}

// BlockRead is the read of one dependency by the batches of a proposed block.
type BlockRead struct {
	Dependency CollectionID
	// ArrivalHeight was fresh at this voter when the last of those batches arrived.
	ArrivalHeight uint64
	// AllowsStale is set if all of them have BatchSummary.AllowsStaleReads.
	AllowsStale bool
}

const (
	// MaxReadLag is the longest lag of a cluster in a dependency for which the other reads of that dependency wait.
	// A longer wait would outlast the submissions of those that also write, which expire after one minute.
	MaxReadLag = 50 * time.Second
	// MaxReadWait is how long voters keep a batch whose reads wait for a lagging cluster.
	MaxReadWait = 5 * time.Minute
)

// ReadState says whether a DependencyRead can be ordered, or else what it waits for.
type ReadState int

// The states of a read.
const (
	// ReadStalled waits for a cluster that has shown no recent progress.
	ReadStalled ReadState = iota
	// ReadBehindLag waits for a cluster that advances.
	ReadBehindLag
	// ReadBehindLongLag waits for a cluster that advances, but lags too far to execute the read late, and by at most MaxReadLag.
	ReadBehindLongLag
	// ReadWithheld waits for a read in ReadBehindLongLag, whose bound it would raise.
	ReadWithheld
	ReadExecutable
)

// ReadRanges holds, for each dependency that a block reads, the heights that are executable for all of its batches.
type ReadRanges map[CollectionID]HeightRange

// AddRange takes the heights at which one more read is executable.
func (r ReadRanges) AddRange(id CollectionID, added HeightRange) {
	if current, found := r[id]; found {
		added = HeightRange{max(current.Low, added.Low), min(current.High, added.High)}
	}
	r[id] = added
}

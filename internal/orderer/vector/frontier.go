package vector

import (
	"math"
	"sort"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// FreshnessBound is how long after an orderer could use a position a leader may still record an earlier one.
const FreshnessBound = time.Second

// sampleRetention covers the longest lag that is measured, and the time that a proposal may wait for its first check.
const sampleRetention = ledger.MaxReadLag + FreshnessBound

// Log is one collection's log, as far as its dependents need it.
type Log interface {
	GetDelivered() *ledger.Header
	GetCommittee() *consensus.Committee
	// FindCommittee returns the committee that orders height, or the current one if height is not committed.
	FindCommittee(height uint64) *consensus.Committee
	// HasApprovedClosure reports whether this company has approved a closure of this log.
	HasApprovedClosure() bool
	// IsReadableBy reports whether a dependent that members order may still read this log.
	IsReadableBy(members []ledger.CompanyID) bool
	// GetFirstHeight returns the lowest stored block, or 1 if no block is missing.
	GetFirstHeight() uint64
	// GetHorizon returns the height below which no orderer has to hold a block.
	GetHorizon() uint64
	// GetHeader returns the header at a delivered height.
	GetHeader(height uint64) *ledger.Header
	// GetAnsweredHeight returns a height that this cluster's executors have passed.
	GetAnsweredHeight() uint64
	// MeasureExecutionLag returns the highest recent latency of those executors' releases while it stays above MaxReadLateness, and otherwise
	// zero. isOverdue means that they have owed a release for longer than both.
	MeasureExecutionLag() (sustainedLag time.Duration, isOverdue bool)
	// GetMinFreshHeight returns the height below which a read at moment could miss blocks that this company has not heard of.
	GetMinFreshHeight(moment time.Time) uint64
	// GetIsolationHeight returns wire.Announcement.MinFreshHeight.
	GetIsolationHeight() uint64
	// NoteReadDemand notes that an orderer has a read of this log to order.
	NoteReadDemand()
	// DemandNextBlock notes that a dependent waits for this log.
	DemandNextBlock()
}

// Frontier tracks the last usable block of one collection.
type Frontier struct {
	collection *ledger.Collection
	log        Log
	usable     *ledger.Header
	// startHeight was delivered before this orderer started, at an unknown time.
	startHeight uint64
	// samples holds, oldest first, every advance within sampleRetention of the last one, and one before those.
	samples []heightSample
	// firstVectorHeight is the result of getFirstHeight while the log starts at firstStoredHeight.
	firstStoredHeight, firstVectorHeight uint64
}

type heightSample struct {
	height uint64
	time   time.Time
}

// NewFrontier returns the frontier of collection at height 0. A join block has a vector, and becomes usable like any other block.
func NewFrontier(collection *ledger.Collection, log Log) *Frontier {
	return &Frontier{collection: collection, log: log, usable: emptyLogHeader, startHeight: log.GetDelivered().Height}
}

// getFirstHeight returns the lowest stored block whose vector is known, and at least 1.
func (f *Frontier) getFirstHeight() uint64 {
	first := f.log.GetFirstHeight()
	if first == f.collection.GetFirstHeight() {
		return max(first-1, 1) // The configuration has a join block.
	}
	if first != f.firstStoredHeight {
		storedCount := int(max(f.log.GetDelivered().Height, first) - first)
		offset := sort.Search(storedCount, func(offset int) bool { return f.log.GetHeader(first + uint64(offset)).HasVector() })
		f.firstStoredHeight, f.firstVectorHeight = first, first+uint64(offset)
	}
	return f.firstVectorHeight
}

func (f *Frontier) countSamplesThrough(moment time.Time) int {
	return sort.Search(len(f.samples), func(index int) bool { return f.samples[index].time.After(moment) })
}

// getUsableHeightAt returns the height that was usable at moment, or zero if that precedes this orderer's start.
func (f *Frontier) getUsableHeightAt(moment time.Time) uint64 {
	if count := f.countSamplesThrough(moment); count > 0 {
		return f.samples[count-1].height
	}
	return 0
}

// getRequiredHeight is getUsableHeightAt, but a restart does not lower it.
func (f *Frontier) getRequiredHeight(moment time.Time) uint64 {
	return max(f.getUsableHeightAt(moment), min(f.startHeight, f.usable.Height))
}

// Frontiers holds the frontier of each of an orderer's collections.
type Frontiers map[ledger.CollectionID]*Frontier

// emptyLogHeader stands for the usable block of a collection that has none, or that this orderer has yet to get in an update.
var emptyLogHeader = &ledger.Header{Header: wire.Header{FirstPosition: 1}}

func (all Frontiers) getUsable(id ledger.CollectionID) *ledger.Header {
	if frontier := all[id]; frontier != nil {
		return frontier.usable
	}
	return emptyLogHeader
}

// GetFreshHeight returns the lowest height of a collection that is fresh at moment. No height of an unknown collection is.
func (all Frontiers) GetFreshHeight(id ledger.CollectionID, moment time.Time) uint64 {
	if all[id] == nil {
		return math.MaxUint64
	}
	return all[id].getRequiredHeight(moment.Add(-FreshnessBound))
}

// isForeign is Collection.IsForeignDependency for the collection of header. No block after the join block reads such a dependency.
func (all Frontiers) isForeign(header *ledger.Header, id ledger.CollectionID) bool {
	reader := all[ledger.CollectionID(header.Collection)]
	return reader != nil && reader.collection.IsForeignDependency(id)
}

// IsUsable reports whether header's vector names only usable blocks, and blocks that this company never gets and never reads.
func (all Frontiers) IsUsable(header *ledger.Header) bool {
	for index, id := range header.Dependencies {
		if height := header.DependencyHeights[index]; height > 0 && height > all.getUsable(id).Height && !all.isUnneeded(header, id, height) {
			return false
		}
	}
	return true
}

// AdvanceFrontier moves one collection's frontier as far as possible. If it
// reports true, the frontiers of that collection's dependents may move too.
func (all Frontiers) AdvanceFrontier(id ledger.CollectionID, now time.Time) bool {
	f := all[id]
	first, delivered := max(f.usable.Height+1, f.getFirstHeight()), f.log.GetDelivered()
	if first > delivered.Height || !all.IsUsable(f.log.GetHeader(first)) {
		return false
	}
	// Vectors are monotonic, so the usable blocks are a prefix.
	f.usable = delivered
	if !all.IsUsable(delivered) {
		count := sort.Search(int(delivered.Height-first), func(offset int) bool {
			return !all.IsUsable(f.log.GetHeader(first + 1 + uint64(offset)))
		})
		f.usable = f.log.GetHeader(first + uint64(count))
	}
	expiredCount := max(f.countSamplesThrough(now.Add(-sampleRetention))-1, 0)
	f.samples = append(f.samples[expiredCount:], heightSample{f.usable.Height, now})
	return true
}

// HoldsPosition reports whether a position of a known collection is usable, and otherwise demands it.
func (all Frontiers) HoldsPosition(id ledger.CollectionID, position uint64) bool {
	if all[id].usable.GetLastPosition() >= position {
		return true
	}
	all[id].log.DemandNextBlock()
	return false
}

// noteReadDemand passes a read of a known collection to its log, and to those that keep its last block from being usable.
func (all Frontiers) noteReadDemand(id ledger.CollectionID) {
	all[id].log.NoteReadDemand()
	delivered := all[id].log.GetDelivered()
	for index, namedID := range delivered.Dependencies {
		if named := all[namedID]; named != nil && delivered.DependencyHeights[index] > named.usable.Height {
			named.log.NoteReadDemand()
		}
	}
}

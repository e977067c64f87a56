package query

import (
	"math"

	"pinegate.example/cordon/internal/wire"
)

// Work is counted in bytes: those that a page returns, plus the charges below for what
// it reads. See journal/queries.md. These constants are part of the stored format: an
// executor computes old pages again, and cannot send one that comes out differently.
const (
	// PageWork is the work at which a page ends.
	PageWork = 256 << 10
	// BlockWork is the work after which a shard answers no more queries in a block.
	BlockWork = 2 * PageWork
	// From format 5 a block has workPerSectionByte more for each byte of the shard's sections, up to maxBlockWork in all.
	workPerSectionByte, maxBlockWork = 3, 8 * PageWork
	// minPageWork lets a small query finish in a block that has very many.
	minPageWork = 4 << 10
	// reserveWork is what queries other than feeds can use after BlockWork, which one large change can exhaust.
	reserveWork = 128 << 10

	// queryWork is charged once per query.
	queryWork = 512
	// rowWork is charged per key or version, also for one that is not returned.
	rowWork = 32
	// seekWork is charged per move over an unknown number of versions.
	seekWork = 768
	// sampledTombstoneWork is charged per sampled tombstone, for the expired ones around it.
	sampledTombstoneWork = 256
	// maxSteppedVersions is how many versions of a key a scan steps over before it seeks. A snapshot counts as many.
	maxSteppedVersions = 4
	// summaryWork is charged per seek of a block summary, and blockLoadWork per block record, in addition to their sizes.
	summaryWork, blockLoadWork = 256, 512
	// loadDivisor reduces the size of a summary or a block record, which are read in one piece.
	loadDivisor = 8
)

// Budget divides BlockWork among the queries that one shard answers in one block.
type Budget struct{ remainingWork, remainingCount int }

// NewBudget returns the budget of a block with queryCount queries.
func NewBudget(queryCount int) *Budget { return &Budget{BlockWork, queryCount} }

// AddSectionBytes enlarges a new budget, so that a feed can read more in one block than that block writes, and a client
// the large records for which it has reserved, and so paid for, its results.
func (b *Budget) AddSectionBytes(byteCount, reservedBytes int) {
	b.remainingWork = min(max(b.remainingWork+workPerSectionByte*byteCount, reservedBytes), maxBlockWork)
}

// NewReserve returns the second budget that a block has from format 2. It gives each query minPageWork.
func NewReserve() *Budget { return &Budget{reserveWork, math.MaxInt} }

// SelectBudget returns reserve if b is exhausted and query is no feed, and otherwise b. reserve may be nil.
func (b *Budget) SelectBudget(query *wire.Query, reserve *Budget) *Budget {
	if reserve != nil && b.remainingWork <= 0 && query.GetFeed() == nil {
		return reserve
	}
	return b
}

// takeAllowance gives the next query an equal part of what the earlier ones left, or 0.
func (b *Budget) takeAllowance() int {
	share := b.remainingWork / max(b.remainingCount, 1)
	if b.remainingCount--; b.remainingWork <= 0 {
		return 0
	}
	return min(max(share, minPageWork), PageWork)
}

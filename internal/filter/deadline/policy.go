package deadline

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// Block is what a filter knows about the part of a committed block that its cluster executes.
type Block struct {
	Collection ledger.CollectionID
	AcceptedAt time.Time
	// LogBytes is the size of the log through the block.
	LogBytes uint64
	// ReservedBytes is the size that the block's submissions have reserved for their results.
	TransactionCount, ByteCount, ReservedBytes int
	HasCrossSection, IsCheckpoint              bool
}

// Deadline is the earliest time at which a block's releases may go outward.
type Deadline struct {
	Block
	// Delay counts from AcceptedAt.
	Delay time.Duration
	// QueueingEndsAt, unless it is zero, is when later blocks made the window half full.
	QueueingEndsAt time.Time

	features features
	// queuedWork is the work of the collection's blocks through this one.
	queuedWork work
}

// Departure is the time at which one release goes outward. The zero value precedes a collection's first release.
type Departure struct {
	Deadline
	// DueAt is the first time at which the release could leave, and SendAt is when it does.
	DueAt, SendAt time.Time
	// MissCount is the number of permitted times that passed before the release was certified.
	MissCount int

	// queueingTime is how much later than its deadline the release leaves, without the rounding of DueAt.
	queueingTime time.Duration
}

// Policy assigns the times of releases. The experiments on the timing channel replace Scheduler.
type Policy interface {
	// ScheduleBlock returns the deadline of a block that the filter has just accepted.
	ScheduleBlock(block Block) Deadline
	// PlanDeparture returns the departure of the release that follows previous in its collection. It changes no state.
	PlanDeparture(deadline Deadline, previous Departure, certifiedAt time.Time) Departure
	// NoteTick records a periodic tick, whose time dueAt no inner neighbor has chosen.
	NoteTick(dueAt, firedAt time.Time)
	// NoteDeparture records that a release goes outward.
	NoteDeparture(statement *ledger.Statement, departure Departure)
}

package deadline

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// Certification is the secret state of one release.
type Certification struct {
	// At is zero until the release is certified.
	At time.Time
	// LacksBody is true if the filter must request the body before an outer neighbor gets it.
	LacksBody bool
}

// Backlog holds, in order, one collection's releases whose blocks the filter has accepted, and that have not left.
type Backlog interface {
	// GetCollectionIndex returns a number below the policy's count of collections.
	GetCollectionIndex() int
	CountReleases() int
	// GetAcceptanceTime returns when the filter accepted the block of a release. It never decreases with index.
	GetAcceptanceTime(index int) time.Time
	// HasCrossSection reports whether the block of a release has one, and so may wait for other shards.
	HasCrossSection(index int) bool
	// HoldsWindow reports whether further blocks will soon have to wait for the checkpoints in the backlog.
	HoldsWindow() bool
	// GetCertification is the only method with a secret result.
	GetCertification(index int) Certification
	// SendRelease removes the first release, which must be certified. Unless keepsBody, the filter discards its body.
	SendRelease(keepsBody bool) *ledger.Statement
}

// Policy assigns the times of releases. The experiments on the timing channel replace Scheduler.
// The filter calls it only at ticks, and in reaction to its outer neighbors.
type Policy interface {
	// PlanDecision returns the time of the next tick that backlog needs. backlog is not empty.
	PlanDecision(backlog Backlog, now time.Time) time.Time
	// SendDueReleases runs at now, in the tick that was requested for dueAt. backlogs holds all that are not empty.
	SendDueReleases(backlogs []Backlog, dueAt, now time.Time)
	// IsReviewDue reports whether ReviewDelays should follow a tick with backlogs.
	IsReviewDue(now time.Time) bool
	// ReviewDelays may change every delay. Its running time depends on secrets, so it must not precede the socket writes of a tick.
	ReviewDelays(backlogs []Backlog, now time.Time)
	// GetDelay returns the time from the acceptance of a block of the collection to its deadline.
	GetDelay(collectionIndex int) time.Duration
	// GetAccount returns the price of all answers so far, and the bits that are available at now. It changes no state.
	GetAccount(now time.Time) (spentBits, balance float64)

	// StartFetch returns the state of a request for bodies that the filter sends inward now.
	StartFetch(now time.Time) Fetch
	// DecideFetch runs in a tick from fetch.DueAt. hasBodies is secret, and has an entry for each requested body.
	// If the request ends, the filter keeps the first keptCount bodies. Otherwise fetch has a later DueAt.
	DecideFetch(fetch *Fetch, hasBodies []bool, now time.Time) (keptCount int, isFinished bool)
}

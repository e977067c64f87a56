package admission

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// MaxBacklogAge is the age of the oldest unanswered block from which a collection is overloaded.
const MaxBacklogAge = 250 * time.Millisecond

// maxVerifyingCount is the number of submissions awaiting signature checks from which an orderer is itself overloaded.
const maxVerifyingCount = 4096

// maxSmallResultBytes bounds the results that a small submission reserves.
const maxSmallResultBytes = 64 << 10

var (
	// clientQuota bounds a client's unanswered work in one collection, over all of its connections.
	clientQuota = usage{transactionCount: 16384, byteCount: 16 << 20}
	// smallSubmission is what a client without unanswered work may submit under overload.
	smallSubmission = usage{transactionCount: 4, byteCount: 2 << 10}
	// minOrdererShare is what an orderer's clients together may have unanswered under overload.
	minOrdererShare = usage{transactionCount: 32, byteCount: 256 << 10}
)

// Congestion is the state of the queues between admission and the executors.
type Congestion int

// The levels of congestion, in ascending order.
const (
	// CongestionNone admits every client within its quota.
	CongestionNone Congestion = iota
	// CongestionOverloaded admits only light clients.
	CongestionOverloaded
	// CongestionFull admits no client.
	CongestionFull
)

// isWithinLimits checks the limits that do not depend on an overload.
func (in *Intake) isWithinLimits(client ledger.NodeID, submission *ledger.Submission) bool {
	held := in.waiters.usageByClient[client.GetClient()]
	return in.log.GetCongestion() != CongestionFull && held.add(getUsage(submission)).isWithin(clientQuota) &&
		in.waiters.reservations.hasRoom(client.GetClient(), submission.ComputeReservation(), in.env.Now()) &&
		(submission.ExtraSteps < minLongCallSteps || !in.waiters.stepPauses.isPaused(client.GetClient(), in.env.Now()))
}

// canAdmitOversized admits one submission at a time that exceeds every share, so that a lasting overload does not starve it.
func (in *Intake) canAdmitOversized(client ledger.NodeID, submission *ledger.Submission) bool {
	return (in.oversized == nil || in.oversized.isRemoved) && in.isWithinLimits(client, submission) &&
		in.waiters.usageByClient[client.GetClient()].transactionCount == 0
}

// canAdmit reports whether client may add to its unanswered work.
func (in *Intake) canAdmit(client ledger.NodeID, submission *ledger.Submission) bool {
	held, congestion := in.waiters.usageByClient[client.GetClient()], in.log.GetCongestion()
	switch {
	case !in.isWithinLimits(client, submission):
		return false
	case congestion == CongestionOverloaded || in.isOverloaded():
		return in.isLight(held, submission)
	default:
		return true
	}
}

func (in *Intake) isOverloaded() bool {
	// With its share of the window unanswered, an orderer need not wait until ordering has filled the window.
	windowShare := ledger.WindowCheckpoints * int(in.Directory.CheckpointBytes) / in.Directory.OrdererCount()
	return in.backlog.isOlderThan(MaxBacklogAge, in.env.Now()) || in.waiters.totalUsage.byteCount >= windowShare ||
		in.verifyingCount >= maxVerifyingCount
}

// isProbeDue admits a submission of any size. A block of format 1 whose submissions do not decrypt has no
// bundle, and only a later submission can then show that the executors are idle.
func (in *Intake) isProbeDue() bool {
	return timing.GetRemaining(MaxBacklogAge, in.admittedAt, in.env.Now()) == 0
}

// isLight reports whether a client with held unanswered work may add more under overload.
//
// Both shares are half of an average. With the whole average, every admission
// would raise the limit for the next one, and the backlog would keep growing.
func (in *Intake) isLight(held usage, submission *ledger.Submission) bool {
	added := getUsage(submission)
	isSmall := added.isWithin(smallSubmission) && submission.ComputeReservation() <= maxSmallResultBytes
	if held.transactionCount == 0 && (isSmall || in.isProbeDue()) {
		return true
	}
	clientShare := in.waiters.totalUsage.divide(2 * max(len(in.waiters.usageByClient), 1))
	ordererShare := in.backlog.usage.divide(2 * in.Directory.OrdererCount())
	total := in.waiters.totalUsage.add(added)
	return held.add(added).isWithin(clientShare) || total.isWithin(ordererShare) || total.isWithin(minOrdererShare)
}

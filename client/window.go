package client

import "time"

const (
	// ordererQuota is an orderer's limit of unanswered transactions per client and collection. A window starts there.
	ordererQuota = 16384
	// minAnsweredWindow is what an orderer admits from each client even under overload.
	minAnsweredWindow = 16
	// windowGrowth is added per answered transaction, so the window grows by half per round trip.
	windowGrowth = 0.5
	// A copy that a block had no budget for is wasted work for the executors. For the next
	// slowGrowthAnswerCount answers, the window therefore grows only by slowWindowGrowth.
	slowWindowGrowth      = 1.0 / 16
	slowGrowthAnswerCount = 1024
	// windowDecrease multiplies the transactions that the orderers kept when they rejected one.
	windowDecrease = 0.75
	// maxPauseDoublings limits the pause between probes of a cluster that rejects everything to 160 ms.
	maxPauseDoublings = 4
)

// congestionWindow bounds the transactions of one route that are being signed or
// that orderers hold. See journal/client-congestion.md.
type congestionWindow struct {
	// maxLimit is the quota of 2f+1 orderers.
	limit, maxLimit float64
	inFlightCount   int
	// peakCount is the highest inFlightCount so far.
	peakCount int
	// slowGrowthCount is how many more answers add slowWindowGrowth.
	slowGrowthCount int
	// With nothing in flight no answer can reopen the window, so a pause ends instead.
	pausedUntil time.Time
	pauseCount  int
	bytes       byteWindow
}

func (w *congestionWindow) isOpen(now time.Time) bool {
	return float64(w.inFlightCount) < w.limit && !now.Before(w.pausedUntil) && w.bytes.hasRoomAfter(0)
}

// recordAnswer takes the replies to one submission, of which overBudgetCount lacked a budget of their block.
func (w *congestionWindow) recordAnswer(transactionCount, overBudgetCount int) {
	if overBudgetCount > 0 {
		w.limit = min(w.limit, float64(w.peakCount)) - float64(overBudgetCount)
		w.slowGrowthCount = slowGrowthAnswerCount
	}
	growth := windowGrowth
	if w.slowGrowthCount > 0 {
		growth = slowWindowGrowth
		w.slowGrowthCount -= transactionCount
	}
	w.limit = min(max(w.limit+growth*float64(transactionCount-overBudgetCount), minAnsweredWindow), w.maxLimit)
	w.pausedUntil, w.pauseCount = time.Time{}, 0
}

// recordRejection runs after the rejected request has left inFlightCount. The rejections
// of one burst therefore converge on a fraction of what was admitted, and do not compound.
func (w *congestionWindow) recordRejection(now time.Time) {
	w.limit = max(min(w.limit, windowDecrease*float64(w.inFlightCount)), 1)
	if w.inFlightCount == 0 {
		w.pausedUntil = now.Add(computeBackoff(min(w.pauseCount, maxPauseDoublings)))
		w.pauseCount++
	}
}

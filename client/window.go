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
	// Rejections continue until a backlog has drained, and so take the window to its minimum. After them it resumes at
	// windowDecrease times what is answered in one latency of at most maxResumedLatency, and grows slowly for resumedRoundCount round trips.
	maxResumedLatency = 400 * time.Millisecond
	resumedRoundCount = 8
	// A route may have minWindowSubmissions in flight, and as many more as are answered in a second. Orderers reject a sudden
	// overload only after they have queued seconds of signature checks, whereas calls that wait in the route share signatures.
	minWindowSubmissions = 1024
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
	pausedUntil     time.Time
	pauseCount      int
	bytes           byteWindow
	submissionCount int
	// rejectedAt is the time of the last rejection, until the window has resumed.
	rejectedAt time.Time
	rates      answerRates
}

func (w *congestionWindow) isOpen(now time.Time) bool {
	return float64(w.inFlightCount) < w.limit && !now.Before(w.pausedUntil) && w.bytes.hasRoomAfter(0) &&
		w.submissionCount < minWindowSubmissions+int(w.rates.submissionsPerSecond)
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
	w.rejectedAt = now
	w.limit = max(min(w.limit, windowDecrease*float64(w.inFlightCount)), 1)
	if w.inFlightCount == 0 {
		w.pausedUntil = now.Add(computeBackoff(min(w.pauseCount, maxPauseDoublings)))
		w.pauseCount++
	}
}

// resumeAfterRejections takes an answered submission. If none was rejected since its sentAt, the overload has ended.
func (w *congestionWindow) resumeAfterRejections(sentAt time.Time, latency time.Duration) {
	if w.rejectedAt.IsZero() || !sentAt.After(w.rejectedAt) {
		return
	}
	w.rejectedAt = time.Time{}
	if resumedLimit := windowDecrease * w.rates.transactionsPerSecond * min(latency, maxResumedLatency).Seconds(); resumedLimit > w.limit {
		// With a higher latency, resumedLimit is well below what the cluster can hold.
		if w.limit = resumedLimit; latency <= maxResumedLatency {
			w.slowGrowthCount = int(resumedRoundCount * resumedLimit)
		}
	}
}

// maxAnswerGap is the most that one pause between answers counts, so that the rates outlast an outage or an idle time.
const maxAnswerGap = time.Second / 8

// answerRates holds a route's throughput, averaged over about one second.
type answerRates struct {
	transactionsPerSecond, submissionsPerSecond float64
	answeredAt                                  time.Time
}

func (a *answerRates) recordAnswer(transactionCount int, now time.Time) {
	decay := 1 - min(max(now.Sub(a.answeredAt), 0), maxAnswerGap).Seconds()
	a.transactionsPerSecond = decay*a.transactionsPerSecond + float64(transactionCount)
	a.submissionsPerSecond, a.answeredAt = decay*a.submissionsPerSecond+1, now
}

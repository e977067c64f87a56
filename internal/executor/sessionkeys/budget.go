package sessionkeys

import "time"

// One peer's requests get at most a quarter of a core, after a burst.
const (
	budgetDivisor = 4
	budgetBurst   = 10 * time.Millisecond
)

// The estimated processor times of an answer. Measured times would include the job's wait for a processor, and would
// throttle a busy executor's answers to its one honest peer, for which clients are waiting.
const (
	proofCost         = 100 * time.Microsecond
	provenValueCost   = 15 * time.Microsecond
	computedValueCost = 50 * time.Microsecond
	// maxLoadCost bounds the measured time of a job that reads a stored block, since the clock may jump.
	maxLoadCost = 50 * time.Millisecond
)

// servingBudget is a token bucket of processor time.
type servingBudget struct {
	debt      time.Duration
	chargedAt time.Time
}

// chargeCost returns how long the next job must wait.
func (b *servingBudget) chargeCost(now time.Time, cost time.Duration) time.Duration {
	repaid := max(now.Sub(b.chargedAt), 0) / budgetDivisor
	b.debt, b.chargedAt = max(b.debt-repaid, 0)+cost, now
	return max(b.debt-budgetBurst, 0) * budgetDivisor
}

// estimateCost returns the cost of an answer to valueCount encapsulations, of which storedCount were not in memory.
// loadTime is the duration of the job if that has loaded a block, and otherwise zero.
func estimateCost(valueCount, storedCount int, loadTime time.Duration) time.Duration {
	cost := proofCost + time.Duration(valueCount)*provenValueCost + time.Duration(storedCount)*computedValueCost
	return max(cost, min(loadTime, maxLoadCost)) // The size of the stored block is unknown here.
}

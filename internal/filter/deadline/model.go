package deadline

import (
	"math"
	"time"
)

// The terms of a block's delay.
const (
	termBlock = iota
	termCrossSection
	termCheckpoint
	termTransactions
	termLoad
	termReservedBytes
	termCount
)

// features holds a block's quantity of each term.
type features [termCount]float64

// initialCosts, in nanoseconds per unit, are those of fast machines without a network. Misses raise them.
var initialCosts = [termCount]float64{
	termBlock: 3e6, termCrossSection: 1e6, termCheckpoint: 1e6, termTransactions: 4e3, termLoad: 15e3, termReservedBytes: 5,
}

const (
	// A cost stays between these multiples of its initial value.
	minCostFactor, maxCostFactor = 0.5, 128
	// bytesPerTransaction of requests or results count as one transaction.
	bytesPerTransaction = 1024
	// Beyond maxLinearLoad, the load's term grows with its square root, so that a rise of the load
	// does not multiply the margin for stalls that have other causes.
	maxLinearLoad = 100
	// recentWorkLifetime is the time constant with which a block's transactions stop delaying later blocks.
	recentWorkLifetime = 16 * time.Millisecond
)

// delayModel is a linear model of the time from a block's acceptance to its certification.
//
// An adjustment is divided among the terms by their shares of that block's delay. A slow scan therefore
// raises mostly the cost of reserved bytes, which a small write does not pay.
type delayModel struct {
	costs [termCount]float64
	// recentTransactions counts those of all collections, with weights that decay from lastBlockAt.
	recentTransactions float64
	// load is the average of recentTransactions. Stalls grow with it, and not with the size of a single block.
	load        float64
	lastBlockAt time.Time
}

// addBlock returns the features of the block that the filter has just accepted.
func (m *delayModel) addBlock(block Block) features {
	m.recentTransactions *= computeDecay(block.AcceptedAt.Sub(m.lastBlockAt), recentWorkLifetime)
	m.recentTransactions += float64(block.TransactionCount + block.ByteCount/bytesPerTransaction)
	m.load += (m.recentTransactions - m.load) * (1 - computeDecay(block.AcceptedAt.Sub(m.lastBlockAt), loadLifetime))
	m.lastBlockAt = block.AcceptedAt
	quantities := features{
		termBlock: 1, termTransactions: m.recentTransactions, termReservedBytes: float64(block.ReservedBytes),
		termLoad: m.load / math.Sqrt(1+m.load/maxLinearLoad),
	}
	if block.HasCrossSection {
		quantities[termCrossSection] = 1
	}
	if block.IsCheckpoint {
		quantities[termCheckpoint] = 1
	}
	return quantities
}

func (m *delayModel) predictDelay(quantities features) time.Duration {
	var sum float64
	for term, quantity := range quantities {
		sum += quantity * m.costs[term]
	}
	return time.Duration(sum)
}

// adjustCosts adds logFactor to the sum of the logarithms of the costs. It does not raise
// a delay that already exceeds maxDelay, since that would only prolong the recovery.
func (m *delayModel) adjustCosts(quantities features, logFactor float64) (isChanged bool) {
	delay := float64(m.predictDelay(quantities))
	if logFactor > 0 && delay > float64(maxDelay) {
		return false
	}
	previousCosts := m.costs
	for term, quantity := range quantities {
		adjusted := m.costs[term] * math.Exp(logFactor*quantity*m.costs[term]/delay)
		m.costs[term] = min(max(adjusted, minCostFactor*initialCosts[term]), maxCostFactor*initialCosts[term])
	}
	return m.costs != previousCosts
}

// computeDecay returns the weight of a sample after elapsed. A negative time, after a clock step, counts as zero.
func computeDecay(elapsed, lifetime time.Duration) float64 {
	return math.Exp(-float64(max(elapsed, 0)) / float64(lifetime))
}

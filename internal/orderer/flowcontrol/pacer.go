package flowcontrol

import (
	"cmp"
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// The cost model: the time that a block, a batch and a transaction take at the cluster's
	// busiest node, when it uses all the cores that the kernel leaves it.
	blockCost       = time.Millisecond
	batchCost       = 100 * time.Microsecond
	transactionCost = 15 * time.Microsecond
	costPeriod      = 200 * time.Millisecond
	maxUtilization  = 0.9

	minBlockInterval = 3 * time.Millisecond
	// saturatedInterval is the longest interval that the cost model or the firewall latency sets.
	saturatedInterval = 32 * time.Millisecond
	maxBlockInterval  = 125 * time.Millisecond
	// sharedIntervalFactor accounts for the many shared collections, whose blocks every member pays for.
	sharedIntervalFactor = 2.5
	// A shared collection is paced as if assumedCollectionCount collections had as many blocks and batches.
	assumedCollectionCount = 8

	// latencySampleCount is the number of recent blocks in the median of the firewall latency.
	latencySampleCount = 64
	// sharedLatencySampleCount is lower, since one collection takes longer to supply its samples.
	sharedLatencySampleCount = 32
	// doublingCount transactions take an idle executor as long as an empty block takes the whole firewall.
	doublingCount = 200
	// replyBytesPerTransaction of query pages count as one transaction, so that a scan is not taken for queueing.
	replyBytesPerTransaction = 512
	// The interval is at least queueingWeight times the firewall's queueing delay, scaled to an empty block.
	queueingWeight = 5

	// If the median timer is later than maxUnloadedLateness, the process is short of cores. The interval is at least latenessWeight
	// times the excess. A mean would also count the stalls that other tenants cause, which fewer blocks do not shorten.
	maxUnloadedLateness = time.Millisecond
	latenessWeight      = 20
	latenessSampleCount = 31

	// With amortizingCount transactions per shard, a block's fixed cost is about a tenth of its total.
	amortizingCount = 256
)

// Pacer sets the minimum time between the blocks of an orderer's collections. See journal/pacing.md.
//
// Most of a small block's cost is fixed, so fewer blocks free CPU time for transactions. The
// interval grows with the utilization that the delivered blocks and transactions imply.
// The firewall latency matters only on machines that are much slower than the cost model,
// where it exceeds what the filters' deliberate delay can explain.
//
// The zero value is the pacer of an idle cluster.
type Pacer struct {
	// utilization is the smoothed fraction of time that the delivered work takes.
	utilization float64
	// countedCost is the cost of the work that was delivered after countedSince.
	countedCost  time.Duration
	countedSince time.Time

	// queueingDelay holds the firewall latencies beyond timing.MaxUsualReleaseDelay, each scaled to an empty block.
	queueingDelay slidingMedian

	// lateness and HandleQueueingDelay are used only in the cluster's pacer.
	lateness slidingMedian
	// HandleQueueingDelay, if set, receives each sample of queueingDelay.
	HandleQueueingDelay func(time.Duration)
	// cluster is the pacer of all collections, if this one belongs to a single shared collection.
	cluster *Pacer
}

// NewSharedPacer returns the pacer of one shared collection, whose work also counts in p. The other members see its
// intervals, so it counts no other collection's blocks or latencies. It shares only the wait for a core with p.
func (p *Pacer) NewSharedPacer() *Pacer { return &Pacer{cluster: p} }

// AddLateness records how late a timer has fired, which is how long this process has waited for a core.
func (p *Pacer) AddLateness(lateness time.Duration) {
	p.lateness.addSample(min(lateness, time.Minute), latenessSampleCount)
}

// CountBlock records a delivered block, of which this cluster executes the given batches and transactions.
func (p *Pacer) CountBlock(batchCount, transactionCount int, now time.Time) {
	fixedCost := blockCost + time.Duration(batchCount)*batchCost
	if p.cluster != nil {
		p.cluster.CountBlock(batchCount, transactionCount, now)
		fixedCost *= assumedCollectionCount
	}
	p.countedCost += fixedCost + time.Duration(transactionCount)*transactionCost
	if timing.GetRemaining(costPeriod, p.countedSince, now) > 0 {
		return
	}
	// The previous estimate has the weight of one period, so a long pause replaces it.
	elapsed := max(now.Sub(p.countedSince), costPeriod)
	if p.cluster != nil {
		// The assumed collections cannot take more time than has elapsed. The interval would overshoot when a load starts.
		p.countedCost = min(p.countedCost, elapsed)
	}
	busySeconds := p.utilization*costPeriod.Seconds() + p.countedCost.Seconds()
	p.utilization = min(busySeconds/(costPeriod.Seconds()+elapsed.Seconds()), maxUtilization)
	p.countedCost, p.countedSince = 0, now
}

// AddSample records the time from the delivery of a block with transactionCount transactions to its bundle of replyBytes.
func (p *Pacer) AddSample(latency time.Duration, transactionCount, replyBytes int) {
	transactionCount = max(transactionCount, replyBytes/replyBytesPerTransaction)
	windowSize := latencySampleCount
	if p.cluster != nil {
		p.cluster.AddSample(latency, transactionCount, 0)
		windowSize = sharedLatencySampleCount
	}
	scaled := min(max(latency-timing.MaxUsualReleaseDelay, 0), time.Minute) * doublingCount / time.Duration(doublingCount+transactionCount)
	if p.HandleQueueingDelay != nil {
		p.HandleQueueingDelay(scaled)
	}
	p.queueingDelay.addSample(scaled, windowSize)
}

// GetBlockInterval returns the interval that this cluster needs in a private or a shared collection.
func (p *Pacer) GetBlockInterval(isShared bool) time.Duration {
	idleFraction := 1 - p.utilization
	costInterval := time.Duration(float64(minBlockInterval) / (idleFraction * idleFraction))
	if isShared {
		// Every voter computes about the same value. Queueing differs among them, so the block budget covers it.
		return time.Duration(sharedIntervalFactor * float64(min(costInterval, saturatedInterval)))
	}
	interval := min(max(costInterval, queueingWeight*p.queueingDelay.median), saturatedInterval)
	interval = max(interval, latenessWeight*(cmp.Or(p.cluster, p).lateness.median-maxUnloadedLateness))
	return min(interval, maxBlockInterval)
}

// GetBatchInterval returns the time between an origin's batches for one section. It is
// a power of two of milliseconds, so that orderers with similar estimates agree on it.
func (p *Pacer) GetBatchInterval() time.Duration {
	interval, limit := saturatedInterval, p.GetBlockInterval(false)*4/3
	for interval > limit {
		interval /= 2
	}
	return interval
}

package deadline

import (
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// work holds an amount of blocks, of transactions and of bytes, or the nanoseconds that one of each takes.
type work [3]float64

// minServiceTimes are shorter than any executor's.
var minServiceTimes = work{40e3, 1e3, 1}

const (
	// A service time stops rising at this multiple of its minimum, and the others then take its share.
	maxServiceTimeFactor = 4096
	// loadLifetime is the time constant of a collection's load.
	loadLifetime = time.Second
	// A release queues for at most queueingLimitFactor times the age of the last late one, and maxQueueingLimit.
	queueingLimitFactor = 2
	maxQueueingLimit    = 2 * time.Second
	// A collection queues only for this long after one of its own releases was later than the largest delay.
	// Otherwise one slow collection would throttle all others.
	overloadLifetime = time.Minute
)

func (w work) addMultiple(other work, factor float64) work {
	for kind := range w {
		w[kind] += factor * other[kind]
	}
	return w
}

// virtualQueue models overloaded executors as one server, which the collections share fairly.
//
// No constant delay covers a growing backlog, and one above the orderers' admission limit would leave the
// executors idle. The queue instead spaces the releases slightly further apart than the executors produce them.
// The backlog then forms in the filter, where it reveals nothing, and it drains as soon as the load falls.
type virtualQueue struct {
	serviceTimes    work
	maxQueueingTime time.Duration
	slowedAt        time.Time

	collections []collectionWork
	lastBlockAt time.Time
}

type collectionWork struct {
	id ledger.CollectionID
	// load is the recent work. total is all work, each block's multiplied by its slowdown from sharing the server.
	load, total work
	// overloadedUntil is the acceptance time from which its blocks no longer queue.
	overloadedUntil time.Time
}

// findCollection returns the index of id in collections, or -1 before its first block.
func (q *virtualQueue) findCollection(id ledger.CollectionID) int {
	return slices.IndexFunc(q.collections, func(each collectionWork) bool { return each.id == id })
}

// computeServiceTime returns nanoseconds.
func (q *virtualQueue) computeServiceTime(amount work) (sum float64) {
	for kind := range amount {
		sum += amount[kind] * q.serviceTimes[kind]
	}
	return sum
}

// addBlock returns the total work of the block's collection through that block.
func (q *virtualQueue) addBlock(block Block) work {
	index := q.findCollection(block.Collection)
	if index < 0 {
		index, q.collections = len(q.collections), append(q.collections, collectionWork{id: block.Collection})
	}
	decay := computeDecay(block.AcceptedAt.Sub(q.lastBlockAt), loadLifetime)
	q.lastBlockAt = block.AcceptedAt
	for other := range q.collections {
		q.collections[other].load = work{}.addMultiple(q.collections[other].load, decay)
	}
	own, added := &q.collections[index], work{1, float64(block.TransactionCount), float64(block.ByteCount + block.ReservedBytes)}
	own.load = own.load.addMultiple(added, 1)
	ownTime, slowdown := q.computeServiceTime(own.load), 0.0
	for _, other := range q.collections {
		slowdown += min(q.computeServiceTime(other.load)/ownTime, 1)
	}
	own.total = own.total.addMultiple(added, slowdown)
	return own.total
}

// findQueueingTime returns how long the block of deadline waits for the server.
func (q *virtualQueue) findQueueingTime(deadline Deadline, previous Departure) time.Duration {
	if index := q.findCollection(deadline.Collection); index < 0 || !deadline.AcceptedAt.Before(q.collections[index].overloadedUntil) {
		return 0
	}
	service := min(q.computeServiceTime(deadline.queuedWork.addMultiple(previous.queuedWork, -1)), float64(maxQueueingLimit))
	waitingTime := previous.queueingTime + time.Duration(service) - deadline.AcceptedAt.Sub(previous.AcceptedAt)
	return min(max(waitingTime, 0), q.maxQueueingTime)
}

func (q *virtualQueue) sumLoads() (load work) {
	for _, each := range q.collections {
		load = load.addMultiple(each.load, 1)
	}
	return load
}

// isHalfIdle reports whether the recent blocks of all collections keep the server busy for less than half of the time.
func (q *virtualQueue) isHalfIdle() bool {
	return q.computeServiceTime(q.sumLoads()) < float64(loadLifetime/2)
}

// noteMiss slows the server, mostly in the kind of work that dominates its load. The misses of one
// grid period, in any number of collections, slow it once.
func (q *virtualQueue) noteMiss(departure Departure, logFactor float64) {
	if index := q.findCollection(departure.Collection); index >= 0 {
		q.collections[index].overloadedUntil = departure.SendAt.Add(overloadLifetime)
	}
	q.maxQueueingTime = queueingLimitFactor * min(departure.SendAt.Sub(departure.AcceptedAt), maxQueueingLimit/queueingLimitFactor)
	if departure.SendAt.Sub(q.slowedAt).Abs() < maxGridPeriod/2 {
		return
	}
	q.slowedAt = departure.SendAt
	times := q.sumLoads()
	for kind := range times {
		times[kind] *= q.serviceTimes[kind]
		if q.serviceTimes[kind] > maxServiceTimeFactor*minServiceTimes[kind] {
			times[kind] = 0
		}
	}
	for kind := range times {
		q.serviceTimes[kind] *= math.Exp(logFactor * times[kind] / max(slices.Max(times[:]), 1))
	}
}

// shortenTimes divides the service times, and the limit of the queueing time, by the exponential of logFactor.
func (q *virtualQueue) shortenTimes(logFactor float64) {
	factor := math.Exp(-logFactor)
	for kind := range q.serviceTimes {
		q.serviceTimes[kind] = max(q.serviceTimes[kind]*factor, minServiceTimes[kind])
	}
	q.maxQueueingTime = time.Duration(float64(q.maxQueueingTime) * factor)
}

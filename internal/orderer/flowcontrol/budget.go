package flowcontrol

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// A collection is active for one interval and activityTimeout after each batch or block.
	activityTimeout = time.Second
	// A timer of probePeriod measures how long an event waits for a core and for the event loop. Unlike the latency of a
	// message, its lateness includes neither the network nor any delay that a peer chooses.
	probePeriod, latenessSampleCount = 23 * time.Millisecond, 11
	// A transaction takes about eventsPerTransaction successive events, each of which may wait maxUnloadedLateness on idle cores.
	eventsPerTransaction, maxUnloadedLateness = 16, time.Millisecond
	// At about affordableBlocksPerSecond, most of a remaining delay is stalls, which fewer blocks do not
	// shorten. The interval then grows by only 1/longDelayDivisor of the lateness for each active collection.
	affordableBlocksPerSecond, longDelayDivisor = 256, 8
	// An overload that persists at minBlocksPerSecond has another cause than the number of blocks.
	minBlocksPerSecond = 32
)

// company is the exchange of intervals with the orderers of one company, which may be this orderer's own.
type company struct {
	id ledger.CompanyID
	// collection is shared with the company. Messages to its orderers name it.
	collection ledger.CollectionID
	// activeAt is the last activity of any collection with the company.
	activeAt time.Time
	sent     sentRequest
	received requestTable
}

// Budget holds the block interval that an orderer requests, and those that it has received. See journal/slow-survivors.md.
type Budget struct {
	env        node.Env
	parameters ledger.Parameters
	self       ledger.NodeID
	// utilization counts the blocks of all collections.
	utilization  utilization
	controller   controller
	probe        node.Timer
	probeDueAt   time.Time
	peakLateness decayingValue
	latenesses   *timing.MedianWindow
	// measurements holds the step of each controller in this cluster, and sentMeasurement the last that this one sent.
	measurements    requestTable
	sentMeasurement sentRequest

	schedules []*Schedule
	companies []*company
}

// NewBudget returns a budget without an interval.
func NewBudget(env node.Env, parameters ledger.Parameters, self ledger.NodeID) *Budget {
	b := &Budget{
		env: env, parameters: parameters, self: self, measurements: requestTable{parameters: parameters},
		peakLateness: decayingValue{halfLife: time.Second}, latenesses: timing.NewMedianWindow(latenessSampleCount),
	}
	b.probe = env.NewTimer(b.updateInterval)
	return b
}

// startProbe runs on activity, so an idle orderer runs no timer.
func (b *Budget) startProbe() {
	if !b.probe.IsRunning() {
		b.probeDueAt = b.env.Now().Add(probePeriod)
		b.probe.Reset(probePeriod)
	}
}

func (b *Budget) getOrAddCompany(id ledger.CompanyID) *company {
	index := slices.IndexFunc(b.companies, func(c *company) bool { return c.id == id })
	if index < 0 {
		index, b.companies = len(b.companies), append(b.companies, &company{id: id, received: requestTable{parameters: b.parameters}})
	}
	return b.companies[index]
}

// HandleInterval takes the request or the measurement of another orderer.
func (b *Budget) HandleInterval(from ledger.NodeID, message *wire.BlockInterval) error {
	switch received := step(message.GetStep()); {
	case received > maxIntervalStep:
		return fmt.Errorf("block interval has step %d, which exceeds %d", received, maxIntervalStep)
	case !message.GetIsMeasurement():
		b.getOrAddCompany(from.Cluster().Company).received.addRequest(from, received, b.env.Now())
	case from.Cluster() == b.self.Cluster():
		b.measurements.addRequest(from, received, b.env.Now())
	default:
		return fmt.Errorf("measured block interval from %s, which is in another cluster", from)
	}
	return nil
}

// updateInterval takes each sample of the probe, which keeps running until every request is withdrawn.
func (b *Budget) updateInterval() {
	now, activeCount := b.env.Now(), 0
	lateness := min(max(now.Sub(b.probeDueAt), 0), time.Second)
	b.peakLateness.raiseValue(float64(lateness), now)
	activityWindow := activityTimeout + b.getRequestedStep(now).getInterval()
	for _, s := range b.schedules {
		if !s.activeAt.IsZero() && timing.GetRemaining(activityWindow, s.activeAt, now) > 0 {
			activeCount++
		} else {
			s.activeAt = time.Time{}
		}
	}
	limit := max(time.Duration(activeCount)*time.Second/minBlocksPerSecond, periodsPerInterval*maxPeriod)
	// A node that is stalled for most of the time has punctual samples too, although its jobs and sockets have a backlog.
	b.latenesses.AddSample(lateness)
	// The more collections share the load, the longer the interval from which one of their blocks holds several transactions.
	excess := max(lateness, b.latenesses.GetMedian()/2) - maxUnloadedLateness
	delay := time.Duration(max(eventsPerTransaction, activeCount/2)) * excess
	delay = min(delay, max(time.Duration(activeCount)*time.Second/affordableBlocksPerSecond, maxPeriod)+
		time.Duration(max(eventsPerTransaction, activeCount))*excess/longDelayDivisor)
	if activeCount == 0 {
		limit = 0
	}
	b.controller.addSample(min(delay, limit), min(probePeriod+lateness, increasePeriod/2))
	b.controller.step = min(b.controller.step, selectStep(limit))
	if measured := b.controller.step; b.sentMeasurement.isOutdated(measured, now) {
		b.sentMeasurement = sentRequest{measured, now}
		b.measurements.addRequest(b.self, measured, now)
		b.sendMeasurement(b.parameters.ListOrderers(b.self.Cluster())...)
	}
	requested := b.getRequestedStep(now)
	for _, c := range b.companies {
		if timing.GetRemaining(activityWindow, c.activeAt, now) > 0 {
			b.updateRequest(c, requested, now)
		} else {
			b.updateRequest(c, 0, now)
		}
	}
	if activeCount > 0 && (requested > 0 || b.controller.excessDuration > 0) {
		b.startProbe()
	}
}

// getRequestedStep follows the slowest orderer that every quorum needs: the (f+1)th, if a disconnected one counts as slowest.
// Under a long delay it also follows this orderer alone, because the peers' measurements may be queued. A single request has no effect.
func (b *Budget) getRequestedStep(now time.Time) step {
	rank := b.parameters.OrdererFaults + 1
	for index := range b.parameters.OrdererCount() {
		if rank > 1 && b.env.IsLinkDown(b.self.Cluster().Orderer(index)) {
			rank--
		}
	}
	needed := b.measurements.findStep(rank, (*request).getCurrentStep, now)
	if getBusyInterval(b.controller.step.getInterval()) < maxPeriod {
		return needed
	}
	return max(needed, b.controller.step)
}

// HandleLinkDown forgets the measurement of peer, which must not count both as disconnected and as slow.
func (b *Budget) HandleLinkDown(peer ledger.NodeID) {
	if peer.Cluster() == b.self.Cluster() {
		b.measurements.addRequest(peer, 0, b.env.Now())
	}
}

func (b *Budget) updateRequest(c *company, requested step, now time.Time) {
	if !c.sent.isOutdated(requested, now) {
		return
	}
	c.sent = sentRequest{requested, now}
	if c.id == b.self.Cluster().Company {
		c.received.addRequest(b.self, requested, now)
	}
	// The origins outside the seats need the interval for their timeouts.
	for shard := range b.parameters.ShardCount {
		b.sendRequest(c, b.parameters.ListOrderers(ledger.ClusterID{Company: c.id, Shard: shard})...)
	}
}

// HandleLinkUp repeats what peer may have lost with its previous connection or with a restart.
func (b *Budget) HandleLinkUp(peer ledger.NodeID) {
	now := b.env.Now()
	if c := b.getOrAddCompany(peer.Cluster().Company); c.sent.isUnexpired(now) {
		b.sendRequest(c, peer)
	}
	if peer.Cluster() == b.self.Cluster() && b.sentMeasurement.isUnexpired(now) {
		b.sendMeasurement(peer)
	}
}

func (b *Budget) sendRequest(c *company, recipients ...ledger.NodeID) {
	b.sendInterval(c, &wire.BlockInterval{Step: uint32(c.sent.step)}, recipients)
}

func (b *Budget) sendMeasurement(recipients ...ledger.NodeID) {
	// A company that is joining its only collection can be active before it is a member. The message then has no collection to name.
	if own := b.getOrAddCompany(b.self.Cluster().Company); !own.activeAt.IsZero() {
		b.sendInterval(own, &wire.BlockInterval{Step: uint32(b.sentMeasurement.step), IsMeasurement: true}, recipients)
	}
}

func (b *Budget) sendInterval(c *company, interval *wire.BlockInterval, recipients []ledger.NodeID) {
	b.sendMessage(&wire.Message{Collection: uint64(c.collection), Body: &wire.Message_BlockInterval{BlockInterval: interval}}, recipients)
}

// sendMessage omits this orderer.
func (b *Budget) sendMessage(message *wire.Message, recipients []ledger.NodeID) {
	b.env.Send(message, slices.DeleteFunc(slices.Clone(recipients), func(id ledger.NodeID) bool { return id == b.self })...)
}

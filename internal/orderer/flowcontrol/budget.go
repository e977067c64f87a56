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

// A collection is active for one interval and activityTimeout after each batch or block.
const activityTimeout = time.Second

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

// Budget holds the block intervals that an orderer requests, and those that it has received.
type Budget struct {
	env        node.Env
	parameters ledger.Parameters
	self       ledger.NodeID
	probe      *probe
	controller controller
	// measurements holds the step of each controller in this cluster, and sentMeasurement the last that this one sent.
	measurements    requestTable
	sentMeasurement sentRequest

	shares    []*Share
	companies []*company
}

// NewBudget returns a budget without an interval. handleLateness receives each sample that StartSample causes.
func NewBudget(env node.Env, parameters ledger.Parameters, self ledger.NodeID, handleLateness func(time.Duration)) *Budget {
	b := &Budget{
		env: env, parameters: parameters, self: self,
		controller:   controller{queueingDelays: timing.NewMedianWindow(firewallSampleCount)},
		measurements: requestTable{parameters: parameters},
	}
	b.probe = newProbe(env, func(lateness time.Duration) {
		handleLateness(lateness)
		b.updateInterval(lateness)
	})
	return b
}

// StartSample measures the lateness of one timer, unless that is running. An idle orderer thus runs no timer.
func (b *Budget) StartSample() { b.probe.startSample() }

// AddQueueingDelay takes the samples of Pacer.HandleQueueingDelay.
func (b *Budget) AddQueueingDelay(delay time.Duration) {
	b.controller.queueingDelays.AddSample(delay)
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
func (b *Budget) updateInterval(lateness time.Duration) {
	now, activeCount := b.env.Now(), 0
	activityWindow := activityTimeout + b.getRequestedStep(now).getInterval()
	for _, share := range b.shares {
		if !share.activeAt.IsZero() && timing.GetRemaining(activityWindow, share.activeAt, now) > 0 {
			activeCount++
		} else {
			share.activeAt = time.Time{}
		}
	}
	b.controller.addLateness(lateness, activeCount, now)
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
	if activeCount > 0 && (requested > 0 || b.controller.lateDuration > 0) {
		b.probe.startSample()
	}
}

// getRequestedStep follows f+1 overloaded orderers, since they delay every quorum. It also follows this orderer alone,
// because the peers' measurements may be queued behind the overload. A single request has no effect.
func (b *Budget) getRequestedStep(now time.Time) step {
	return max(b.controller.step, b.measurements.findStep(b.parameters.OrdererFaults+1, (*request).getCurrentStep, now))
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
	own := b.getOrAddCompany(b.self.Cluster().Company)
	b.sendInterval(own, &wire.BlockInterval{Step: uint32(b.sentMeasurement.step), IsMeasurement: true}, recipients)
}

func (b *Budget) sendInterval(c *company, interval *wire.BlockInterval, recipients []ledger.NodeID) {
	b.sendMessage(&wire.Message{Collection: uint64(c.collection), Body: &wire.Message_BlockInterval{BlockInterval: interval}}, recipients)
}

// sendMessage omits this orderer.
func (b *Budget) sendMessage(message *wire.Message, recipients []ledger.NodeID) {
	b.env.Send(message, slices.DeleteFunc(slices.Clone(recipients), func(id ledger.NodeID) bool { return id == b.self })...)
}

package stream

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// DeferralPeriod is the longest delay of a deferred delivery. See journal/deferred-blocks.md.
	DeferralPeriod = 32 * time.Millisecond
	// MaxDeferredBytes is the size up to which the socket writes of a block or a batch cost more than its execution.
	MaxDeferredBytes = 4 << 10
)

// Urgency says which clients of a company may be waiting for one cluster to execute a block.
type Urgency uint8

// The urgencies of a block.
const (
	// Awaited is the urgency of a block that the cluster must execute at once.
	Awaited Urgency = iota
	// AwaitedElsewhere means that another shard has a section. That shard needs this one only for earlier cross sections.
	AwaitedElsewhere
	// Unawaited means that no client of the company waits for the block.
	Unawaited
)

// Deferrer is the Env of all streams from one orderer to row 0. It writes a delivery at once only if the block is
// awaited and this orderer is a primary sender of the filter. Any other shares the link's next write, which follows
// within DeferralPeriod of the previous one. An idle link therefore defers nothing.
//
// The time of a deferred write depends on other collections. No state that an orderer announces may depend on it.
type Deferrer struct {
	node.Env
	parameters ledger.Parameters
	self       ledger.NodeID
	isSlow     func(peer ledger.NodeID) bool
	// links is indexed like row 0.
	links []*deferredLink
}

type deferredLink struct {
	filter ledger.NodeID
	// preferredPeers precede this orderer in ListPreferredSenders.
	preferredPeers []ledger.NodeID
	writtenAt      time.Time
	timer          node.Timer
	// deliveries holds at most WindowEntries messages of each collection.
	deliveries      []*wire.Message
	hasCrossSection bool
}

// NewDeferrer returns the deferrer of the orderer self. isSlow reports whether another orderer of its cluster is slow.
func NewDeferrer(env node.Env, parameters ledger.Parameters, self ledger.NodeID, isSlow func(peer ledger.NodeID) bool) *Deferrer {
	d := &Deferrer{Env: env, parameters: parameters, self: self, isSlow: isSlow}
	for index := range parameters.RowCount() {
		link := &deferredLink{filter: self.Cluster().Filter(0, index)}
		senders := ListPreferredSenders(parameters, index)
		for _, peerIndex := range senders[:slices.Index(senders, self.Index())] {
			link.preferredPeers = append(link.preferredPeers, self.Cluster().Orderer(peerIndex))
		}
		link.timer = env.NewTimer(func() { d.flushLink(link) })
		d.links = append(d.links, link)
	}
	return d
}

// ListPreferredSenders returns the indexes of a cluster's orderers, in the order in which they become primary senders
// of a filter of row 0. The filters prefer different orderers. Each prefers no consecutive ones, since a follower
// gets a block at about the same time as its neighbors.
func ListPreferredSenders(parameters ledger.Parameters, filterIndex int) []int {
	ordererCount, stride := parameters.OrdererCount(), min(parameters.RowCount(), parameters.OrdererCount())
	indexes := make([]int, 0, ordererCount)
	for offset := range stride {
		for index := (filterIndex + offset) % stride; index < ordererCount; index += stride {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// CountPrimarySenders returns a count that includes an honest orderer, and makes every orderer a primary sender of some filter.
func CountPrimarySenders(parameters ledger.Parameters) int {
	return max(parameters.OrdererFaults+1, (parameters.OrdererCount()+parameters.RowCount()-1)/parameters.RowCount())
}

// isPrimarySender reports whether too few of the orderers that filter prefers to this one are connected and fast.
func (d *Deferrer) isPrimarySender(filter ledger.NodeID) bool {
	healthyCount := 0
	for _, peer := range d.links[filter.Index()].preferredPeers {
		if !d.IsLinkDown(peer) && !d.isSlow(peer) {
			healthyCount++
		}
	}
	return healthyCount < CountPrimarySenders(d.parameters)
}

// Send implements node.Env for filters of row 0. The message follows their deferred deliveries.
func (d *Deferrer) Send(message *wire.Message, to ...ledger.NodeID) {
	for _, filter := range to {
		d.flushLink(d.links[filter.Index()])
	}
	d.Env.Send(message, to...)
}

func (d *Deferrer) sendDelivery(message *wire.Message, filter ledger.NodeID, urgency Urgency) {
	link := d.links[filter.Index()]
	remaining := timing.GetRemaining(DeferralPeriod, link.writtenAt, d.Now())
	if urgency == Awaited || urgency == AwaitedElsewhere && link.hasCrossSection || remaining == 0 {
		d.Send(message, filter)
		return
	}
	link.deliveries = append(link.deliveries, message)
	link.hasCrossSection = link.hasCrossSection || len(message.GetDelivery().CrossBatches) > 0
	node.StartTimer(link.timer, remaining)
}

func (d *Deferrer) flushLink(link *deferredLink) {
	for _, message := range link.deliveries {
		d.Env.Send(message, link.filter)
	}
	link.writtenAt = d.Now()
	link.discardDeliveries()
}

func (l *deferredLink) discardDeliveries() {
	clear(l.deliveries)
	l.deliveries, l.hasCrossSection = l.deliveries[:0], false
	l.timer.Stop()
}

// HandleLinkUp discards the deliveries for an earlier connection to peer. It must precede that of the streams.
func (d *Deferrer) HandleLinkUp(peer ledger.NodeID) {
	if index := slices.IndexFunc(d.links, func(link *deferredLink) bool { return link.filter == peer }); index >= 0 {
		d.links[index].discardDeliveries()
	}
}

package budget

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// A cluster is overloaded if its orderers are, or if the median time that the filters
	// and executors take for a block, scaled to an empty one, exceeds maxFirewallLatency.
	maxFirewallLatency  = 200 * time.Millisecond
	firewallSampleCount = 63
	// Only this cluster's own submissions yield samples, so they may stop. They count while the last slow one is this recent.
	firewallSampleLifetime = time.Second

	// updatePeriod is the shortest time between two evaluations of the load, each of which visits every collection.
	updatePeriod = 20 * time.Millisecond
	// An orderer repeats its limit to its cluster every announcementPeriod, and it counts for announcementTimeout.
	announcementPeriod  = 500 * time.Millisecond
	announcementTimeout = 2 * MaxInterval

	blockRateHalfLife       = 250 * time.Millisecond
	transactionRateHalfLife = 2 * time.Second
	// A collection is active for activityTimeout after each block.
	activityTimeout = MaxInterval + time.Second
)

// announcedLimit is the last limit of one orderer, which is zero if it has none.
type announcedLimit struct {
	blocksPerSecond uint32
	receivedAt      time.Time
}

// Budget is an orderer's view of its cluster's limit on the blocks of all shared collections.
type Budget struct {
	env        node.Env
	parameters ledger.Parameters
	self       ledger.NodeID
	probe      *Probe

	firewallLatencies *timing.MedianWindow
	slowFirewallAt    time.Time
	blockRate         decayingValue
	ownLimit          rateLimit
	// limits holds the limit of each orderer of the cluster, by index.
	limits    []announcedLimit
	shares    []*Share
	overloads overloadTable
	// isOldPeer is true for the orderers whose last connection had a wire version without the budget's messages.
	isOldPeer map[ledger.NodeID]bool

	// The results of the evaluation at updatedAt.
	updatedAt       time.Time
	activeCount     int
	transactionRate float64
}

// New returns a budget without a limit.
func New(env node.Env, parameters ledger.Parameters, self ledger.NodeID, probe *Probe) *Budget {
	return &Budget{
		env: env, parameters: parameters, self: self, probe: probe,
		overloads:         overloadTable{parameters, map[ledger.ClusterID][][maxStep + 1]time.Time{}},
		firewallLatencies: timing.NewMedianWindow(firewallSampleCount), blockRate: decayingValue{halfLife: blockRateHalfLife},
		limits: make([]announcedLimit, parameters.OrdererCount()), isOldPeer: map[ledger.NodeID]bool{},
	}
}

// AddFirewallLatency takes the time from a block's delivery to its bundle, scaled to that of an empty block.
func (b *Budget) AddFirewallLatency(latency time.Duration) {
	b.firewallLatencies.AddSample(latency)
	if latency > maxFirewallLatency {
		b.slowFirewallAt = b.env.Now()
	}
}

// HandleLimit takes the limit of another orderer of this cluster.
func (b *Budget) HandleLimit(from ledger.NodeID, limit *wire.BlockRateLimit) error {
	if from.Cluster() != b.self.Cluster() {
		return errors.New("block rate limit from an orderer of another cluster")
	}
	b.limits[from.Index()] = announcedLimit{limit.GetBlocksPerSecond(), b.env.Now()}
	return nil
}

// GetBlocksPerSecond returns the lowest limit that f+1 orderers of the cluster do not exceed, or zero if there is none.
func (b *Budget) GetBlocksPerSecond() uint32 {
	var limits []uint32
	for _, limit := range b.limits {
		if limit.blocksPerSecond > 0 && timing.GetRemaining(announcementTimeout, limit.receivedAt, b.env.Now()) > 0 {
			limits = append(limits, limit.blocksPerSecond)
		}
	}
	if len(limits) <= b.parameters.OrdererFaults {
		return 0
	}
	slices.Sort(limits)
	return limits[b.parameters.OrdererFaults]
}

// updateLimit evaluates the load, and announces the limit in a message of collection.
func (b *Budget) updateLimit(collection ledger.CollectionID, now time.Time) {
	if timing.GetRemaining(updatePeriod, b.updatedAt, now) > 0 {
		return
	}
	b.updatedAt, b.activeCount, b.transactionRate = now, 0, 0
	for _, share := range b.shares {
		if timing.GetRemaining(activityTimeout, share.transactionRate.updatedAt, now) > 0 {
			b.activeCount++
			b.transactionRate += share.transactionRate.getValue(now)
		}
	}
	if b.isOverloaded() {
		b.ownLimit.noteOverload(b.blockRate.getValue(now), now)
	}
	b.ownLimit.removeAbove(2*float64(b.activeCount)/(minInterval/2).Seconds(), now)
	b.announceLimit(collection, now)
}

func (b *Budget) isOverloaded() bool {
	return b.probe.isOverloaded(b.activeCount) || b.firewallLatencies.IsFull() && b.firewallLatencies.GetMedian() > maxFirewallLatency &&
		timing.GetRemaining(firewallSampleLifetime, b.slowFirewallAt, b.env.Now()) > 0
}

// announceLimit sends this orderer's limit to its cluster, in a message of collection.
func (b *Budget) announceLimit(collection ledger.CollectionID, now time.Time) {
	limit, announced := b.ownLimit.getBlocksPerSecond(now), &b.limits[b.self.Index()]
	isLower := limit < announced.blocksPerSecond
	if limit == 0 && !isLower || !isLower && timing.GetRemaining(announcementPeriod, announced.receivedAt, now) > 0 {
		return
	}
	*announced = announcedLimit{limit, now}
	peers := b.removeSelf(b.parameters.ListOrderers(b.self.Cluster()))
	body := &wire.Message_BlockRateLimit{BlockRateLimit: &wire.BlockRateLimit{BlocksPerSecond: limit}}
	b.sendMessage(&wire.Message{Collection: uint64(collection), Body: body}, peers...)
}

// computeInterval returns the block interval of a collection with transactionRate, or zero if there is no limit.
// Half of the limit is divided equally among the active collections, so a flood in one cannot take the others'
// blocks. The other half is divided in proportion to the transactions, so a busy collection keeps a short interval.
func (b *Budget) computeInterval(transactionRate float64) time.Duration {
	// The peers' limits may be queued behind the overload. The voters count the requests, so one orderer's has no effect alone.
	limit := cmp.Or(b.GetBlocksPerSecond(), b.ownLimit.getBlocksPerSecond(b.env.Now()))
	if limit == 0 {
		return 0
	}
	fraction := 1/float64(max(b.activeCount, 1)) + transactionRate/max(b.transactionRate, transactionRate, math.SmallestNonzeroFloat64)
	return time.Duration(float64(time.Second) / (float64(limit) / 2 * fraction))
}

// sendMessage omits the recipients that would take message for misbehavior.
func (b *Budget) sendMessage(message *wire.Message, recipients ...ledger.NodeID) {
	b.env.Send(message, slices.DeleteFunc(slices.Clone(recipients), func(id ledger.NodeID) bool { return b.isOldPeer[id] })...)
}

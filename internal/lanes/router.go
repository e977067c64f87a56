package lanes

import (
	"math/bits"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// DefaultBusyBytesPerSecond is the rate of the leader's copies of batches that makes a collection
	// busy, if they would exceed it during a loadPeriod of block time. It stays busy until they fall below half of that.
	// Below it, the reports cost every orderer more than the copies cost the leader. See journal/flow-lanes-trial.md.
	DefaultBusyBytesPerSecond = 48 << 20
	loadPeriod                = 250 * time.Millisecond
	// A transaction counts with at most maxCountedTransactionBytes. Larger ones travel in the lane in any case.
	maxCountedTransactionBytes = 1 << 10

	// Notices of missed batches add up for noticeLifetime. The notices within rotationPeriod of a rotation concern the previous relay.
	noticeLifetime = 2 * time.Second
	rotationPeriod = 500 * time.Millisecond
	// MissNoticePeriod is the least time between an orderer's notices to one origin.
	MissNoticePeriod = rotationPeriod / 2

	// After an origin's batch has delayed a block, the leader itself sends that origin's batches. An honest origin soon replaces
	// a faulty relay, so this period starts short. It doubles with each further delay, and resets after 2*maxDistrustPeriod without one.
	minDistrustPeriod = 2 * time.Second
	maxDistrustPeriod = time.Minute
)

// relayState is an origin's choice of a relay in one cluster.
type relayState struct {
	offset    int
	rotatedAt time.Time
	// notifiers has a bit for the index of each orderer that has sent a notice since countedSince.
	// seatNotifiers is the same for the member's voters, if they are another cluster.
	notifiers, seatNotifiers uint32
	countedSince             time.Time
}

// delaySource is an origin in originCluster, or a relay of the leader's company that has supplied batches of that cluster.
type delaySource struct {
	originCluster ledger.ClusterID
	orderer       ledger.NodeID
}

// delayState is what a leader knows about the blocks that one source has delayed.
type delayState struct {
	delayedAt time.Time
	period    time.Duration
}

func (s delayState) isActive(now time.Time) bool {
	return timing.GetRemaining(s.period, s.delayedAt, now) > 0
}

// Router chooses the routes of one orderer, as an origin and as a leader, in one collection. The zero value is that of an idle collection.
type Router struct {
	isBusy bool
	// trafficBytes covers the delivered blocks whose timestamps follow countedSince.
	trafficBytes uint64
	countedSince time.Time
	relays       map[ledger.ClusterID]relayState
	delays       map[delaySource]delayState
}

// NoteDelivered takes each delivered block. It uses only the header, so all origins change their route at about the same block.
func (r *Router) NoteDelivered(header *ledger.Header, voterCount, busyBytesPerSecond int) {
	for _, section := range header.Sections {
		r.trafficBytes += min(uint64(section.ByteCount), uint64(section.TransactionCount)*maxCountedTransactionBytes) * uint64(voterCount-1)
	}
	blockTime := time.Unix(0, header.TimestampNs)
	if timing.GetRemaining(loadPeriod, r.countedSince, blockTime) > 0 {
		return
	}
	threshold := float64(busyBytesPerSecond)
	if r.isBusy {
		threshold /= 2
	}
	r.isBusy = float64(r.trafficBytes) > threshold*max(blockTime.Sub(r.countedSince), loadPeriod).Seconds()
	r.trafficBytes, r.countedSince = 0, blockTime
}

// IsBusy reports whether small batches travel in the lane too. The route through the leader is shorter, but does not scale.
func (r *Router) IsBusy() bool { return r.isBusy }

// NoteMissedBatch takes the notice that notifier had to fetch a batch which this origin sent to a relay in cluster.
// notifier belongs to cluster or to that member's seat. The notices of f+1 orderers of either one replace the relay.
func (r *Router) NoteMissedBatch(notifier ledger.NodeID, cluster ledger.ClusterID, faultBound int, now time.Time) {
	state := r.relays[cluster]
	if timing.GetRemaining(rotationPeriod, state.rotatedAt, now) > 0 {
		return
	}
	if timing.GetRemaining(noticeLifetime, state.countedSince, now) == 0 {
		state.notifiers, state.seatNotifiers, state.countedSince = 0, 0, now
	}
	notifiers := &state.notifiers
	if notifier.Cluster() != cluster {
		notifiers = &state.seatNotifiers
	}
	if *notifiers |= 1 << notifier.Index(); bits.OnesCount32(*notifiers) > faultBound {
		state = relayState{offset: state.offset + 1, rotatedAt: now}
	}
	if r.relays == nil {
		r.relays = map[ledger.ClusterID]relayState{}
	}
	r.relays[cluster] = state
}

// GetRelayOffset returns how many orderers after the one with the origin's index the preferred relay in cluster is.
func (r *Router) GetRelayOffset(cluster ledger.ClusterID) int { return r.relays[cluster].offset }

// NoteDelayedBlock takes, at the leader, the origin of a proposed batch that no quorum held in time, and its relay in this company or zero.
func (r *Router) NoteDelayedBlock(origin, relay ledger.NodeID, now time.Time) {
	r.noteDelay(delaySource{origin.Cluster(), origin}, now)
	if relay != 0 {
		r.noteDelay(delaySource{origin.Cluster(), relay}, now)
	}
}

func (r *Router) noteDelay(source delaySource, now time.Time) {
	state := r.delays[source]
	if state.isActive(now) {
		return
	}
	if timing.GetRemaining(2*maxDistrustPeriod, state.delayedAt, now) == 0 {
		state.period = 0
	}
	if r.delays == nil {
		r.delays = map[delaySource]delayState{}
	}
	r.delays[source] = delayState{now, min(max(2*state.period, minDistrustPeriod), maxDistrustPeriod)}
}

// IsDistrusted reports whether the leader must itself send a batch that came from origin through relay. An origin that reaches too few
// members, or a relay that names any origin, would otherwise delay every block.
func (r *Router) IsDistrusted(origin, relay ledger.NodeID, parameters ledger.Parameters, now time.Time) bool {
	return r.isSourceDistrusted(delaySource{origin.Cluster(), origin}, parameters, now) ||
		r.isSourceDistrusted(delaySource{origin.Cluster(), relay}, parameters, now)
}

// isSourceDistrusted is false if over f orderers of the source's cluster have delayed blocks. Their lane is then slow, and the leader would be slower still.
func (r *Router) isSourceDistrusted(source delaySource, parameters ledger.Parameters, now time.Time) bool {
	if !r.delays[source].isActive(now) {
		return false
	}
	sourceCount := 0
	for index := range parameters.OrdererCount() {
		if r.delays[delaySource{source.originCluster, source.orderer.Cluster().Orderer(index)}].isActive(now) {
			sourceCount++
		}
	}
	return sourceCount <= parameters.OrdererFaults
}

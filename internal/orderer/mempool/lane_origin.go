package mempool

import (
	"time"

	"pinegate.example/cordon/internal/lanes"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// relayPeriod is the least time between a relay's messages in a lane. One message then covers the batches that the origins close together.
const relayPeriod = 3 * time.Millisecond

// laneState is the part of member that concerns lanes.
type laneState struct {
	router   lanes.Router
	reports  *lanes.ReportTable
	statuses *lanes.StatusTable
	// relayed and relayedEarly collect the batches that this orderer passes on to its cluster, by their flag early_copy.
	relayed, relayedEarly *coalescer[*ledger.Batch]
	// isSigned caches the result of checking each recovery batch of this company in a block that is not committed.
	isSigned map[ledger.Hash]bool
	// notifiedAt has the time at which each notice was last sent.
	notifiedAt map[missNotice]time.Time
}

// missNotice identifies the notices to origin about the relay in this cluster, or in this company's cluster of the origin's shard.
type missNotice struct {
	origin          ledger.NodeID
	isForOtherShard bool
}

func newLaneState(m *member) laneState {
	newRelay := func(isEarlyCopy bool) *coalescer[*ledger.Batch] {
		return &coalescer[*ledger.Batch]{member: m, period: relayPeriod, burstDelay: relayPeriod / 2, sendItems: func(batches []*ledger.Batch) {
			for len(batches) > 0 {
				sent := limitBatches(batches[:min(len(batches), ledger.MaxBatchesPerBlock)], ledger.MaxBlockBytes)
				message := &wire.Batches{Batches: ledger.EncodeBatches(sent), Fanout: wire.Fanout_FANOUT_FROM_RELAY, EarlyCopy: isEarlyCopy, InLane: true}
				m.sendBatches(message, m.clusterPeers...)
				batches = batches[len(sent):]
			}
		}}
	}
	// A reporter holds an origin's batches from the origin itself and from each relay of its cluster.
	maxReportCount := originQuota.batchCount * m.Directory.OrdererCount()
	return laneState{
		reports:  lanes.NewReportTable(m.Directory.Parameters, maxReportCount),
		statuses: lanes.NewStatusTable(m.Directory.Parameters, m.Self.Cluster().Company),
		relayed:  newRelay(false), relayedEarly: newRelay(true), isSigned: map[ledger.Hash]bool{}, notifiedAt: map[missNotice]time.Time{},
	}
}

// coalescer sends items at the end of the current round, but at most once per period. A lone item therefore does not wait.
// The batches of a busy collection arrive in bursts, so the first item then waits for burstDelay.
type coalescer[Item any] struct {
	*member
	period, burstDelay time.Duration
	sendItems          func([]Item)
	items              []Item
	sentAt             time.Time
	timer              node.Timer
}

func (c *coalescer[Item]) addItems(items ...Item) {
	if len(items) == 0 {
		return
	}
	if c.timer == nil {
		c.timer = c.env.NewTimer(func() {
			due := c.items
			c.items, c.sentAt = nil, c.env.Now()
			c.sendItems(due)
		})
	}
	c.items = append(c.items, items...)
	delay := timing.GetRemaining(c.period, c.sentAt, c.env.Now())
	if c.router.IsBusy() && timing.GetRemaining(2*c.period, c.sentAt, c.env.Now()) == 0 {
		delay = c.burstDelay
	}
	node.StartTimer(c.timer, delay)
}

// relayBatches passes on the batches of an offer that were new to this relay.
func (m *member) relayBatches(added []*ledger.Batch, received offer) {
	switch {
	case !received.isInLane:
		relayed := &wire.Batches{Batches: ledger.EncodeBatches(added), Overdue: received.isOverdue, Fanout: wire.Fanout_FANOUT_FROM_RELAY}
		relayed.EarlyCopy = received.isEarlyCopy
		m.sendBatches(relayed, m.clusterPeers...)
	case received.isEarlyCopy:
		m.relayedEarly.addItems(added...)
	default:
		m.relayed.addItems(added...)
	}
}

// selectsLane is the choice of the route for a new batch of this origin. Every voter needs a cross-shard body, so the seats are its lane.
// A sudden load shows in the origin's unordered batches long before delivered blocks make the collection busy.
func (o *outbox) selectsLane(batch *ledger.Batch) bool {
	hasBacklog := o.usage.byteCount*(len(o.log.GetCommittee().Voters)-1) > maxUnorderedTrafficBytes
	return o.log.GetDelivered().HasLanes() && (o.isLarge(&batch.BatchSummary) || o.router.IsBusy() || hasBacklog)
}

// IsBusy reports whether small batches travel in their lane too.
func (m *Mempool) IsBusy() bool { return m.router.IsBusy() && m.log.GetDelivered().HasLanes() }

// getLaneCluster returns the cluster of company in this orderer's lane.
func (m *member) getLaneCluster(company ledger.CompanyID) ledger.ClusterID {
	return ledger.ClusterID{Company: company, Shard: m.Self.Cluster().Shard}
}

// selectLaneDestination returns the cluster of company in this orderer's lane, or its seat if that cluster cannot report.
func (m *member) selectLaneDestination(company ledger.CompanyID) ledger.ClusterID {
	if lane := m.getLaneCluster(company); m.isClusterConnected(lane) {
		return lane
	}
	return m.log.GetCommittee().GetCluster(company)
}

// isClusterConnected reports whether the links to at most f orderers of cluster are down.
func (m *member) isClusterConnected(cluster ledger.ClusterID) bool {
	downCount := 0
	for index := range m.Directory.OrdererCount() {
		if m.env.IsLinkDown(cluster.Orderer(index)) {
			downCount++
		}
	}
	return downCount <= m.Directory.OrdererFaults
}

// sendLaneDigests offers batches of the lane of section. A voter that does not hold one fetches its body.
func (m *member) sendLaneDigests(section int, digests []byte, isOverdue bool, to ...ledger.NodeID) {
	m.sendBatches(&wire.Batches{Digests: digests, Overdue: isOverdue, InLane: true, LaneSection: uint32(section)}, to...)
}

// offerLaneBatches is offerBatches for the lane. The outbox has uploaded the batches to the other members before the first attempt.
func (m *Mempool) offerLaneBatches(batches []*ledger.Batch, attempt offerAttempt) {
	leader, section, digests := m.log.GetLeader(), batches[0].Section, ledger.JoinDigests(batches)
	own := offer{sender: m.Self, batches: batches, isInLane: true, isOverdue: attempt >= attemptOverdue || m.env.IsLinkDown(leader)}
	switch seat := m.log.GetCommittee().GetCluster(m.Self.Cluster().Company); {
	case attempt <= attemptSample && section == m.Directory.ShardCount && seat != m.Self.Cluster():
		relay := m.selectSpreadRelay(seat, func(ledger.NodeID) bool { return false })
		m.sendBatches(&wire.Batches{Batches: ledger.EncodeBatches(batches), Fanout: wire.Fanout_FANOUT_TO_RELAY, InLane: true}, relay)
		if m.peerBatches.isEligible(batches[0]) {
			m.sendBatches(&wire.Batches{Batches: ledger.EncodeBatches(batches)}, m.clusterPeers...)
		}
	case attempt <= attemptSample:
		own.fanout = wire.Fanout_FANOUT_TO_ALL
		m.sendBatches(&wire.Batches{Batches: ledger.EncodeBatches(batches), Fanout: own.fanout, InLane: true}, m.clusterPeers...)
	case own.isOverdue:
		m.sendLaneDigests(section, digests, true, m.listOtherVoters()...)
	case leader != m.Self:
		m.sendLaneDigests(section, digests, false, leader)
	}
	if attempt == attemptSample {
		m.sendLaneDigests(section, digests, true, m.listOwnVoters()...)
	}
	m.addOffer(own)
}

// listOwnVoters returns this company's voters, other than this orderer.
func (m *member) listOwnVoters() []ledger.NodeID {
	return m.omitSelf(m.Directory.ListOrderers(m.log.GetCommittee().GetCluster(m.Self.Cluster().Company)))
}

func (m *member) sendLaneMessage(message *wire.LaneMessage, to ...ledger.NodeID) {
	m.send(&wire.Message{Body: &wire.Message_Lane{Lane: message}}, to...)
}

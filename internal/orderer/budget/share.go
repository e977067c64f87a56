package budget

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// A commit takes about eventsPerCommit successive events at a voter, each of which may wait for a core. That
	// extends the voter's timeouts by at most maxDelayExtension.
	eventsPerCommit   = 10
	maxDelayExtension = 2 * time.Second

	// A block is a burst if it has burstFactor times the transactions of its parent, and at least minBurstCount.
	burstFactor   = 3
	minBurstCount = 16
)

// isBurst reports whether a block shows that a collection has outgrown the rate for which its interval was requested.
// Successive bursts must grow geometrically, so they cannot multiply the collection's blocks.
func isBurst(transactionCount, parentTransactionCount int) bool {
	return transactionCount >= max(minBurstCount, burstFactor*parentTransactionCount)
}

// sentRequest is the last request that an orderer sent to one group of recipients.
type sentRequest struct {
	kind       wire.BudgetKind
	step       step
	sentAt     time.Time
	recipients []ledger.NodeID
}

// isOutdated reports whether the recipients need a message to learn of current.
func (r *sentRequest) isOutdated(current step, now time.Time) bool {
	if current == 0 {
		return r.step != 0 && timing.GetRemaining(requestTimeout, r.sentAt, now) > 0
	}
	return current != r.step || timing.GetRemaining(renewalPeriod, r.sentAt, now) == 0
}

// Share is one collection's part of the budgets of its members' clusters.
type Share struct {
	Work WorkThrottle

	budget          *Budget
	collection      ledger.CollectionID
	transactionRate decayingValue
	// The last delivered block had lastTransactionCount transactions.
	lastTransactionCount int
	deliveredAt          time.Time
	requests             requestTable
	// toVoters is this cluster's request. toFollowers is the interval that this voter tolerates, which the
	// origins of its company's other clusters need for their timeouts.
	toVoters, toFollowers sentRequest
}

// NewShare adds a collection to the budget.
func (b *Budget) NewShare(collection ledger.CollectionID) *Share {
	share := &Share{
		budget: b, collection: collection,
		transactionRate: decayingValue{halfLife: transactionRateHalfLife}, requests: requestTable{parameters: b.parameters},
	}
	share.Work = WorkThrottle{
		budget: b, collection: collection,
		requests: requestTable{parameters: b.parameters}, peakWorkSeconds: decayingValue{halfLife: 2 * MaxInterval},
	}
	b.shares = append(b.shares, share)
	return share
}

// GetTimeoutExtension returns the delay of a commit that the members' requests and this orderer's own load explain.
// It does not depend on missing blocks or votes, which a faulty leader could withhold.
func (s *Share) GetTimeoutExtension(collection *ledger.Collection) time.Duration {
	ownDelay := min(eventsPerCommit*s.budget.probe.getPeakLateness(), maxDelayExtension)
	// The members have reached a collection with a recent block, and have sent any request for it.
	var queueingDelay time.Duration
	if now := s.budget.env.Now(); len(collection.Committee) > 1 && timing.GetRemaining(toleranceMargin, s.deliveredAt, now) == 0 {
		queueingDelay = s.budget.overloads.findStep(collection, now).getInterval()
	}
	return s.GetToleratedInterval() + queueingDelay + s.Work.getTimeoutExtension() + ownDelay
}

// GetObeyedInterval returns the interval that applies to this leader's proposal of transactionCount transactions.
func (s *Share) GetObeyedInterval(transactionCount int) time.Duration {
	if isBurst(transactionCount, s.lastTransactionCount) {
		return 0
	}
	return s.requests.getObeyedStep(s.budget.env.Now()).getInterval()
}

// GetToleratedInterval returns the interval that an honest leader may be obeying. The leader cannot raise it.
func (s *Share) GetToleratedInterval() time.Duration {
	return s.requests.getToleratedStep(s.budget.env.Now()).getInterval()
}

// HandleRequest takes the request of a member's orderer.
func (s *Share) HandleRequest(from ledger.NodeID, request *wire.BudgetRequest) error {
	if step(request.GetStep()) > maxStep {
		return fmt.Errorf("budget request has step %d, which exceeds %d", request.GetStep(), maxStep)
	}
	requests := &s.requests
	if request.GetKind() == wire.BudgetKind_BUDGET_KIND_WORK {
		requests = &s.Work.requests
	} else {
		s.budget.overloads.addRequest(from, step(request.GetStep()), s.budget.env.Now())
	}
	requests.addRequest(from, step(request.GetStep()), s.budget.env.Now())
	return nil
}

// CountBlock takes a delivered block of a shared collection.
func (s *Share) CountBlock(transactionCount int) {
	now := s.budget.env.Now()
	s.budget.blockRate.addEvents(1, now)
	s.transactionRate.addEvents(transactionCount, now)
	if isBurst(transactionCount, s.lastTransactionCount) {
		burstRate := float64(transactionCount) / max(now.Sub(s.deliveredAt), minInterval/2).Seconds()
		s.transactionRate.setValue(max(s.transactionRate.getValue(now), burstRate), now)
	}
	s.lastTransactionCount, s.deliveredAt = transactionCount, now
}

// HasRequest reports whether this orderer's last request is for an interval, and has not expired.
func (s *Share) HasRequest() bool {
	return s.toVoters.step > 0 && timing.GetRemaining(requestTimeout, s.toVoters.sentAt, s.budget.env.Now()) > 0
}

// UpdateRequests sends the requests that have changed. It runs only for a block, so an idle collection sends nothing.
func (s *Share) UpdateRequests(voters []ledger.NodeID) {
	b, now := s.budget, s.budget.env.Now()
	s.transactionRate.addEvents(0, now)
	b.updateLimit(s.collection, now)
	if own := selectStep(b.computeInterval(s.transactionRate.getValue(now)), s.toVoters.step); s.toVoters.isOutdated(own, now) {
		s.requests.addRequest(b.self, own, now)
		b.overloads.addRequest(b.self, own, now)
		s.toVoters = sentRequest{step: own, sentAt: now, recipients: b.removeSelf(voters)}
		b.sendRequest(s.collection, &s.toVoters, s.toVoters.recipients...)
	}
	if tolerated := s.requests.getToleratedStep(now); s.toFollowers.isOutdated(tolerated, now) && slices.Contains(voters, b.self) {
		s.toFollowers = sentRequest{step: tolerated, sentAt: now, recipients: b.listFollowers()}
		b.sendRequest(s.collection, &s.toFollowers, s.toFollowers.recipients...)
	}
}

// HandleLinkUp repeats a request that peer may have lost with its previous connection or with a restart.
func (s *Share) HandleLinkUp(peer ledger.NodeID) {
	s.budget.isOldPeer[peer] = s.budget.env.GetWireVersion(peer) < wire.Version3
	now := s.budget.env.Now()
	for _, sent := range [...]*sentRequest{&s.toVoters, &s.toFollowers, &s.Work.toVoters} {
		if timing.GetRemaining(requestTimeout, sent.sentAt, now) > 0 && slices.Contains(sent.recipients, peer) {
			s.budget.sendRequest(s.collection, sent, peer)
		}
	}
}

func (b *Budget) sendRequest(collection ledger.CollectionID, sent *sentRequest, recipients ...ledger.NodeID) {
	body := &wire.Message_BudgetRequest{BudgetRequest: &wire.BudgetRequest{Step: uint32(sent.step), Kind: sent.kind}}
	b.sendMessage(&wire.Message{Collection: uint64(collection), Body: body}, recipients...)
}

// removeSelf returns a copy of orderers without this one.
func (b *Budget) removeSelf(orderers []ledger.NodeID) []ledger.NodeID {
	return slices.DeleteFunc(slices.Clone(orderers), func(id ledger.NodeID) bool { return id == b.self })
}

// listFollowers returns the orderers of this company's other clusters.
func (b *Budget) listFollowers() (followers []ledger.NodeID) {
	for shard := range b.parameters.ShardCount {
		if cluster := (ledger.ClusterID{Company: b.self.Cluster().Company, Shard: shard}); cluster != b.self.Cluster() {
			followers = append(followers, b.parameters.ListOrderers(cluster)...)
		}
	}
	return followers
}

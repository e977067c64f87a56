package flowcontrol

import (
	"cmp"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

const (
	// sharedIntervalFactor accounts for the many shared collections, whose blocks every member pays for.
	sharedIntervalFactor = 2.5
	// A shared collection is paced as if assumedCollectionCount collections had as many blocks and batches.
	assumedCollectionCount = 8
	// With amortizingCount transactions per shard, which declare about amortizingWork, a block's fixed cost is a small part of its total.
	amortizingCount, amortizingWork = 256, 8 * time.Millisecond
	// A private or busy collection has up to periodsPerInterval blocks in a requested interval.
	periodsPerInterval = 2
	// A collection with more than turnTransactionCount transactions per requested interval does not wait for its turn.
	turnTransactionCount = 16
	// lanePeriod is the period of a saturated shared collection with lanes. A shorter one costs every orderer more messages than it saves time.
	lanePeriod = 48 * time.Millisecond
	// A block that is unanswered for minBacklogAge shows a backlog, since no usual release delay is that long.
	minBacklogAge = timing.MaxUsualReleaseDelay
	// budgetCheckPeriod bounds how long a leader keeps obeying an interval that has been withdrawn.
	budgetCheckPeriod = 250 * time.Millisecond
)

// Schedule decides when the batches of one collection close, and when its leader proposes.
// Most of a small block's cost is fixed, so fewer blocks free CPU time for transactions.
type Schedule struct {
	Slowdown Slowdown
	// UsesLanes is true while all batches of a shared collection travel in lanes. Each costs every orderer messages,
	// so origins then close one batch per block, as they do in a private collection.
	UsesLanes bool

	budget   *Budget
	isShared bool
	members  []*company
	// activeAt is the time of the last batch or block, or zero once the collection is inactive.
	activeAt, deliveredAt time.Time
	// utilization counts only this collection, since other members see the intervals of a shared one.
	utilization utilization
	clock       leaderClock

	proposedAt time.Time
	// waitingSince is when the first batch after proposedAt became orderable, or zero.
	waitingSince time.Time
	periods      periodSelector
	// isNotarizing is true from a proposal until the leader can next propose.
	isNotarizing bool
	arrivals     arrivalPhases
}

// NewSchedule returns a schedule that allows a proposal at once.
func (b *Budget) NewSchedule(collection ledger.CollectionID, isShared bool) *Schedule {
	s := &Schedule{budget: b, isShared: isShared, Slowdown: newSlowdown(b, collection)}
	b.schedules = append(b.schedules, s)
	return s
}

// NoteDelivered takes each delivered block, of which this cluster executes the given batches and transactions.
func (s *Schedule) NoteDelivered(header *ledger.Header, batchCount, transactionCount int) {
	s.deliveredAt = s.budget.env.Now()
	s.clock.noteDelivered(header, s.deliveredAt)
	s.Slowdown.interval.transactionCount.addValue(float64(header.CountTransactions()), s.deliveredAt)
	s.budget.utilization.addBlock(1, batchCount, transactionCount, s.deliveredAt)
	s.utilization.addBlock(assumedCollectionCount, batchCount, transactionCount, s.deliveredAt)
}

// getBusyInterval returns the interval of a private or busy collection under a requested interval or a delay.
func getBusyInterval(interval time.Duration) time.Duration {
	return min(interval/periodsPerInterval, maxPeriod)
}

func (s *Schedule) getUtilization() *utilization {
	if s.isShared {
		return &s.utilization
	}
	return &s.budget.utilization
}

// GetInterval returns the minimum time between blocks without a request. Every voter computes about the same value.
func (s *Schedule) GetInterval() time.Duration {
	if s.isShared {
		return time.Duration(sharedIntervalFactor * float64(s.utilization.getInterval()))
	}
	interval := s.budget.utilization.getInterval()
	if owed := s.Slowdown.window.owed; len(owed) > 0 {
		return max(interval, getBusyInterval(owed[0].getDelay(s.budget.env.Now())))
	}
	return interval
}

// hasShardBacklog reports whether a private collection with several shards has a block that is unanswered for over minAge.
func (s *Schedule) hasShardBacklog(minAge time.Duration) bool {
	owed := s.Slowdown.window.owed
	return !s.isShared && s.budget.parameters.ShardCount > 1 && len(owed) > 0 && s.budget.env.Now().Sub(owed[0].deliveredAt) > minAge
}

// GetMaxInterval is GetInterval, but includes what an honest leader may wait during a backlog.
func (s *Schedule) GetMaxInterval() time.Duration {
	if s.hasShardBacklog(minBacklogAge - maxPeriod) {
		return maxPeriod
	}
	return s.GetInterval()
}

// GetBatchInterval returns the time between an origin's batches for one section.
func (s *Schedule) GetBatchInterval() time.Duration {
	if period := s.clock.period; period > 0 && s.UsesLanes {
		// A faulty leader's period must not multiply the batches of a loaded collection.
		return max(min(s.GetInterval(), saturatedInterval).Truncate(period), period)
	}
	if period := s.clock.period; period > 0 && !s.isShared {
		// A faulty leader's period must not delay the batches of an unloaded cluster.
		interval := max(s.GetInterval(), s.GetToleratedInterval())
		return min(max(interval.Truncate(period), period), roundUpToPeriod(max(interval*3/2, saturatedInterval)))
	}
	// Orderers with similar estimates agree on a power of two.
	interval, limit := 2*saturatedInterval, max(s.getUtilization().getInterval(), getBusyInterval(s.GetToleratedInterval()))*4/3
	for interval > limit {
		interval /= 2
	}
	return interval
}

// GetBatchDelay returns the time until the batch after that of closedAt closes. A cluster's origins close theirs
// together, so that they share syncs and availability votes.
func (s *Schedule) GetBatchDelay(closedAt time.Time) time.Duration {
	return getDelayInPhase(closedAt, -s.clock.offset, s.GetBatchInterval(), s.budget.env.Now())
}

func (s *Schedule) getStages() node.LeaderStages {
	if s.isShared {
		return node.StagesOfSharedLeader
	}
	return node.StagesOfPrivateLeader
}

// getBudgetDelay returns the time until the collection's turn in budgetInterval. It ends sooner once transactionCount
// transactions have together waited as long as turnTransactionCount would, so a busy collection gets more blocks.
func (s *Schedule) getBudgetDelay(transactionCount int, budgetInterval time.Duration) time.Duration {
	// Each collection has its own phase, or the collections that caused an overload would keep proposing together.
	// Phases are multiples of minInterval, so that several collections share wake-ups, socket writes and syncs.
	phase := time.Duration(uint64(s.Slowdown.collection) % uint64(budgetInterval)).Truncate(minInterval)
	since, now := cmp.Or(s.waitingSince, s.proposedAt), s.budget.env.Now()
	return min(
		timing.GetRemaining(budgetInterval, since.Add(-phase).Truncate(budgetInterval).Add(phase), now),
		timing.GetRemaining(budgetInterval*turnTransactionCount/time.Duration(max(transactionCount, 1)), since, now),
		budgetCheckPeriod)
}

// GetProposalDelay returns how long the leader must wait before it asks again to propose transactionCount transactions.
// An interval delays only a block whose cost is mostly fixed.
func (s *Schedule) GetProposalDelay(transactionCount int) time.Duration {
	now, requested := s.budget.env.Now(), s.getObeyedInterval()
	delay, maxDelay := timing.GetRemaining(s.GetInterval(), s.proposedAt, now), timing.GetRemaining(saturatedInterval, s.proposedAt, now)
	if s.isInPhase() {
		period := s.selectPeriod()
		// Every block makes each shard wait for the slowest one. Over several periods, the shards' loads and stalls differ less.
		if s.hasShardBacklog(minBacklogAge) {
			dueAt := getNextInPhase(s.proposedAt.Add(maxPeriod-period), s.arrivals.findBestPhase(period), period)
			return timing.GetRemaining(dueAt.Sub(s.proposedAt), s.proposedAt, now)
		}
		if delay = getDelayInPhase(s.proposedAt, s.arrivals.findBestPhase(period), period, now); period <= saturatedInterval || s.UsesLanes {
			maxDelay = delay
		}
	} else if requested > 0 {
		delay = max(delay, timing.GetRemaining(getBusyInterval(requested), s.proposedAt, now), s.getBudgetDelay(transactionCount, requested))
	}
	if transactionCount >= amortizingCount*s.budget.parameters.ShardCount {
		return min(delay, maxDelay)
	}
	return delay
}

func (s *Schedule) isInPhase() bool { return !s.isShared || s.UsesLanes }

func (s *Schedule) selectPeriod() time.Duration {
	if s.UsesLanes {
		// Between distant sites, a block would otherwise hold several batches of each origin.
		distanceInterval := min(s.periods.notarizationTime.GetSmoothed()*2/3, maxPeriod)
		return s.periods.selectPeriod(max(min(s.GetInterval(), lanePeriod), distanceInterval, getBusyInterval(s.getObeyedInterval())))
	}
	return s.periods.selectPeriod(max(s.GetInterval(), s.getObeyedInterval()))
}

// NoteOrderable takes each batch when a block could first hold it.
func (s *Schedule) NoteOrderable(transactionCount int) {
	s.arrivals.addArrival(transactionCount, s.budget.env.Now())
	s.waitingSince = cmp.Or(s.waitingSince, s.budget.env.Now())
}

// NoteProposal starts the next interval, and returns the period for the block's header.
func (s *Schedule) NoteProposal() (periodMs uint32) {
	if !s.waitingSince.IsZero() {
		s.budget.env.RecordLatency(s.getStages().Pacing, s.budget.env.Now().Sub(s.waitingSince))
	}
	s.proposedAt, s.waitingSince, s.isNotarizing = s.budget.env.Now(), time.Time{}, true
	s.arrivals.applyDecay()
	if !s.isInPhase() {
		return 0
	}
	return uint32(s.selectPeriod().Milliseconds())
}

// NoteNotarized runs whenever this leader has no proposal that awaits its notarization.
func (s *Schedule) NoteNotarized() {
	if s.isNotarizing {
		s.isNotarizing = false
		s.budget.env.RecordLatency(s.getStages().Notarization, s.budget.env.Now().Sub(s.proposedAt))
		s.periods.addNotarizationTime(s.budget.env.Now().Sub(s.proposedAt))
	}
}

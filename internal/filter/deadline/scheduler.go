package deadline

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
)

const (
	// BitsPerSecond is the budget of a cluster's timing channel. The filters of a row have equal parts of it.
	BitsPerSecond = 10
	// Each revealed bit adds this to the logarithms of the model's costs or of the queue's service time,
	// and each granted bit subtracts it.
	costStepPerBit, serviceTimeStepPerBit = 0.006, 0.008
	// The delay is at most maxDelay in row 0, and delayLimitSpread less in the last row. Orderers
	// refuse work from 250 ms, so a longer delay would leave the executors idle.
	maxDelay         = 176 * time.Millisecond
	delayLimitSpread = 32 * time.Millisecond
)

// Scheduler is the Policy that keeps the information in a filter's release times within a budget.
//
// Each bit that a miss reveals lengthens the delays, and each bit that the budget grants shortens them by the same
// factor. The delays therefore settle at the shortest values at which the misses reveal no more than the budget.
type Scheduler struct {
	delayLimit time.Duration
	grid       grid
	model      delayModel
	queue      virtualQueue
	meter      Meter
	budget     budget
}

// NewScheduler returns the policy of a filter in the given row, of rows 0 to lastRow, with the cluster's budget.
func NewScheduler(row, lastRow int, bitsPerSecond float64) *Scheduler {
	return &Scheduler{
		delayLimit: maxDelay - delayLimitSpread*time.Duration(row)/time.Duration(max(lastRow, 1)),
		grid:       grid{offset: time.Duration(lastRow-row) * gridOffsetPerRow},
		model:      delayModel{costs: initialCosts},
		queue:      virtualQueue{serviceTimes: minServiceTimes},
		budget:     newBudget(bitsPerSecond / float64(lastRow+1)),
	}
}

// ScheduleBlock implements Policy.
func (s *Scheduler) ScheduleBlock(block Block) Deadline {
	quantities := s.model.addBlock(block)
	if block.AcceptedAt.Sub(s.budget.lastGrantAt) > minIdleTime {
		s.shortenDelays(quantities, 1, block.AcceptedAt)
	}
	return Deadline{
		Block: block, Delay: min(s.model.predictDelay(quantities), s.delayLimit),
		features: quantities, queuedWork: s.queue.addBlock(block),
	}
}

// PlanDeparture implements Policy.
func (s *Scheduler) PlanDeparture(deadline Deadline, previous Departure, certifiedAt time.Time) Departure {
	departure := Departure{Deadline: deadline}
	if !previous.SendAt.IsZero() {
		departure.queueingTime = s.queue.findQueueingTime(deadline, previous)
	}
	if !deadline.QueueingEndsAt.IsZero() {
		remaining := deadline.QueueingEndsAt.Sub(deadline.AcceptedAt) - deadline.Delay
		departure.queueingTime = min(departure.queueingTime, max(remaining, 0))
	}
	earliest := deadline.AcceptedAt.Add(deadline.Delay + departure.queueingTime)
	departure.DueAt = previous.SendAt
	if earliest.After(previous.SendAt) {
		departure.DueAt = s.grid.roundUp(earliest, choosePeriod(deadline.Delay/roundingDivisor))
	}
	departure.SendAt, departure.MissCount = s.grid.findSendTime(deadline.AcceptedAt, departure.DueAt, certifiedAt)
	if departure.MissCount > 0 {
		departure.queueingTime = departure.SendAt.Sub(deadline.AcceptedAt) - deadline.Delay
	}
	return departure
}

// NoteTick implements Policy.
func (s *Scheduler) NoteTick(dueAt, firedAt time.Time) { s.grid.pauses.noteTick(dueAt, firedAt) }

// NoteDeparture implements Policy.
func (s *Scheduler) NoteDeparture(_ *ledger.Statement, departure Departure) {
	// The model has little influence on a release that has queued for long, and learns little from it.
	modelWeight := 1.0
	if age := departure.DueAt.Sub(departure.AcceptedAt); age > s.delayLimit {
		modelWeight = float64(departure.Delay) / float64(age)
	}
	s.shortenDelays(departure.features, modelWeight, departure.SendAt)
	if revealed := s.meter.MeasureDeparture(departure); revealed > 0 {
		s.lengthenDelays(departure, modelWeight, revealed)
	}
}

func (s *Scheduler) shortenDelays(quantities features, modelWeight float64, now time.Time) {
	granted, requested := s.budget.grantBits(now)
	if !s.model.adjustCosts(quantities, -granted*modelWeight*costStepPerBit) {
		s.budget.saveBits(granted)
	}
	// An outdated service time would limit the throughput, so it falls quickly even without a reserve.
	s.queue.shortenTimes(requested * serviceTimeStepPerBit)
}

func (s *Scheduler) lengthenDelays(departure Departure, modelWeight, revealed float64) {
	surcharge := s.budget.chargeMiss(revealed, departure.SendAt)
	// The grid alone may have taken the release past the limit.
	sendAge, dueAge := departure.SendAt.Sub(departure.AcceptedAt), departure.DueAt.Sub(departure.AcceptedAt)
	if dueAge < s.delayLimit && sendAge <= s.delayLimit+s.delayLimit/gridDivisor {
		surcharge = s.budget.limitSurcharge(surcharge, departure)
		if s.model.adjustCosts(departure.features, (revealed+surcharge)*costStepPerBit) {
			s.budget.saveSurcharge(surcharge)
		}
		return
	}
	s.model.adjustCosts(departure.features, revealed*modelWeight*costStepPerBit)
	// Near the executors' real rate, a large step would cost throughput.
	if !s.queue.isHalfIdle() {
		surcharge = 0
	}
	s.queue.noteMiss(departure, (revealed+surcharge)*serviceTimeStepPerBit)
}

package timingchannel

import (
	"math/bits"
	"time"

	"pinegate.example/cordon/internal/filter"
	"pinegate.example/cordon/internal/filter/deadline"
	"pinegate.example/cordon/internal/ledger"
)

// PolicyName selects a release policy.
type PolicyName string

// The release policies. Budget is the product's, and the others were rejected.
const (
	NextTick    PolicyName = "next_tick"
	SizeClasses PolicyName = "size_classes"
	FixedDelay  PolicyName = "fixed_delay"
	Budget      PolicyName = "budget"
)

// Policies lists every release policy.
var Policies = []PolicyName{NextTick, SizeClasses, FixedDelay, Budget}

// newPolicy returns the policy of a filter in row 0 or 1.
func (name PolicyName) newPolicy(row int) deadline.Policy {
	// The rejected policies send at whole ticks, in row 0 half a period after those of row 1.
	ticks := nextTickPolicy{offset: time.Duration(1-row) * filter.TickPeriod / 2}
	switch name {
	case Budget:
		return deadline.NewScheduler(row, 1, deadline.BitsPerSecond)
	case SizeClasses:
		return &sizeClassPolicy{ticks: ticks}
	case FixedDelay:
		return fixedDelayPolicy{delay: []time.Duration{176 * time.Millisecond, 144 * time.Millisecond}[row]}
	case NextTick:
		return ticks
	default:
		return immediatePolicy{}
	}
}

// immediatePolicy sends a release as soon as it is certified.
type immediatePolicy struct{}

func (immediatePolicy) ScheduleBlock(block deadline.Block) deadline.Deadline {
	return deadline.Deadline{Block: block}
}

func (immediatePolicy) PlanDeparture(due deadline.Deadline, _ deadline.Departure, certifiedAt time.Time) deadline.Departure {
	return deadline.Departure{Deadline: due, DueAt: due.AcceptedAt, SendAt: certifiedAt}
}

func (immediatePolicy) NoteTick(_, _ time.Time) {}

func (immediatePolicy) NoteDeparture(*ledger.Statement, deadline.Departure) {}

// fixedDelayPolicy gives every release the product's largest delay. A later one leaves at the next multiple of that delay.
type fixedDelayPolicy struct {
	immediatePolicy
	delay time.Duration
}

func (p fixedDelayPolicy) PlanDeparture(due deadline.Deadline, previous deadline.Departure, certifiedAt time.Time) deadline.Departure {
	departure := deadline.Departure{Deadline: due, DueAt: due.AcceptedAt.Add(p.delay).Truncate(filter.TickPeriod)}
	if previous.SendAt.After(departure.DueAt) {
		departure.DueAt = previous.SendAt
	}
	for departure.SendAt = departure.DueAt; departure.SendAt.Before(certifiedAt); departure.MissCount++ {
		departure.SendAt = departure.SendAt.Add(p.delay)
	}
	return departure
}

// nextTickPolicy sends a release at the first tick after its certification.
type nextTickPolicy struct {
	immediatePolicy
	offset time.Duration
}

func (p nextTickPolicy) findTick(earliest time.Time) time.Time {
	return deadline.RoundUp(earliest.Add(-p.offset), filter.TickPeriod).Add(p.offset)
}

func (p nextTickPolicy) PlanDeparture(due deadline.Deadline, previous deadline.Departure, certifiedAt time.Time) deadline.Departure {
	dueAt := due.AcceptedAt.Add(due.Delay)
	lateness := max(certifiedAt.Sub(dueAt), previous.SendAt.Sub(dueAt), 0)
	sendAt := p.findTick(dueAt.Add(lateness))
	return deadline.Departure{Deadline: due, DueAt: dueAt, SendAt: sendAt, MissCount: int(sendAt.Sub(dueAt) / filter.TickPeriod)}
}

const (
	missInterval = 2 * time.Second
	delayStep    = 2 * time.Millisecond
	maxDelay     = 48 * time.Millisecond
	// Blocks are in one size class if their transaction counts have equally many octal digits.
	sizeClassBits, sizeClassCount = 3, 6
)

// sizeClassPolicy keeps one delay for each class of blocks. A miss adds delayStep to it, and each
// missInterval takes delayStep off the classes in use. A late release leaves at the next tick.
type sizeClassPolicy struct {
	immediatePolicy
	ticks       nextTickPolicy
	lastBlockAt time.Time
	// classes has the size classes of blocks without a cross section, and then of those with one.
	classes [2][sizeClassCount]blockClass
}

type blockClass struct {
	delay      time.Duration
	lastMissAt time.Time
}

func (p *sizeClassPolicy) findClass(block deadline.Block) *blockClass {
	sizeClass := min((bits.Len(uint(block.TransactionCount|1))-1)/sizeClassBits, sizeClassCount-1)
	if block.HasCrossSection {
		return &p.classes[1][sizeClass]
	}
	return &p.classes[0][sizeClass]
}

func (p *sizeClassPolicy) ScheduleBlock(block deadline.Block) deadline.Deadline {
	class, elapsed := p.findClass(block), min(max(block.AcceptedAt.Sub(p.lastBlockAt), 0), time.Hour)
	p.lastBlockAt = block.AcceptedAt
	class.delay = max(class.delay-elapsed/(missInterval/delayStep), 0)
	return deadline.Deadline{Block: block, Delay: class.delay}
}

func (p *sizeClassPolicy) PlanDeparture(due deadline.Deadline, previous deadline.Departure, certifiedAt time.Time) deadline.Departure {
	return p.ticks.PlanDeparture(due, previous, certifiedAt)
}

// NoteDeparture counts the late releases of one tick as one miss, and ignores one that no allowed delay would have covered.
func (p *sizeClassPolicy) NoteDeparture(_ *ledger.Statement, departure deadline.Departure) {
	class, age := p.findClass(departure.Block), departure.SendAt.Sub(departure.AcceptedAt)
	if departure.MissCount > 0 && age < maxDelay+filter.TickPeriod && !departure.SendAt.Equal(class.lastMissAt) {
		class.delay, class.lastMissAt = min(class.delay+delayStep, maxDelay), departure.SendAt
	}
}

// observedPolicy gives the receiver the exact time from each deadline to its release. A real
// receiver would have to compute the deadlines from noisy arrival times.
type observedPolicy struct {
	deadline.Policy
	machine *machine
}

func (p observedPolicy) NoteDeparture(statement *ledger.Statement, departure deadline.Departure) {
	m := p.machine
	sample := Sample{
		Symbol: m.getDelaySymbol(statement.Collection, statement.Sequence, m.id), TimeNs: departure.SendAt.UnixNano(),
		Latency: departure.SendAt.Sub(departure.DueAt),
	}
	if m.TimesBlocks {
		sample = Sample{TimeNs: departure.SendAt.Add(-departure.Delay).UnixNano(), Height: statement.Height}
	}
	m.platform.Record(sample)
	p.Policy.NoteDeparture(statement, departure)
}

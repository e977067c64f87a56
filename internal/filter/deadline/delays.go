package deadline

import (
	"math"
	"time"
)

const (
	// initialLevel is 4 ms, the delay of fast machines without a network. Each row further out has levelsPerRow more.
	initialLevel, levelsPerRow = levelsPerOctave, 7

	// With a budget of 5 bit/s, latencyPrice.ratioBits is emptyPrice, plus fillPrice times the bucket's fill ratio, plus surplusPrice
	// times its 20th power. The misses then cost about half of that, so the balance settles where they cost the budget.
	// The last term makes a lightly loaded filter spend what its full bucket would lose.
	emptyPrice, fillPrice, surplusPrice = 0.5, 9, 60
	// From minPredictedFill, the price uses the fill ratio that twice the spending of the last spendingPeriod would give after predictionTime.
	minPredictedFill, spendingPeriod, predictionTime = 0.5, 15 * time.Second, 2 * time.Minute
	// latencyPrice.excessBits is excessPriceRatio times that. It is
	// at least minExcessPrice, so that no delay covers long stalls whose misses are affordable.
	excessPriceRatio, minExcessPrice = 0.3, 1.2
	// A delay rises once a higher level would have saved emptyRaiseRegret bits, plus fillRaiseRegret times the fill ratio.
	emptyRaiseRegret, fillRaiseRegret = 55, 25
	// Above maxOvershootFill, the bucket can pay for following a growing latency closely.
	maxOvershootFill = 0.6
	// A long delay leaves the executors idle once a window is full. Above ceilingFill the filter therefore polls instead,
	// from ceilingLevel (256 ms). That rises by ceilingLevelsPerFill below.
	ceilingFill, ceilingLevel, ceilingLevelsPerFill = 0.7, 7 * levelsPerOctave, 20 * levelsPerOctave
	// The shards of a lagging company wait for each other's checkpoints, so the ceiling of such a collection is laggingLevels lower.
	laggingLevels = 4 * levelsPerOctave
	// Nothing speaks for the initial delays, so they rise at initialRaiseRegret.
	initialRaiseRegret = 40
	// One collection has few misses, so its own delay rises at this part of that.
	ownRaiseRatio = 0.55
	// Below minAmpleBalance, changes are few and large, and only long delays fall. The reviews then leave bits for the polls.
	minAmpleBalance = 6 * maxAnswerBits
)

// delayTable holds the public delays of one filter. A collection uses the longer of its own and the shared one.
//
// The shared delay covers the stalls of the machines, so that a collection with few blocks need not pay to learn about them.
type delayTable struct {
	estimator estimator
	isLastRow bool
	// isInitial is true until a delay has changed.
	isInitial bool
	// ceiling limits every delay.
	shared, ceiling level
	// own is by collection, and is 0 unless it exceeds shared. A review asks about it only if isReviewed.
	own        []level
	isReviewed []bool
	// isLagging is by collection, and follows Backlog.HoldsWindow.
	isLagging []bool

	isSharedChanged, isOwnChanged, isOwnAdded predictor
	// recentBits is the spending through recentAt, which decays with spendingPeriod. spentBits was the total then.
	recentBits, spentBits float64
	recentAt              time.Time
}

func newDelayTable(innerRowCount int, groups []groupSet) delayTable {
	return delayTable{
		estimator: newEstimator(groups), isLastRow: innerRowCount == 0, isInitial: true, ceiling: ceilingLevel, shared: level(initialLevel + levelsPerRow*innerRowCount),
		own: make([]level, len(groups)), isReviewed: make([]bool, len(groups)), isLagging: make([]bool, len(groups)),
		isSharedChanged: expectAnswer(false), isOwnChanged: expectAnswer(false), isOwnAdded: expectAnswer(false),
	}
}

func (t *delayTable) getDelay(collectionIndex int) time.Duration {
	ceiling := t.ceiling
	if t.isLagging[collectionIndex] {
		ceiling -= laggingLevels
	}
	return levelDelays[min(max(t.shared, t.own[collectionIndex]), ceiling)]
}

// noteBacklog selects a collection with releases for the next review, if it is late or has its own delay.
func (t *delayTable) noteBacklog(collectionIndex int, isLate bool) {
	t.isReviewed[collectionIndex] = t.isReviewed[collectionIndex] || isLate || t.own[collectionIndex] > 0
}

// predictFill returns the bucket's fill ratio, or a higher one while the filter spends under half of its budget.
func (t *delayTable) predictFill(bits *bucket, now time.Time) float64 {
	if t.recentAt.IsZero() {
		t.recentBits, t.recentAt = bits.bitsPerSecond*spendingPeriod.Seconds(), now
	}
	t.recentBits = t.recentBits*math.Exp(-now.Sub(t.recentAt).Abs().Seconds()/spendingPeriod.Seconds()) + bits.spentBits - t.spentBits
	t.recentAt, t.spentBits = now, bits.spentBits
	fill, savedBitsPerSecond := bits.balance/bits.capacity, bits.bitsPerSecond-2*t.recentBits/spendingPeriod.Seconds()
	if fill < minPredictedFill {
		return fill
	}
	return min(fill+max(savedBitsPerSecond, 0)*predictionTime.Seconds()/bits.capacity, 1)
}

func computeLatencyPrice(bits *bucket, fill float64) latencyPrice {
	scale := bits.bitsPerSecond / 5
	ratioBits := emptyPrice + fillPrice*fill + surplusPrice*math.Pow(fill, 20)
	return latencyPrice{scale * ratioBits, scale * max(excessPriceRatio*ratioBits, minExcessPrice)}
}

func (t *delayTable) getChangeRule(bits *bucket, current level) changeRule {
	raiseRegret := emptyRaiseRegret + fillRaiseRegret*bits.balance/bits.capacity
	if t.isInitial {
		raiseRegret = initialRaiseRegret
	}
	isAmple := bits.balance >= minAmpleBalance
	return changeRule{
		raiseRegret: float32(raiseRegret), canLower: current > 0 && (isAmple || levelDelays[current] > minLongDelay), lowersInSteps: t.isLastRow && isAmple,
		overshoots: bits.balance < maxOvershootFill*bits.capacity, needsMargin: !isAmple,
	}
}

// revealLevel returns secret, unless the bucket runs out. A change costs up to 13 bits more than the answer to isChanged.
func revealLevel(bits *bucket, isChanged *predictor, current, secret level) level {
	if bits.balance < minReviewBalance || !bits.reveal(isChanged, secret != current) {
		return current
	}
	sign := level(1)
	if bits.reveal(nil, secret < current) {
		sign = -1
	}
	distance, low, high := sign*(secret-current), level(1), level(9)
	for high <= maxLevel && bits.reveal(nil, distance >= high) {
		low, high = high, 2*high-1
	}
	for high-low > 1 {
		if middle := (low + high) / 2; bits.reveal(nil, distance >= middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return current + sign*low
}

// reviewLevels ends the estimator's period, and pays to make its choices public.
func (t *delayTable) reviewLevels(bits *bucket, periodBits float64, now time.Time) {
	e := &t.estimator
	t.ceiling = ceilingLevel + level(ceilingLevelsPerFill*max(ceilingFill-bits.balance/bits.capacity, 0))
	e.endPeriod(t.shared, t.own, periodBits, computeLatencyPrice(bits, t.predictFill(bits, now)), now)
	if next := revealLevel(bits, &t.isSharedChanged, t.shared, e.chooseSharedLevel(t.shared, t.getChangeRule(bits, t.shared))); next != t.shared {
		t.setSharedLevel(next)
	}
	for index, own := range t.own {
		if !t.isReviewed[index] {
			continue
		}
		c, current, question := &e.collections[index], max(own, t.shared), &t.isOwnChanged
		if t.isReviewed[index] = false; own == 0 {
			question = &t.isOwnAdded
		}
		rule := t.getChangeRule(bits, own)
		rule.raiseRegret *= ownRaiseRatio
		if next := revealLevel(bits, question, current, max(c.chooseLevel(current, rule), t.shared)); next != current {
			c.noteChange(next - current)
			t.isInitial = false
			if t.own[index] = next; next == t.shared {
				t.own[index] = 0
			}
		}
	}
}

func (t *delayTable) forgetLevels() {
	clear(t.own)
	t.setSharedLevel(0)
}

func (t *delayTable) setSharedLevel(next level) {
	for index := range t.estimator.groups {
		t.estimator.groups[index].noteChange(next - t.shared)
	}
	// What the collections have shown during an overload says nothing about them.
	isOverload := levelDelays[t.shared] > minLongDelay
	for index, own := range t.own {
		if regrets := t.estimator.collections[index].regrets[:]; isOverload {
			t.own[index] = 0
			clear(regrets)
		} else if own <= next {
			t.own[index] = 0
			clear(regrets[:next+1])
		}
	}
	t.shared, t.isInitial = next, false
}

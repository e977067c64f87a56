package deadline

import (
	"time"
)

const (
	// initialLevel is 4 ms, the delay of fast machines without a network. Each row further out has levelsPerRow more.
	initialLevel, levelsPerRow = levelsPerOctave, 7

	// From ceilingFill, the filter polls rather than using a shared delay above ceilingLevel (256 ms), which a stall's backlog would
	// otherwise cause. The ceiling is ceilingLevelsPerRow higher in each row further out, and rises by ceilingLevelsPerFill below.
	ceilingFill, ceilingLevel, ceilingLevelsPerRow, ceilingLevelsPerFill = 0.5, 7 * levelsPerOctave, 2, 20 * levelsPerOctave
	// The shards of a lagging company wait for each other's checkpoints, so their delays would justify each other.
	// The ceiling of a collection that holds its window therefore falls further with the fill, by up to laggingLevels. It does not rise below
	// ceilingFill: shards with equal delays stop missing, while the faster of unequal ones pays for polls. Below minLaggingFill there is none,
	// since the executors themselves are then too slow for it.
	laggingLevels, minLaggingFill = 4 * levelsPerOctave, 0.1
	// An own delay falls only while the debt is at most this part of the balance, so that the debtor can pay for the misses that may follow.
	maxLoweringDebtRatio = 0.75
	// Below minAmpleBalance, a long delay falls in one step, which leaves bits for the polls.
	minAmpleBalance = 6 * maxAnswerBits
)

// delayTable holds the public delays of one filter. A collection uses the longer of its own and the shared one.
//
// The shared delay covers the stalls of the machines, so that a collection with few blocks need not pay to learn about them.
type delayTable struct {
	estimator     estimator
	innerRowCount int
	// fill is the bucket's fill ratio at the last review.
	fill   float64
	shared level
	// own is by collection, and is 0 unless it exceeds shared. A review asks about it only if isReviewed.
	own        []level
	isReviewed []bool
	// isLagging is by collection, and follows Backlog.HoldsWindow.
	isLagging []bool

	isSharedChanged, isOwnChanged, isOwnAdded predictor
}

func newDelayTable(innerRowCount int, groups []groupSet) delayTable {
	return delayTable{
		estimator: newEstimator(groups), innerRowCount: innerRowCount, fill: 1, shared: level(initialLevel + levelsPerRow*innerRowCount),
		own: make([]level, len(groups)), isReviewed: make([]bool, len(groups)), isLagging: make([]bool, len(groups)),
		isSharedChanged: expectAnswer(false), isOwnChanged: expectAnswer(false), isOwnAdded: expectAnswer(false),
	}
}

func (t *delayTable) getDelay(collectionIndex int) time.Duration {
	ceiling, shortage := level(ceilingLevel+ceilingLevelsPerRow*t.innerRowCount), level(ceilingLevelsPerFill*(ceilingFill-t.fill))
	current := max(min(t.shared, ceiling+max(shortage, 0)), t.own[collectionIndex])
	if t.isLagging[collectionIndex] && t.fill >= minLaggingFill {
		current = min(current, ceiling+min(max(shortage, -laggingLevels), 0))
	}
	return levelDelays[current]
}

// noteBacklog selects a collection with releases for the next review, if it is late or has its own delay.
func (t *delayTable) noteBacklog(collectionIndex int, isLate bool) {
	t.isReviewed[collectionIndex] = t.isReviewed[collectionIndex] || isLate || t.own[collectionIndex] > 0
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
func (t *delayTable) reviewLevels(bits *bucket, debts *debtTable, now time.Time) {
	e, fill := &t.estimator, bits.balance/bits.capacity
	t.fill = fill
	e.endPeriod(t.shared, t.own, newCostModel(bits, 0), func(index int) costModel { return newCostModel(bits, debts.getDebt(index)) }, now)
	lowersInSteps := t.innerRowCount == 0 && bits.balance >= minAmpleBalance
	startBalance := bits.balance
	if next := revealLevel(bits, &t.isSharedChanged, t.shared, e.chooseSharedLevel(t.shared, fill, lowersInSteps)); next != t.shared {
		t.setSharedLevel(next)
		debts.noteSpending(bits, startBalance)
	}
	for index := range t.own {
		if t.isReviewed[index] {
			t.reviewOwnLevel(index, bits, debts, lowersInSteps)
		}
		t.isReviewed[index], e.collections[index].pendingAge = false, 0
	}
}

func (t *delayTable) reviewOwnLevel(collectionIndex int, bits *bucket, debts *debtTable, lowersInSteps bool) {
	debt, startBalance := debts.getDebt(collectionIndex), bits.balance
	if debt > startBalance {
		return
	}
	current, question := max(t.own[collectionIndex], t.shared), &t.isOwnChanged
	if t.own[collectionIndex] == 0 {
		question = &t.isOwnAdded
	}
	chosen := max(t.estimator.collections[collectionIndex].chooseLevel(current, t.fill, lowersInSteps), t.shared)
	if debt > maxLoweringDebtRatio*startBalance {
		chosen = max(chosen, current)
	}
	if next := revealLevel(bits, question, current, chosen); next != current {
		t.setOwnLevel(collectionIndex, next)
		debts.noteSpending(bits, startBalance, collectionIndex)
	}
}

// raiseOwnLevel takes a public level.
func (t *delayTable) raiseOwnLevel(collectionIndex int, next level) {
	if next > max(t.own[collectionIndex], t.shared) {
		t.setOwnLevel(collectionIndex, next)
	}
}

func (t *delayTable) setOwnLevel(collectionIndex int, next level) {
	t.estimator.collections[collectionIndex].noteChange(max(t.own[collectionIndex], t.shared), next)
	if t.own[collectionIndex] = next; next == t.shared {
		t.own[collectionIndex] = 0
	}
}

func (t *delayTable) forgetLevels() {
	clear(t.own)
	t.setSharedLevel(0)
}

func (t *delayTable) setSharedLevel(next level) {
	for index := range t.estimator.groups {
		t.estimator.groups[index].noteChange(t.shared, next)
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
	t.shared = next
}

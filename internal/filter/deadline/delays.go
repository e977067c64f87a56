package deadline

import (
	"time"
)

const (
	// initialLevel is 4 ms, the delay of fast machines without a network. Each row further out has levelsPerRow more.
	initialLevel, levelsPerRow = levelsPerOctave, 7

	// The shards of a lagging company wait for each other's checkpoints, so their delays would justify each other. The delay of a
	// collection that holds its window is therefore at most ceilingLevel (16 ms) from ceilingFill, and ceilingLevelsPerFill more below.
	ceilingFill, ceilingLevel, ceilingLevelsPerFill = 0.7, 3 * levelsPerOctave, 20 * levelsPerOctave
	// Below minAmpleBalance, a long delay falls in one step, which leaves bits for the polls.
	minAmpleBalance = 6 * maxAnswerBits
)

// delayTable holds the public delays of one filter. A collection uses the longer of its own and the shared one.
//
// The shared delay covers the stalls of the machines, so that a collection with few blocks need not pay to learn about them.
type delayTable struct {
	estimator estimator
	isLastRow bool
	// ceiling limits the delay of a lagging collection.
	shared, ceiling level
	// own is by collection, and is 0 unless it exceeds shared. A review asks about it only if isReviewed.
	own        []level
	isReviewed []bool
	// isLagging is by collection, and follows Backlog.HoldsWindow.
	isLagging []bool

	isSharedChanged, isOwnChanged, isOwnAdded predictor
}

func newDelayTable(innerRowCount int, groups []groupSet) delayTable {
	return delayTable{
		estimator: newEstimator(groups), isLastRow: innerRowCount == 0, ceiling: ceilingLevel, shared: level(initialLevel + levelsPerRow*innerRowCount),
		own: make([]level, len(groups)), isReviewed: make([]bool, len(groups)), isLagging: make([]bool, len(groups)),
		isSharedChanged: expectAnswer(false), isOwnChanged: expectAnswer(false), isOwnAdded: expectAnswer(false),
	}
}

func (t *delayTable) getDelay(collectionIndex int) time.Duration {
	current := max(t.shared, t.own[collectionIndex])
	if t.isLagging[collectionIndex] {
		current = min(current, t.ceiling)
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
	t.ceiling = ceilingLevel + level(ceilingLevelsPerFill*max(ceilingFill-fill, 0))
	e.endPeriod(t.shared, t.own, newCostModel(bits, 0), func(index int) costModel { return newCostModel(bits, debts.getDebt(index)) }, now)
	lowersInSteps := t.isLastRow && bits.balance >= minAmpleBalance
	startBalance := bits.balance
	if next := revealLevel(bits, &t.isSharedChanged, t.shared, e.chooseSharedLevel(t.shared, fill, lowersInSteps)); next != t.shared {
		t.setSharedLevel(next)
		debts.noteSpending(bits, startBalance)
	}
	for index, own := range t.own {
		c, current, question := &e.collections[index], max(own, t.shared), &t.isOwnChanged
		if t.isReviewed[index] && bits.balance >= debts.getDebt(index)/2 {
			if own == 0 {
				question = &t.isOwnAdded
			}
			startBalance := bits.balance
			if next := revealLevel(bits, question, current, max(c.chooseLevel(current, fill, lowersInSteps), t.shared)); next != current {
				c.noteChange(current, next)
				debts.noteSpending(bits, startBalance, index)
				if t.own[index] = next; next == t.shared {
					t.own[index] = 0
				}
			}
		}
		t.isReviewed[index], c.pendingAge = false, 0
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

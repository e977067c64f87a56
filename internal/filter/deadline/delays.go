package deadline

import (
	"math"
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// initialDelay is that of fast machines without a network.
	initialDelay = 4 * time.Millisecond
	// With a full bucket, each earned bit subtracts maxDescentPerBit from the logarithm of every delay. That is 2.5 times
	// what a typical spent bit adds, so the filter spends its surplus, and the balance settles at about 60%.
	maxDescentPerBit = 0.0125
	// descentPeriod is the shortest time between two such steps.
	descentPeriod = 50 * time.Millisecond

	// The delays of the last row smooth the certification times of the other rows, whose reviews can thus be shorter.
	lastRowReviewPeriod, outerRowReviewPeriod = time.Second, 500 * time.Millisecond
	// With an empty bucket, a period is this many times longer. A faulty neighbor
	// could otherwise keep it empty by alternating between early and late copies.
	shortageReviewFactor = 2

	// A release is far too late at farFactor times the shared delay, plus farMargin. It then raises that delay only if,
	// while it waited, the other collections missed over one deadline for every metPerMissedDeadline that they met.
	farFactor, farMargin = 1.5, 8 * time.Millisecond
	metPerMissedDeadline = 8

	// An outlier is a release of one collection that takes over outlierFactor times its delay, as a rare scan does. Reviews would
	// undo each increase before the next one. From minOutlierCount of them, each within outlierLifetime of the last,
	// that collection's delay covers them while the bucket is under maxSavingFillRatio full.
	outlierFactor, minOutlierCount = 4, 3
	outlierLifetime                = 5 * time.Minute
	maxSavingFillRatio             = 0.5
)

// delayTable holds the delays of one filter. A collection uses the longer of its own and the shared one.
//
// Stalls of the machines raise the shared delay, so that a collection with few blocks need not pay to learn about them.
// A collection that is much slower than the others raises only its own.
type delayTable struct {
	shared delay
	// own is by collection.
	own                         []delay
	isLastRow                   bool
	canLowerShared, canLowerOwn predictor
	descendedAt                 time.Time
	// outliers is by collection, and applies while isSaving.
	outliers []outlierHistory
	isSaving bool
	// lastRaisingIndex is the collection that last raised the shared delay by itself, or -1.
	lastRaisingIndex int
}

type outlierHistory struct {
	count   int
	lastAge time.Duration
	lastAt  time.Time
}

// deadlineCounts counts the answers at deadlines.
type deadlineCounts struct{ metCount, missedCount int }

// lateRelease is the first release that a poll has sent.
type lateRelease struct {
	collectionIndex      int
	acceptedAt, polledAt time.Time
	// bitCount is the price of the answers about its collection since the last progress.
	bitCount float64
	// otherDeadlines are those of the other collections since its collection became late.
	otherDeadlines deadlineCounts
}

func newDelayTable(innerRowCount, collectionCount int) delayTable {
	t := delayTable{own: make([]delay, collectionCount), outliers: make([]outlierHistory, collectionCount), isLastRow: innerRowCount == 0, lastRaisingIndex: -1}
	t.shared.value = initialDelay + time.Duration(innerRowCount)*Resolution
	return t
}

func (t *delayTable) getDelay(collectionIndex int) time.Duration {
	value := max(t.shared.value, t.own[collectionIndex].value)
	if outliers := &t.outliers[collectionIndex]; t.isSaving && outliers.count >= minOutlierCount {
		return max(value, outliers.lastAge)
	}
	return value
}

// lowerForEarnedBits lowers all delays, the faster the fuller the bucket is.
func (t *delayTable) lowerForEarnedBits(now time.Time, bits *bucket) {
	elapsed := now.Sub(t.descendedAt)
	if elapsed < descentPeriod {
		return
	}
	logFactor := -maxDescentPerBit * bits.getSurplus() * bits.bitsPerSecond * elapsed.Seconds()
	t.shared.value, t.descendedAt = t.shared.computeScaled(logFactor), now
	t.isSaving = bits.balance < maxSavingFillRatio*bits.capacity
	for index := range t.own {
		if outliers := &t.outliers[index]; outliers.count > 0 && now.Sub(outliers.lastAt).Abs() > outlierLifetime {
			*outliers = outlierHistory{}
		}
		if own := &t.own[index]; own.value > minDelay {
			own.value = own.computeScaled(logFactor)
		}
	}
}

// forgetTimes keeps only the values of the delays.
func (t *delayTable) forgetTimes(now time.Time) {
	t.shared, t.descendedAt = delay{value: t.shared.value}, now
	for index, each := range t.own {
		t.own[index] = delay{value: each.value}
	}
}

// notePunctualRelease takes the secret time from a block's acceptance to its certification, and runs the reviews that are due.
func (t *delayTable) notePunctualRelease(collectionIndex int, age time.Duration, now time.Time, bits *bucket) {
	period := outerRowReviewPeriod
	if t.isLastRow {
		period = lastRowReviewPeriod
	}
	if own := &t.own[collectionIndex]; own.value > t.shared.value {
		own.notePunctualRelease(age, now, period, bits.getShortage())
		own.lowerIfTooLong(now, t.isLastRow, bits, &t.canLowerOwn)
		age = 0 // This collection does not rely on the shared delay.
	}
	t.shared.notePunctualRelease(age, now, period, bits.getShortage())
	wasLong, previousValue := t.shared.isLong(), t.shared.value
	if t.shared.lowerIfTooLong(now, t.isLastRow, bits, &t.canLowerShared); wasLong && t.shared.value < previousValue {
		t.scaleLongOwnDelays(math.Log(float64(t.shared.value) / float64(previousValue)))
	}
}

// scaleLongOwnDelays applies the end of an overload to the collections that have too few blocks for their own reviews.
func (t *delayTable) scaleLongOwnDelays(logFactor float64) {
	for index := range t.own {
		if own := &t.own[index]; own.isLong() {
			own.value = own.computeScaled(logFactor)
		}
	}
}

// noteLateRelease raises the shared delay, the collection's own, or both. An outage raises neither.
func (t *delayTable) noteLateRelease(late lateRelease, shortage float64) {
	age, own := late.polledAt.Sub(late.acceptedAt), &t.own[late.collectionIndex]
	if age > max(minOutageAge, 2*t.getDelay(late.collectionIndex)) {
		return
	}
	isWidespread := late.otherDeadlines.missedCount*metPerMissedDeadline > late.otherDeadlines.metCount
	isFarTooLate := float64(age-farMargin) > farFactor*float64(t.shared.value)
	if outliers := &t.outliers[late.collectionIndex]; !isWidespread && late.acceptedAt.After(outliers.lastAt) &&
		age > outlierFactor*max(own.value, t.shared.value)+farMargin && age <= timing.MaxUsualReleaseDelay {
		*outliers = outlierHistory{outliers.count + 1, max(age, outliers.lastAge*3/4), late.polledAt}
	}
	// A collection that slows down gradually is never far too late, so none raises the shared delay twice in a row by itself.
	if isWidespread || own.value <= t.shared.value && !isFarTooLate && late.collectionIndex != t.lastRaisingIndex {
		if !isWidespread {
			t.lastRaisingIndex = late.collectionIndex
		}
		t.shared.noteLateRelease(late.acceptedAt, late.polledAt, late.bitCount, shortage)
		if own.value <= t.shared.value {
			return
		}
	}
	own.value = max(own.value, t.shared.value)
	own.noteLateRelease(late.acceptedAt, late.polledAt, late.bitCount, shortage)
}

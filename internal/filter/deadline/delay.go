package deadline

import (
	"math"
	"time"
)

// These constants affect only the latency, and never the limit. journal/release-limit.md has their measurements.
const (
	minDelay = Resolution
	// maxDelay exceeds the latency of an overload, whose polls would otherwise empty the bucket.
	maxDelay = 10 * time.Second
	// A release that takes over minOutageAge, and over twice its delay, indicates an outage, which no delay should cover.
	minOutageAge = 4 * time.Second
	// From minOverloadDelay, reviews wait neither for deadlines nor for a shortage of bits to end.
	minOverloadDelay = 1500 * time.Millisecond

	// Each bit that a late release costs adds stepPerBit to the logarithm of a delay, and stepPerGap
	// times the gap: the logarithm of the release's age over the delay, up to maxGap.
	stepPerBit, stepPerGap, maxGap = 0.0025, 0.012, 1.4
	// With an empty bucket, the step is this many times larger.
	shortageStepFactor = 30
	// A late release counts as at least minMissBits, because misses become cheap once all releases are late.
	minMissBits = 6
	// A round consists of the blocks that were in flight at one increase. One stall makes all of them late,
	// so they count as at most maxRoundBits together. If the next round is far too late as well, the load has changed.
	maxRoundBits, maxSustainedRoundBits = 32, 256

	// A review lowers a delay only to reviewMargin times the slowest certification of the last two periods, or to
	// onePeriodMargin times that of the last one. Smaller margins would mistake a quiet moment for a lower load.
	reviewMargin, onePeriodMargin = 1.7, 5
	// recoveryMargin replaces reviewMargin for recoveryDuration after a review has lowered the delay.
	recoveryMargin, recoveryDuration = 1.05, 3 * time.Second
	// A long delay is usually left over from an overload. Its reviews have a short period, and these margins in the last row and in the others.
	minLongDelay, longDelayReviewPeriod = 400 * time.Millisecond, 400 * time.Millisecond
	longDelayMargin, outerRowMargin     = 2.5, 1.1
	// The first step is small, because executors may be idle only on account of the delay. Each success multiplies the step.
	firstReviewStep, reviewStepGrowth = 0.2, 3
	minReviewInterval                 = 125 * time.Millisecond
	// Above maxRetryShortage, the bucket cannot pay for the misses of a second review that lowers a short delay too far.
	maxRetryShortage = 0.5
)

// delay is the time from the acceptance of a block to its deadline. Late releases raise it, and earned bits and reviews lower it.
type delay struct {
	value time.Duration

	roundStartedAt     time.Time
	remainingRoundBits float64

	// reviewAt is zero until a punctual release starts a review period.
	reviewAt, recoveringUntil time.Time
	// reviewStep is what the next review would subtract from the logarithm of value.
	reviewStep float64
	// wasLoweredTooFar is set if a release was late within recoveryDuration after the last successful review.
	wasLoweredTooFar bool
	// slowestAge is the longest time to a certification in this period. All three ages are secret.
	// firstStepAge was slowestAge at the first step of this review.
	slowestAge, previousSlowestAge, firstStepAge time.Duration
}

func (d *delay) computeScaled(logFactor float64) time.Duration {
	return time.Duration(min(max(float64(d.value)*math.Exp(logFactor), float64(minDelay)), float64(maxDelay)))
}

// noteLateRelease raises the delay toward the age of a release that a poll at polledAt found certified, after answers
// that cost bitCount. Only a shortage of bits, from 0 to 1, takes it beyond that age.
func (d *delay) noteLateRelease(acceptedAt, polledAt time.Time, bitCount, shortage float64) {
	age := polledAt.Sub(acceptedAt)
	if sinceRound := acceptedAt.Sub(d.roundStartedAt); sinceRound > 0 {
		isSustained := d.remainingRoundBits == 0 && sinceRound < age && age > 2*d.value
		if d.roundStartedAt, d.remainingRoundBits = polledAt, maxRoundBits; isSustained {
			d.remainingRoundBits = maxSustainedRoundBits
		}
	}
	bitCount = min(max(bitCount, minMissBits), d.remainingRoundBits)
	d.remainingRoundBits -= bitCount
	gap := math.Log(float64(max(age, d.value)) / float64(d.value))
	step := (stepPerBit + stepPerGap*min(gap, maxGap)) * (1 + shortageStepFactor*shortage)
	d.value = d.computeScaled(min(step*bitCount, gap+shortage/4))
	d.cancelReview(polledAt, age)
}

// cancelReview ends the review period and the recovery, because a release of the given age is late.
func (d *delay) cancelReview(now time.Time, age time.Duration) {
	d.wasLoweredTooFar = d.wasLoweredTooFar || now.Before(d.recoveringUntil)
	d.reviewAt, d.recoveringUntil, d.slowestAge = time.Time{}, time.Time{}, age
}

// double raises the delay without knowing by how much a release is late.
func (d *delay) double(now time.Time) {
	d.cancelReview(now, d.value)
	d.value = d.computeScaled(math.Ln2)
}

// notePunctualRelease takes the secret time from a block's acceptance to its certification.
// It starts a review period, normally of the given length, unless one is running.
func (d *delay) notePunctualRelease(age time.Duration, now time.Time, period time.Duration, shortage float64) {
	if d.reviewAt.IsZero() {
		if d.isLong() {
			period = longDelayReviewPeriod
		}
		if d.value < minOverloadDelay {
			period = time.Duration(float64(period) * (1 + shortageReviewFactor*shortage))
		}
		d.reviewAt, d.reviewStep = now.Add(period), firstReviewStep
		d.previousSlowestAge, d.slowestAge = d.slowestAge, 0
	}
	d.slowestAge = max(d.slowestAge, age)
}

// lowerIfTooLong runs the review that is due at now, if there is one. It must follow notePunctualRelease.
func (d *delay) lowerIfTooLong(now time.Time, isLastRow bool, bits *bucket, canLower *predictor) {
	if now.Before(d.reviewAt) || d.value == minDelay {
		return
	}
	if d.wasLoweredTooFar && !d.isLong() && bits.getShortage() > maxRetryShortage {
		d.reviewAt = time.Time{}
		return
	}
	isFirstStep, lowered := d.reviewStep == firstReviewStep, d.computeScaled(-d.reviewStep)
	// Executors that are idle only on account of a long delay get a burst of blocks after each step, and slow down.
	mayHideQueue := isLastRow && d.isLong()
	hasSlowedDown := mayHideQueue && !isFirstStep && d.slowestAge > d.firstStepAge*3/2+farMargin
	if isFirstStep {
		d.firstStepAge = d.slowestAge
	}
	switch {
	case bits.reveal(canLower, !hasSlowedDown && lowered >= d.computeSufficientDelay(now, isLastRow)):
		d.wasLoweredTooFar = false
		d.value, d.reviewStep, d.recoveringUntil = lowered, reviewStepGrowth*d.reviewStep, now.Add(recoveryDuration)
		if d.reviewAt, d.previousSlowestAge = now.Add(minReviewInterval), 0; mayHideQueue && isFirstStep {
			d.reviewAt = now.Add(longDelayReviewPeriod)
		}
	case isFirstStep:
		d.reviewAt = time.Time{}
	default:
		d.reviewAt, d.reviewStep = now.Add(minReviewInterval), max(d.reviewStep/reviewStepGrowth, firstReviewStep)
	}
}

func (d *delay) isLong() bool { return d.value > minLongDelay }

// computeSufficientDelay returns a secret: the shortest delay that the recent certifications justify.
func (d *delay) computeSufficientDelay(now time.Time, isLastRow bool) time.Duration {
	margin, lastPeriodMargin, isRecovering := reviewMargin, float64(onePeriodMargin), now.Before(d.recoveringUntil)
	if isRecovering {
		margin = recoveryMargin
	}
	switch {
	case !isLastRow && (isRecovering || d.isLong()):
		lastPeriodMargin = outerRowMargin
	case d.isLong():
		lastPeriodMargin = longDelayMargin
	}
	return time.Duration(min(margin*float64(max(d.slowestAge, d.previousSlowestAge)), lastPeriodMargin*float64(d.slowestAge)))
}

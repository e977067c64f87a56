package deadline

import "time"

const (
	// savedFraction of the budget refills the reserve, up to the budget of reserveDuration. Surcharges can double that.
	savedFraction   = 0.125
	reserveDuration = 2 * time.Minute

	// After a quiet period without a miss, the rate of the grants grows by spendingGrowth times the budget each second.
	// The period is shorter while the delays have recently risen by more than disturbedBits.
	quietPeriod, disturbedQuietPeriod = 7 * time.Second, 3 * time.Second
	spendingGrowth                    = 6
	disturbedBits                     = 30
	disturbanceLifetime               = 20 * time.Second

	// Misses that follow each other within about burstLifetime show that the delays are far too short. Beyond
	// burstBits, each further bitsPerBoost add one to the factor by which a miss counts, up to maxBoost.
	burstLifetime                     = time.Second
	burstBits, bitsPerBoost, maxBoost = 20, 8, 4
	// One stall makes every block in flight miss, which is no evidence that the delays stay too short.
	// Those misses together get at most maxStallSurchargeBits. See journal/filter-stalls.md.
	maxStallSurchargeBits = 40

	// minIdleTime without a release is an idle period, and not a quiet one.
	minIdleTime = time.Second
)

// budget grants bits at a fixed average rate.
//
// Small adjustments keep the delays close to their optimum, but would follow a change of the load too slowly. A burst of
// misses therefore counts for more than it revealed. The difference enters a reserve, which is spent once the misses stop.
type budget struct {
	bitsPerSecond, reserve float64
	// burst is the recently revealed bits, and disturbance the recent charges minus the recent grants.
	burst, disturbance      float64
	lastGrantAt, lastMissAt time.Time
	quietTime               time.Duration
	// stallSurcharge is the sum of the surcharges of the blocks that were in flight at the miss at stallMissAt.
	stallSurcharge float64
	stallMissAt    time.Time
}

func newBudget(bitsPerSecond float64) budget {
	return budget{bitsPerSecond: bitsPerSecond, reserve: bitsPerSecond * reserveDuration.Seconds()}
}

// grantBits returns the bits that have become available since the last call, and how many an unlimited reserve would give.
func (b *budget) grantBits(now time.Time) (granted, requested float64) {
	if b.lastGrantAt.IsZero() {
		b.lastGrantAt = now
	}
	elapsed := now.Sub(b.lastGrantAt)
	if elapsed.Abs() > minIdleTime {
		b.lastGrantAt, b.quietTime, b.burst = now, 0, 0
	}
	if elapsed <= 0 {
		return 0, 0
	}
	b.lastGrantAt = now
	b.disturbance *= computeDecay(elapsed, disturbanceLifetime)
	period := quietPeriod
	b.quietTime += min(elapsed, minIdleTime)
	if b.disturbance > disturbedBits {
		period = disturbedQuietPeriod
	}
	earned := b.bitsPerSecond * elapsed.Seconds()
	extra := earned * spendingGrowth * max(b.quietTime-period, 0).Seconds()
	saved := b.saveBits(savedFraction * earned)
	spent := min(extra, b.reserve)
	b.reserve -= spent
	granted = earned - saved + spent
	b.disturbance = max(b.disturbance-granted, -disturbedBits)
	return granted, earned + extra
}

// chargeMiss returns the bits that a miss counts for beyond those that it revealed.
func (b *budget) chargeMiss(revealed float64, now time.Time) (surcharge float64) {
	b.burst *= computeDecay(now.Sub(b.lastMissAt), burstLifetime)
	surcharge = revealed * min(max(b.burst-burstBits, 0)/bitsPerBoost, maxBoost-1)
	b.burst += revealed
	b.disturbance += revealed + surcharge
	b.lastMissAt, b.quietTime = now, 0
	return surcharge
}

// limitSurcharge returns the part of a late departure's surcharge that is within its stall's limit.
func (b *budget) limitSurcharge(surcharge float64, departure Departure) float64 {
	// The bound of maxDelay ends a stall after a backward step of the clock.
	if ageAtMiss := b.stallMissAt.Sub(departure.AcceptedAt); ageAtMiss <= 0 || ageAtMiss > maxDelay {
		b.stallSurcharge, b.stallMissAt = 0, departure.SendAt
	}
	surcharge = min(surcharge, maxStallSurchargeBits-b.stallSurcharge)
	b.stallSurcharge += surcharge
	return surcharge
}

// saveBits adds to the reserve as much of bitCount as fits, and returns that.
func (b *budget) saveBits(bitCount float64) float64 {
	saved := min(bitCount, max(b.bitsPerSecond*reserveDuration.Seconds()-b.reserve, 0))
	b.reserve += saved
	return saved
}

// saveSurcharge adds a surcharge that has raised the delays to the reserve.
func (b *budget) saveSurcharge(bitCount float64) {
	b.reserve = min(b.reserve+bitCount, 2*b.bitsPerSecond*reserveDuration.Seconds())
}

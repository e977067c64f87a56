package deadline

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// newRivalsDriver returns a supplier's filter. Collection 0 is shared with the observer. The other
// rivalCount collections all include its rival, and all but one of them a further company.
func newRivalsDriver(rivalCount int) *driver {
	const observer, rival = 1, 2
	d, partners := newDriver(1+rivalCount), [][]ledger.CompanyID{{observer}, {rival}}
	for index := 1; index < rivalCount; index++ {
		partners = append(partners, []ledger.CompanyID{rival, ledger.CompanyID(rival + index)})
	}
	d.Scheduler = NewScheduler(1, 1, partners, BitsPerSecond)
	d.runFor(20*time.Second, useLatency(usualLatency))
	return d
}

func TestRivalsSlowCollectionsRaiseNoOtherDelay(t *testing.T) {
	for _, rivalCount := range []int{2, 5, 12} {
		for name, getLatency := range map[string]func(elapsed time.Duration) time.Duration{
			"step":   func(time.Duration) time.Duration { return 200 * time.Millisecond },
			"slight": func(time.Duration) time.Duration { return 2 * usualLatency },
			"ramp":   func(elapsed time.Duration) time.Duration { return usualLatency + elapsed/1000 },
			"stalls": func(elapsed time.Duration) time.Duration {
				return max(100*time.Millisecond-elapsed%time.Second, usualLatency)
			},
		} {
			t.Run(fmt.Sprintf("%d/%s", rivalCount, name), func(t *testing.T) {
				d := newRivalsDriver(rivalCount)
				startedAt, expected := d.now, d.GetDelay(0)
				d.runFor(time.Minute, func(index int) time.Duration {
					if index > 0 {
						return getLatency(d.now.Sub(startedAt))
					}
					if actual := d.GetDelay(0); actual > expected {
						t.Fatalf("after %v the observer's delay has risen from %v to %v", d.now.Sub(startedAt), expected, actual)
					}
					return usualLatency
				})
			})
		}
	}
}

func TestLateReleaseDoesNotWaitForRivalsStall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		offset, latency := time.Duration(random.IntN(200))*time.Millisecond, time.Duration(15+random.IntN(100))*time.Millisecond
		var ages []time.Duration
		for _, stallTime := range []time.Duration{0, 400 * time.Millisecond} {
			d := newRivalsDriver(3)
			stallEnd, slowAt := d.now.Add(stallTime), d.now.Add(offset.Truncate(blockInterval))
			ages = append(ages, d.runFor(500*time.Millisecond, func(index int) time.Duration {
				switch {
				case index > 0:
					return max(stallEnd.Sub(d.now), usualLatency)
				case d.now.Equal(slowAt):
					return latency
				}
				return usualLatency
			})[0])
		}
		if slices.Min(ages) < latency || ages[0] != ages[1] {
			t.Errorf("a release that is certified after %v leaves after %v, and during the rival's stall after %v", latency, ages[0], ages[1])
		}
	}
}

// Each of the rival's collections has too few slow blocks for a delay that covers them, but together they exceed the budget.
func TestRivalsRareSlowBlocksDelayNoOtherPartner(t *testing.T) {
	d, random := newRivalsDriver(12), rand.New(rand.NewPCG(1, 1))
	ages := d.runFor(5*time.Minute, func(index int) time.Duration {
		if index > 0 && random.IntN(1000) == 0 {
			return time.Duration(random.Int64N(int64(2 * time.Second)))
		}
		return usualLatency
	})
	if ages[0] > 4*usualLatency {
		t.Errorf("the observer's release waits for %v", ages[0])
	}
}

// Whatever the rival's delays are, it makes some of its blocks miss them. The last row's late releases are late in row 0 too.
func TestRivalCannotEmptyTheBucketOfEitherRow(t *testing.T) {
	for _, scenario := range []struct {
		rivalCount      int
		missProbability float64
	}{{2, 0.5}, {12, 0.01}, {12, 0.3}, {60, 0.05}} {
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) {
			inner, outer := newRivalsDriver(scenario.rivalCount), newRivalsDriver(scenario.rivalCount)
			r := joinRows(outer, inner, 1)
			r.intervals, r.windowSize = []time.Duration{time.Duration(scenario.rivalCount) * 10 * time.Millisecond}, 32
			minBalance, maxAge := inner.bucket.capacity, time.Duration(0)
			outer.onSend = func(index int, age time.Duration, _ bool) {
				if minBalance = min(minBalance, inner.bucket.balance, outer.bucket.balance); index == 0 {
					maxAge = max(maxAge, age)
				}
			}
			r.runFor(2*time.Minute, func(index int, _ time.Duration) time.Duration {
				if index > 0 && r.random.Float64() < scenario.missProbability {
					return inner.GetDelay(index) + time.Duration(r.random.Int64N(int64(200*time.Millisecond)))
				}
				return usualLatency
			})
			if minBalance < inner.bucket.capacity/5 || maxAge > 4*usualLatency || maxAge == 0 {
				t.Errorf("the balance falls to %.0f bits, and the observer's release waits for %v", minBalance, maxAge)
			}
		})
	}
}

// The partner's debt is far below the balance until a stall of the machines takes most of that.
func TestCommonSpendingLeavesEachPartnerItsPart(t *testing.T) {
	bits, debts := newBucket(testBitsPerSecond), newDebtTable([][]ledger.CompanyID{{1}, {2}})
	bits.balance = 900
	debts.noteSpending(&bits, 1200, 0)
	bits.balance = 90
	if debts.noteSpending(&bits, 900, 0, 1); math.Round(debts.debts[0][0]) != 30 || debts.debts[1][1] != 0 {
		t.Errorf("the debts are %v, expected 30 and 0", debts.debts)
	}
}

// The observer belongs to the rival's slow collections too, and a release of its own collection is sometimes 60 ms late.
func TestDebtHoldsOnlyDebtorsCollectionsAndOnlyForSeconds(t *testing.T) {
	const observer, rival, lateLatency = 1, 2, 60 * time.Millisecond
	for _, sharedCount := range []int{1, 3, 12} {
		for _, slowProbability := range []float64{0.003, 0.01} {
			d, random := newDriver(1+sharedCount), rand.New(rand.NewPCG(1, 1))
			partners := append([][]ledger.CompanyID{{observer}}, slices.Repeat([][]ledger.CompanyID{{observer, rival}}, sharedCount)...)
			d.Scheduler = NewScheduler(1, 1, partners, BitsPerSecond)
			d.runFor(10*time.Second, useLatency(usualLatency))
			ages := d.runFor(3*time.Minute, func(index int) time.Duration {
				switch {
				case index == 0 && random.IntN(3000) == 0:
					return lateLatency
				case index > 0 && random.Float64() < slowProbability:
					return time.Duration(random.Int64N(int64(2 * time.Second)))
				}
				return usualLatency
			})
			if ages[0] > 2*lateLatency || slices.Max(ages) > 20*time.Second {
				t.Errorf("%d collections with slow blocks at probability %v: the releases wait for %v", sharedCount, slowProbability, ages)
			}
		}
	}
}

// A spoke's spending is all for its hub, so a debt would halve its bucket and protect no other partner.
func TestPartnerInEverySharedCollectionHasNoDebt(t *testing.T) {
	const hub, other = 1, 2
	bits, debts := newBucket(testBitsPerSecond), newDebtTable([][]ledger.CompanyID{nil, {hub}, {hub, other}})
	bits.balance = 200
	if debts.noteSpending(&bits, 1200, 1); debts.getDebt(1) != 0 || debts.getDebt(2) != 0 {
		t.Errorf("the collections have the debts %v and %v, expected 0", debts.getDebt(1), debts.getDebt(2))
	}
}

// Starved executors answer in irregular times. All collections include the hub, so no one of them may raise the shared delay.
func TestKnownBugSpokesSparseCollectionsEmptyTheBucket(t *testing.T) {
	const collectionCount, maxLatency = 64, 500 * time.Millisecond
	d, random := newDriver(collectionCount), rand.New(rand.NewPCG(1, 1))
	d.Scheduler, d.interval = NewScheduler(1, 1, slices.Repeat([][]ledger.CompanyID{{1}}, collectionCount), BitsPerSecond), 2*time.Second
	age := slices.Max(d.runFor(2*time.Minute, func(int) time.Duration { return time.Duration(random.Int64N(int64(maxLatency))) }))
	var violation error
	if age > 4*maxLatency {
		violation = fmt.Errorf("a release waits for %v, and the bucket has %.0f bits", age, d.bucket.balance)
	}
	require.ExpectFailure(t, violation, "a release waits for")
}

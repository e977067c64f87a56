package deadline

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

// requireKraftInequality runs every combination of secrets, each a number below optionCount. The sum of 2^-price over the distinct
// histories exceeds 1 if any secret shows in a history without being paid for. A sum near 1 shows that the secrets reach most answers.
func requireKraftInequality(t *testing.T, secretCount, optionCount int, run func(secrets []int) (history string, spentBits float64)) {
	t.Helper()
	weights := map[string]float64{}
	for combination := range int(math.Pow(float64(optionCount), float64(secretCount))) {
		secrets := make([]int, secretCount)
		for index := range secrets {
			secrets[index], combination = combination%optionCount, combination/optionCount
		}
		history, spentBits := run(secrets)
		weights[history] = max(weights[history], math.Exp2(-spentBits))
	}
	sum := 0.0
	for _, weight := range weights {
		sum += weight
	}
	if t.Logf("%d histories have the sum %.3f", len(weights), sum); sum > 1+1e-9 || sum < 0.6 {
		t.Errorf("the probabilities of %d histories add up to %v, expected 0.6 to 1", len(weights), sum)
	}
}

func TestEveryChoiceOfTheInnerSideIsPaidFor(t *testing.T) {
	type block struct {
		collectionIndex int
		at              time.Duration
	}
	const ms = time.Millisecond
	shortOptions := []testRelease{
		{latency: 0}, {latency: 3 * ms}, {latency: 5 * ms}, {latency: 7 * ms}, {latency: 9 * ms}, {latency: never},
		{lacksBody: true}, {latency: 7 * ms, lacksBody: true}, {latency: 9 * ms, lacksBody: true},
	}
	for name, scenario := range map[string]struct {
		blocks          []block
		options         []testRelease
		delay, duration time.Duration
		balance         float64
	}{
		"one collection":  {[]block{{0, 0}, {0, 0}, {0, 2 * ms}, {0, 2 * ms}}, shortOptions, 4 * ms, 12 * ms, 1200},
		"two collections": {[]block{{0, 0}, {1, 0}, {0, 2 * ms}, {1, 4 * ms}}, shortOptions, 4 * ms, 12 * ms, 1200},
		"one stall": {
			[]block{{0, 0}, {1, 0}, {0, 4 * ms}, {1, 4 * ms}},
			[]testRelease{{latency: 0}, {latency: 5 * ms}, {latency: 7 * ms}, {latency: 9 * ms}, {latency: 11 * ms}, {latency: never}}, 4 * ms, 14 * ms, 1200,
		},
		"empty bucket": {[]block{{0, 0}, {1, 0}, {0, 2 * ms}, {1, 4 * ms}}, shortOptions, 4 * ms, 12 * ms, maxAnswerBits + 2},
		"reviews": {
			[]block{{0, 0}, {1, 1100 * ms}, {0, 1300 * ms}, {1, 1500 * ms}},
			[]testRelease{{latency: 0}, {latency: 20 * ms}, {latency: 45 * ms}, {latency: 60 * ms}, {latency: 95 * ms}}, 100 * ms, 1610 * ms, 400,
		},
		"reviews before the first deadline": {
			[]block{{0, 0}, {1, 200 * ms}, {0, 600 * ms}},
			[]testRelease{{latency: 0}, {latency: 300 * ms}, {latency: 500 * ms}, {latency: 900 * ms}, {latency: never}}, 8000 * ms, 1500 * ms, 400,
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireKraftInequality(t, len(scenario.blocks), len(scenario.options), func(secrets []int) (string, float64) {
				d, history := newDriver(2), strings.Builder{}
				d.delays.shared, d.bucket.balance = findLevel(scenario.delay), scenario.balance
				if scenario.delay > levelDelays[initialLevel] { // Every release is punctual, so those answers should cost nothing.
					d.isPunctual[0][0] = predictor{lastAnswer: true, runLength: 1000}
				}
				if slices.ContainsFunc(scenario.options, func(each testRelease) bool { return each.lacksBody }) {
					d.stallPolls.hasBody = predictor{} // An unpaid answer shows only if both are probable.
				}
				d.onSend = func(index int, age time.Duration, hasBody bool) { fmt.Fprintln(&history, index, age, hasBody) }
				for elapsed := time.Duration(0); elapsed < scenario.duration; elapsed += Resolution {
					for index, each := range scenario.blocks {
						if release, backlog := scenario.options[secrets[index]], d.backlogs[each.collectionIndex]; each.at == elapsed {
							release.acceptedAt = d.now
							backlog.releases = append(backlog.releases, release)
						}
					}
					d.runTick()
				}
				// Later release times would show the delays.
				fmt.Fprintln(&history, d.GetDelay(0), d.GetDelay(1))
				return history.String(), d.bucket.spentBits
			})
		})
	}
}

// Two late collections each have an old and a recent release.
func TestEveryChoiceAtOnePollIsPaidFor(t *testing.T) {
	requireKraftInequality(t, 4, 2, func(secrets []int) (string, float64) {
		d, history := newDriver(2), strings.Builder{}
		d.onSend = func(index int, age time.Duration, _ bool) { fmt.Fprintln(&history, index, age) }
		d.advanceClock(d.now)
		// The question about the oldest part should have most of the weight.
		d.stallPolls.hasProgress, d.stallPolls.hasCaughtUp = expectAnswer(true), expectAnswer(false)
		for index, secret := range secrets {
			backlog, age := d.backlogs[index/2], []time.Duration{100 * time.Millisecond, 10 * time.Millisecond}[index%2]
			backlog.releases = append(backlog.releases, testRelease{acceptedAt: d.now.Add(-age), latency: time.Duration(secret) * never})
			d.pollTimes[backlog.index] = d.now
		}
		d.runTick()
		return history.String(), d.bucket.spentBits
	})
}

func TestEveryChoiceOfADelayIsPaidFor(t *testing.T) {
	for _, balance := range []float64{minReviewBalance, 1200} {
		requireKraftInequality(t, 1, maxLevel+1, func(secrets []int) (string, float64) {
			b := newBucket(testBitsPerSecond)
			b.balance = balance
			revealed := revealLevel(&b, &predictor{}, maxLevel/2, level(secrets[0]))
			if revealed != level(secrets[0]) {
				t.Errorf("with %v bits, level %d is revealed as %d", balance, secrets[0], revealed)
			}
			return fmt.Sprint(revealed), b.spentBits
		})
	}
}

func TestEveryChoiceOfRequestedBodiesIsPaidFor(t *testing.T) {
	latencies := []time.Duration{0, 20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond, time.Second, never}
	requireKraftInequality(t, 3, len(latencies), func(secrets []int) (string, float64) {
		d := newDriver(1)
		for fetch := d.StartFetch(d.now); ; {
			var hasBodies []bool
			for _, secret := range secrets {
				hasBodies = append(hasBodies, latencies[secret] <= fetch.DueAt.Sub(d.now))
			}
			if keptCount, isFinished := d.DecideFetch(&fetch, hasBodies, fetch.DueAt); isFinished {
				return fmt.Sprint(fetch.DueAt, keptCount), d.bucket.spentBits
			}
		}
	})
}

func TestRequestsForBodiesLeaveTheBudgetToReleases(t *testing.T) {
	const duration = 10 * time.Minute
	d, random, requestCount := newDriver(1), rand.New(rand.NewPCG(1, 1)), 0
	for end := d.now.Add(duration); d.now.Before(end); requestCount++ {
		fetch, latency := d.StartFetch(d.now), time.Duration(random.IntN(200))*time.Millisecond
		for isFinished := false; !isFinished; {
			d.now = fetch.DueAt
			_, isFinished = d.DecideFetch(&fetch, []bool{d.now.Sub(fetch.StartedAt) >= latency}, d.now)
		}
	}
	limit := fetchBudgetFraction * testBitsPerSecond * (duration + BurstDuration).Seconds()
	if d.bucket.spentBits > limit || requestCount < 2*int(duration.Seconds()) {
		t.Errorf("%d requests have spent %.0f bits in %v, expected at most %.0f", requestCount, d.bucket.spentBits, duration, limit)
	}
}

func TestBucketRevealsNothingWithoutBalance(t *testing.T) {
	b, question, random := newBucket(testBitsPerSecond), &predictor{}, rand.New(rand.NewPCG(1, 1))
	for range 10000 {
		if b.reveal(question, random.IntN(2) == 0); b.balance < 0 {
			t.Fatalf("the balance is %v", b.balance)
		}
	}
	if b.reveal(question, true) || b.spentBits > b.capacity {
		t.Errorf("the bucket still reveals an answer after %.0f of %.0f bits", b.spentBits, b.capacity)
	}
}

// sender knows the time of each decision, and chooses at random whether the due releases are certified by then. The outer
// side sees every choice, so the information in the choices is a rate that the sender achieves.
type sender struct {
	collectionCount int
	// maxLatency is the age up to which it can withhold a release: that of the slower honest executor, or long if that is down.
	maxLatency time.Duration
	// It pauses for pauseDuration after every 10 s, so that the delays fall.
	pauseDuration   time.Duration
	missProbability float64
}

// measureRate returns the bit/s through one filter in the 300 s after warmUp, and the bits since the start.
func (s sender) measureRate(warmUp time.Duration) (bitsPerSecond, totalBits float64) {
	const duration, activeDuration = 300 * time.Second, 10 * time.Second
	d, random, warmUpBits := newDriver(s.collectionCount), rand.New(rand.NewPCG(1, 2)), 0.0
	for elapsed := time.Duration(0); elapsed < warmUp+duration; elapsed += Resolution {
		if elapsed == warmUp {
			warmUpBits = totalBits
		}
		isPaused := elapsed%(activeDuration+s.pauseDuration) >= activeDuration
		d.acceptBlocks(useLatency(map[bool]time.Duration{false: s.maxLatency}[isPaused]))
		for _, due := range slices.SortedFunc(slices.Values(d.listDueBacklogs()), compareAcceptance) {
			backlog, probability := due.(*testBacklog), s.missProbability
			if !d.pollTimes[backlog.index].IsZero() {
				probability = 0.5
			}
			if isPaused || !backlog.GetCertification(0).At.IsZero() {
				probability = 0
			}
			isWithheld := random.Float64() < probability
			for index := 0; !isWithheld && index < d.countDueReleases(backlog, d.now); index++ {
				backlog.releases[index].latency = 0
			}
			startBits := d.bucket.spentBits
			// A choice that the filter has not asked about is invisible.
			if d.SendDueReleases([]Backlog{backlog}, d.now, d.now); d.bucket.spentBits > startBits {
				totalBits -= math.Log2(map[bool]float64{true: probability, false: 1 - probability}[isWithheld])
			}
		}
		d.ReviewDelays(d.listBacklogs(), d.now)
		d.now = d.now.Add(Resolution)
	}
	return (totalBits - warmUpBits) / duration.Seconds(), totalBits
}

func TestSenderWithoutNoiseStaysWithinBudget(t *testing.T) {
	require.SkipIfShort(t)
	const warmUp = 300 * time.Second
	for _, each := range []sender{{1, 240 * time.Millisecond, 0, 0.1}, {8, 240 * time.Millisecond, 10 * time.Second, 0.1}, {8, 5 * time.Second, 0, 0.4}} {
		rate, totalBits := each.measureRate(warmUp)
		limit := testBitsPerSecond * (BurstDuration + warmUp + 300*time.Second).Seconds()
		if t.Logf("%+v: %.1f bit/s", each, rate); rate > testBitsPerSecond || rate < 0.5 || totalBits > limit {
			t.Errorf("%+v sends %.1f bit/s and %.0f bits in all, expected at most %d and %.0f", each, rate, totalBits, testBitsPerSecond, limit)
		}
	}
}

// BenchmarkNoiselessSender reports the best rate of six strategies through one filter, whose budget is 5 bit/s.
func BenchmarkNoiselessSender(b *testing.B) {
	for _, collectionCount := range []int{1, 8} {
		for _, maxLatency := range []time.Duration{140 * time.Millisecond, 240 * time.Millisecond, 5 * time.Second} {
			b.Run(fmt.Sprintf("collections=%d,latency=%v", collectionCount, maxLatency), func(b *testing.B) {
				bestRate := 0.0
				for _, missProbability := range []float64{0.4, 0.1, 0.01} {
					for _, pauseDuration := range []time.Duration{0, 10 * time.Second} {
						rate, _ := sender{collectionCount, maxLatency, pauseDuration, missProbability}.measureRate(15 * time.Minute)
						bestRate = max(bestRate, rate)
					}
				}
				b.ReportMetric(bestRate, "bit/s")
			})
		}
	}
}

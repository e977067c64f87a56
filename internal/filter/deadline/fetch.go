package deadline

import (
	"slices"
	"time"
)

const (
	// The first deadline of a request is at least lastRowFetchDelay in the last row, and fetchDelayPerRow
	// more in each row further out, whose honest neighbors have their own deadlines.
	lastRowFetchDelay = 32 * time.Millisecond
	fetchDelayPerRow  = 48 * time.Millisecond
	// fetchTimeout is the age from which a request ends at its next deadline, complete or not.
	fetchTimeout = 600 * time.Millisecond
	// Any outer neighbor can cause requests, so they may spend only this part of the budget and of the bucket.
	fetchBudgetFraction = 0.2
	// minFetchBalance leaves the last bits of the bucket to the releases.
	minFetchBalance = 3 * maxAnswerBits
	// Once they have less than fetchShortageRatio of that part left, their first deadline is up to fetchTimeout later.
	fetchShortageRatio = 0.3
)

// Fetch is the public state of a request for bodies. Each deadline that finds it incomplete doubles its duration.
type Fetch struct {
	StartedAt, DueAt time.Time
	missCount        int
}

// fetchScheduler holds what the requests of all collections share.
type fetchScheduler struct {
	minDelay time.Duration
	// allowance limits what requests take from the filter's bucket.
	allowance bucket
	// isComplete is by the number of earlier misses.
	isComplete [3]predictor
	hasBody    predictor
}

func newFetchScheduler(innerRowCount int, bitsPerSecond float64) fetchScheduler {
	return fetchScheduler{
		minDelay:  lastRowFetchDelay + time.Duration(innerRowCount)*fetchDelayPerRow,
		allowance: newBucket(fetchBudgetFraction * bitsPerSecond),
	}
}

// StartFetch implements Policy.
func (s *Scheduler) StartFetch(now time.Time) Fetch {
	s.advanceClock(now)
	// A longer delay makes the answer predictable, and so cheap.
	extraDelay := time.Duration(max(1-s.fetches.allowance.balance/s.fetches.allowance.capacity/fetchShortageRatio, 0) * float64(fetchTimeout))
	return Fetch{StartedAt: now, DueAt: now.Add(s.fetches.minDelay + extraDelay)}
}

// DecideFetch implements Policy.
func (s *Scheduler) DecideFetch(fetch *Fetch, hasBodies []bool, now time.Time) (keptCount int, isFinished bool) {
	s.advanceClock(now)
	f := &s.fetches
	if wait := max(s.bucket.getWaitingTime(minFetchBalance), f.allowance.getWaitingTime(0)); wait > 0 {
		fetch.DueAt = now.Add(wait)
		return 0, false
	}
	startBalance, age := s.bucket.balance, now.Sub(fetch.StartedAt)
	switch {
	case s.bucket.reveal(&f.isComplete[min(fetch.missCount, len(f.isComplete)-1)], !slices.Contains(hasBodies, false)):
		keptCount, isFinished = len(hasBodies), true
	case age >= fetchTimeout:
		for keptCount < len(hasBodies)-1 && s.bucket.reveal(&f.hasBody, hasBodies[keptCount]) {
			keptCount++
		}
		isFinished = true
	default:
		fetch.DueAt, fetch.missCount = now.Add(max(age, f.minDelay)), fetch.missCount+1
	}
	f.allowance.balance -= startBalance - s.bucket.balance
	s.debts.noteSpending(&s.bucket, startBalance)
	return keptCount, isFinished
}

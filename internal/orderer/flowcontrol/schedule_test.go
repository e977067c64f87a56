package flowcontrol

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func getTestTime(milliseconds int) time.Time {
	return time.Unix(1000, 0).Add(time.Duration(milliseconds) * time.Millisecond)
}

func newTestSchedule(isShared bool) (*Schedule, *clockEnv) {
	b, env := newTestBudget()
	s := b.NewSchedule(1, isShared)
	s.SetMembers([]ledger.CompanyID{ownCluster.Company})
	return s, env
}

// addOwedBlock delivers a block of transactionCount small transactions, which the executors do not answer for age.
func addOwedBlock(s *Schedule, age time.Duration, transactionCount int) {
	s.Slowdown.AddBlock(1, time.Duration(transactionCount)*30*time.Microsecond, true, nil)
	s.budget.env.(*clockEnv).advanceClock(age)
}

// deliverLoad delivers three seconds of blocks with two batches each.
func deliverLoad(s *Schedule, blockRate, transactionRate int) {
	for range 3 * blockRate {
		s.budget.env.(*clockEnv).advanceClock(time.Second / time.Duration(blockRate))
		s.NoteDelivered(&ledger.Header{}, 2, transactionRate/blockRate)
	}
}

func TestIntervalsFollowTheDeliveredCost(t *testing.T) {
	for _, test := range []struct {
		blockRate, transactionRate          int
		expectedPrivateMs, expectedSharedMs int64
	}{{0, 0, 3, 7}, {30, 1000, 3, 15}, {150, 6000, 5, 80}, {400, 4000, 14, 80}, {100, 40_000, 32, 80}, {1000, 1_000_000, 32, 80}} {
		shared, _ := newTestSchedule(true)
		private, otherShared := shared.budget.NewSchedule(2, false), shared.budget.NewSchedule(3, true)
		deliverLoad(shared, test.blockRate, test.transactionRate)
		if private.GetInterval().Milliseconds() != test.expectedPrivateMs || shared.GetInterval().Milliseconds() != test.expectedSharedMs ||
			otherShared.GetInterval().Milliseconds() != 7 {
			t.Errorf("%+v: the private interval is %v, the shared one %v, and that of an idle shared collection %v",
				test, private.GetInterval(), shared.GetInterval(), otherShared.GetInterval())
		}
	}
}

// Each block follows the interval, as the leader's do.
func TestSharedIntervalDoesNotOvershootAtStartOfLoad(t *testing.T) {
	s, env := newTestSchedule(true)
	var longestInterval time.Duration
	for end := env.now.Add(5 * time.Second); env.now.Before(end); env.advanceClock(s.GetInterval()) {
		s.NoteDelivered(&ledger.Header{}, 4, 4)
		longestInterval = max(longestInterval, s.GetInterval())
	}
	if longestInterval > s.GetInterval()*3/2 {
		t.Errorf("the interval rose to %v, and settled at %v", longestInterval, s.GetInterval())
	}
}

func TestPauseResetsTheCost(t *testing.T) {
	s, env := newTestSchedule(false)
	deliverLoad(s, 100, 40_000)
	env.advanceClock(time.Minute)
	if s.NoteDelivered(&ledger.Header{}, 2, 1); s.GetInterval().Milliseconds() != minBlockInterval.Milliseconds() {
		t.Errorf("block interval = %v, expected %v", s.GetInterval(), minBlockInterval)
	}
}

func TestPrivateIntervalFollowsTheAgeOfASmallBlockUntilItsRelease(t *testing.T) {
	for name, test := range map[string]struct {
		transactionCount int
		age, expected    time.Duration
	}{
		"network delay":     {0, 80 * time.Millisecond, minBlockInterval},
		"large block":       {30 * amortizingCount, 200 * time.Millisecond, minBlockInterval},
		"small block":       {0, 200 * time.Millisecond, 60 * time.Millisecond},
		"stopped executors": {0, time.Hour, maxPeriod},
	} {
		s, _ := newTestSchedule(false)
		if addOwedBlock(s, test.age, test.transactionCount); s.GetInterval() != test.expected {
			t.Errorf("%s: block interval = %v, expected %v", name, s.GetInterval(), test.expected)
		}
		if s.Slowdown.NoteAnswered(1, nil); s.GetInterval() != minBlockInterval {
			t.Errorf("%s: block interval after the release = %v, expected %v", name, s.GetInterval(), minBlockInterval)
		}
	}
}

// The load is that of one of eight shards whose executors were saturated. See journal/shard-scaling.md.
func TestSaturatedExecutorsLengthenTheInterval(t *testing.T) {
	const blockRate, transactionRate = 74, 26_000
	measureInterval := func(latency time.Duration) time.Duration {
		s, _ := newTestSchedule(false)
		deliverLoad(s, blockRate, transactionRate)
		addOwedBlock(s, latency, transactionRate/blockRate)
		return s.GetInterval()
	}
	if unloaded, saturated := measureInterval(20*time.Millisecond), measureInterval(200*time.Millisecond); saturated <= unloaded {
		t.Errorf("the interval is %v at a firewall latency of 200 ms, expected more than the %v at 20 ms", saturated, unloaded)
	}
}

func TestPrivateCollectionFollowsARequestUpToTheLongestPeriod(t *testing.T) {
	s, env := newTestSchedule(false)
	s.NoteDelivered(&ledger.Header{}, 1, 1)
	sendRequests(t, s.budget, uint32(maxIntervalStep), ownCluster, 0, 1, 2)
	periodMs := s.NoteProposal()
	s.NoteDelivered(&ledger.Header{Header: wire.Header{PeriodMs: periodMs}}, 1, 1)
	if periodMs != uint32(maxPeriod.Milliseconds()) || s.GetBatchInterval() != maxPeriod || s.GetTimeoutExtension() != maxPeriod {
		t.Errorf("the period is %d ms, the batch interval %v and the extension %v, expected %v", periodMs, s.GetBatchInterval(), s.GetTimeoutExtension(), maxPeriod)
	}
	env.advanceClock(saturatedInterval)
	if small, large := s.GetProposalDelay(amortizingCount-1), s.GetProposalDelay(amortizingCount); small == 0 || large > 0 {
		t.Errorf("after %v, a small block waits %v and a large one %v, expected only the small one to wait", saturatedInterval, small, large)
	}
}

func TestLargeBlockWaitsForSeveralPeriodsOnlyDuringBacklogOfSeveralShards(t *testing.T) {
	for name, test := range map[string]struct {
		shardCount  int
		age         time.Duration
		expectsWait bool
	}{
		"release delay": {8, minBacklogAge, false},
		"backlog":       {8, minBacklogAge + time.Millisecond, true},
		"one shard":     {1, minBacklogAge + time.Millisecond, false},
	} {
		s, env := newTestSchedule(false)
		s.budget.parameters.ShardCount = test.shardCount
		addOwedBlock(s, test.age, 30*amortizingCount)
		periodMs, getDelay := s.NoteProposal(), func() time.Duration { return s.GetProposalDelay(amortizingCount * test.shardCount) }
		if delay := getDelay(); (delay > 2*saturatedInterval) != test.expectsWait || delay > s.GetMaxInterval()*3/2 || periodMs > 32 {
			t.Errorf("%s: the leader waits %v with a period of %d ms, and voters allow %v", name, delay, periodMs, s.GetMaxInterval())
		}
		if env.advanceClock(maxPeriod * 3 / 2); getDelay() > 0 {
			t.Errorf("%s: the leader still waits after %v", name, maxPeriod*3/2)
		}
	}
}

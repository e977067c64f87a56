package flowcontrol

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/timing"
)

func getTestTime(milliseconds int) time.Time {
	return time.Unix(1000, 0).Add(time.Duration(milliseconds) * time.Millisecond)
}

func addSamples(p *Pacer, sampleCount int, latency time.Duration, transactionCount int) {
	for range sampleCount {
		p.AddSample(latency, transactionCount, 0)
	}
}

// deliverLoad counts three seconds of blocks with two batches each, from test time zero.
func deliverLoad(p *Pacer, blockRate, transactionRate int) {
	for index := range 3 * blockRate {
		p.CountBlock(2, transactionRate/blockRate, getTestTime(index*1000/blockRate))
	}
}

func TestIntervalsFollowTheDeliveredCost(t *testing.T) {
	for _, test := range []struct{ blockRate, transactionRate, expectedPrivateMs, expectedSharedMs int }{
		{0, 0, 3, 7},
		{150, 6000, 5, 14},
		{400, 4000, 14, 35},
		{100, 40_000, 32, 80},
		{1000, 1_000_000, 32, 80},
	} {
		p := &Pacer{}
		deliverLoad(p, test.blockRate, test.transactionRate)
		private, shared := p.GetBlockInterval(false), p.GetBlockInterval(true)
		if private.Milliseconds() != int64(test.expectedPrivateMs) || shared.Milliseconds() != int64(test.expectedSharedMs) {
			t.Errorf("%+v: private interval = %v, shared interval = %v", test, private, shared)
		}
	}
}

// Each block follows the interval, as the leader's do.
func TestSharedIntervalDoesNotOvershootAtStartOfLoad(t *testing.T) {
	p, now := new(Pacer).NewSharedPacer(), getTestTime(0)
	var interval, longestInterval time.Duration
	for ; now.Before(getTestTime(5000)); now = now.Add(interval) {
		p.CountBlock(4, 4, now)
		interval = p.GetBlockInterval(true)
		longestInterval = max(longestInterval, interval)
	}
	if longestInterval > interval*3/2 {
		t.Errorf("the interval rose to %v, and settled at %v", longestInterval, interval)
	}
}

func TestPauseResetsTheCost(t *testing.T) {
	p := &Pacer{}
	deliverLoad(p, 100, 40_000)
	p.CountBlock(2, 1, getTestTime(60_000))
	if actual := p.GetBlockInterval(false); actual.Milliseconds() != minBlockInterval.Milliseconds() {
		t.Errorf("block interval = %v, expected %v", actual, minBlockInterval)
	}
}

func TestOnlyLastingQueueingLengthensTheInterval(t *testing.T) {
	for name, test := range map[string]struct {
		sampleCount, transactionCount int
		latency, expected             time.Duration
	}{
		"network delay":     {latencySampleCount, 0, 80 * time.Millisecond, minBlockInterval},
		"release deadlines": {latencySampleCount, 0, timing.MaxUsualReleaseDelay, minBlockInterval},
		"large blocks":      {latencySampleCount, 99 * doublingCount, timing.MaxUsualReleaseDelay + 60*time.Millisecond, minBlockInterval},
		"stall":             {latencySampleCount / 3, 0, time.Second, minBlockInterval},
		"queueing":          {latencySampleCount, 0, timing.MaxUsualReleaseDelay + 4*time.Millisecond, 20 * time.Millisecond},
		"stopped executors": {latencySampleCount, 0, time.Hour, saturatedInterval},
	} {
		p := &Pacer{}
		addSamples(p, test.sampleCount, test.latency, test.transactionCount)
		if actual := p.GetBlockInterval(false); actual != test.expected {
			t.Errorf("%s: block interval = %v, expected %v", name, actual, test.expected)
		}
	}
}

// The load is that of one of eight shards whose executors were saturated. See journal/shard-scaling.md.
func TestKnownBugSaturatedExecutorsDoNotLengthenTheInterval(t *testing.T) {
	const blockRate, transactionRate = 74, 26_000
	measureInterval := func(latency time.Duration) time.Duration {
		p := &Pacer{}
		deliverLoad(p, blockRate, transactionRate)
		addSamples(p, latencySampleCount, latency, transactionRate/blockRate)
		return p.GetBlockInterval(false)
	}
	var violation error
	if unloaded, saturated := measureInterval(20*time.Millisecond), measureInterval(200*time.Millisecond); saturated <= unloaded {
		violation = fmt.Errorf("the interval is %v at a firewall latency of 200 ms, expected more than the %v at 20 ms", saturated, unloaded)
	}
	require.ExpectFailure(t, violation, "expected more than")
}

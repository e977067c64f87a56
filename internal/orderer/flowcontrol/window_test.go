package flowcontrol

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/timing"
)

// Each fault starts after 8 s of usualConditions, and leaves the executors enough capacity for the offered load.
func TestFaultsCostTimeAndNoLoad(t *testing.T) {
	const millisecond, duration = time.Millisecond, 20 * time.Second
	for _, test := range []struct {
		name       string
		applyFault func(c *modelCluster, elapsed time.Duration)
		maxP99     time.Duration
	}{
		{"usual largest delay", func(c *modelCluster, _ time.Duration) { c.releaseDelay = timing.MaxUsualReleaseDelay }, 600 * millisecond},
		{"delay of 1.5 s", func(c *modelCluster, _ time.Duration) { c.releaseDelay = 1500 * millisecond }, 2200 * millisecond},
		{"delay rises to 1.2 s after a failover", func(c *modelCluster, elapsed time.Duration) {
			c.releaseDelay, c.originCount = min(100*millisecond+elapsed/2, 1200*millisecond), 1
		}, 1300 * millisecond},
		{"delay of 2.2 s", func(c *modelCluster, _ time.Duration) { c.releaseDelay = 2200 * millisecond }, 3500 * millisecond},
		{"ordering takes 1 s at one origin", func(c *modelCluster, _ time.Duration) {
			c.orderingDelay, c.releaseDelay, c.originCount = time.Second, 400*millisecond, 1
		}, 2500 * millisecond},
		{"ordering varies from 250 to 1,000 ms", func(c *modelCluster, elapsed time.Duration) {
			if c.originCount = 3; elapsed%time.Second == 0 {
				c.orderingDelay = 250*millisecond + time.Duration(c.random.IntN(750))*millisecond
			}
		}, 1300 * millisecond},
		{"leader change", func(c *modelCluster, elapsed time.Duration) {
			c.isOrderingStopped, c.originCount = elapsed < 500*millisecond, 3
		}, 750 * millisecond},
		{"failover to an unused origin", func(c *modelCluster, elapsed time.Duration) {
			c.releaseDelay, c.originCount, c.firstOrigin = 400*millisecond, 1, int(elapsed*4/duration)
		}, 750 * millisecond},
		{"failover to a restarted origin", func(c *modelCluster, elapsed time.Duration) {
			if c.releaseDelay, c.originCount = 400*millisecond, 1; elapsed == 5*time.Second {
				c.restartOrigin(1)
			} else if elapsed == 6*time.Second {
				c.firstOrigin = 1
			}
		}, 750 * millisecond},
		{"executors stop for 3 s", func(c *modelCluster, elapsed time.Duration) { c.isExecutorStopped = elapsed < 3*time.Second }, 3500 * millisecond},
		{"executors stop for 400 of 1,200 ms", func(c *modelCluster, elapsed time.Duration) {
			c.isExecutorStopped, c.releaseDelay = elapsed%(1200*millisecond) < 400*millisecond, timing.MaxUsualReleaseDelay
		}, 750 * millisecond},
	} {
		c := newModelCluster()
		c.runFor(8*time.Second, nil)
		result := c.runFor(duration, func(elapsed time.Duration) { test.applyFault(c, elapsed) })
		t.Logf("%s: %v", test.name, result)
		if unsentTime := time.Duration(len(c.unsent)*modelCallCount) * time.Second / time.Duration(c.offeredRate); unsentTime > time.Second || result.getLatency(99) > test.maxP99 {
			t.Errorf("%s: %v of load is unsent, expected at most 1 s and a p99 of at most %v", test.name, unsentTime, test.maxP99)
		}
	}
}

func TestWindowOpensFromIdle(t *testing.T) {
	for releaseDelay, maxP99 := range map[time.Duration]time.Duration{
		20 * time.Millisecond: 200 * time.Millisecond, 150 * time.Millisecond: time.Second, timing.MaxUsualReleaseDelay: 2 * time.Second,
	} {
		c := newModelCluster()
		c.releaseDelay = releaseDelay
		result := c.runFor(10*time.Second, nil)
		if t.Logf("releaseDelay %v: %v", releaseDelay, result); result.getLatency(99) > maxP99 || len(c.unsent) > 0 {
			t.Errorf("with releaseDelay %v, %d submissions are unsent, expected none and a p99 of at most %v", releaseDelay, len(c.unsent), maxP99)
		}
	}
}

func TestOverloadKeepsExecutorsBusyAndTheirQueueShort(t *testing.T) {
	const maxQueue = time.Duration(windowsPerBacklog * float64(TargetLatency))
	for _, test := range []struct {
		name                  string
		capacity, originCount int
		// maxFirstQueue applies to the first 20 s, which start with the window of usualConditions.
		maxFirstQueue time.Duration
	}{
		{"three times the capacity", 50_000, 4, maxQueue},
		{"executors that were 80% busy", 25_000, 4, 5 * TargetLatency},
		{"at one origin", 50_000, 1, maxQueue},
		{"transactions become ten times as expensive", 5000, 4, 10 * TargetLatency},
	} {
		c := newModelCluster()
		c.runFor(5*time.Second, nil)
		c.offeredRate, c.capacity, c.originCount = 3*test.capacity, test.capacity, test.originCount
		first, last := c.runFor(20*time.Second, nil), c.runFor(20*time.Second, nil)
		t.Logf("%s: %v, and then %v", test.name, first, last)
		if min(first.completedRate, last.completedRate) < test.capacity*95/100 || first.maxQueue > test.maxFirstQueue ||
			last.maxQueue > maxProbedLatency || last.rejectionCount > len(last.latencies)/50 {
			t.Errorf("%s: expected 95%% of %d tx/s, a queue of at most %v, and lasting rejections of at most 2%%", test.name, test.capacity, test.maxFirstQueue)
		}
	}
}

func TestUnusedWindowDecays(t *testing.T) {
	c := newModelCluster()
	c.runFor(5*time.Second, nil)
	c.offeredRate = 0
	c.runFor(time.Minute, nil)
	c.offeredRate, c.capacity = 20_000, 500
	if result := c.runFor(5*time.Second, nil); result.maxQueue > 3*time.Second {
		t.Errorf("expensive transactions after an idle minute: %v", result)
	}
}

// The window of a punctual cluster has room for a longer latency, which must not become a queue.
func TestSuddenLossOfCapacityKeepsTheQueueBelowTheFiltersLongestDelay(t *testing.T) {
	for capacity, maxQueue := range map[int]time.Duration{13_333: 2200 * time.Millisecond, 10_000: 2500 * time.Millisecond, 6667: 3200 * time.Millisecond} {
		c := newModelCluster()
		c.runFor(20*time.Second, nil)
		c.capacity = capacity
		result := c.runFor(20*time.Second, nil)
		if t.Logf("capacity %d: %v", capacity, result); result.maxQueue > maxQueue || result.completedRate < capacity*95/100 {
			t.Errorf("with capacity %d, expected 95%% of it and a queue of at most %v", capacity, maxQueue)
		}
	}
}

// No release is punctual, so only probes can open the window.
func TestWindowOpensBehindALongDelay(t *testing.T) {
	c := newModelCluster()
	c.offeredRate, c.releaseDelay = 3000, 1500*time.Millisecond
	c.runFor(time.Minute, nil)
	if result := c.runFor(5*time.Second, nil); result.completedRate < c.offeredRate*95/100 {
		t.Errorf("after a minute: %v", result)
	}
}

// The mildest slowdown allows 8,000 tx/s, and would leave these executors idle. The filters' delay rises above their queue, and falls slowly.
func TestHonestOverloadCausesNoSlowdown(t *testing.T) {
	const fallTime = 10 * time.Second
	for _, capacity := range []int{10_000, 13_333, 16_000, 25_000} {
		for _, delayPercent := range []time.Duration{0, 125, 200} {
			c := newModelCluster()
			c.runFor(20*time.Second, nil)
			c.offeredRate, c.capacity = 2*c.offeredRate, capacity
			result := c.runFor(20*time.Second, func(time.Duration) {
				var queue time.Duration
				for _, block := range c.unexecuted {
					queue += block.remainingTime
				}
				c.releaseDelay = max(min(queue*delayPercent/100, c.releaseDelay+modelStep), c.releaseDelay-c.releaseDelay*modelStep/fallTime)
			})
			if result.slowedBlockCount > 0 {
				t.Errorf("capacity %d, delayPercent %d: a slowdown was requested at %d blocks and releases; %v", capacity, delayPercent, result.slowedBlockCount, result)
			}
		}
	}
}

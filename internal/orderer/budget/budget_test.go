package budget

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

var ownCluster, partnerCluster = ledger.ClusterID{Company: 1}, ledger.ClusterID{Company: 2}

// clockEnv is an Env with a manual clock, which discards messages.
type clockEnv struct {
	node.Env
	now time.Time
}

func (e *clockEnv) Now() time.Time                       { return e.now }
func (e *clockEnv) NewTimer(func()) node.Timer           { return nil }
func (e *clockEnv) Send(*wire.Message, ...ledger.NodeID) {}
func (e *clockEnv) advanceClock(duration time.Duration)  { e.now = e.now.Add(duration) }

func newTestBudget() (*Budget, *clockEnv) {
	env := &clockEnv{now: time.Unix(1e9, 0)}
	return New(env, ledger.Parameters{ShardCount: 1, OrdererFaults: 1}, ownCluster.Orderer(0), NewProbe(env, func(time.Duration) {})), env
}

func addLateness(b *Budget, lateness time.Duration) {
	b.probe.dueAt = b.env.Now().Add(-lateness)
	b.probe.finishSample()
}

func sendRequests(t *testing.T, share *Share, requested uint32, cluster ledger.ClusterID, indexes ...int) {
	for _, index := range indexes {
		require.NoError(t, share.HandleRequest(cluster.Orderer(index), &wire.BudgetRequest{Step: requested}))
	}
}

func requireIntervals(t *testing.T, share *Share, expectedObeyed, expectedTolerated time.Duration) {
	t.Helper()
	if obeyed, tolerated := share.GetObeyedInterval(1), share.GetToleratedInterval(); obeyed != expectedObeyed || tolerated != expectedTolerated {
		t.Fatalf("obeyed and tolerated intervals are %v and %v, expected %v and %v", obeyed, tolerated, expectedObeyed, expectedTolerated)
	}
}

func TestVotersTolerateEveryIntervalThatLeaderObeys(t *testing.T) {
	b, env := newTestBudget()
	share := b.NewShare(1)
	sendRequests(t, share, 4, ownCluster, 1)
	sendRequests(t, share, 4, partnerCluster, 0, 0)
	requireIntervals(t, share, 0, 0)
	sendRequests(t, share, 3, partnerCluster, 1)
	requireIntervals(t, share, 0, 2*time.Second)
	sendRequests(t, share, 2, partnerCluster, 2)
	requireIntervals(t, share, time.Second, 2*time.Second)

	sendRequests(t, share, 1, partnerCluster, 0, 1, 2)
	requireIntervals(t, share, minInterval, 2*time.Second)
	env.advanceClock(toleranceMargin)
	requireIntervals(t, share, minInterval, minInterval)
	env.advanceClock(requestTimeout - toleranceMargin)
	requireIntervals(t, share, 0, minInterval)
	env.advanceClock(toleranceMargin)
	requireIntervals(t, share, 0, 0)
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	b, _ := newTestBudget()
	if b.NewShare(1).HandleRequest(partnerCluster.Orderer(0), &wire.BudgetRequest{Step: uint32(maxStep) + 1}) == nil {
		t.Error("a request above maxStep was accepted")
	}
	if b.HandleLimit(partnerCluster.Orderer(1), &wire.BlockRateLimit{BlocksPerSecond: 1}) == nil {
		t.Error("a limit from another cluster was accepted")
	}
}

func TestClusterLimitNeedsAnHonestOrderer(t *testing.T) {
	b, env := newTestBudget()
	for index, test := range []struct{ announced, expected uint32 }{{1, 0}, {100, 100}, {200, 100}} {
		require.NoError(t, b.HandleLimit(ownCluster.Orderer(index+1), &wire.BlockRateLimit{BlocksPerSecond: test.announced}))
		if actual := b.GetBlocksPerSecond(); actual != test.expected {
			t.Errorf("the limit after %d announcements is %d, expected %d", index+1, actual, test.expected)
		}
	}
	if env.advanceClock(announcementTimeout); b.GetBlocksPerSecond() != 0 {
		t.Error("the announcements did not expire")
	}
}

func TestOnlyLastingDelayIsAnOverload(t *testing.T) {
	b, env := newTestBudget()
	share := b.NewShare(1)
	b.activeCount = 200
	if addLateness(b, time.Hour); b.isOverloaded() || share.GetTimeoutExtension(&ledger.Collection{}) != maxDelayExtension {
		t.Errorf("after one stall, isOverloaded is %v and the extension is %v", b.isOverloaded(), share.GetTimeoutExtension(&ledger.Collection{}))
	}
	if addLateness(b, 30*time.Millisecond); !b.isOverloaded() {
		t.Error("two late samples in a row are no overload")
	}
	if b.activeCount = 20; b.isOverloaded() {
		t.Error("two late samples are an overload with only 20 active collections")
	}
	env.advanceClock(10 * time.Second)
	if addLateness(b, 0); b.isOverloaded() || share.GetTimeoutExtension(&ledger.Collection{}) > 10*time.Millisecond {
		t.Errorf("10 s later, isOverloaded is %v and the extension is %v", b.isOverloaded(), share.GetTimeoutExtension(&ledger.Collection{}))
	}
	for range firewallSampleCount {
		b.AddFirewallLatency(2 * maxFirewallLatency)
	}
	if !b.isOverloaded() {
		t.Error("slow filters or executors are no overload")
	}
	if env.advanceClock(firewallSampleLifetime); b.isOverloaded() {
		t.Error("old firewall latencies are still an overload")
	}
}

func TestRateLimitFollowsMeasuredCapacity(t *testing.T) {
	var limit rateLimit
	now := time.Unix(1e9, 0)
	requireLimit := func(expected uint32) {
		t.Helper()
		if actual := limit.getBlocksPerSecond(now); actual != expected {
			t.Fatalf("the limit is %d, expected %d", actual, expected)
		}
	}
	limit.noteOverload(1000, now)
	limit.noteOverload(1000, now)
	requireLimit(500)
	now = now.Add(decreasePeriod)
	limit.noteOverload(10, now)
	limit.removeAbove(1, now)
	requireLimit(minBlocksPerSecond)
	now = now.Add(doublingTime)
	limit.removeAbove(2*minBlocksPerSecond+1, now)
	requireLimit(2 * minBlocksPerSecond)
	limit.removeAbove(2*minBlocksPerSecond, now)
	requireLimit(0)
}

func TestFloodTakesAtMostHalfOfTheOthersBlocks(t *testing.T) {
	const limit, smallCount = 100, 49
	b, env := newTestBudget()
	flooded, small := b.NewShare(1), (*Share)(nil)
	flooded.CountBlock(1e6)
	for index := range smallCount {
		small = b.NewShare(ledger.CollectionID(2 + index))
		small.CountBlock(1)
	}
	for index := range 2 {
		require.NoError(t, b.HandleLimit(ownCluster.Orderer(index+1), &wire.BlockRateLimit{BlocksPerSecond: limit}))
	}
	env.advanceClock(updatePeriod)
	flooded.UpdateRequests(nil)
	small.UpdateRequests(nil)
	if flooded.toVoters.step != 0 || small.toVoters.step.getInterval() != time.Second {
		t.Errorf("the intervals are %v and %v, expected 0 and 1 s", flooded.toVoters.step.getInterval(), small.toVoters.step.getInterval())
	}
}

func TestOnlyGrowingBlocksSkipTheInterval(t *testing.T) {
	b, _ := newTestBudget()
	share := b.NewShare(1)
	sendRequests(t, share, 4, partnerCluster, 0, 1, 2)
	for _, test := range []struct {
		parentCount, count int
		expected           time.Duration
	}{{1, minBurstCount - 1, MaxInterval}, {1, minBurstCount, 0}, {20, 59, MaxInterval}, {20, 60, 0}} {
		share.CountBlock(test.parentCount)
		if actual := share.GetObeyedInterval(test.count); actual != test.expected {
			t.Errorf("%d transactions after %d have the interval %v, expected %v", test.count, test.parentCount, actual, test.expected)
		}
	}
}

package flowcontrol

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

var ownCluster, partnerCluster = ledger.ClusterID{Company: 1}, ledger.ClusterID{Company: 2}

// clockEnv is an Env with a manual clock, which records the sent intervals.
type clockEnv struct {
	node.Env
	now time.Time
	// requestedSteps holds the requests that each orderer has been sent.
	requestedSteps map[ledger.NodeID][]uint32
}

type stoppedTimer struct{ node.Timer }

func (stoppedTimer) IsRunning() bool     { return false }
func (stoppedTimer) Reset(time.Duration) {}

func (e *clockEnv) Now() time.Time                      { return e.now }
func (e *clockEnv) NewTimer(func()) node.Timer          { return stoppedTimer{} }
func (e *clockEnv) advanceClock(duration time.Duration) { e.now = e.now.Add(duration) }

func (e *clockEnv) Send(message *wire.Message, recipients ...ledger.NodeID) {
	for _, id := range recipients {
		if interval := message.GetBlockInterval(); interval != nil && !interval.IsMeasurement {
			e.requestedSteps[id] = append(e.requestedSteps[id], interval.Step)
		}
	}
}

func newTestBudget() (*Budget, *clockEnv) {
	env := &clockEnv{now: time.Unix(1e9, 0), requestedSteps: map[ledger.NodeID][]uint32{}}
	return NewBudget(env, ledger.Parameters{ShardCount: 1, OrdererFaults: 1}, ownCluster.Orderer(0), func(time.Duration) {}), env
}

// addShares adds shareCount collections with partner, and returns the last.
func addShares(b *Budget, shareCount int, partner ledger.CompanyID) (share *Share) {
	for range shareCount {
		share = b.NewShare(ledger.CollectionID(len(b.shares) + 1))
		share.SetMembers([]ledger.CompanyID{ownCluster.Company, partner})
	}
	return share
}

// runProbe keeps shares active for duration. The samples cycle through latenesses.
func runProbe(b *Budget, shares []*Share, duration time.Duration, latenesses ...time.Duration) {
	env := b.env.(*clockEnv)
	for index, end := 0, env.now.Add(duration); env.now.Before(end); index++ {
		b.StartSample()
		for _, share := range shares {
			share.NoteActivity()
		}
		env.advanceClock(probePeriod + latenesses[index%len(latenesses)])
		b.probe.finishSample()
	}
}

func sendRequests(t *testing.T, b *Budget, requested uint32, cluster ledger.ClusterID, indexes ...int) {
	for _, index := range indexes {
		require.NoError(t, b.HandleInterval(cluster.Orderer(index), &wire.BlockInterval{Step: requested}))
	}
}

func requireIntervals(t *testing.T, share *Share, expectedObeyed, expectedTolerated time.Duration) {
	t.Helper()
	share.NoteDelivery()
	if obeyed, tolerated := share.GetObeyedInterval(), share.GetToleratedInterval(); obeyed != expectedObeyed || tolerated != expectedTolerated {
		t.Fatalf("obeyed and tolerated intervals are %v and %v, expected %v and %v", obeyed, tolerated, expectedObeyed, expectedTolerated)
	}
}

func requireRequest(t *testing.T, b *Budget, expected time.Duration) {
	t.Helper()
	if actual := b.getRequestedStep(b.env.Now()).getInterval(); actual != expected {
		t.Fatalf("the requested interval is %v, expected %v", actual, expected)
	}
}

func TestVotersTolerateEveryIntervalThatLeaderObeys(t *testing.T) {
	b, env := newTestBudget()
	share, unrelated := addShares(b, 1, partnerCluster.Company), addShares(b, 1, 3)
	sendRequests(t, b, 15, ownCluster, 1)
	sendRequests(t, b, 15, partnerCluster, 0, 0)
	requireIntervals(t, share, 0, 0)
	sendRequests(t, b, 13, partnerCluster, 1)
	requireIntervals(t, share, 0, 2*time.Second)
	sendRequests(t, b, 12, partnerCluster, 2)
	requireIntervals(t, share, 1500*time.Millisecond, 2*time.Second)
	requireIntervals(t, unrelated, 0, 0)

	sendRequests(t, b, 2, partnerCluster, 0, 1, 2)
	sendRequests(t, b, 1, partnerCluster, 0, 1, 2)
	requireIntervals(t, share, minInterval, 2*time.Second)
	env.advanceClock(toleranceMargin)
	requireIntervals(t, share, minInterval, minInterval)
	env.advanceClock(requestTimeout - toleranceMargin)
	requireIntervals(t, share, 0, minInterval)
	env.advanceClock(toleranceMargin)
	requireIntervals(t, share, 0, 0)
}

func TestFirstBlockOfInactiveCollectionDoesNotWait(t *testing.T) {
	b, env := newTestBudget()
	share := addShares(b, 1, partnerCluster.Company)
	sendRequests(t, b, 11, partnerCluster, 0, 1, 2)
	requireIntervals(t, share, time.Second, time.Second)
	if env.advanceClock(time.Second + activityTimeout); share.GetObeyedInterval() != 0 {
		t.Errorf("the obeyed interval is %v, expected 0", share.GetObeyedInterval())
	}
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	b, _ := newTestBudget()
	sender := partnerCluster.Orderer(0)
	if b.NewShare(1).Slowdown.HandleRequest(sender, &wire.BudgetRequest{Step: uint32(maxSlowdownStep) + 1}) == nil {
		t.Error("a request above maxSlowdownStep was accepted")
	}
	if b.HandleInterval(sender, &wire.BlockInterval{Step: uint32(maxIntervalStep) + 1}) == nil {
		t.Error("a request above maxIntervalStep was accepted")
	}
	if b.HandleInterval(sender, &wire.BlockInterval{Step: 1, IsMeasurement: true}) == nil {
		t.Error("a measurement from another cluster was accepted")
	}
}

func TestPeersMeasurementsNeedAnHonestOrderer(t *testing.T) {
	b, env := newTestBudget()
	for index, test := range []struct {
		measured uint32
		expected time.Duration
	}{{15, 0}, {11, time.Second}, {1, time.Second}} {
		require.NoError(t, b.HandleInterval(ownCluster.Orderer(index+1), &wire.BlockInterval{Step: test.measured, IsMeasurement: true}))
		requireRequest(t, b, test.expected)
	}
	env.advanceClock(requestTimeout)
	requireRequest(t, b, 0)
}

func TestStallsOfOtherTenantsAreNoOverload(t *testing.T) {
	b, env := newTestBudget()
	share := addShares(b, 35, partnerCluster.Company)
	if runProbe(b, b.shares, time.Millisecond, 900*time.Millisecond); share.GetTimeoutExtension() != maxDelayExtension {
		t.Errorf("after one stall, the extension is %v, expected %v", share.GetTimeoutExtension(), maxDelayExtension)
	}
	if runProbe(b, b.shares, time.Minute, 0, 40*time.Millisecond, 40*time.Millisecond); len(env.requestedSteps) > 0 {
		t.Errorf("stalls in two of three samples caused the requests %v", env.requestedSteps)
	}
}

func TestShortOverloadCausesShortInterval(t *testing.T) {
	b, env := newTestBudget()
	addShares(b, 35, partnerCluster.Company)
	active := b.shares
	addShares(b, 1, 3)
	runProbe(b, active, 250*time.Millisecond, 27*time.Millisecond, 6*time.Millisecond)
	requireRequest(t, b, 3*minInterval)
	runProbe(b, active, 5*decreasePeriod, 0)
	if actual := env.requestedSteps[partnerCluster.Orderer(0)]; !slices.Equal(actual, []uint32{4, 3, 1, 0}) {
		t.Errorf("an orderer of the partner got the steps %v, expected 4, 3 after a period with late samples, 1 and 0", actual)
	}
	if actual := env.requestedSteps[ledger.ClusterID{Company: 3}.Orderer(0)]; actual != nil {
		t.Errorf("a partner without an active collection got the steps %v", actual)
	}
}

func TestIntervalFollowsLatenessAndActiveCollections(t *testing.T) {
	b, _ := newTestBudget()
	addShares(b, 200, partnerCluster.Company)
	runProbe(b, b.shares[:35], 10*time.Second, 7*time.Millisecond)
	if interval := b.controller.step.getInterval(); interval < 180*time.Millisecond || interval > 250*time.Millisecond {
		t.Fatalf("a lateness of 7 ms gives the interval %v, expected about %d times as much", interval, eventsPerTransaction)
	}
	runProbe(b, b.shares, 3*time.Second, 100*time.Millisecond)
	requireRequest(t, b, MaxInterval)
	runProbe(b, b.shares[:2], MaxInterval+2*activityTimeout, 100*time.Millisecond)
	requireRequest(t, b, 2*time.Second/minBlocksPerSecond)
}

func TestSlowFirewallIsAnOverload(t *testing.T) {
	b, _ := newTestBudget()
	addShares(b, 250, partnerCluster.Company)
	for range firewallSampleCount {
		b.AddQueueingDelay(2 * maxQueueingDelay)
	}
	runProbe(b, b.shares, decreasePeriod/2, 0)
	requireRequest(t, b, 250*time.Second/maxBlocksPerSecond)
	runProbe(b, b.shares, 4*time.Second, 0)
	requireRequest(t, b, 0)
}

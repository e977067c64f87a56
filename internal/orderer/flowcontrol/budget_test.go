package flowcontrol

import (
	"fmt"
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
	// transcripts holds every message that each orderer has been sent, with its time.
	transcripts  map[ledger.NodeID][]string
	disconnected []ledger.NodeID
}

type stoppedTimer struct{ node.Timer }

func (stoppedTimer) IsRunning() bool     { return false }
func (stoppedTimer) Reset(time.Duration) {}

func (e *clockEnv) Now() time.Time                      { return e.now }
func (e *clockEnv) NewTimer(func()) node.Timer          { return stoppedTimer{} }
func (e *clockEnv) advanceClock(duration time.Duration) { e.now = e.now.Add(duration) }

func (e *clockEnv) IsLinkDown(peer ledger.NodeID) bool { return slices.Contains(e.disconnected, peer) }

func (e *clockEnv) Send(message *wire.Message, recipients ...ledger.NodeID) {
	for _, id := range recipients {
		e.transcripts[id] = append(e.transcripts[id], fmt.Sprint(e.now, message))
		if interval := message.GetBlockInterval(); interval != nil && !interval.IsMeasurement {
			e.requestedSteps[id] = append(e.requestedSteps[id], interval.Step)
		}
	}
}

func newTestBudget() (*Budget, *clockEnv) {
	env := &clockEnv{now: time.Unix(1e9, 0), requestedSteps: map[ledger.NodeID][]uint32{}, transcripts: map[ledger.NodeID][]string{}}
	return NewBudget(env, ledger.Parameters{ShardCount: 1, OrdererFaults: 1}, ownCluster.Orderer(0)), env
}

// addSchedules adds count collections with partner, and returns the last.
func addSchedules(b *Budget, count int, partner ledger.CompanyID) (schedule *Schedule) {
	for range count {
		schedule = b.NewSchedule(ledger.CollectionID(len(b.schedules)+1), true)
		schedule.SetMembers([]ledger.CompanyID{ownCluster.Company, partner})
	}
	return schedule
}

// runProbe keeps schedules active for duration. The samples cycle through latenesses.
func runProbe(b *Budget, schedules []*Schedule, duration time.Duration, latenesses ...time.Duration) {
	env := b.env.(*clockEnv)
	for index, end := 0, env.now.Add(duration); env.now.Before(end); index++ {
		for _, schedule := range schedules {
			schedule.NoteActivity()
		}
		env.advanceClock(probePeriod + latenesses[index%len(latenesses)])
		b.updateInterval()
	}
}

func sendRequests(t *testing.T, b *Budget, requested uint32, cluster ledger.ClusterID, indexes ...int) {
	for _, index := range indexes {
		require.NoError(t, b.HandleInterval(cluster.Orderer(index), &wire.BlockInterval{Step: requested}))
	}
}

func requireIntervals(t *testing.T, schedule *Schedule, expectedObeyed, expectedTolerated time.Duration) {
	t.Helper()
	schedule.deliveredAt = schedule.budget.env.Now()
	if obeyed, tolerated := schedule.getObeyedInterval(), schedule.GetToleratedInterval(); obeyed != expectedObeyed || tolerated != expectedTolerated {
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
	schedule, unrelated := addSchedules(b, 1, partnerCluster.Company), addSchedules(b, 1, 3)
	sendRequests(t, b, 15, ownCluster, 1)
	sendRequests(t, b, 15, partnerCluster, 0, 0)
	requireIntervals(t, schedule, 0, 0)
	sendRequests(t, b, 13, partnerCluster, 1)
	requireIntervals(t, schedule, 0, 2*time.Second)
	sendRequests(t, b, 12, partnerCluster, 2)
	requireIntervals(t, schedule, 1500*time.Millisecond, 2*time.Second)
	requireIntervals(t, unrelated, 0, 0)

	sendRequests(t, b, 2, partnerCluster, 0, 1, 2)
	sendRequests(t, b, 1, partnerCluster, 0, 1, 2)
	requireIntervals(t, schedule, minInterval, 2*time.Second)
	env.advanceClock(toleranceMargin)
	requireIntervals(t, schedule, minInterval, minInterval)
	env.advanceClock(requestTimeout - toleranceMargin)
	requireIntervals(t, schedule, 0, minInterval)
	env.advanceClock(toleranceMargin)
	requireIntervals(t, schedule, 0, 0)
}

func TestFirstBlockOfInactiveCollectionDoesNotWait(t *testing.T) {
	b, env := newTestBudget()
	schedule := addSchedules(b, 1, partnerCluster.Company)
	sendRequests(t, b, 11, partnerCluster, 0, 1, 2)
	requireIntervals(t, schedule, time.Second, time.Second)
	if env.advanceClock(time.Second + activityTimeout); schedule.getObeyedInterval() != 0 {
		t.Errorf("the obeyed interval is %v, expected 0", schedule.getObeyedInterval())
	}
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	b, _ := newTestBudget()
	sender := partnerCluster.Orderer(0)
	if b.NewSchedule(1, true).Slowdown.HandleRequest(sender, &wire.BudgetRequest{Step: uint32(maxSlowdownStep) + 1}) == nil {
		t.Error("a request above maxSlowdownStep was accepted")
	}
	if b.NewSchedule(1, true).Slowdown.HandleRequest(sender, &wire.BudgetRequest{IntervalStep: uint32(maxIntervalStep) + 1}) == nil {
		t.Error("a collection's interval above maxIntervalStep was accepted")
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

func TestRequestFollowsTheSlowestPeerThatEveryQuorumNeeds(t *testing.T) {
	b, env := newTestBudget()
	slow, other := ownCluster.Orderer(1), ownCluster.Orderer(2)
	require.NoError(t, b.HandleInterval(slow, &wire.BlockInterval{Step: 11, IsMeasurement: true}))
	requireRequest(t, b, 0)
	env.disconnected = []ledger.NodeID{other}
	b.HandleLinkDown(other)
	requireRequest(t, b, time.Second)
	// A faulty peer cannot count twice by closing its own connection.
	env.disconnected = []ledger.NodeID{slow}
	b.HandleLinkDown(slow)
	requireRequest(t, b, 0)
}

func TestOnlyStallsInMostSamplesAreADelay(t *testing.T) {
	b, env := newTestBudget()
	schedule := addSchedules(b, 35, partnerCluster.Company)
	if runProbe(b, b.schedules, time.Millisecond, 900*time.Millisecond); schedule.GetTimeoutExtension() != maxDelayExtension {
		t.Errorf("after one stall, the extension is %v, expected %v", schedule.GetTimeoutExtension(), maxDelayExtension)
	}
	if runProbe(b, b.schedules, time.Minute, 0, 0, 40*time.Millisecond); b.controller.step > 0 {
		t.Errorf("stalls in a third of the samples caused the measurement %v", b.controller.step.getInterval())
	}
	if runProbe(b, b.schedules, time.Minute, 0, 20*time.Millisecond, 20*time.Millisecond); b.controller.step.getInterval() != 4*minInterval || len(env.requestedSteps) > 0 {
		t.Errorf("stalls in two of three samples caused the measurement %v and the requests %v, expected 125 ms and none", b.controller.step.getInterval(), env.requestedSteps)
	}
}

func TestShortOverloadCausesShortInterval(t *testing.T) {
	b, env := newTestBudget()
	addSchedules(b, 35, partnerCluster.Company)
	active := b.schedules
	addSchedules(b, 1, 3)
	env.disconnected = []ledger.NodeID{ownCluster.Orderer(1)}
	runProbe(b, active, 250*time.Millisecond, 12*time.Millisecond, 7*time.Millisecond)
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
	addSchedules(b, 200, partnerCluster.Company)
	runProbe(b, b.schedules[:35], 10*time.Second, 33*time.Millisecond)
	requireRequest(t, b, 250*time.Millisecond)
	runProbe(b, b.schedules, 3*time.Second, 7*time.Millisecond)
	requireRequest(t, b, 500*time.Millisecond)
	runProbe(b, b.schedules, 3*time.Second, 200*time.Millisecond)
	requireRequest(t, b, MaxInterval)
	runProbe(b, b.schedules[:16], MaxInterval+2*activityTimeout, 300*time.Millisecond)
	requireRequest(t, b, 16*time.Second/minBlocksPerSecond)
}

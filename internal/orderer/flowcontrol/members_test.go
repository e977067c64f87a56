package flowcontrol

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// A partner that writes rarely must not learn the latency of the private collection from the request that its write causes.
func TestResumedSharedCollectionRevealsNoPrivateDelay(t *testing.T) {
	b, env := newTestBudget()
	shared, private := addSchedules(b, 1, partnerCluster.Company), b.NewSchedule(100, false)
	env.disconnected = []ledger.NodeID{ownCluster.Orderer(1)}
	runWithSlowPrivateReleases := func(active ...*Schedule) {
		for range 100 {
			b.noteRelease(owedBlock{deliveredAt: env.now.Add(-maxUnloadedLatency - 300*time.Millisecond)}, false, env.now)
			runProbe(b, active, probePeriod, 0)
		}
	}
	runProbe(b, []*Schedule{private}, probePeriod, 0)
	runWithSlowPrivateReleases(private)
	requireRequest(t, b, 4*minInterval)
	require.NoError(t, b.HandleInterval(ownCluster.Orderer(2), &wire.BlockInterval{Step: uint32(b.controller.step), IsMeasurement: true}))
	runWithSlowPrivateReleases(private, shared)
	if steps := env.requestedSteps[partnerCluster.Orderer(0)]; len(steps) > 0 {
		t.Errorf("an orderer of the partner got the steps %v, expected none", steps)
	}
}

// A partner makes its own collection late with expensive calls. No core is short, and the private collection has few transactions.
func TestKnownBugRequestForLateCollectionRevealsOtherActivity(t *testing.T) {
	getRequest := func(isPrivateActive bool) time.Duration {
		b, env := newTestBudget()
		addSchedules(b, 1, partnerCluster.Company)
		env.disconnected = []ledger.NodeID{ownCluster.Orderer(1)}
		for index := range 100 {
			b.noteRelease(owedBlock{deliveredAt: env.now.Add(-time.Second)}, true, env.now)
			if isPrivateActive && index%5 == 0 {
				b.noteRelease(owedBlock{deliveredAt: env.now}, false, env.now)
			}
			runProbe(b, b.schedules, probePeriod, 0)
		}
		return b.getRequestedStep(env.now).getInterval()
	}
	var violation error
	if idle, active := getRequest(false), getRequest(true); idle != active {
		violation = fmt.Errorf("the request is %v beside an idle private collection, and %v beside an active one", idle, active)
	}
	require.ExpectFailure(t, violation, "beside an idle private collection")
}

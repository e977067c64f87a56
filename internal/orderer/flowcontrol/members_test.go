package flowcontrol

import (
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
	requireRequest(t, b, 6*minInterval)
	require.NoError(t, b.HandleInterval(ownCluster.Orderer(2), &wire.BlockInterval{Step: uint32(b.controller.step), IsMeasurement: true}))
	runWithSlowPrivateReleases(private, shared)
	if steps := env.requestedSteps[partnerCluster.Orderer(0)]; len(steps) > 0 {
		t.Errorf("an orderer of the partner got the steps %v, expected none", steps)
	}
}

package budget

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestRequestsOfOneClusterExtendTimeoutsOfItsOtherCollections(t *testing.T) {
	b, env := newTestBudget()
	hub, requested, other := ledger.ClusterID{Company: 7}, b.NewShare(1), b.NewShare(2)
	checkExtension := func(member ledger.ClusterID, expected time.Duration) {
		t.Helper()
		if actual := other.GetTimeoutExtension(&ledger.Collection{Committee: []ledger.ClusterID{{Company: 1}, member}}); actual != expected {
			t.Errorf("the extension of a collection with company %d is %v, expected %v", member.Company, actual, expected)
		}
	}
	for index, expected := range []time.Duration{0, MaxInterval} {
		require.NoError(t, requested.HandleRequest(hub.Orderer(index), &wire.BudgetRequest{Step: uint32(maxStep)}))
		checkExtension(hub, expected)
	}
	checkExtension(ledger.ClusterID{Company: 8}, 0)
	other.CountBlock(1)
	checkExtension(hub, 0)
	env.advanceClock(renewalPeriod)
	checkExtension(hub, 0)
}

package retention

import (
	"math"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func TestHorizonNeedsEveryClusterAndIgnoresFaultyOrderers(t *testing.T) {
	own, sibling, partner := ledger.ClusterID{Company: 1}, ledger.ClusterID{Company: 1, Shard: 1}, ledger.ClusterID{Company: 2}
	for name, test := range map[string]struct {
		siblingHeights, partnerHeights [3]uint64
		expectedHorizon                uint64
	}{
		"all have released":   {[3]uint64{50, 50, 50}, [3]uint64{50, 50, 50}, 50},
		"a shard is behind":   {[3]uint64{50, 20, 20}, [3]uint64{50, 50, 50}, 20},
		"a partner is behind": {[3]uint64{50, 50, 50}, [3]uint64{10, 10, 10}, 10},
	} {
		for _, falseHeight := range []uint64{0, math.MaxUint64} {
			table := NewTable(ledger.Parameters{ShardCount: 2, OrdererFaults: 1}, own.Company)
			for index := range 3 {
				table.SetStatus(own.Orderer(index), &wire.RetentionStatus{ReleasedHeight: 50})
				table.SetStatus(sibling.Orderer(index), &wire.RetentionStatus{ReleasedHeight: test.siblingHeights[index]})
				table.SetStatus(partner.Orderer(index), &wire.RetentionStatus{CompanyHeight: test.partnerHeights[index], Horizon: 99})
			}
			for _, cluster := range []ledger.ClusterID{own, sibling, partner} {
				table.SetStatus(cluster.Orderer(3), &wire.RetentionStatus{ReleasedHeight: falseHeight, CompanyHeight: falseHeight, Horizon: falseHeight})
			}
			if horizon := table.ComputeHorizon([]ledger.ClusterID{own, partner}, math.MaxUint64); horizon != test.expectedHorizon {
				t.Errorf("%s, with false heights of %d: the horizon is %d, expected %d", name, falseHeight, horizon, test.expectedHorizon)
			}
		}
	}
}

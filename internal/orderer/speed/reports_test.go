package speed

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestOrdererIsSlowOnlyByRecentReportsOfTwoOfItsPeers(t *testing.T) {
	parameters := ledger.Parameters{ShardCount: 1, OrdererFaults: 1}
	own, other := ledger.ClusterID{Company: 1}, ledger.ClusterID{Company: 2}
	network, script := simnet.New(1, parameters), &simnet.Script{}
	network.AddHost(own.Orderer(0), script.Build)
	reports := NewReports(script.Env, parameters, own, nil)
	for index, step := range []struct {
		pause    time.Duration
		reporter ledger.NodeID
		isSlow   bool
	}{
		{0, other.Orderer(0), false}, {0, other.Orderer(0), false}, {0, own.Orderer(1), false},
		{0, other.Orderer(1), true}, {reportLifetime, other.Orderer(1), false},
	} {
		network.RunFor(step.pause)
		reports.HandleReport(step.reporter, &wire.SlowOrderers{IndexMask: 1 << 3})
		if reports.IsReportedSlow(other.Orderer(3)) != step.isSlow || reports.IsReportedSlow(other.Orderer(2)) {
			t.Errorf("wrong verdict after report %d, expected %v for orderer 3 only", index, step.isSlow)
		}
	}
}

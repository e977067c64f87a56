package client

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestOutcomeReadsOnePositionOnAllShards(t *testing.T) {
	applied := &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}
	refused := &wire.Result{Verdict: wire.Verdict_VERDICT_REFUSED, Reason: wire.Reason_REASON_CONTRACT_UPGRADED}
	horizons := [2]uint64{20, 80}
	for name, test := range map[string]struct {
		stored            [2]*wire.Outcome
		expectedPositions []uint64
	}{
		"at the lower horizon":    {[2]*wire.Outcome{nil, {Position: 20, Result: applied}}, []uint64{20}},
		"after the lower horizon": {[2]*wire.Outcome{nil, {Position: 21, Result: applied}}, nil},
		"later reuse":             {[2]*wire.Outcome{{Position: 7, Result: applied}, {Position: 76, Result: applied}}, []uint64{7}},
		"earlier fence":           {[2]*wire.Outcome{nil, {Position: 9, IsFence: true, Result: refused}}, []uint64{9}},
		"later fence":             {[2]*wire.Outcome{nil, {Position: 76, IsFence: true, Result: refused}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
				pages := make(chan *wire.QueryPage, len(horizons))
				for index, stored := range test.stored {
					page := &wire.QueryPage{Horizon: horizons[index]}
					if stored != nil {
						page.Outcome = wire.Encode(stored)
					}
					pages <- page
				}
				cluster.SetQueryHandler(func(*wire.Query) *wire.QueryPage { return <-pages })
				// The mock has one shard, which answers both queries. One fence therefore covers all shards.
				outcome := require.Value(cluster.client.queryOutcome(t.Context(), "all", []byte("payment-1"), []int{0, 0}))
				var positions []uint64
				for _, execution := range outcome.Executions {
					positions = append(positions, execution.ID.Position)
				}
				if outcome.Position != horizons[0] || !slices.Equal(positions, test.expectedPositions) {
					t.Errorf("got the executions %v at position %d, expected %v at %d", positions, outcome.Position, test.expectedPositions, horizons[0])
				}
			})
		})
	}
}

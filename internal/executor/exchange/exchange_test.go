package exchange

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// A lagging executor requests values before it knows that the block excludes a revoked client.
func TestValuesOfTheFirstPlanDoNotServeAReplannedBlock(t *testing.T) {
	parameters := ledger.Parameters{ShardCount: 2, ExecutorFaults: 1}
	own, other := ledger.ClusterID{Company: 1}, ledger.ClusterID{Company: 1, Shard: 1}
	network, machine := simnet.New(1, parameters), &simnet.Script{}
	network.AddHost(own.Executor(0), machine.Build)
	network.RunFor(time.Millisecond)
	e := New(machine.Env, parameters, &ledger.Collection{ID: 1}, own, nil, peers.NewThrottle(machine.Env), NewSender(machine.Env, parameters.ShardCount), 0)
	receiveValues := func(values string, isReplanned bool) {
		for index := range 2 {
			e.HandleValues(other.Executor(index), &wire.SliceValues{Height: 1, Values: []byte(values), Replanned: isReplanned})
		}
	}
	receiveValues("first", false)
	block := &plan.Block{Header: &ledger.Header{}, Cross: plan.Section{IsReplanned: true}, Sources: 1 << other.Shard}
	block.Header.Height = 1
	e.StartRound(block)
	if e.FindMissingShards() != block.Sources {
		t.Fatal("the values of the first plan were accepted")
	}
	receiveValues("replanned", true)
	receiveValues("first", false)
	if values := string(e.FindValues(block)[other.Shard]); e.FindMissingShards() != 0 || values != "replanned" {
		t.Errorf("collected %q, expected the replanned values", values)
	}
}

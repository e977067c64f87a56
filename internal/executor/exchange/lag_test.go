package exchange

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// New blocks take half of the link, so the backlog needs 60 s if every value crosses once.
func TestShardCatchesUpOnBacklogAboveItsBudget(t *testing.T) {
	const backlogCount, blockCount, preparedCount, valueBytes = 120, 300, 64, 512 << 10
	parameters, values := ledger.Parameters{ShardCount: 2}, make([]byte, valueBytes)
	network := simnet.New(1, parameters)
	var machines [2]simnet.Script
	var hosts []*simnet.Host
	var exchanges []*Exchange
	for shard := range machines {
		cluster, machine := ledger.ClusterID{Company: 1, Shard: shard}, &machines[shard]
		hosts = append(hosts, network.AddHost(cluster.Executor(0), machine.Build))
		network.RunFor(time.Second)
		exchanges = append(exchanges,
			New(machine.Env, parameters, &ledger.Collection{ID: 1}, cluster, constantStorage(values), peers.NewThrottle(machine.Env), NewSender(machine.Env, parameters.ShardCount), 0))
	}
	source, target, link := exchanges[0], exchanges[1], network.LimitBandwidth(hosts[:1], hosts[1:], 4*valueBytes)
	buildBlock := func(height uint64, sources, targets plan.ShardSet) *plan.Block {
		b := &plan.Block{Header: &ledger.Header{}, Sources: sources, Targets: targets}
		b.Header.Height, b.ShardCount, b.Header.Sections = height, parameters.ShardCount, []*wire.SectionSummary{{}, {}, {}}
		return b
	}
	machines[0].OnMessage = func(from ledger.NodeID, message *wire.Message) {
		source.HandleRequest(from, message.GetExecutor().GetSliceRequest())
	}
	nextHeight := uint64(1)
	machines[1].OnMessage = func(from ledger.NodeID, message *wire.Message) {
		if answer := message.GetExecutor().GetSliceProbeAnswer(); answer != nil {
			target.HandleProbeAnswer(from, answer)
			return
		}
		target.HandleValues(from, message.GetExecutor().GetSliceValues())
		for target.FindMissingShards() == 0 {
			target.DropThrough(nextHeight)
			nextHeight++
			target.StartRound(buildBlock(nextHeight, 1, 0))
			target.RequestOverdueValues(buildBlock(nextHeight+preparedCount-1, 1, 0))
		}
	}
	target.StartRound(buildBlock(nextHeight, 1, 0))
	network.Isolate(hosts[0], simnet.PartitionSilent)
	for height := uint64(1); height <= blockCount; height++ {
		if height == backlogCount {
			network.Heal()
		}
		source.PushValues(buildBlock(height, 0, 1<<1), [][]byte{1: values}, true)
		source.DropThrough(height)
		source.SetStoredHeight(height)
		network.RunFor(time.Second / 2)
	}
	require.NoError(t, network.CheckFailures())
	if nextHeight <= blockCount {
		t.Errorf("the shard has executed %d of %d blocks, after %d copies of values", nextHeight-1, blockCount, link.TransferredBytes/valueBytes)
	}
}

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

// constantStorage has the same values for every block.
type constantStorage []byte

func (constantStorage) HasReached(ledger.CollectionID, uint64) bool { return true }

func (s constantStorage) LoadValues(*wire.SliceRequest, ledger.Vector, plan.LoadList, []bool) ([]byte, int, error) {
	return s, len(s), nil
}

// The values of one block take 2 s, which is several timeouts.
func TestValuesCrossASlowLinkOnce(t *testing.T) {
	const blockCount, valueBytes = 6, 200 << 10
	for name, lostPushCount := range map[string]uint64{"delayed pushes": 0, "lost pushes": blockCount - 1} {
		t.Run(name, func(t *testing.T) {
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
			source, target, link := exchanges[0], exchanges[1], network.LimitBandwidth(hosts[:1], hosts[1:], valueBytes/2)
			buildBlock := func(height uint64, sources, targets plan.ShardSet) *plan.Block {
				b := &plan.Block{Header: &ledger.Header{}, Sources: sources, Targets: targets}
				b.Header.Height, b.ShardCount = height, parameters.ShardCount
				b.Header.Sections = []*wire.SectionSummary{{}, {}, {}}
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
					target.RequestOverdueValues(buildBlock(nextHeight+1, 1, 0))
				}
			}
			target.StartRound(buildBlock(nextHeight, 1, 0))
			for height := lostPushCount + 1; height <= blockCount; height++ {
				source.PushValues(buildBlock(height, 0, 1<<1), [][]byte{1: values}, true)
				source.DropThrough(height)
				source.SetStoredHeight(height)
			}
			network.RunFor(time.Minute)
			require.NoError(t, network.CheckFailures())
			if copyCount := link.TransferredBytes / valueBytes; nextHeight != blockCount+1 || copyCount != blockCount {
				t.Errorf("%d blocks took %d copies of values, expected %d of each", nextHeight-1, copyCount, blockCount)
			}
		})
	}
}

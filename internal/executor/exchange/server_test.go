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

// countingStorage counts the loads by the position in their request.
type countingStorage struct {
	readBytes  int
	loadCounts map[uint64]int
}

func (countingStorage) HasReached(ledger.CollectionID, uint64) bool { return true }

func (s countingStorage) LoadValues(request *wire.SliceRequest, _ ledger.Vector, _ plan.LoadList, _ []bool) ([]byte, int, error) {
	s.loadCounts[request.Position]++
	return nil, s.readBytes, nil
}

// Each request costs about an eighth of a second of the rate, and its answer is empty.
func TestSiblingsRequestsShareOneRateAcrossCollections(t *testing.T) {
	const collectionCount, requestCount, floodPosition, honestPosition = 3, 40, 1, 2
	for name, cost := range map[string]struct{ keyCount, readBytes int }{"many keys": {8 << 10, 0}, "large values": {1, 8 << 20}} {
		t.Run(name, func(t *testing.T) {
			parameters := ledger.Parameters{ShardCount: 2, ExecutorFaults: 1}
			own, other := ledger.ClusterID{Company: 1}, ledger.ClusterID{Company: 1, Shard: 1}
			network, machine := simnet.New(1, parameters), &simnet.Script{}
			network.AddHost(own.Executor(0), machine.Build)
			network.RunFor(time.Millisecond)
			storage, throttle := countingStorage{cost.readBytes, map[uint64]int{}}, peers.NewThrottle(machine.Env)
			list := plan.LoadList{Keys: make([]plan.Key, cost.keyCount), ListClientKeys: func() [][]plan.KeyUse { return nil }}
			encodedList := list.Encode(func(int) bool { return false })
			for range collectionCount {
				e := New(machine.Env, parameters, &ledger.Collection{ID: 1}, own, storage, throttle, NewSender(machine.Env, parameters.ShardCount), requestCount)
				for height := range uint64(requestCount) {
					e.HandleRequest(other.Executor(0), &wire.SliceRequest{Height: height, Position: floodPosition, LoadList: encodedList})
				}
				e.HandleRequest(other.Executor(1), &wire.SliceRequest{Position: honestPosition, LoadList: encodedList})
			}
			network.RunFor(time.Second)
			if counts := storage.loadCounts; counts[floodPosition] > 8+collectionCount || counts[honestPosition] != collectionCount {
				t.Errorf("after one second the flooding sibling has %d loads and the other %d, expected at most %d and %d",
					counts[floodPosition], counts[honestPosition], 8+collectionCount, collectionCount)
			}
			network.RunFor(time.Minute)
			require.NoError(t, network.CheckFailures())
			if count := storage.loadCounts[floodPosition]; count != collectionCount*requestCount {
				t.Errorf("%d requests were answered in the end, expected %d", count, collectionCount*requestCount)
			}
		})
	}
}

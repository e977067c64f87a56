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

// answeringStorage is a countingStorage whose answers are not empty.
type answeringStorage struct {
	countingStorage
	values []byte
}

func (s answeringStorage) LoadValues(request *wire.SliceRequest, _ ledger.Vector, _ plan.LoadList, _ []bool) ([]byte, int, error) {
	s.loadCounts[request.Position]++
	return s.values, s.readBytes, nil
}

// Each block and each request costs 8 MiB, so the rate alone allows 8 answers per second.
func TestExecutedBlocksRaiseSiblingsRateByBoundedCredit(t *testing.T) {
	const requestCount, costBytes, uncreditedCount = 60, 8 << 20, 8
	for name, test := range map[string]struct{ blockCount, keyCount, readBytes, pushBytes, answerBytes, creditedCount int }{
		"large values":         {blockCount: 5, readBytes: costBytes, creditedCount: 10},
		"many keys":            {blockCount: 5, keyCount: 8 << 10, creditedCount: 10},
		"bounded burst":        {blockCount: 1000, readBytes: costBytes, creditedCount: 32},
		"answers like pushes":  {blockCount: 2, readBytes: costBytes, pushBytes: costBytes, answerBytes: costBytes, creditedCount: 4},
		"answers above pushes": {blockCount: 5, readBytes: costBytes, answerBytes: costBytes},
	} {
		t.Run(name, func(t *testing.T) {
			parameters := ledger.Parameters{ShardCount: 2}
			own, other := ledger.ClusterID{Company: 1}, ledger.ClusterID{Company: 1, Shard: 1}
			network, machine := simnet.New(1, parameters), &simnet.Script{}
			network.AddHost(own.Executor(0), machine.Build)
			network.RunFor(time.Millisecond)
			storage := answeringStorage{countingStorage{test.readBytes, map[uint64]int{}}, make([]byte, test.answerBytes)}
			e := New(machine.Env, parameters, &ledger.Collection{ID: 1}, own, storage, peers.NewThrottle(machine.Env), NewSender(machine.Env, parameters.ShardCount), requestCount)
			for range test.blockCount {
				e.AddCredit(&plan.Block{Targets: 1 << 1}, [][]byte{1: make([]byte, test.pushBytes)}, test.keyCount, test.readBytes)
			}
			list := plan.LoadList{Keys: make([]plan.Key, test.keyCount), ListClientKeys: func() [][]plan.KeyUse { return nil }}
			encodedList := list.Encode(func(int) bool { return false })
			for height := range uint64(requestCount) {
				e.HandleRequest(other.Executor(0), &wire.SliceRequest{Height: height, LoadList: encodedList})
			}
			network.RunFor(time.Second)
			require.NoError(t, network.CheckFailures())
			if count, expected := storage.loadCounts[0], uncreditedCount+test.creditedCount; count < expected-1 || count > expected {
				t.Errorf("%d requests were answered in one second, expected %d or %d", count, expected-1, expected)
			}
		})
	}
}

package exchange

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

type failingStorage struct {
	cause     error
	loadCount *int
}

func (failingStorage) HasReached(ledger.CollectionID, uint64) bool { return true }

func (s failingStorage) LoadValues(*wire.SliceRequest, ledger.Vector, plan.LoadList, []bool) ([]byte, int, error) {
	*s.loadCount++
	return nil, 0, s.cause
}

func TestOnlyDiskDamageInARequestStopsTheExecutor(t *testing.T) {
	const requestCount = 2
	for cause, expectsStop := range map[error]bool{kv.ErrCorrupt: true, kv.ErrInconsistent: false, records.ErrBeforeExpiryHorizon: false} {
		parameters := ledger.Parameters{ShardCount: 2, ExecutorFaults: 1}
		own, other := ledger.ClusterID{Company: 1}, ledger.ClusterID{Company: 1, Shard: 1}
		network, machine, storage := simnet.New(1, parameters), &simnet.Script{}, failingStorage{cause, new(0)}
		network.AddHost(own.Executor(0), machine.Build)
		network.RunFor(time.Millisecond)
		e := New(machine.Env, parameters, &ledger.Collection{ID: 1}, own, storage, peers.NewThrottle(machine.Env), NewSender(machine.Env, parameters.ShardCount), requestCount)
		list := plan.LoadList{Keys: make([]plan.Key, 1), ListClientKeys: func() [][]plan.KeyUse { return nil }}
		for height := range uint64(requestCount) {
			e.HandleRequest(other.Executor(0), &wire.SliceRequest{Height: height, LoadList: list.Encode(func(int) bool { return true })})
		}
		network.RunFor(time.Minute)
		if err := network.CheckFailures(); (err != nil) != expectsStop || !expectsStop && *storage.loadCount != requestCount {
			t.Errorf("after %q the failure is %v and the load count %d, expected a stop: %t", cause, err, *storage.loadCount, expectsStop)
		}
	}
}

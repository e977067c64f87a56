package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestOneReconnectionKeepsTimeoutOfBodyFetch(t *testing.T) {
	v := newTestVoter("maker")
	var sources []ledger.NodeID
	requestedCount := 0
	v.network.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
		if request := message.GetBatchFetch(); request != nil {
			sources, requestedCount = append(sources, to), len(request.Blocks)
		}
	}
	var batches []*ledger.Batch
	for parent := v.tip; len(batches) < 300; {
		batch := v.buildBatch(v.Self.Cluster(), 0)
		batches, parent = append(batches, batch), v.buildBlock(parent, nil, batch).Header
		v.ResolveSection(parent, batch.Digest[:], func([]*ledger.Batch) {})
	}
	v.network.RunFor(3 * time.Second)
	v.receiveBatches(t, sources[0], 0, batches[:requestedCount]...)

	faulty := sources[len(sources)-1]
	sources = nil
	v.HandleLinkUp(faulty)
	v.network.RunFor(3 * time.Second)
	if len(sources) != 1 || sources[0] == faulty {
		t.Errorf("%d requests were sent within the last response's duration, expected one to another peer", len(sources))
	}
}

package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestEpochCanEndWhileFetchReadsBlocks(t *testing.T) {
	v, hasRead := newTestVoter("all"), false
	v.commitEmptyBlocksThrough(1)
	v.beforeRead = func() {
		v.RemoveReplica()
		hasRead = true
	}
	request := &wire.BatchFetch{Blocks: []*wire.BlockDigests{{Height: 1, Digests: make([]byte, len(ledger.Hash{}))}}}
	message := &wire.Message{Fetch: &wire.FetchHeader{RequestId: 1}, Body: &wire.Message_BatchFetch{BatchFetch: request}}
	require.NoError(t, v.HandleMessage(v.leader.Cluster().Orderer(1), message))
	if v.network.RunFor(time.Second); !hasRead {
		t.Error("the fetch has read no block")
	}
}

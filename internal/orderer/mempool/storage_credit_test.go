package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// saveCountingLog counts the calls of SaveUnordered.
type saveCountingLog struct {
	*testVoter
	savedCount int
}

func (l *saveCountingLog) SaveUnordered(_ *ledger.Batch, then func()) {
	l.savedCount++
	then()
}

// An origin sends batches of 1 MiB that expire with the next block, which frees its quota each time.
func TestUnorderedBatchesTakeBoundedDiskSpace(t *testing.T) {
	v := newTestVoter("maker")
	v.ciphertextBytes = 1 << 20
	v.commitEmptyBlocksThrough(ledger.BatchLifetimeBlocks)
	var script simnet.Script
	v.network.AddHost(v.remote.Orderer(0), script.Build)
	log, env := &saveCountingLog{testVoter: v}, &interceptingEnv{Env: script.Env, onSend: func(*wire.Message) {}}
	follower := v.newMempool(env, v.remote.Orderer(0), log, mempool.Snapshot{})
	offerBatch := func(batch *ledger.Batch) (isStored bool) {
		log.savedCount = 0
		require.NoError(t, follower.HandleMessage(batch.Origin, buildOffer(0, batch)))
		return log.savedCount > 0
	}
	checkExpiringCount := func(expectedCount int) {
		t.Helper()
		storedCount := 0
		for storedCount <= expectedCount && offerBatch(v.buildBatch(v.remote, v.tip.Height+1-ledger.BatchLifetimeBlocks)) {
			storedCount++
			block := v.buildBlock(v.tip, nil)
			v.commitBlock(block)
			follower.NoteCommitted(block)
		}
		if storedCount != expectedCount {
			t.Fatalf("%d expiring batches were stored, expected %d", storedCount, expectedCount)
		}
	}
	checkExpiringCount(48)

	ordered := v.buildBatch(v.remote, v.tip.Height)
	ofOtherOrigin := &wire.Batch{Origin: uint32(v.remote.Orderer(2)), BaseHeight: v.tip.Height, Submissions: [][]byte{ordered.Submissions[0].Encoded}}
	if !offerBatch(v.parseBatch(wire.Encode(ofOtherOrigin))) {
		t.Error("the batch of another origin was not stored")
	}
	if v.network.RunFor(5 * time.Second); !offerBatch(ordered) {
		t.Fatal("the origin has no credit after 5 s")
	}
	block := v.buildBlock(v.tip, nil, ordered)
	v.commitBlock(block)
	follower.NoteCommitted(block)
	checkExpiringCount(2)
}

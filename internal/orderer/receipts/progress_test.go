package receipts

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// batchCounter accepts every signature.
type batchCounter struct {
	crypto.ThresholdVerifier
	batchCount int
}

func (c *batchCounter) VerifyBatch(messages, _ [][]byte) []bool {
	c.batchCount++
	return slices.Repeat([]bool{true}, len(messages))
}

// idleWaiters is a collection without clients.
type idleWaiters struct {
	Waiters
	noteBundle func(receivedAt time.Time)
}

func (idleWaiters) HasWaiters() bool                            { return false }
func (idleWaiters) GetAnsweredHeight() uint64                   { return 0 }
func (idleWaiters) GetFirstAwaitedHeight() uint64               { return 0 }
func (w idleWaiters) NoteBundle(_ uint64, receivedAt time.Time) { w.noteBundle(receivedAt) }

func TestUnawaitedBundlesOfAllCollectionsShareBatches(t *testing.T) {
	const collectionCount, interval = 100, 2 * time.Millisecond
	parameters := ledger.Parameters{ShardCount: 1, OrdererFaults: 1, ExecutorFaults: 1, FilterFaults: 1}
	self := ledger.ClusterID{Company: 1}.Orderer(0)
	filters := parameters.ListInnerNeighbors(self)
	for senderCount, maxBatchCount := range map[int]int{1: int(2*collectionCount*interval/progressPeriod) + 1, 2: 0} {
		network, script, counter := simnet.New(1, parameters), &simnet.Script{}, &batchCounter{}
		network.MaxJobDelay = 0
		network.AddHost(self, script.Build)
		network.RunFor(time.Second)
		key := &ledger.ReleaseKey{ThresholdVerifier: counter}
		verifier := NewVerifier(script.Env, func() *ledger.ReleaseKey { return key }, filters)
		var latencies []time.Duration
		waiters := idleWaiters{noteBundle: func(receivedAt time.Time) { latencies = append(latencies, script.Env.Now().Sub(receivedAt)) }}
		for collection := range uint64(collectionCount) {
			receiver := NewReceiver(script.Env, ledger.CollectionID(collection), verifier, waiters, nil)
			statement := wire.Encode(&wire.Statement{Collection: collection, Company: 1, Sequence: 1, Height: 1, ReplyCount: 1})
			for index, filter := range filters[:senderCount] {
				network.Schedule(time.Duration(index)*progressPeriod*2/5, func() {
					require.NoError(t, receiver.HandleRelease(filter, &wire.Release{Statement: statement}))
				})
			}
			network.RunFor(interval)
		}
		network.RunFor(time.Second)
		if len(latencies) != collectionCount || slices.Max(latencies) > progressPeriod || counter.batchCount > maxBatchCount {
			t.Errorf("with %d filters, %d bundles took %d batches and up to %s, expected %d, at most %d and at most %s",
				senderCount, len(latencies), counter.batchCount, slices.Max(latencies), collectionCount, maxBatchCount, progressPeriod)
		}
	}
}

package executor

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func (w *world) findPipeline(id ledger.NodeID, log *testLog) *pipeline {
	return w.network.FindHost(id).GetMachine().(*Executor).pipelinesByID[log.collection.ID]
}

// storageDelayingEnv withholds the next job with which a pipeline stores a block.
type storageDelayingEnv struct {
	node.Env
	pipeline   *pipeline
	work, done func()
}

func (e *storageDelayingEnv) RunAsync(work, done func()) {
	unstored := e.pipeline.unstored
	if e.work == nil && len(unstored) > 0 && unstored[0].queued.isSigned && unstored[0].queued.hasJob {
		e.work, e.done = work, done
		return
	}
	e.Env.RunAsync(work, done)
}

// pauseStorage commits a block to log that no executor stores until resume is called.
func (w *world) pauseStorage(log *testLog) (resume func()) {
	var envs []*storageDelayingEnv
	for _, id := range w.executors {
		p := w.findPipeline(id, log)
		envs = append(envs, &storageDelayingEnv{Env: p.env, pipeline: p})
		p.env = envs[len(envs)-1]
	}
	var keys [][]byte
	for index := range maxInlineKeys {
		keys = append(keys, formatBalanceKey(index+1))
	}
	w.commitBlock(log, log.newRequest(newTransfer(1, formatBalanceKey(0), keys...)))
	return func() {
		for _, env := range envs {
			env.Env.RunAsync(env.work, env.done)
		}
	}
}

// requireUnstoredReceipts requires that every request to w.all has a receipt, and that no executor has stored a block.
func (w *world) requireUnstoredReceipts() {
	w.t.Helper()
	w.network.RunFor(5 * time.Second)
	if receiptCount := len(w.collectReceipts(w.all)); receiptCount != len(w.all.requests) {
		w.t.Fatalf("%d requests have receipts, expected %d", receiptCount, len(w.all.requests))
	}
	for _, id := range w.executors {
		if height := w.getStatus(id, "all").Height; height != 0 {
			w.t.Fatalf("%s has stored %d blocks, expected 0", id, height)
		}
	}
}

// commitConflictingBlocks commits blocks that read each other's writes, and retry each other's transactions.
func (w *world) commitConflictingBlocks() {
	var previous []*request
	for range maxUnstoredBlocks - 1 {
		var requests []*request
		for index := range balanceCount {
			requests = append(requests,
				w.all.newRequest(newAdd(formatBalanceKey(index), 1)),
				w.all.newRequest(newTransfer(2, formatBalanceKey(index), formatBalanceKey((index+1)%balanceCount))),
			)
		}
		deleted := formatBalanceKey(balanceCount)
		requests = append(requests, w.all.newRequest(newGet(0, deleted), newDelete(deleted)))
		retries := make([]*request, len(previous))
		for index, r := range previous {
			retries[index] = w.all.sealDraft(r.draft)
		}
		w.commitBlock(w.all, slices.Concat(requests, retries)...)
		previous = requests
	}
}

func TestBlocksExecuteAndReplyWhileEarlierOnesAreUnstored(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	resume := w.pauseStorage(w.all)
	w.commitConflictingBlocks()
	// A dependent collection reads only the store.
	w.commitBlock(w.private, w.private.newRequest(newGet(w.all.collection.ID, formatBalanceKey(0))))
	w.requireUnstoredReceipts()
	resume()
	w.checkAgainstModel()
}

func TestRestartSignsTheSameBundlesThatWereSentButNotStored(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	w.pauseStorage(w.all)
	w.commitConflictingBlocks()
	w.requireUnstoredReceipts()
	// The filters ask for every release again, and addRelease compares it with its first copy.
	for _, c := range w.channels {
		c.next = 1
		for _, signers := range c.signers {
			clear(signers)
		}
	}
	for _, id := range w.executors {
		w.network.FindHost(id).Restart()
	}
	w.checkAgainstModel()
}

func TestLostValuesOfUnstoredBlocksAreSentAgain(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	w.network.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		return to.GetID().Cluster().Shard != 0 || message.GetExecutor().GetSliceValues() == nil
	}
	resume := w.pauseStorage(w.all)
	w.commitConflictingBlocks()
	w.network.RunFor(100 * time.Millisecond)
	w.network.OnDeliver = nil
	w.requireUnstoredReceipts()
	resume()
	w.checkAgainstModel()
}

func TestEvictedBundleIsReloadedOnlyOnceItIsStored(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	w.network.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool { return message.GetRelease() == nil }
	resume := w.pauseStorage(w.all)
	// The document exceeds this fixture's quota of cached bundles.
	w.commitBlock(w.all, w.all.newRequest(newGet(0, formatDocumentKey(0))))
	w.network.RunFor(100 * time.Millisecond)
	w.network.OnDeliver = nil
	w.network.RunFor(10 * time.Second)
	require.NoError(t, w.network.CheckFailures())
	resume()
	w.checkAgainstModel()
}

func TestRetryWaitsForTheStoredVectorOfItsFirstExecution(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	w.network.OnDeliver = newReleaseOrderCheck(t, w.private)
	resume := w.pauseStorage(w.private)
	first := w.private.newRequest(newAdd(formatBalanceKey(0), 1))
	w.commitBlock(w.private, first)
	w.commitBlock(w.all, w.all.newRequest(newAdd(formatBalanceKey(0), 1)))
	w.commitBlock(w.private, w.private.sealDraft(first.draft))
	// This block is signed before the retry's, and must not be sent before it.
	w.commitBlock(w.private, w.private.newRequest(newAdd(formatBalanceKey(0), 1)))
	w.network.RunFor(time.Second)
	resume()
	w.checkAgainstModel()
}

// newReleaseOrderCheck returns an OnDeliver that fails if a link carries log's releases out of order.
func newReleaseOrderCheck(t *testing.T, log *testLog) func(from, to *simnet.Host, message *wire.Message) bool {
	lastSequences := map[[2]ledger.NodeID]uint64{}
	return func(from, to *simnet.Host, message *wire.Message) bool {
		if release := message.GetRelease(); release != nil && message.Collection == uint64(log.collection.ID) {
			link := [2]ledger.NodeID{from.GetID(), to.GetID()}
			statement := require.Value(ledger.ParseStatement(log.collection.ID, link[0].Cluster(), release.Statement))
			if statement.Sequence > lastSequences[link]+1 {
				t.Errorf("%s sent release %d after %d", link[0], statement.Sequence, lastSequences[link])
			}
			lastSequences[link] = statement.Sequence
		}
		return true
	}
}

package executor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// The executor that is ahead has restarted, so it finds the encapsulations only in its block records.
func TestLaggingExecutorDecryptsWithOneRestartedPeer(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	lagging, ahead, silent := w.network.FindHost(getExecutorID(0, 0)), w.network.FindHost(getExecutorID(0, 1)), w.network.FindHost(getExecutorID(0, 2))
	lagging.Crash()
	w.commitRandomBlocks(20)
	w.waitUntilIdle()
	silent.Pause()
	ahead.Crash()
	lagging.Restart()
	w.network.RunFor(time.Minute)
	if status := w.getStatus(lagging.GetID(), "all"); !strings.Contains(status.WaitingFor, "help decrypt") {
		t.Fatalf("an executor without peers has the status %+v, expected it to wait for them", status)
	}
	ahead.Restart()
	w.commitRandomBlocks(4)
	w.network.RunFor(time.Minute)
	if status := w.getStatus(lagging.GetID(), "maker"); status.Height != w.private.header.Height {
		t.Fatalf("with one peer, the status is %+v, expected height %d", status, w.private.header.Height)
	}
	silent.Resume()
	w.checkAgainstModel()
}

func TestStoredEncapsulationsServeOnlyTheirKeyEpoch(t *testing.T) {
	w := newWorld(t, getRotatedFixture(), 1, maker)
	r := w.private.newRequest(newAdd(formatBalanceKey(0), 1))
	w.commitBlock(w.private, r, r)
	w.waitUntilIdle()
	var sent wire.Submission
	require.NoError(t, sent.UnmarshalVT(r.Encoded))
	stored := w.network.FindHost(r.Cluster.Executor(0)).GetMachine().(*Executor).pipelinesByID[w.private.collection.ID].worker
	for keyEpoch, expected := range map[uint32][]byte{0: sent.Encapsulation, 2: nil} {
		if actual := require.Value(stored.releases.LoadEncapsulations(keyEpoch, 1)); !slices.Equal(actual, expected) {
			t.Errorf("block 1 has the encapsulations %x for key epoch %d, expected %x", actual, keyEpoch, expected)
		}
	}
}

// Retired orderer keys can attest a block that only one executor gets. Its peers never help to decrypt that block.
func TestOutdatedBlockStopsWaitingForSessions(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	r := w.private.newRequest(newAdd(formatBalanceKey(0), 1))
	batches := w.private.appendBlock([]*request{r})
	victim := w.network.FindHost(r.Cluster.Executor(0)).GetMachine().(*Executor)
	victim.HandleMessage(r.Cluster.Filter(1, 0), w.buildDelivery(r.Cluster, w.private.header, batches))
	w.network.RunFor(time.Second)
	p := victim.pipelinesByID[w.private.collection.ID]
	if !p.awaitsSessions(1) {
		t.Fatal("the executor does not wait for the sessions of the block")
	}
	p.inbox.generation++
	p.inbox.advanceNext()
	if p.awaitsSessions(1) || !w.network.RunUntilQuiescent(time.Minute) {
		t.Errorf("the executor keeps the outdated block, or the timers %v", w.network.DescribeTimers())
	}
}

// Peers drop a block's encapsulations after a checkpoint, and then never help to open its stored queries.
// An outbox that went on waiting for them would read no further release from disk for that filter.
func TestOutboxStopsWaitingForSessionsOfAcknowledgedRelease(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	w.commitBlock(w.all, w.all.newRequest(newPut(formatDocumentKey(w.findIndexes(0, 1)[0]), make([]byte, 100<<10))))
	r := w.all.newQueryRequest()
	w.commitBlock(w.all, r)
	w.waitUntilIdle()
	w.omitStoredPages(getExecutorID(0, 0), w.all, r)
	requestCount := 0
	w.network.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
		if message.GetExecutor().GetPartialRequest() != nil {
			requestCount++
			return false
		}
		// The other executors would otherwise certify the release again.
		return message.GetRelease() == nil
	}
	countRequests := func() int {
		w.network.RunFor(time.Minute)
		requestCount = 0
		w.network.RunFor(time.Minute)
		return requestCount
	}
	c := w.channels[slices.IndexFunc(w.channels, func(c *channel) bool { return c.log == w.all })]
	acknowledged := c.next
	c.next, c.signers, c.releases = 1, map[uint64]map[ledger.NodeID]bool{}, map[uint64]*wire.Release{}
	w.network.FindHost(getExecutorID(0, 0)).Restart()
	if countRequests() == 0 {
		t.Fatal("the executor requests no partial values while a filter needs the release")
	}
	c.next = acknowledged
	if count := countRequests(); count > 0 {
		t.Errorf("the executor still sends %d requests a minute after the filters have acknowledged the release", count)
	}
}

// The sibling shard is down, so the block stays unstored while its sessions overflow the cache.
func TestExecutorServesEvictedSessionsOfUnstoredBlock(t *testing.T) {
	require.SkipIfShort(t)
	const cacheCapacity = 16384
	w := newWorld(t, getFixture(), 1, maker)
	lagging := w.network.FindHost(getExecutorID(0, 0))
	lagging.Crash()
	for index := range 3 {
		w.network.FindHost(getExecutorID(1, index)).Crash()
	}
	requests := []*request{w.all.newRequest(newTransfer(1, formatKeyOnShard(w, 1, 0), formatKeyOnShard(w, 0, 0)))}
	for count := 0; count <= cacheCapacity; count += ledger.MaxReservedBytes / ledger.BytesPerEncapsulation {
		draft := w.newRequestWithOwnSessions().draft
		draft.ResultBytes = []int{ledger.MaxReservedBytes}
		requests = append(requests, w.all.sealDraft(draft))
	}
	w.commitBlock(w.all, requests...)
	waitUntilDecrypted := func(id ledger.NodeID) {
		t.Helper()
		if !w.network.RunUntil(20*time.Second, func() bool {
			executor, isRunning := w.network.FindHost(id).GetMachine().(*Executor)
			return isRunning && executor.pipelinesByID[w.all.collection.ID].run != nil
		}) {
			t.Fatalf("%s has not decrypted the block: %+v", id, w.getStatus(id, "all"))
		}
	}
	waitUntilDecrypted(getExecutorID(0, 1))
	waitUntilDecrypted(getExecutorID(0, 2))
	w.network.FindHost(getExecutorID(0, 2)).Crash() // It may have evicted other sessions than its peer.
	lagging.Restart()
	waitUntilDecrypted(lagging.GetID())
}

func TestOnlyTheReplyingClusterDerivesTheSessionsOfReplies(t *testing.T) {
	const encapsulationCount = 5
	w := newWorld(t, getFixture(), 1, maker)
	valueCounts := map[ledger.NodeID]int{}
	w.network.OnSend = func(from *simnet.Host, to ledger.NodeID, message *wire.Message) {
		if from.GetID().Index() == 1 {
			valueCounts[to] = max(valueCounts[to], len(message.GetExecutor().GetPartialValues().GetEncapsulations())/ledger.EncapsulationSize)
		}
	}
	for index, isValid := range []bool{true, false} {
		keys := [][]byte{formatKeyOnShard(w, 0, index), formatKeyOnShard(w, 1, index)}
		draft := w.private.newDraft(maker, w.private.newTransaction(newPut(keys[0], []byte("1")), newPut(keys[1], []byte("1"))))
		draft.ResultBytes = []int{(encapsulationCount - 1) * ledger.BytesPerEncapsulation}
		r := w.private.sealDraft(draft)
		if !isValid {
			clear(require.Value(ledger.ParseSubmission(w.private.collection, r.Encoded)).Body.Encapsulation[(encapsulationCount-1)*ledger.EncapsulationSize:])
		}
		w.commitBlock(w.private, r)
		w.waitUntilIdle()
		for shard, expectedCount := range []int{encapsulationCount, 1} {
			id := getExecutorID(shard, 0)
			if exists := w.readRecord(w.private, id, keys[shard]).Exists; exists != isValid || valueCounts[id] != expectedCount {
				t.Errorf("shard %d has exists=%t and %d sessions, expected %t and %d", shard, exists, valueCounts[id], isValid, expectedCount)
			}
		}
	}
}

package executor

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// streamBatch sends r's batch, as appendBlock encodes it, to the maker's executors that would execute it.
func (w *world) streamBatch(log *testLog, r *request) {
	message := buildStreamedMessage(uint64(log.collection.ID), log.buildBatch(r))
	for _, id := range w.executors {
		if r.draft.IsCrossShard || id.Cluster().Shard == r.Cluster.Shard {
			w.network.FindHost(id.Cluster().Filter(1, 0)).GetEnv().Send(message, id)
		}
	}
}

// streamBatches also leaves the executors time to prepare the batches.
func (w *world) streamBatches(log *testLog, requests ...*request) {
	for _, r := range requests {
		w.streamBatch(log, r)
	}
	w.network.RunFor(100 * time.Millisecond)
}

// countPartialValues counts, from now on, the encapsulations for which one executor sends its value to one peer.
func (w *world) countPartialValues() *int {
	count := new(int)
	w.network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		if from.GetID() == getExecutorID(0, 0) && to.GetID() == getExecutorID(0, 1) {
			*count += len(message.GetExecutor().GetPartialValues().GetEncapsulations()) / seal.EncapsulationSize
		}
		return true
	}
	return count
}

// newRequestWithOwnSessions returns a request to shard 0 with two encapsulations that no other one has.
func (w *world) newRequestWithOwnSessions() *request {
	draft := w.all.newDraft(maker, w.all.newTransaction(newAdd(formatKeyOnShard(w, 0, 0), 1)))
	draft.ResultBytes = []int{ledger.BytesPerEncapsulation}
	return w.all.sealDraft(draft)
}

// newStreamingWorld commits one block per collection, from which the executors learn its key epoch.
func newStreamingWorld(t *testing.T, f *fixture, seed uint64) *world {
	w := newWorld(t, f, seed, maker)
	w.commitBlock(w.all)
	w.executeBlock(w.private)
	return w
}

func TestStreamedBatchIsDecryptedButNotExecutedBeforeItsCommit(t *testing.T) {
	w := newStreamingWorld(t, getFixture(), 1)
	r, valueCount := w.newRequestWithOwnSessions(), w.countPartialValues()
	w.streamBatches(w.all, r)
	if *valueCount != 2 {
		t.Errorf("%d partial values were sent before the commit, expected 2", *valueCount)
	}
	w.checkWritten(formatKeyOnShard(w, 0, 0), false)
	w.network.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool { return message.GetExecutor() == nil }
	w.commitBlock(w.all, r)
	w.checkAgainstModel()
}

// Each executor has reached another step of each batch at its commit, and earlier blocks change the prefetched records.
func TestStreamedBatchesMatchSerialExecution(t *testing.T) {
	for seed := range uint64(3) {
		w := newStreamingWorld(t, getFixture(), seed)
		random := w.network.GetRandom()
		var waiting [2][]*request
		for index := range 40 {
			log, queue := []*testLog{w.all, w.private}[index%2], &waiting[index%2]
			for _, r := range log.drawRequests(6, random.IntN) {
				if random.IntN(4) > 0 {
					w.streamBatch(log, r)
				}
				*queue = slices.Insert(*queue, random.IntN(len(*queue)+1), r)
			}
			w.network.RunFor(time.Duration(random.IntN(6)) * time.Millisecond)
			w.commitBlock(log, (*queue)[:5]...)
			*queue = (*queue)[5:]
		}
		w.checkAgainstModel()
	}
}

func TestPrefetchedRecordsChangeBeforeTheirBlockExecutes(t *testing.T) {
	w := newStreamingWorld(t, getFixture(), 1)
	changed, created, deleted := formatBalanceKey(0), formatDocumentKey(0), formatBalanceKey(1)
	payment := w.all.newRequest(newAdd(changed, 7))
	// The retry's outcome record is absent when it is prefetched.
	own := []*request{w.all.sealDraft(payment.draft)}
	var dependent []*request
	for _, key := range [][]byte{changed, created, deleted} {
		own = append(own, w.all.newRequest(newGet(0, key)))
		dependent = append(dependent, w.private.newRequest(newGet(w.all.collection.ID, key)))
	}
	w.streamBatches(w.all, own...)
	w.streamBatches(w.private, dependent...)
	w.commitBlock(w.all, payment, w.all.newRequest(newPut(created, []byte("new"))), w.all.newRequest(newDelete(deleted)))
	w.network.RunFor(100 * time.Millisecond)
	w.commitBlock(w.all, own...)
	w.commitBlock(w.private, dependent...)
	w.checkAgainstModel()
}

func TestBatchPreparedUnderOneKeyEpochCommitsUnderTheNext(t *testing.T) {
	w := newStreamingWorld(t, getRotatedFixture(), 1)
	outdated := w.private.newRequest(newAdd(formatBalanceKey(0), 1))
	w.private.session = w.rotateKey()
	early := w.private.newRequest(newAdd(formatBalanceKey(0), 2))
	w.streamBatches(w.private, outdated, early)
	w.commitBlock(w.private)
	results := w.executeBlock(w.private, outdated, early)
	w.requireResult(
		"the batch of the old key epoch",
		results[0],
		wire.Verdict_VERDICT_NOT_EXECUTED,
		wire.Reason_REASON_WRONG_KEY_EPOCH,
	)
	w.requireApplied("the batch of the new key epoch", results[1])
}

func TestPreparedBatchFollowsALaterUpgradeAndRevocation(t *testing.T) {
	w := newStreamingWorld(t, getFixture(), 1)
	w.executeBlock(w.private, w.private.newApproval(maker, 1))
	var calls []*request
	for _, version := range []uint64{1, 2, 2} {
		calls = append(
			calls,
			w.private.newRequest(newSumCall(version, 0, formatKeyOnShard(w, 0, 0), formatKeyOnShard(w, 1, 0))),
		)
	}
	w.streamBatches(w.private, calls...)
	w.commitBlock(w.private, w.private.newApproval(maker, 2))
	revocation := w.private.newRevocation(maker, maker, w.clientKeys[maker])
	results := w.executeBlock(w.private, calls[0], calls[1], revocation, calls[2])
	w.requireResult("the call of version 1", results[0], wire.Verdict_VERDICT_REFUSED, wire.Reason_REASON_CONTRACT_UPGRADED)
	w.requireApplied("the call of version 2", results[1])
	w.requireResult(
		"the call after the revocation",
		results[3],
		wire.Verdict_VERDICT_NOT_EXECUTED,
		wire.Reason_REASON_UNAUTHORIZED,
	)
}

func TestUncommittedEncapsulationsHaveAQuota(t *testing.T) {
	const originQuota = 512
	w := newStreamingWorld(t, getFixture(), 1)
	for range 2 {
		valueCount := w.countPartialValues()
		for range 6 {
			draft := w.newRequestWithOwnSessions().draft
			draft.ResultBytes = []int{(originQuota/4 - 1) * ledger.BytesPerEncapsulation}
			w.streamBatches(w.all, w.all.sealDraft(draft))
		}
		if *valueCount != originQuota {
			t.Fatalf("%d partial values were sent for one origin, expected %d", *valueCount, originQuota)
		}
		// The other origin's batch is of the cross section, so the observed executor prepares it too.
		// Its cluster does not reply, so it derives only the session of the ciphertext.
		other := w.all.newDraft(maker, w.all.newTransaction(newTransfer(1, formatKeyOnShard(w, 1, 0), formatKeyOnShard(w, 0, 0))))
		other.ResultBytes = []int{ledger.BytesPerEncapsulation}
		w.streamBatches(w.all, w.all.sealDraft(other))
		if *valueCount != originQuota+1 {
			t.Fatalf("%d partial values were sent for another origin during the flood, expected 1", *valueCount-originQuota)
		}
		// The batches expire, which frees the quota.
		w.waitUntilIdle()
	}
}

package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestEachVerdictOfLargeJobReachesItsBatch(t *testing.T) {
	v := newTestVoter("maker")
	batches := make([]*ledger.Batch, 301)
	for index := range batches {
		batches[index] = v.findBatchFor(v.Self, false, index%7 == 0)
	}
	v.receiveBatches(t, batches[0].Origin, wire.Fanout_FANOUT_TO_ALL, batches...)
	v.network.RunFor(100 * time.Millisecond)
	for index, batch := range batches {
		if isKept := v.FindBatch(batch.Digest) != nil; isKept == (index%7 == 0) {
			t.Errorf("batch %d has isKept=%t, and every seventh one is forged", index, isKept)
		}
	}
}

// signatureCounter counts the items of VerifyBatch.
type signatureCounter struct {
	crypto.Suite
	signatureCount int
}

func (c *signatureCounter) VerifyBatch(items []crypto.SignedMessage) []bool {
	c.signatureCount += len(items)
	return c.Suite.VerifyBatch(items)
}

func (v *testVoter) countSignatures() *signatureCounter {
	counter := &signatureCounter{Suite: v.Directory.Suite}
	v.Verifier = ledger.NewSubmissionVerifier(counter)
	v.Mempool = mempool.New(v.env, v.Config, v, mempool.Snapshot{})
	v.SetReplica(v)
	return counter
}

// The batch is forged, so that no cached verdict hides a second job.
func TestBatchThatEveryVoterForwardsHasOneVerificationJob(t *testing.T) {
	v := newTestVoter("all")
	counter, batch := v.countSignatures(), v.findBatchFor(v.Self, false, true)
	for _, voter := range v.committee.Voters[1:] {
		message := &wire.Batches{Batches: [][]byte{batch.Encoded}, Overdue: true}
		require.NoError(t, v.HandleMessage(voter, &wire.Message{Body: &wire.Message_Batches{Batches: message}}))
	}
	if v.network.RunFor(100 * time.Millisecond); counter.signatureCount != len(batch.Submissions) {
		t.Errorf("%d signatures were verified for %d submissions", counter.signatureCount, len(batch.Submissions))
	}
}

// The pool drops the batch of a blocked read, and gets it again. The client's retries then put its submission in further batches.
func TestWaitingSubmissionIsVerifiedOnce(t *testing.T) {
	v := newTestVoter("maker")
	counter := v.countSignatures()
	first := v.buildBatch(v.Self.Cluster(), 0, &wire.MinimumPosition{Collection: uint64(v.tip.Dependencies[0])})
	for _, origin := range v.Directory.ListOrderers(v.Self.Cluster())[1:] {
		batch := v.parseBatch(wire.Encode(&wire.Batch{Origin: uint32(origin), Submissions: [][]byte{first.Submissions[0].Encoded}}))
		for range 2 {
			if v.receiveBatches(t, origin, 0, batch); v.FindBatch(batch.Digest) == nil {
				t.Fatalf("the pool lacks the batch of %s", origin)
			}
			if v.network.RunFor(2 * mempool.DeferralTimeout); v.FindBatch(batch.Digest) != nil {
				t.Fatalf("the pool has kept the batch of %s", origin)
			}
		}
	}
	if counter.signatureCount != 1 {
		t.Errorf("the submission was verified %d times", counter.signatureCount)
	}
}

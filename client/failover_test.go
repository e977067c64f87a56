package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// corruptFirstOrderer gives behavior to the first orderer that is used, and counts its submissions.
func corruptFirstOrderer(cluster *submissiontest.Cluster, behavior submissiontest.Behavior) (*atomic.Pointer[submissiontest.Orderer], *atomic.Int64) {
	var faulty atomic.Pointer[submissiontest.Orderer]
	var submissionCount atomic.Int64
	cluster.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
		if faulty.CompareAndSwap(nil, orderer); faulty.Load() != orderer {
			return submissiontest.AnswerCorrectly(orderer, received)
		}
		submissionCount.Add(1)
		return behavior(orderer, received)
	})
	return &faulty, &submissionCount
}

func modifyReceipts(modify func(*wire.Receipts)) submissiontest.Behavior {
	return func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
		message := submissiontest.AnswerCorrectly(orderer, received)
		modify(message.GetReceipts())
		return message
	}
}

func newTimeoutContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func TestFailoverFromFaultyOrderer(t *testing.T) {
	for name, behavior := range map[string]submissiontest.Behavior{
		"silence":           submissiontest.WithholdReply,
		"invalid signature": modifyReceipts(func(r *wire.Receipts) { r.Signature[20] ^= 1 }),
		"only unverified":   modifyReceipts(func(r *wire.Receipts) { r.Signature[20], r.IsUnverified = r.Signature[20]^1, true }),
		"invalid reply":     modifyReceipts(func(r *wire.Receipts) { r.Replies[0][20] ^= 1 }),
		"no reply":          modifyReceipts(func(r *wire.Receipts) { r.Replies = nil }),
		"malformed":         submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_MALFORMED),
		"overloaded":        submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_OVERLOADED),
		"not ready":         submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_NOT_READY),
		"undefined reason":  submissiontest.RejectWith(99),
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
				client := cluster.client
				_, submissionCount := corruptFirstOrderer(cluster.Cluster, behavior)
				result := requireStatus(t, submitAsync(t.Context(), client, increment), StatusApplied)
				if elapsed := time.Since(result.SentAt); (elapsed >= initialTimeout) != (name == "silence" || name == "only unverified") {
					t.Errorf("failover took %s", elapsed)
				}
				requireCounter(t, client, 1)
				if count := submissionCount.Load(); count != 1 {
					t.Errorf("the faulty orderer got %d submissions, expected 1", count)
				}
				expectedCount := map[string]uint64{"invalid signature": 1, "invalid reply": 1, "no reply": 1}[name]
				if count := client.CountInvalidReceipts(); count != expectedCount {
					t.Errorf("%d invalid receipts, expected %d", count, expectedCount)
				}
			})
		})
	}
}

func TestFailoverFromBrokenConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		client := cluster.client
		faulty, _ := corruptFirstOrderer(cluster.Cluster, submissiontest.WithholdReply)
		pending := submitAsync(t.Context(), client, increment)
		transporttest.WaitUntil(t, "the submission arrives", func() bool { return faulty.Load() != nil })
		cluster.setDown(true, slices.Index(cluster.Orderers, faulty.Load()))
		if elapsed := time.Since(requireStatus(t, pending, StatusApplied).SentAt); elapsed >= initialTimeout {
			t.Errorf("failover took %s", elapsed)
		}
		requireCounter(t, client, 1)
	})
}

func TestUnreachableClusterIsNotSent(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	for _, orderer := range cluster.Orderers {
		orderer.Stop()
	}
	result := requireStatus(t, submitAsync(newTimeoutContext(t, time.Second), openClient(t, cluster), increment), StatusNotSent)
	if !errors.Is(result.Err, context.DeadlineExceeded) || !strings.Contains(result.Err.Error(), "refused") {
		t.Errorf("got error %v", result.Err)
	}
}

func TestStalledClusterCausesFewRetries(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		client := cluster.client
		const submissionCount = 100
		cluster.SetBehavior(submissiontest.WithholdReply)
		var pending []<-chan Result
		for index := range int64(submissionCount) {
			pending = append(pending, submitAsync(t.Context(), client, increment))
			transporttest.WaitUntil(t, "the submission arrives", func() bool { return cluster.SubmissionCount.Load() > index })
		}
		time.Sleep(2 * initialTimeout)
		if count := cluster.SubmissionCount.Load() - submissionCount; count < 1 || count > submissionCount/5 {
			t.Errorf("%d retries during the stall, expected a few probes", count)
		}
		cluster.SetBehavior(submissiontest.AnswerCorrectly)
		for _, results := range pending {
			requireStatus(t, results, StatusApplied)
		}
		requireCounter(t, client, submissionCount)
	})
}

func TestOverloadedClusterGetsBackoff(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		client := cluster.client
		cluster.SetBehavior(submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_OVERLOADED))
		pending := submitAsync(t.Context(), client, increment)
		// An unknown transaction may still apply, as when it shares a submission with the pending one.
		_, err := client.Submit(newTimeoutContext(t, time.Second), Transaction{Collection: "maker", Operations: []Operation{Add("other", 1)}})
		if unknown, _ := errors.AsType[*UnknownError](err); unknown == nil || unknown.Reason != ReasonOverloaded || cluster.SubmissionCount.Load() > 40 {
			t.Errorf("got error %v after %d submissions", err, cluster.SubmissionCount.Load())
		}
		cluster.SetBehavior(submissiontest.AnswerCorrectly)
		requireStatus(t, pending, StatusApplied)
		requireCounter(t, client, 1)
	})
}

func TestPermanentRejectionIsUnknown(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		client := cluster.client
		cluster.SetBehavior(submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_UNKNOWN_COLLECTION))
		_, err := client.Submit(t.Context(), increment)
		if unknown, _ := errors.AsType[*UnknownError](err); unknown == nil || unknown.Reason != ReasonUnknownCollection || cluster.SubmissionCount.Load() != 2 {
			t.Errorf("got error %v after %d submissions, expected f+1", err, cluster.SubmissionCount.Load())
		}
	})
}

// Execution 15: a payment applies, its reply is withheld, and a later copy is not executed.
func TestNotExecutedIsUnknownAndResolves(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		client := cluster.client
		var copyCount atomic.Int64
		cluster.Intercept = func(*submission.Opened) wire.Reason {
			if copyCount.Add(1) == 2 {
				return wire.Reason_REASON_UNAUTHORIZED
			}
			return wire.Reason_REASON_UNSPECIFIED
		}
		corruptFirstOrderer(cluster.Cluster, submissiontest.WithholdReply)
		_, err := client.Submit(t.Context(), increment)
		unknown, _ := errors.AsType[*UnknownError](err)
		if unknown == nil || unknown.Reason != ReasonUnauthorized {
			t.Fatalf("got error %v", err)
		}
		receipt, err := client.Resolve(t.Context(), unknown)
		if err != nil || receipt.Status != StatusApplied || receipt.ID.Position != 1 {
			t.Fatalf("got receipt %+v and error %v", receipt, err)
		}
		requireCounter(t, client, 1)

		unknown.SentAt = unknown.SentAt.Add(-RetryWindow)
		if _, err = client.Resolve(t.Context(), unknown); !errors.Is(err, ErrRetryWindow) || (Result{Err: err}).GetStatus() != StatusUnknown {
			t.Errorf("got error %v after the retry window", err)
		}
	})
}

// A step of the clocks outdates every submission that was signed before it.
func TestSubmissionThatOrderersRejectAsExpiredIsSignedAgain(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		rejectExpiriesBefore := func(limit time.Time) {
			c.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
				if received.Envelope.Expiry < limit.Unix() {
					return submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_EXPIRED)(orderer, received)
				}
				return submissiontest.AnswerCorrectly(orderer, received)
			})
		}
		rejectExpiriesBefore(time.Now().Add(submissionLifetime + 3*time.Second))
		require.Value(c.client.Submit(t.Context(), increment))
		requireCounter(t, c.client, 1)

		rejectExpiriesBefore(time.Now().Add(time.Hour))
		if _, err := c.client.Submit(t.Context(), increment); !hasUnknownReason(err, ReasonExpired) {
			t.Errorf("with a clock that stays wrong, the error is %v, expected the reason %s", err, ReasonExpired)
		}
	})
}

func TestExpiredAndOversizedSubmissionsAreRetried(t *testing.T) {
	const transactionCount = 40
	cluster := submissiontest.StartCluster(t)
	var copyCount atomic.Int64
	cluster.Intercept = func(opened *submission.Opened) wire.Reason {
		switch {
		case copyCount.Add(1) == 1:
			return wire.Reason_REASON_EXPIRED
		case len(opened.Transactions) > 2:
			return wire.Reason_REASON_RESULT_TOO_LARGE
		}
		return wire.Reason_REASON_UNSPECIFIED
	}
	client := openClient(t, cluster)
	var pending []<-chan Result
	for range transactionCount {
		pending = append(pending, submitAsync(t.Context(), client, increment))
	}
	for _, results := range pending {
		requireStatus(t, results, StatusApplied)
	}
	requireCounter(t, client, transactionCount)
}

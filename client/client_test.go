package client

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

var increment = Transaction{Collection: "maker", Operations: []Operation{Add("counter", 1)}}

func openClient(t testing.TB, cluster *submissiontest.Cluster, opts ...Option) *Client {
	t.Helper()
	client, err := Open(cluster.WriteProfile(), opts...)
	transporttest.RequireNoError(t, err)
	t.Cleanup(func() { transporttest.RequireNoError(t, client.Close()) })
	return client
}

func submitAsync(ctx context.Context, client *Client, transaction Transaction) <-chan Result {
	results := make(chan Result, 1)
	client.SubmitAsync(ctx, transaction, func(result Result) { results <- result })
	return results
}

func requireStatus(t *testing.T, results <-chan Result, expected Status) Result {
	t.Helper()
	result := transporttest.ReceiveValue(t, results)
	if result.GetStatus() != expected || result.SentAt.IsZero() != (expected == StatusNotSent) {
		t.Fatalf("got %s with error %v and send time %v, expected %s", result.GetStatus(), result.Err, result.SentAt, expected)
	}
	return result
}

func requireReceipt(t *testing.T, client *Client, expected Status, collection string, operations ...Operation) *Receipt {
	t.Helper()
	return requireStatus(t, submitAsync(t.Context(), client, Transaction{Collection: collection, Operations: operations}), expected).Receipt
}

func requireCounter(t *testing.T, client *Client, expected int) {
	t.Helper()
	if actual := string(requireReceipt(t, client, StatusApplied, "maker", Get("counter")).Values[0].Data); actual != strconv.Itoa(expected) {
		t.Fatalf("counter is %q, expected %d", actual, expected)
	}
}

func TestOperationsAndReceipts(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		client := cluster.client
		requireReceipt(t, client, StatusApplied, "all", Put("lot", []byte{0, 0xff}))
		receipt := requireReceipt(t, client, StatusApplied, "maker",
			RequireAbsent("a"), RequireExists("lot").From("all"), Copy("all", "lot", "copy"), RequireEquals("copy", []byte{0, 0xff}),
			Add("a", 7).WithMaximum(7), Transfer("a", 2, "b"), Delete("copy"), GetFrom("maker", "copy"), RequireUnchangedSince("c", 0))
		var values string
		for _, value := range receipt.Values {
			values += string(value.Data) + ","
		}
		position, _ := receipt.ID.GetDependencyPosition("all")
		if values != "\x00\xff,7,5,2,," || receipt.Values[4].Exists || receipt.ID.String() != "maker:1[all:1]" || position != 1 {
			t.Errorf("got values %q and ID %s", values, receipt.ID)
		}
		receipt = requireReceipt(t, client, StatusRefused, "maker", Get("a"), Add("a", -6).WithMinimum(0))
		if receipt.Reason != ReasonOutOfBounds || receipt.OperationIndex != 1 || receipt.Values != nil {
			t.Errorf("got %+v", receipt)
		}
		for _, source := range []string{"maker", "supplier"} {
			invalidRead := Transaction{Collection: "all", Operations: []Operation{GetFrom(source, "a")}}
			if result := requireStatus(t, submitAsync(t.Context(), client, invalidRead), StatusNotSent); !errors.Is(result.Err, ErrNotADependency) {
				t.Errorf("a read of %s returned %v", source, result.Err)
			}
		}
	})
}

func TestInvalidTransactionIsNotSent(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	client := openClient(t, cluster)
	large := Put("a", make([]byte, ledger.MaxValueBytes))
	for index, operations := range [][]Operation{
		nil, {{}}, {Get("")}, {Put("a", nil).From("all")}, {Get("a").WithMinimum(1)}, {Transfer("a", 0, "b")},
		{large, large, large, large, large, large, large, large},
	} {
		_, err := client.Submit(t.Context(), Transaction{Collection: "maker", Operations: operations})
		if _, isNotSent := errors.AsType[*NotSentError](err); !isNotSent || !errors.Is(err, ErrInvalid) {
			t.Errorf("case %d: got error %v", index, err)
		}
	}
	if _, err := client.Submit(t.Context(), Transaction{Collection: "supplier"}); !errors.Is(err, ErrUnknownCollection) {
		t.Errorf("got error %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireStatus(t, submitAsync(ctx, client, increment), StatusNotSent)
	if count := cluster.SubmissionCount.Load(); count != 0 {
		t.Errorf("%d submissions were sent", count)
	}
	requireReceipt(t, client, StatusApplied, "maker", large, large, large, large, large, large, large)
}

func TestMinimumsNameOnlyReadDependencies(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		client := cluster.client
		requireReceipt(t, client, StatusApplied, "all", Put("a", nil))
		var minimums atomic.Pointer[[]*wire.MinimumPosition]
		cluster.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
			minimums.Store(&received.Envelope.Minimums)
			return submissiontest.AnswerCorrectly(orderer, received)
		})
		requireReceipt(t, client, StatusApplied, "maker", GetFrom("all", "a"), GetFrom("all", "b"))
		if actual := *minimums.Load(); len(actual) != 1 || actual[0].Collection != cluster.Consortium.Shared || actual[0].Position != 1 {
			t.Errorf("got minimums %v, expected all:1", actual)
		}
		for _, collection := range []string{"maker", "all"} {
			requireReceipt(t, client, StatusApplied, collection, GetFrom(collection, "a"))
			if actual := *minimums.Load(); len(actual) != 0 {
				t.Errorf("%s: got minimums %v, expected none", collection, actual)
			}
		}
	})
}

func TestIdentitiesSubmitConcurrently(t *testing.T) {
	const identityCount, transactionCount = 8, 500
	cluster := submissiontest.StartCluster(t)
	client := openClient(t, cluster)
	var pending []<-chan Result
	for range identityCount {
		other, err := client.WithProfile(cluster.WriteProfile())
		transporttest.RequireNoError(t, err)
		for index := range transactionCount {
			// Each identity has its own idempotency keys.
			transaction := increment
			transaction.IdempotencyKey = strconv.Itoa(index)
			pending = append(pending, submitAsync(t.Context(), other, transaction))
		}
		transporttest.RequireNoError(t, other.Close())
		requireStatus(t, submitAsync(t.Context(), other, increment), StatusNotSent)
	}
	for _, results := range pending {
		requireStatus(t, results, StatusApplied)
	}
	requireCounter(t, client, identityCount*transactionCount)
	if count := cluster.SubmissionCount.Load(); count >= identityCount*transactionCount {
		t.Errorf("%d submissions, expected fewer than transactions", count)
	}
}

func TestProofVerifiesAtAnotherClient(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	transaction := increment
	transaction.IdempotencyKey = "order-1"
	receipt, err := openClient(t, cluster).Submit(t.Context(), transaction)
	transporttest.RequireNoError(t, err)
	receipt.Values[0].Data[0] = 'x'
	auditor := openClient(t, cluster)
	evidence, err := auditor.VerifyProof(receipt.BuildProof(Disclosure{Request: true, Result: true, Dependencies: []string{"all"}}))
	transporttest.RequireNoError(t, err)
	if evidence.Company != "maker" || evidence.Status != StatusApplied || string(evidence.Values[0].Data) != "1" ||
		len(evidence.DependencyPositions) != 1 || !auditor.IsProofOf(evidence, transaction) || auditor.IsProofOf(evidence, increment) {
		t.Errorf("got %+v", evidence)
	}
}

func TestQueueLimitAndClose(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	cluster.SetBehavior(submissiontest.WithholdReply)
	client := openClient(t, cluster, WithQueueLimit(1))
	pending := submitAsync(t.Context(), client, increment)
	if err := requireStatus(t, submitAsync(t.Context(), client, increment), StatusNotSent).Err; !errors.Is(err, ErrQueueFull) {
		t.Errorf("got error %v", err)
	}
	transporttest.WaitUntil(t, "the submission arrives", func() bool { return cluster.SubmissionCount.Load() > 0 })
	transporttest.RequireNoError(t, client.Close())
	if err := requireStatus(t, pending, StatusUnknown).Err; !errors.Is(err, ErrClosed) {
		t.Errorf("got error %v", err)
	}
	requireStatus(t, submitAsync(t.Context(), client, increment), StatusNotSent)
}

package sdk

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func findPaymentKey(shard int) string {
	key := "payment"
	for ledger.ComputeShard([]byte(key), shardCount) != shard {
		key += "+"
	}
	return key
}

func requireReason(t *testing.T, submitter *client.Client, idempotencyKey string, expected client.Reason, operations ...client.Operation) client.ID {
	t.Helper()
	transaction := buildTransaction(operations...)
	transaction.IdempotencyKey = idempotencyKey
	receipt, err := submitter.Submit(newContext(t), transaction)
	if require.NoError(t, err); receipt.Reason != expected {
		t.Fatalf("%q is %s with the reason %q, expected %q", idempotencyKey, receipt.Status, receipt.Reason, expected)
	}
	return receipt.ID
}

func (c consortium) testKeyReusedOnOtherShardIsRefused(t *testing.T) {
	c.installContract(t, "payer", "def run_keys(args): return [write(args)]\ndef run(ctx, args): pass\n")
	first, second, payment := c.openClient(t), c.openClient(t), client.Add(findPaymentKey(0), 1)
	for name, reuse := range map[string][]client.Operation{
		"other shard":       {client.Add(findPaymentKey(1), 1)},
		"overwritten shard": {client.Add(findPaymentKey(1), 1), client.Put(findPaymentKey(0), []byte("0"))},
		"call":              {client.Call("payer", "run", findPaymentKey(1))},
	} {
		id := requireReason(t, first, name, "", payment)
		for range 2 {
			requireReason(t, second, name, client.ReasonIdempotencyKeyReused, reuse...)
		}
		executions := require.Value(second.GetOutcome(newContext(t), "a", name)).Executions
		if retryID := requireReason(t, second, name, "", payment); retryID.Position != id.Position || len(executions) != 1 {
			t.Errorf("%s: got the ID %v and %d executions, expected only %v", name, retryID, len(executions), id)
		}
	}
	// A reissued profile may not read the outcome.
	requireReason(t, c.openClient(t, "a:a+b"), "scoped", "", client.GetFrom("a+b", "price"), payment)
	requireReason(t, c.openClient(t, "a"), "scoped", client.ReasonIdempotencyKeyReused, client.Add(findPaymentKey(1), 1))
}

func (c consortium) testSearchForReusedKeyOutlivesClose(t *testing.T) {
	submitter := require.Value(c.openClient(t).WithProfile(c.GetClientProfilePath("a", 0)))
	transaction, results := buildTransaction(client.Add(findPaymentKey(0), 1)), make(chan error, 1)
	transaction.IdempotencyKey = "closed"
	submitter.SubmitAsync(newContext(t), transaction, func(result client.Result) { results <- result.Err })
	require.NoError(t, submitter.Close())
	require.NoError(t, <-results)
	_, err := submitter.Submit(newContext(t), transaction)
	require.ErrorIs(t, err, client.ErrClosed)
}

// A stopped shard neither blocks a key of another shard nor undoes its refusal.
func (c consortium) testKeyReuseDuringOutage(t *testing.T) {
	submitter, payment := c.openClient(t), client.Add(findPaymentKey(1), 1)
	tag := "{" + findPaymentKey(1) + "}"
	requireReason(t, submitter, tag+"refused earlier", "", client.Add(findPaymentKey(0), 1))
	requireReason(t, submitter, tag+"refused earlier", client.ReasonIdempotencyKeyReused, payment)
	var executors []local.Node
	for index := range 3 {
		executors = append(executors, c.FindNode(fmt.Sprint("a-s0-executor", index)))
	}
	c.PauseNodes(executors...)
	requireReason(t, submitter, tag+"new", "", payment)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	blocked := buildTransaction(payment)
	blocked.IdempotencyKey = findPaymentKey(0)
	// The outcome is unknown once the key's claim has been sent.
	if receipt, err := submitter.Submit(ctx, blocked); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "check the idempotency key on shard 0") {
		t.Errorf("a key of the stopped shard has the receipt %v and the error %v, expected a timeout of its claim", receipt, err)
	}
	requireReason(t, submitter, tag+"refused earlier", client.ReasonIdempotencyKeyReused, payment)
	c.ResumeNodes(executors...)
}

// The two reuses fill the queues that each other's queries need.
func (c consortium) testKeyReusedWithFullQueuesIsNotApplied(t *testing.T) {
	submitter := require.Value(client.Open(c.GetClientProfilePath("a", 0), client.WithQueueLimit(1)))
	defer submitter.Close()
	for shard := range 2 {
		requireReason(t, submitter, fmt.Sprint("full", shard), "", client.Add(findPaymentKey(shard), 1))
	}
	results := make(chan client.Result, 2)
	for shard := range 2 {
		reuse := buildTransaction(client.Add(findPaymentKey(1-shard), 1))
		reuse.IdempotencyKey = fmt.Sprint("full", shard)
		submitter.SubmitAsync(newContext(t), reuse, func(result client.Result) { results <- result })
	}
	for range 2 {
		if result := <-results; result.GetStatus() != client.StatusRefused {
			t.Errorf("a reuse is %s with the error %v, expected refused", result.GetStatus(), result.Err)
		}
	}
}

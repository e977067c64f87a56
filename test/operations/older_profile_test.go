package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// buildPaymentSource returns a contract that writes a key on one of two shards, and also declares reads.
func buildPaymentSource(shard int, reads string) []byte {
	key := "paid"
	for ledger.ComputeShard([]byte(key), 2) != shard {
		key += "0"
	}
	return fmt.Appendf(nil, "def pay_keys(args): return [write(%[1]q), %s]\ndef pay(ctx, args): ctx.put_json(%[1]q, args)\n", key, reads)
}

func TestOlderProfileCallsContractThatReadsNewCollection(t *testing.T) {
	topology := harness.Topology{Companies: []string{"a", "b"}, ShardCount: 2}
	c := &consortium{t: t, Deployment: harness.Start(t, harness.NewWorkload(topology), func(spec *provision.Spec) {
		spec.OrdererFaults, spec.ExecutorFaults, spec.FilterFaults = 0, 0, 0
	})}
	older := c.openClient("a", "payments", "--current-collections")
	require.NoError(t, os.Remove(c.getPath("a.payments.json")))
	const spec = "companies: [a, b]\nshards: 2\norderer_faults: 0\nexecutor_faults: 0\nfilter_faults: 0\ncollections: [{name: all, members: [a, b]}]\n"
	c.agreeOnCollections(c.writeFile("next.yaml", spec), "a", "b")
	c.updateNodes("a", "b")
	current := c.openClient("a", "payments", "--administer-contracts")
	applyTransaction(t, current, "a", "", client.GetFrom("all", "recall"))
	installVersion := func(shard int, reads string) {
		require.Value(current.ApproveContract(t.Context(), "a", client.Contract{Name: "payments", Source: buildPaymentSource(shard, reads)}))
	}
	payment := client.Call("payments", "pay", 100)
	submitPayment := func(submitter *client.Client, idempotencyKey string, expected client.Status) (result client.Result) {
		t.Helper()
		transaction := client.Transaction{Collection: "a", IdempotencyKey: idempotencyKey, Operations: []client.Operation{payment}}
		if result.Receipt, result.Err = submitter.Submit(t.Context(), transaction); result.GetStatus() != expected {
			t.Errorf("%s is %s with the error %v, expected %s", idempotencyKey, result.GetStatus(), result.Err, expected)
		}
		return result
	}

	installVersion(0, "")
	installVersion(1, `read("recall", "all")`)
	if err := submitPayment(older, "invoice-1", client.StatusNotSent).Err; !errors.Is(err, client.ErrNotADependency) {
		t.Errorf("got the error %v, expected %v", err, client.ErrNotADependency)
	}
	submitPayment(current, "invoice-1", client.StatusApplied)

	first := applyTransaction(t, current, "a", "invoice-2", payment)
	installVersion(0, "")
	// The search for a reused key does not wait for a silent shard, so it cannot prevent this repeat.
	silent := c.FindNode("a-s1-executor0")
	c.PauseNodes(silent)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if receipt, err := older.Submit(ctx, client.Transaction{Collection: "a", IdempotencyKey: "invoice-2", Operations: []client.Operation{payment}}); err == nil {
		t.Errorf("%s applied, and its retry is %s as %s, expected no receipt", first.ID, receipt.Status, receipt.ID)
	}
	c.ResumeNodes(silent)
	submitPayment(older, "invoice-2", client.StatusUnknown)
	if retry := applyTransaction(t, current, "a", "invoice-2", payment); retry.ID.Position != first.ID.Position {
		t.Errorf("the retry has the ID %s, expected %s", retry.ID, first.ID)
	}
	submitPayment(older, "invoice-3", client.StatusApplied)
}

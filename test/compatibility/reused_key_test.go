package compatibility

import (
	"errors"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// incrementKey is the idempotency key that the maker's call of increment has in testdata/v0.1.0.zip.
const incrementKey = "06HELCHAB1QRBQ7EN9DL6VL0AGHGQRA5"

// An outcome of format 1 has only the digest of one encoding, which covers the versions of its calls.
func TestCallThatReusesKeyOfFormat1NeverApplies(t *testing.T) {
	f := openFixture(t, "testdata/v0.1.0.zip")
	f.StartNodes(f.Nodes...)
	f.upgradeFormat(t)
	installSource := func(t *testing.T, collection, source string, members ...string) {
		for _, member := range members {
			ctx, approver := openClient(t, f.GetClientProfilePath(member, 0))
			require.Value(approver.ApproveContract(ctx, collection, client.Contract{Name: "counter", Source: []byte(source)}))
		}
	}
	requireReason := func(t *testing.T, collection, key string, call client.Operation, expected client.Reason) {
		t.Helper()
		ctx, maker := openClient(t, f.GetClientProfilePath("maker", 0))
		transaction := newTransaction(collection, call)
		transaction.IdempotencyKey = key
		receipt, err := maker.Submit(ctx, transaction)
		if expected == client.ReasonKeyUsedBeforeUpgrade {
			requireUsedBeforeUpgrade(t, err)
		} else if err != nil || receipt.Reason != expected {
			t.Errorf("Submit = %+v, %v; expected the reason %q", receipt, err, expected)
		}
	}
	t.Run("counters on every shard", func(t *testing.T) {
		for _, name := range []string{"a", "b", "c", "d"} {
			call := client.Call("counter", "increment", map[string]string{"name": name})
			// Under the contract's only version, a call that writes another shard cannot be the applied one.
			expected, getShard := client.ReasonIdempotencyKeyReused, func(name string) int { return ledger.ComputeShard([]byte("counter/"+name), f.Spec.ShardCount) }
			if getShard(name) == getShard("orders") {
				expected = client.ReasonKeyUsedBeforeUpgrade
			}
			requireReason(t, "all", incrementKey, call, expected)
		}
	})
	for _, upgrade := range []struct{ name, source string }{
		{"upgraded function", counterSource + "# version 2\n"}, {"removed function", "# version 3\n"},
	} {
		t.Run(upgrade.name, func(t *testing.T) {
			installSource(t, "all", upgrade.source, "maker", "supplier")
			original := client.Call("counter", "increment", map[string]string{"name": "orders"})
			other := client.Call("counter", "increment", map[string]string{"name": "orders", "note": "other"})
			requireReason(t, "all", incrementKey, other, client.ReasonKeyUsedBeforeUpgrade)
			requireReason(t, "all", incrementKey, original, "")
			f.requireCounter(t, "1")
		})
	}
	t.Run("counters on every shard after an upgrade", func(t *testing.T) {
		installSource(t, "all", counterSource+"# version 4\n", "maker", "supplier")
		for _, name := range []string{"a", "b", "c", "d"} {
			call := client.Call("counter", "increment", map[string]string{"name": name})
			requireReason(t, "all", incrementKey, call, client.ReasonKeyUsedBeforeUpgrade)
		}
		requireReason(t, "all", incrementKey, client.Call("counter", "increment", map[string]string{"name": "orders"}), "")
		f.requireCounter(t, "1")
	})
	t.Run("function added after the outcome", func(t *testing.T) {
		installSource(t, "all", counterSource+"def run_keys(args): return [write(args)]\ndef run(ctx, args): pass\n", "maker", "supplier")
		for _, key := range []string{"a", "b", "c", "d"} {
			requireReason(t, "all", incrementKey, client.Call("counter", "run", key), client.ReasonKeyUsedBeforeUpgrade)
		}
	})
	t.Run("refused function becomes read-only", func(t *testing.T) {
		installSource(t, "all", counterSource+"def run_keys(args): return [read(args)]\ndef run(ctx, args): pass\n", "maker", "supplier")
		for _, key := range []string{"a", "b", "c", "d"} {
			requireReason(t, "all", incrementKey, client.Call("counter", "run", key), client.ReasonKeyUsedBeforeUpgrade)
			requireReason(t, "all", "unused", client.Call("counter", "run", key), "")
		}
	})
	t.Run("contract installed after the outcome", func(t *testing.T) {
		installSource(t, "maker", "def run_keys(args): return [write('stock/basel')]\ndef run(ctx, args): pass\n", "maker")
		requireReason(t, "maker", "shipment-1", client.Call("counter", "run", nil), client.ReasonKeyUsedBeforeUpgrade)
	})
}

func (f fixture) requireCounter(t *testing.T, expected string) {
	t.Helper()
	ctx, maker := openClient(t, f.GetClientProfilePath("maker", 0))
	receipt := require.Value(maker.Submit(ctx, newTransaction("all", client.Get("counter/orders"))))
	if actual := string(receipt.Values[0].Data); actual != expected {
		t.Errorf("counter/orders is %q, expected %q", actual, expected)
	}
}

func requireUsedBeforeUpgrade(t *testing.T, err error) {
	t.Helper()
	if unknown, _ := errors.AsType[*client.UnknownError](err); unknown == nil || unknown.Reason != client.ReasonKeyUsedBeforeUpgrade || unknown.Cause != nil {
		t.Errorf("the error is %v, expected the reason %q without a timeout", err, client.ReasonKeyUsedBeforeUpgrade)
	}
}

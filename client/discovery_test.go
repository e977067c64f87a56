package client

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// allocatorSource takes the limit of its scan.
const allocatorSource = `
def fill_keys(count): return [write("lot/%%d" %% (1000 + index)) for index in range(count)]
def fill(ctx, count): [ctx.put("lot/%%d" %% (1000 + index), "free") for index in range(count)]
def allocate_keys(args): return [write("head"), write_under("lot/")]
def allocate_discover(records, args): return [write(key) for key, _ in records.scan("lot/", %d)]
def allocate(ctx, args):
    index = ctx.get_json("head") or 1000
    ctx.get("lot/%%d" %% index) or refuse("out of stock")
    ctx.delete("lot/%%d" %% index)
    ctx.put_json("head", index + 1)
    return index
def follow_keys(args): return [read_under("link/")]
def follow(ctx, key):
    while ctx.get(key):
        key = ctx.get(key)
    return key
def link_keys(args): return [write("links"), write_under("link/")]
def link(ctx, args): ctx.put(args[0], args[1])
`

func (l *simulatedLedger) installAllocator(scanLimit int) *Client {
	c := l.openClient()
	require.Value(c.ApproveContract(l.t.Context(), "a", Contract{Name: "stock", Source: fmt.Appendf(nil, allocatorSource, scanLimit)}))
	return c
}

func newStockCall(function string, arguments any) Transaction {
	return Transaction{Collection: "a", Operations: []Operation{Call("stock", function, arguments)}}
}

func TestSixteenClientsAllocateWithFewAttempts(t *testing.T) {
	t.Run("spare keys", func(t *testing.T) { testAllocationAttempts(t, 32, 1, 1.2) })
	t.Run("widening alone", func(t *testing.T) { testAllocationAttempts(t, 1, 1.2, 6) })
}

func testAllocationAttempts(t *testing.T, scanLimit int, minAttempts, maxAttempts float64) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		const clientCount, ordersPerClient = 16, 4
		c := l.installAllocator(scanLimit)
		l.requireApplied(c, newStockCall("fill", 200))
		var orders sync.WaitGroup
		var missCount atomic.Int64
		for range clientCount {
			each := l.openClient()
			orders.Go(func() {
				for range ordersPerClient {
					missCount.Add(int64(require.Value(each.Submit(t.Context(), newStockCall("allocate", nil))).MissCount))
				}
			})
		}
		orders.Wait()
		last, attempts := require.Value(c.Submit(t.Context(), newStockCall("allocate", nil))), 1+float64(missCount.Load())/(clientCount*ordersPerClient)
		t.Logf("scan limit %d: %.2f attempts for each order", scanLimit, attempts)
		if expected := fmt.Sprint(1000 + clientCount*ordersPerClient); attempts < minAttempts || attempts > maxAttempts || string(last.Values[0].Data) != expected {
			t.Errorf("%.2f attempts for each order, and then lot %s; expected %v to %v, and lot %s", attempts, last.Values[0].Data, minAttempts, maxAttempts, expected)
		}
	})
}

func TestKeysAreDiscoveredWithoutADiscoveryFunction(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		c := l.installAllocator(1)
		l.requireApplied(c, newStockCall("link", []string{"link/a", "link/b"}))
		// The last call's keys depend on the earlier operations.
		transaction := Transaction{Collection: "a", IdempotencyKey: "chain", Operations: []Operation{
			Put("link/b", []byte("link/c")), Call("stock", "link", []string{"link/c", "link/d"}), Call("stock", "follow", "link/a"),
		}}
		receipt := require.Value(c.Submit(t.Context(), transaction))
		evaluated := require.Value(c.Evaluate(t.Context(), EvaluationQuery{Collection: "a"}, Call("stock", "follow", "link/a")))
		earlier := require.Value(c.Evaluate(t.Context(), EvaluationQuery{Collection: "a", At: new(receipt.ID.Position - 1)}, Call("stock", "follow", "link/a")))
		if actual := fmt.Sprintf("%s %s %s", receipt.Values[1].Data, evaluated.Value, earlier.Value); actual != `"link/d" "link/d" "link/b"` {
			t.Errorf("the call and the evaluations returned %s", actual)
		}
		if evidence := require.Value(c.VerifyProof(receipt.BuildProof(Disclosure{Request: true, Result: true}))); !c.IsProofOf(evidence, transaction) {
			t.Error("the proof does not match the transaction")
		}
	})
}

func TestDiscoveredKeysAreMalformedInFormat4(t *testing.T) {
	runLedger(t, ledger.Format4, func(t *testing.T, l *simulatedLedger) {
		c := l.openClient()
		l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{Put("{k}", nil)}})
		call := &wire.Call{Contract: "c", Version: 1, Function: "f", Arguments: []byte("0"), Keys: [][]byte{[]byte("{k}")}, Written: []bool{true}}
		static := require.Value(encodeBody(&wire.Transaction{IdempotencyKey: []byte("{k}"), Operations: []*wire.Operation{{Kind: &wire.Operation_Call{Call: call}}}}))
		if result := l.sendOnce(c, require.Value(static.AddDiscoveredKeys([]contract.DiscoveredKey{{Name: "{k}1"}})).Encoded); result.Reason != wire.Reason_REASON_MALFORMED {
			t.Errorf("result %v, expected a malformed transaction", result)
		}
		if _, err := c.ApproveContract(t.Context(), "a", Contract{Name: "stock", Source: fmt.Appendf(nil, allocatorSource, 1)}); !strings.Contains(fmt.Sprint(err), "need format 5") {
			t.Errorf("an approval in format 4 returned %v", err)
		}
		if _, err := c.Evaluate(t.Context(), EvaluationQuery{Collection: "a"}, Call("c", "f", nil)); !strings.Contains(fmt.Sprint(err), "needs format 5") {
			t.Errorf("an evaluation in format 4 returned %v", err)
		}
	})
}

// sharedStateSource uses each kind of value that all calls of a version share. The race detector checks that none changes it.
const sharedStateSource = `
RATES = {"a": [1, 2, 3], "b": [4, 5]}
NAMES = sorted(RATES)
def build_scaler(factors): return lambda value, offsets=[1, 2]: sum([value * factor for factor in factors]) + sum(offsets)
scale = build_scaler(RATES["a"])
def bill_keys(account): return [write("{0}account/%d" % account), write_under("{0}bill/")]
def bill_discover(records, account): return [write("{0}bill/%d" % account)]
def bill(ctx, account):
    total = sum([scale(rate) for _ in range(20) for name in NAMES for rate in RATES[name]]) + (ctx.get_json("{0}account/%d" % account) or 0)
    ctx.put_json("{0}account/%d" % account, total)
    ctx.put_json("{0}bill/%d" % account, RATES)
    ctx.emit("billed", {"names": NAMES, "rates": dict(RATES.items())})
    return total
`

func TestParallelCallsWithDiscoveredKeysLoseNoUpdate(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		const accountCount, billCount, amount = 32, 3, 20 * (6*15 + 3*5)
		c := l.openClient()
		require.Value(c.ApproveContract(t.Context(), "a", Contract{Name: "stock", Source: []byte(sharedStateSource)}))
		var calls sync.WaitGroup
		var sum atomic.Int64
		for index := range accountCount * billCount {
			calls.Go(func() {
				receipt := require.Value(c.Submit(t.Context(), newStockCall("bill", index%accountCount)))
				sum.Add(int64(require.Value(strconv.Atoi(string(receipt.Values[0].Data)))))
			})
		}
		calls.Wait()
		if expected := int64(accountCount * amount * billCount * (billCount + 1) / 2); sum.Load() != expected {
			t.Errorf("the calls returned %d in total, expected %d", sum.Load(), expected)
		}
	})
}

package client

import (
	"fmt"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

const numberingSource = `
def list_keys(args): return [write("n/"), write_under("n/")]
fill_keys, by_position_keys, by_time_keys, by_deadline_keys, overlist_keys, peek_keys = [list_keys] * 6
def fill(ctx, args): [ctx.put("n/%s/%d" % (args[0], index), "") for index in range(args[1])]
def by_position(ctx, args): ctx.put("n/%d" % ctx.position, "")
def by_time(ctx, args): ctx.put("n/%d" % ctx.time_ns, "")
def by_deadline(ctx, args): ctx.put("n/late" if ctx.position > args else "n/early", str(ctx.time_ns))
def overlist_discover(records, args): return [write("n/%d" % index) for index in range(3000)]
def overlist(ctx, args): ctx.put("n/2999", "")

def invoice_keys(order): return [write("order/" + order), write("book"), write_under("invoice/")]
def invoice(ctx, order):
    ctx.get("order/" + order) and refuse("the order has an invoice")
    book = ctx.get_json("book") or {"last": 0}
    book["last"] += 1
    ctx.put_json("book", book)
    ctx.put_json("order/" + order, book["last"])
    ctx.put("invoice/%d" % book["last"], order)
    return book["last"]
def peek(ctx, args):
    ctx.put_json("n/", (ctx.get_json("n/") or 0) + 1)
    return [len(ctx.get("n/%d%s" % (ctx.get_json("n/"), part)) or "") for part in ["a", "b"]]
`

func runNumberingLedger(t *testing.T, test func(*testing.T, *simulatedLedger, *Client)) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		c := l.openClient()
		require.Value(c.ApproveContract(t.Context(), "a", Contract{Name: "stock", Source: []byte(numberingSource)}))
		test(t, l, c)
	})
}

func TestUndiscoverableKeysAreAFinalRefusal(t *testing.T) {
	runNumberingLedger(t, func(t *testing.T, l *simulatedLedger, c *Client) {
		fill := func(name string, count int) Operation { return Call("stock", "fill", []any{name, count}) }
		for index, each := range []struct {
			calls    []Operation
			expected string
		}{
			{[]Operation{fill("a", 2047)}, ""},
			{[]Operation{fill("a", 2048)}, "more than 2048 keys"},
			{[]Operation{fill("a", 1100), fill("b", 1100)}, "more than 2048 keys"},
			{[]Operation{fill(strings.Repeat("k", 900), 600), fill("a", 0)}, "too many bytes"},
			{[]Operation{Call("stock", "overlist", nil)}, ""},
			{[]Operation{Call("stock", "by_position", nil)}, "ctx.position or ctx.time_ns"},
			{[]Operation{Call("stock", "by_time", nil)}, "ctx.position or ctx.time_ns"},
		} {
			transaction := Transaction{Collection: "a", IdempotencyKey: fmt.Sprint(index), Operations: each.calls}
			receipt, err := c.Submit(t.Context(), transaction)
			expectedReason := map[bool]Reason{true: ReasonKeysNotDiscovered}[each.expected != ""]
			if err != nil || receipt.Reason != expectedReason || !strings.Contains(receipt.Message, each.expected) || receipt.MissCount > 1 {
				t.Errorf("case %d returned %+v and %v, expected %q after at most one miss", index, receipt, err, each.expected)
				continue
			}
			if repeated := require.Value(l.openClient().Submit(t.Context(), transaction)); repeated.ID.Position != receipt.ID.Position {
				t.Errorf("the retry of case %d has executed at %s, after %s", index, repeated.ID, receipt.ID)
			}
			if evaluated := require.Value(c.Evaluate(t.Context(), EvaluationQuery{Collection: "a"}, each.calls[0])); len(each.calls) == 1 && evaluated.Message != receipt.Message {
				t.Errorf("the dry run of case %d returned %q, expected %q", index, evaluated.Message, receipt.Message)
			}
		}
		// Some of these deadlines pass between the discovery and the execution.
		for offset := range uint64(8) {
			l.requireApplied(c, newStockCall("by_deadline", require.Value(c.GetPosition(t.Context(), "a"))+offset))
		}
	})
}

func TestSixteenClientsNumberInvoicesWithoutADiscoveryFunction(t *testing.T) {
	runNumberingLedger(t, func(t *testing.T, l *simulatedLedger, _ *Client) {
		for index, receipt := range submitConcurrently(l, func(index int) Operation { return Call("stock", "invoice", fmt.Sprint(index)) }) {
			if actual := string(receipt.Values[0].Data); actual != fmt.Sprint(index+1) {
				t.Fatalf("invoice %d has the number %s", index+1, actual)
			}
		}
	})
}

func TestSpareKeysCauseNoDenial(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		l.requireApplied(l.installAllocator(32), newStockCall("fill", 40))
		// It may write the lots 1000 to 1009.
		limited := l.openProfile(provision.ClientSpec{Name: "limited", Readable: []string{"a:"}, Writable: []string{"a:head", "a:lot/100"}})
		for range 10 {
			l.requireApplied(limited, newStockCall("allocate", nil))
		}
		if _, err := limited.Submit(t.Context(), newStockCall("allocate", nil)); !hasUnknownReason(err, ReasonUnauthorized) {
			t.Errorf("the allocation of lot 1010 returned %v, expected a denial", err)
		}
	})
}

func TestLargeSpareRecordsCauseNoRefusal(t *testing.T) {
	require.SkipIfShort(t)
	runNumberingLedger(t, func(t *testing.T, l *simulatedLedger, c *Client) {
		value := make([]byte, ledger.MaxValueBytes)
		for index := 2; index < 36; index++ {
			l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{Put(fmt.Sprintf("n/%da", index), value), Put(fmt.Sprintf("n/%db", index), value)}})
		}
		if receipt := require.Value(c.Submit(t.Context(), newStockCall("peek", nil))); receipt.Status != StatusApplied || receipt.MissCount != 1 {
			t.Errorf("the call is %s (%s) after %d misses, expected one", receipt.Status, receipt.Reason, receipt.MissCount)
		}
	})
}

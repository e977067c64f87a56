package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// spreadSource takes the first static key of spread, and the number of keys that it writes beyond its record "count".
const spreadSource = `
PROTECTED_PREFIXES = ["queue/"]
def spread_keys(args): return [write(%q), read("count"), write_under("n/")]
def spread(ctx, args):
    count = (ctx.get_json("count") or 0) + %d
    [ctx.put("n/%%d" %% index, "") for index in range(count)]
    return count
def stamp_keys(args): return [write("n/"), write_under("n/")]
def stamp(ctx, period): ctx.put("n/%%d" %% (ctx.time_ns %% period), "")
def measure_keys(args): return [read_under("n/")]
def measure(ctx, count): return sum([len(ctx.get("n/%%d" %% index)) for index in range(count)])
def pick_keys(args): return [read("n/"), read_under("n/")]
def pick_discover(records, args): return [read("n/%%d" %% index) for index in range(args)]
def pick(ctx, args): return len(ctx.get("n/0"))
def browse_keys(args): return [read("n/"), read_under("n/")]
def browse_discover(records, args): return [read("n/0") for value in records.get_many(["n/%%d" %% index for index in range(args)])[:1]]
def browse(ctx, args): return len(ctx.get("n/0"))
def queue_keys(args): return [write("queue/"), write_under("queue/")]
def queue(ctx, lots): [ctx.sorted_set("queue/").add(lot) for lot in lots]
def take_keys(args): return [write("queue/"), write_under("queue/"), read_under("recall/"), write_under("taken/")]
def take(ctx, args):
    for lot in ctx.sorted_set("queue/"):
        ctx.sorted_set("queue/").remove(lot)
        if ctx.get("recall/" + lot) == None:
            ctx.put("taken/" + lot, "")
            return lot
`

func (l *simulatedLedger) installSpreader(homeShard, extraKeyCount int) *Client {
	c := l.openClient()
	source := fmt.Appendf(nil, spreadSource, findKeyOnShard("home", homeShard), extraKeyCount)
	require.Value(c.ApproveContract(l.t.Context(), "a", Contract{Name: "stock", Source: source}))
	return c
}

func (l *simulatedLedger) putRecord(c *Client, key, value string) {
	l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{Put(key, []byte(value))}})
}

func (l *simulatedLedger) requireSameReceipt(result Result, expected *Receipt) {
	l.t.Helper()
	if actual := result.Receipt; actual == nil || actual.Status != expected.Status || actual.ID.Position != expected.ID.Position {
		l.t.Errorf("the attempt returned %+v and %v, expected %s at %s", actual, result.Err, expected.Status, expected.ID)
	}
}

// runLedgers runs test on a new ledger for each index below caseCount.
func runLedgers(t *testing.T, caseCount int, test func(t *testing.T, l *simulatedLedger, index int)) {
	t.Parallel()
	for index := range caseCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) { test(t, l, index) })
		})
	}
}

func TestRetryWithTooManyKeysReturnsTheAppliedReceipt(t *testing.T) {
	runLedgers(t, ledgerShardCount, func(_ *testing.T, l *simulatedLedger, keyShard int) {
		c, call := l.installSpreader(0, 3), newStockCall("spread", nil)
		call.IdempotencyKey = findKeyOnShard("key", keyShard)
		applied := l.requireApplied(c, call)
		l.putRecord(c, "count", "3000")
		l.requireSameReceipt(l.submitPayment(l.openClient(), call), applied)
		l.installSpreader(1, 3000)
		l.requireSameReceipt(l.submitPayment(c, call), applied)
		l.requireSameReceipt(l.submitPayment(l.openClient(), call), applied)
	})
}

func TestAttemptWithAllKeysCannotFollowTheRefusal(t *testing.T) {
	runLedgers(t, ledgerShardCount, func(t *testing.T, l *simulatedLedger, keyShard int) {
		c, call := l.installSpreader(0, 3), newStockCall("spread", nil)
		call.IdempotencyKey = findKeyOnShard("key", keyShard)
		l.putRecord(c, "count", "3000")
		refused := require.Value(c.Submit(t.Context(), call))
		if refused.Reason != ReasonKeysNotDiscovered {
			t.Fatalf("the call is %s (%s), expected a refusal for its keys", refused.Status, refused.Reason)
		}
		l.putRecord(c, "count", "0")
		l.requireSameReceipt(l.submitPayment(l.openClient(), call), refused)
		l.installSpreader(1, 3)
		l.requireSameReceipt(l.submitPayment(l.openClient(), call), refused)
		if page := require.Value(c.GetScanPage(t.Context(), Query{Collection: "a"}, "n/")); len(page.Items) > 0 {
			t.Errorf("the refused call has written %d records", len(page.Items))
		}
	})
}

// The first process is interrupted after passedCount of its submissions, so its last one arrives after the second process's outcome.
func TestDelayedAttemptAndRefusedRetryAgree(t *testing.T) {
	runLedgers(t, 5, func(t *testing.T, l *simulatedLedger, passedCount int) {
		first, second, call := l.installSpreader(0, 3), l.openClient(), newStockCall("spread", nil)
		l.requireApplied(first, call)
		call.IdempotencyKey = findKeyOnShard("key", 0)
		release := l.holdSubmissionsAfter(first, 0, passedCount)
		delayed := submitAsync(t.Context(), first, call)
		time.Sleep(time.Second)
		l.putRecord(second, "count", "3000")
		receipt := require.Value(second.Submit(t.Context(), call))
		l.putRecord(second, "count", "0")
		release()
		t.Logf("after %d submissions, the call is %s", passedCount, receipt.Status)
		l.requireSameReceipt(<-delayed, receipt)
	})
}

func TestPrunedRefusalStaysFinal(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		c, call := l.installSpreader(0, 3), newStockCall("spread", nil)
		call.IdempotencyKey = "key"
		l.putRecord(c, "count", "3000")
		refused := require.Value(c.Submit(t.Context(), call))
		l.putRecord(c, "count", "0")
		l.pruneOutcomes("a")
		_, err := l.openClient().Submit(t.Context(), call)
		unknown, _ := errors.AsType[*UnknownError](err)
		if unknown == nil || unknown.Execution == nil || unknown.Execution.Status != StatusRefused || unknown.Execution.ID.Position != refused.ID.Position {
			t.Errorf("the retry returned %v, expected the pruned refusal at %s", err, refused.ID)
		}
	})
}

// The key's period is the distance of two trial runs, so the client does not find that the key is unpredictable.
func TestCallThatMissesInEveryAttemptIsUnknown(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		if _, err := l.installSpreader(0, 0).Submit(t.Context(), newStockCall("stamp", 11*1_001_001)); !hasUnknownReason(err, ReasonKeysNotDiscovered) {
			t.Errorf("the call returned %v, expected an unknown outcome after %d misses", err, maxDiscoveryCount)
		}
	})
}

func TestDiscoveryFollowsEveryEarlierOperation(t *testing.T) {
	runWithDependency(t, func(t *testing.T, l *simulatedLedger) {
		c := l.installSpreader(0, 0)
		l.putRecord(c, "five", "5")
		l.requireApplied(c, Transaction{Collection: dependencyName, Operations: []Operation{Put("shared", []byte("5"))}})
		for index, each := range []struct {
			count      string
			operations []Operation
		}{
			{"4", []Operation{Add("count", 1)}},
			{"3000", []Operation{Add("count", -2995)}},
			{"3000", []Operation{Transfer("count", 2995, "rest")}},
			{"0", []Operation{Copy("", "five", "count")}},
			{"0", []Operation{Copy(dependencyName, "shared", "count")}},
			{"3000", []Operation{Delete("count"), Add("two", 2), Transfer("two", 2, "count"), Add("count", 3)}},
		} {
			l.putRecord(c, "count", each.count)
			receipt, err := c.Submit(t.Context(), Transaction{Collection: "a", Operations: append(each.operations, Call("stock", "spread", nil))})
			if err != nil || receipt.Status != StatusApplied || receipt.MissCount > 1 || string(receipt.Values[len(receipt.Values)-1].Data) != "5" {
				t.Errorf("case %d returned %+v and %v, expected 5 after at most one miss", index, receipt, err)
			}
		}
	})
}

func TestDiscoveryFollowsEarlierPurge(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		c := l.installSpreader(0, 3)
		l.putRecord(c, "count", "3000")
		receipt := l.requireApplied(l.openPurger(), Transaction{Collection: "a", Operations: []Operation{Purge("count"), Call("stock", "spread", nil)}})
		if result := string(receipt.Values[len(receipt.Values)-1].Data); result != "3" || receipt.MissCount > 0 {
			t.Errorf("the call returned %s after %d misses, expected 3 after none", result, receipt.MissCount)
		}
	})
}

func TestRetryReturnsItsReceiptAlthoughTheNextKeyIsDenied(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(_ *testing.T, l *simulatedLedger) {
		l.requireApplied(l.installSpreader(0, 0), newStockCall("queue", []string{"own", "partner's"}))
		limited := l.openProfile(provision.ClientSpec{Name: "limited", Readable: []string{"a:"}, Writable: []string{"a:queue/", "a:taken/own"}})
		call := newStockCall("take", nil)
		call.IdempotencyKey = "take"
		applied := l.requireApplied(limited, call)
		l.requireSameReceipt(l.submitPayment(limited, call), applied)
	})
}

func TestOutdatedHintCausesNoDenial(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(_ *testing.T, l *simulatedLedger) {
		c := l.installSpreader(0, 0)
		l.requireApplied(c, newStockCall("queue", []string{"a1", "b", "c1"}))
		limited := l.openProfile(provision.ClientSpec{Name: "limited", Readable: []string{"a:"}, Writable: []string{"a:queue/", "a:taken/a", "a:taken/c"}})
		l.requireApplied(limited, newStockCall("take", nil))
		l.putRecord(c, "recall/b", "")
		l.requireApplied(limited, newStockCall("take", nil))
	})
}

// fillRecords writes the records from "n/0" on.
func (l *simulatedLedger) fillRecords(c *Client, recordCount, valueBytes int) (last *Receipt) {
	l.putRecord(c, "source", string(make([]byte, valueBytes)))
	names := make([]string, recordCount)
	for index := range names {
		names[index] = fmt.Sprint("n/", index)
	}
	for part := range slices.Chunk(names, (1<<20)/valueBytes) {
		last = l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{Copy("", "source", part...)}})
	}
	return last
}

func TestLargeListedRecordsCauseNoRefusal(t *testing.T) {
	require.SkipIfShort(t)
	runLedger(t, ledger.CurrentFormat, func(_ *testing.T, l *simulatedLedger) {
		const recordCount = 259 // Together they exceed what a discovery may read.
		c := l.installSpreader(0, 0)
		l.fillRecords(c, recordCount, ledger.MaxValueBytes)
		l.requireApplied(c, newStockCall("pick", recordCount))
		l.requireApplied(c, newStockCall("browse", recordCount))
	})
}

func TestMegabytesOfDiscoveredRecordsTakeFewQueries(t *testing.T) {
	require.SkipIfShort(t)
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		const recordCount, maxQueryCount = 1000, 100
		c := l.installSpreader(0, 0)
		before := l.fillRecords(c, recordCount, 8<<10).ID.Position
		// Each query takes a position.
		queryCount := l.requireApplied(c, newStockCall("measure", recordCount)).ID.Position - before
		if t.Logf("%d queries", queryCount); queryCount > maxQueryCount {
			t.Errorf("the call took %d queries, expected at most %d", queryCount, maxQueryCount)
		}
	})
}

package client

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// warehouseScenario has concurrent clients of the manual's contract warehouse.star.
type warehouseScenario struct {
	lotCount, expiredCount, lotDoses int
	// An order has from minDoses to maxDoses.
	minDoses, maxDoses int
}

func (s warehouseScenario) installWarehouse(l *simulatedLedger) {
	c, source := l.openClient(), require.Value(ReadContractSource(os.DirFS("../examples/contracts"), "warehouse.star"))
	// The test's collection has no dependency, so it holds the recalls itself.
	source = []byte(strings.ReplaceAll(string(source), `, "all")`, ")"))
	require.Value(c.ApproveContract(l.t.Context(), "a", Contract{Name: "stock", Source: source}))
	for indexes := range slices.Chunk(rand.New(rand.NewPCG(1, 2)).Perm(s.expiredCount+s.lotCount), 100) {
		transaction := Transaction{Collection: "a"}
		for _, index := range indexes {
			transaction.Operations = append(transaction.Operations, s.buildReceipt(index-s.expiredCount))
		}
		l.requireApplied(c, transaction)
	}
}

// buildReceipt returns the call that receives the lot with index. That is its order of expiry, and negative if it has expired.
func (s warehouseScenario) buildReceipt(index int) Operation {
	expiry := time.Now().AddDate(0, 0, index)
	if index >= 0 {
		expiry = expiry.AddDate(0, 0, 2)
	}
	return Call("stock", "receive", map[string]any{"product": "flu", "lot": fmt.Sprint(index), "expiry": expiry.UTC().Format(time.DateOnly), "doses": s.lotDoses})
}

// submitConcurrently returns the receipts in the order of their positions. It requires at most 1.2 attempts for each.
func submitConcurrently(l *simulatedLedger, buildCall func(index int) Operation) []*Receipt {
	return submitRounds(l, 4, buildCall)
}

func submitRounds(l *simulatedLedger, callsPerClient int, buildCall func(index int) Operation) []*Receipt {
	const clientCount = 16
	var group sync.WaitGroup
	receipts := make([]*Receipt, clientCount*callsPerClient)
	for first := range clientCount {
		c := l.openClient()
		group.Go(func() {
			for index := first; index < len(receipts); index += clientCount {
				receipts[index] = require.Value(c.Submit(l.t.Context(), Transaction{Collection: "a", Operations: []Operation{buildCall(index)}}))
			}
		})
	}
	group.Wait()
	attemptCount := 0
	for _, receipt := range receipts {
		if attemptCount += 1 + receipt.MissCount; receipt.Status != StatusApplied {
			l.t.Fatalf("a call is refused: %s", receipt.Message)
		}
	}
	attempts := float64(attemptCount) / float64(len(receipts))
	if l.t.Logf("%.2f attempts for each call", attempts); attempts > 1.2 {
		l.t.Errorf("%.2f attempts for each call, expected at most 1.2", attempts)
	}
	slices.SortFunc(receipts, func(a, b *Receipt) int { return int(a.ID.Position) - int(b.ID.Position) })
	return receipts
}

func TestSixteenClientsAllocateFirstExpiredFirst(t *testing.T) {
	require.SkipIfShort(t)
	for name, s := range map[string]warehouseScenario{
		"one lot for each order":   {lotCount: 200, lotDoses: 10, minDoses: 10, maxDoses: 10},
		"parts of lots":            {lotCount: 50, lotDoses: 100, minDoses: 1, maxDoses: 40},
		"up to four lots, expired": {lotCount: 400, expiredCount: 100, lotDoses: 10, minDoses: 1, maxDoses: 35},
	} {
		t.Run(name, func(t *testing.T) { runLedger(t, ledger.CurrentFormat, s.testAllocations) })
	}
}

func (s warehouseScenario) testAllocations(t *testing.T, l *simulatedLedger) {
	s.installWarehouse(l)
	const recalledLot = 7
	l.requireApplied(l.openClient(), Transaction{Collection: "a", Operations: []Operation{Put(fmt.Sprint("recall/", recalledLot), nil)}})
	receipts := submitConcurrently(l, func(index int) Operation {
		doses := s.minDoses + rand.New(rand.NewPCG(3, uint64(index))).IntN(s.maxDoses-s.minDoses+1)
		return Call("stock", "allocate", map[string]any{"order": fmt.Sprint(index), "product": "flu", "doses": doses})
	})
	takenDoses := 0
	for _, receipt := range receipts {
		picks, expected := map[int]int{}, map[int]int{}
		require.NoError(t, json.Unmarshal(receipt.Values[0].Data, &picks))
		for _, doses := range picks {
			for range doses {
				if takenDoses == recalledLot*s.lotDoses {
					takenDoses += s.lotDoses
				}
				expected[takenDoses/s.lotDoses]++
				takenDoses++
			}
		}
		if len(picks) == 0 || !maps.Equal(picks, expected) {
			t.Fatalf("the order at %s took %v, expected %v", receipt.ID, picks, expected)
		}
	}
}

func TestSixteenClientsAddToOneSortedSet(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		s := warehouseScenario{lotCount: 50, lotDoses: 1}
		s.installWarehouse(l)
		lotCount := s.lotCount + len(submitConcurrently(l, func(index int) Operation { return s.buildReceipt(s.lotCount + index) }))
		// The evaluation reads two records of each lot, and would take a round trip for each without prefetching.
		c := l.openClient()
		require.Value(c.GetAt(t.Context(), Query{Collection: "a"}, "key"))
		startedAt := time.Now()
		require.Value(c.GetAt(t.Context(), Query{Collection: "a"}, "key"))
		roundTrip := time.Since(startedAt)
		evaluated := require.Value(c.Evaluate(t.Context(), EvaluationQuery{Collection: "a"}, Call("stock", "allocate", map[string]any{"order": "1", "product": "flu", "doses": lotCount + 1})))
		if roundTripCount := time.Since(startedAt) / roundTrip; evaluated.Message != "the stock is 1 doses short" || roundTripCount > 30 {
			t.Errorf("the evaluation returned %q after the time of %d round trips", evaluated.Message, roundTripCount)
		}
	})
}

func TestSixteenClientsReceiveAndAllocate(t *testing.T) {
	require.SkipIfShort(t)
	runLedger(t, ledger.CurrentFormat, func(_ *testing.T, l *simulatedLedger) {
		s := warehouseScenario{lotCount: 300, lotDoses: 10}
		s.installWarehouse(l)
		submitRounds(l, 8, func(index int) Operation {
			if (index+index/16)%2 == 0 {
				// The orders take 64 lots. One new lot precedes those, and makes every concurrent order miss.
				days := 70 + rand.New(rand.NewPCG(4, uint64(index))).IntN(s.lotCount)
				if index == 32 {
					days = 1
				}
				expiry := time.Now().AddDate(0, 0, days).UTC().Format(time.DateOnly)
				return Call("stock", "receive", map[string]any{"product": "flu", "lot": fmt.Sprint("new", index), "expiry": expiry, "doses": s.lotDoses})
			}
			return Call("stock", "allocate", map[string]any{"order": fmt.Sprint(index), "product": "flu", "doses": 10})
		})
	})
}

// Each client has assumed that no lot is recalled, and the recalls then cover more lots than its spare keys.
func TestAllocationLearnsOfManyRecalls(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		warehouseScenario{lotCount: 400, lotDoses: 10}.installWarehouse(l)
		c := l.openClient()
		allocate := func(order int) *Receipt {
			return require.Value(c.Submit(t.Context(), newStockCall("allocate", map[string]any{"order": fmt.Sprint(order), "product": "flu", "doses": 10})))
		}
		allocate(0)
		recalls := Transaction{Collection: "a"}
		for lot := 1; lot <= 200; lot++ {
			recalls.Operations = append(recalls.Operations, Put(fmt.Sprint("recall/", lot), nil))
		}
		for operations := range slices.Chunk(recalls.Operations, 100) {
			l.requireApplied(c, Transaction{Collection: "a", Operations: operations})
		}
		for order, expected := range []string{`{"201":10} 1`, `{"202":10} 0`, `{"203":10} 0`} {
			if receipt := allocate(1 + order); fmt.Sprintf("%s %d", receipt.Values[0].Data, receipt.MissCount) != expected {
				t.Errorf("order %d took %s after %d misses, expected %s", 1+order, receipt.Values[0].Data, receipt.MissCount, expected)
			}
		}
		if repeated := allocate(0); repeated.Message != "the order is already allocated" || repeated.MissCount > 0 {
			t.Errorf("a repeated order has the message %q after %d misses", repeated.Message, repeated.MissCount)
		}
	})
}

func TestRepeatedAllocationReadsInOneRound(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		warehouseScenario{lotCount: 400, lotDoses: 10}.installWarehouse(l)
		c := l.openClient()
		var previous uint64
		for order := range 12 {
			receipt := require.Value(c.Submit(t.Context(), newStockCall("allocate", map[string]any{"order": fmt.Sprint(order), "product": "flu", "doses": 40})))
			// Each query takes a position, and a round has one for each shard.
			if queryCount := receipt.ID.Position - previous - 1; order > 0 && (queryCount > ledgerShardCount || receipt.MissCount > 0) {
				t.Errorf("order %d took %d queries and %d misses, expected at most %d and none", order, queryCount, receipt.MissCount, ledgerShardCount)
			}
			previous = receipt.ID.Position
		}
	})
}

func TestCallsOfATransactionShareTheirReads(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		s := warehouseScenario{lotCount: 300, lotDoses: 1}
		s.installWarehouse(l)
		c, transaction := l.openClient(), Transaction{Collection: "a"}
		for index := range 100 {
			transaction.Operations = append(transaction.Operations, s.buildReceipt(s.lotCount+index))
		}
		first := require.Value(c.Submit(t.Context(), Transaction{Collection: "a", Operations: []Operation{s.buildReceipt(-1)}}))
		// Each query takes a position.
		if receipt := require.Value(c.Submit(t.Context(), transaction)); receipt.Status != StatusApplied || receipt.ID.Position > first.ID.Position+20 {
			t.Errorf("the transaction is %s after %d queries", receipt.Status, receipt.ID.Position-first.ID.Position-1)
		}
	})
}

// binSource reaches a further record through that of each member, so a substituted record gives a wrong spare key.
const binSource = `
PROTECTED_PREFIXES = ["s/"]
def fill_keys(args): return [write("s/"), write_under("s/"), write_under("lot/"), write_under("bin/")]
def fill(ctx, count): [(ctx.sorted_set("s/lots").add(lot), ctx.put("lot/%d" % lot, "bin/%d" % (lot * 7))) for lot in range(count)]
take_keys = fill_keys
def take(ctx, args):
    lots = ctx.sorted_set("s/lots")
    lot = lots.first()
    lots.remove(lot)
    ctx.put(ctx.get("lot/%d" % lot), "empty")
    ctx.delete("lot/%d" % lot)
    return lot
`

func TestSixteenClientsFollowTheRecordOfEachMember(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		c := l.openClient()
		require.Value(c.ApproveContract(t.Context(), "a", Contract{Name: "stock", Source: []byte(binSource)}))
		l.requireApplied(c, newStockCall("fill", 500))
		for index, receipt := range submitRounds(l, 8, func(int) Operation { return Call("stock", "take", nil) }) {
			if actual := string(receipt.Values[0].Data); actual != fmt.Sprint(index) {
				t.Fatalf("call %d took the lot %s", index, actual)
			}
		}
	})
}

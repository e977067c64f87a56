package client

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// waitForErasure returns once every executor of company 1 has deleted the blocks of collection "a" through position.
func (l *simulatedLedger) waitForErasure(position uint64) {
	for deadline, isErased := time.Now().Add(time.Hour), false; !isErased; time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			l.t.Fatalf("position %d is not erased", position)
		}
		l.runLocked(func() {
			isErased = true
			for _, n := range l.world.Nodes {
				if n.ID.Role() == ledger.RoleExecutor && n.ID.Cluster().Company == 1 {
					for _, status := range n.GetStatus().Collections {
						isErased = isErased && (status.Name != "a" || status.ErasedPosition >= position)
					}
				}
			}
		})
	}
}

func TestReceiptWithoutErasableDataOutlastsShortRetention(t *testing.T) {
	t.Run("short vector", func(t *testing.T) { checkKeptReceipts(t, "a", dependencyName) })
	t.Run("vector with deltas", func(t *testing.T) { checkKeptReceipts(t, "a", dependencyName, "a+c", "a+b+c") })
}

func checkKeptReceipts(t *testing.T, collections ...string) {
	runLedgerWith(t, ledger.CurrentFormat, collections, func(t *testing.T, l *simulatedLedger) {
		l.installPayer(1)
		transactions := []Transaction{newPaymentCall("call", "")}
		for shard := range ledgerShardCount {
			put := Put(findKeyOnShard("record", shard), []byte("value"))
			for index, other := range []Operation{Put(findKeyOnShard("other", 0), nil), RequireExists("absent"), GetFrom(dependencyName, "absent")} {
				transactions = append(transactions, Transaction{Collection: "a", IdempotencyKey: fmt.Sprint(shard, index), Operations: []Operation{put, other}})
			}
		}
		var receipts []*Receipt
		writer := l.openClient()
		for _, transaction := range transactions {
			l.requireApplied(writer, sharedPut) // This changes the dependency vector.
			receipts = append(receipts, l.submitPayment(writer, transaction).Receipt)
		}
		requireFirstReceipts := func(step string) {
			c := l.openClient()
			for index, transaction := range transactions {
				first, retry := receipts[index], l.submitPayment(c, transaction)
				outcome, err := c.GetOutcome(t.Context(), "a", transaction.IdempotencyKey)
				if retry.Err != nil || err != nil || len(outcome.Executions) != 1 || !retry.Receipt.HasProof() {
					t.Fatalf("%s, the retry of %q has the result %+v, and its lookup %+v with the error %v", step, transaction.IdempotencyKey, retry, outcome, err)
				}
				for _, actual := range []*Receipt{retry.Receipt, outcome.Executions[0].BuildReceipt()} {
					if actual.ID.String() != first.ID.String() || actual.Status != first.Status || actual.Reason != first.Reason ||
						actual.OperationIndex != first.OperationIndex || !reflect.DeepEqual(actual.Values, first.Values) {
						t.Errorf("%s, %q has the receipt %+v, expected %+v", step, transaction.IdempotencyKey, actual, first)
					}
				}
			}
		}
		l.pruneOutcomes("a")
		requireFirstReceipts("before the base")
		// The claims of those retries have rewritten outcomes.
		l.waitForErasure(require.Value(writer.GetPosition(t.Context(), "a")))
		l.installPayer(2)
		requireFirstReceipts("after the base and an upgrade that moves the call")
		l.requirePaymentCount(1)
	})
}

package client

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// Executors of format 3 trust a client's statement that it has looked for an earlier outcome.
func TestKnownBugModifiedClientExecutesCallAgainAfterUpgrade(t *testing.T) {
	runLedger(t, ledger.Format3, func(t *testing.T, l *simulatedLedger) {
		l.installPayer(0)
		c, call := l.openClient(), newPaymentCall(findKeyOnShard("key", 0), "")
		first := l.requireApplied(c, call)
		l.installPayer(1)
		var violation error
		if second := l.submitForged(c, encodeWithKey(c, call, 2, findKeyOnShard("account", 1))); second.Status == StatusApplied && second.ID.Position != first.ID.Position {
			violation = fmt.Errorf("the call has applied at %v and again at %v", first.ID, second.ID)
		}
		require.ExpectFailure(t, violation, "and again at")
	})
}

// A position is a number, so the condition of a caller that has confused two collections equals that of a correct one.
func TestKnownBugPositionOfAnotherCollectionLosesUpdate(t *testing.T) {
	runLedgerWith(t, ledger.CurrentFormat, []string{"a", "a+b"}, func(t *testing.T, l *simulatedLedger) {
		c := l.openClient()
		var foreignPosition uint64
		for range 3 {
			foreignPosition = l.requireApplied(c, Transaction{Collection: "a+b", Operations: []Operation{Put("order", nil)}}).ID.Position
		}
		l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{Put("order", []byte("unseen"))}})
		for range foreignPosition {
			l.requireApplied(c, newPayment("", 0))
		}
		var violation error
		update := Transaction{Collection: "a", Operations: []Operation{RequireUnchangedSince("order", foreignPosition), Put("order", nil)}}
		if l.submitPayment(c, update).GetStatus() == StatusApplied {
			violation = fmt.Errorf("the update with position %d of the other collection has applied", foreignPosition)
		}
		require.ExpectFailure(t, violation, "has applied")
	})
}

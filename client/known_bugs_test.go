package client

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// Executors trust a client's statement that it has looked for an earlier outcome, so that no shard waits for another.
func TestKnownBugModifiedClientExecutesCallAgainAfterUpgrade(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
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

// A retention deletes an outcome's result, since that may hold a purged value.
func TestKnownBugShortRetentionLeavesRetryWithoutReceipt(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		payment := newPayment("key", 0)
		l.requireApplied(l.openClient(), payment)
		l.pruneOutcomes("a")
		require.ExpectFailure(t, l.submitPayment(l.openClient(), payment).Err, "history_pruned")
	})
}

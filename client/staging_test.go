package client

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
)

// Plain puts need no value of another shard, so only staging would wait for it.
func TestLargePutsApplyWhileAnotherShardIsSilent(t *testing.T) {
	runLedger(t, ledger.Format3, func(t *testing.T, l *simulatedLedger) {
		c, value := l.openClient(), make([]byte, 20<<10)
		pallet := Transaction{Collection: "a", Operations: []Operation{Put(findKeyOnShard("item", 0), value), Put(findKeyOnShard("item", 1), value)}}
		before := l.requireApplied(c, newPayment("", 0))
		if staged := l.requireApplied(c, pallet); staged.ID.Position < before.ID.Position+3 {
			t.Errorf("the transaction has position %d after %d, expected two staged parts between them", staged.ID.Position, before.ID.Position)
		}
		l.setExecutorsPaused(1, true)
		l.requireApplied(c, pallet)
		l.setExecutorsPaused(1, false)
		l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{RequireEquals(findKeyOnShard("item", 1), value)}})
	})
}

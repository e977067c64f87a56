package client

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// These tests show the boundary of journal/bugs/retry-identity/modified-client-executes-call-again.md.

// Each of the two executions by a modified client has a counterpart that an unmodified client needs.
func TestCallAppliesWhileTheOtherShardIsPaused(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		l.installPayer(1)
		c := l.openClient()
		l.requireApplied(c, newPaymentCall("", ""))
		release := l.holdSubmissions(c)
		claimed := submitAsync(t.Context(), c, newPaymentCall(findKeyOnShard("key", 0), ""))
		time.Sleep(time.Second)
		l.setExecutorsPaused(0, true)
		release()
		l.requireStatus(<-claimed, StatusApplied)
		l.setExecutorsPaused(0, false)

		l.installPayer(0)
		l.requireApplied(c, newPaymentCall("", ""))
		l.setExecutorsPaused(1, true)
		l.requireApplied(c, newPaymentCall("", ""))
	})
}

func TestModifiedClientExecutesCallOncePerVersion(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		c, call := l.openClient(), newPaymentCall(findKeyOnShard("key", 0), "")
		// The third version moves the keys back to the shard of the first.
		for index, accountShard := range []int{1, 0, 1} {
			l.installPayer(accountShard)
			for version := range uint64(4) {
				for declaredShard := range 2 * ledgerShardCount {
					l.submitForged(c, encodeWithKey(c, call, version+1, findKeyOnShard("account", declaredShard%ledgerShardCount)))
				}
			}
			l.requirePaymentCount(min(index+1, 2))
		}
		if executions := require.Value(c.GetOutcome(t.Context(), "a", call.IdempotencyKey)).Executions; len(executions) != 2 ||
			executions[0].Status != StatusApplied || executions[1].Status != StatusApplied {
			t.Errorf("GetOutcome lists %+v, expected both executions and no refusal", executions)
		}
	})
}

package client

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// These tests belong to journal/bugs/retry-identity/modified-client-executes-call-again.md.

// sendOnce returns the executors' result of one submission of encoded, which states a claim and names no further shard.
// That is also what a client of v0.3.0 sends.
func (l *simulatedLedger) sendOnce(c *Client, encoded []byte) *wire.Result {
	target, transaction := c.engine.getCatalog().collections["a"], require.Value(contract.Parse(encoded))
	shard, isCrossShard := transaction.Locate(ledgerShardCount)
	draft := &submission.Draft{
		Cluster: ledger.ClusterID{Company: 1, Shard: shard}, IsCrossShard: isCrossShard, IsKeyClaimed: true,
		Now: time.Now(), Expiry: time.Now().Add(submissionLifetime), Transactions: []*contract.Transaction{transaction},
	}
	sealed := require.Value(c.getIdentity().Seal(require.Value(submission.NewSession(rand.Reader, c.engine.directory, target.Collection)), draft))
	connection := require.Value(l.dial(l.t.Context(), nil, nil, draft.Cluster.Orderer(0)))
	require.NoError(l.t, connection.SendPaced(&wire.Message{Collection: uint64(target.ID), Body: &wire.Message_Submission{Submission: sealed.Encoded}}, 0))
	answers := submission.ListAnswers(require.Value(connection.Receive()))
	return &require.Value(sealed.VerifyReceipts(c.engine.directory, answers[0].Receipts))[0].Result
}

func (l *simulatedLedger) requireExecutionCount(c *Client, call Transaction, expected int) {
	l.t.Helper()
	executions := require.Value(c.GetOutcome(l.t.Context(), "a", call.IdempotencyKey)).Executions
	if len(executions) != expected || executions[0].Status != StatusApplied || executions[expected-1].Status != StatusApplied {
		l.t.Errorf("GetOutcome lists %+v, expected %d executions and no refusal", executions, expected)
	}
}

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

		// A call whose keys have moved needs only their two shards, and the earlier one only during the retry period.
		l.installPayer(0)
		l.requireApplied(c, newPaymentCall("", ""))
		l.setExecutorsPaused(2, true)
		l.requireApplied(c, newPaymentCall("", ""))
		l.setExecutorsPaused(2, false)
		// While the earlier shard is down, such a call does not stop its own.
		l.setExecutorsPaused(1, true)
		waiting := submitAsync(t.Context(), c, newPaymentCall("", ""))
		time.Sleep(time.Second)
		l.requireApplied(c, newPayment("", 0))
		l.setExecutorsPaused(1, false)
		l.requireStatus(<-waiting, StatusApplied)
		l.advanceLogTime(ledger.OutcomeRetention + time.Hour)
		c = l.openClient()
		l.requireApplied(c, newPaymentCall("", ""))
		l.setExecutorsPaused(1, true)
		l.requireApplied(c, newPaymentCall("", ""))
	})
}

func TestModifiedClientExecutesCallOnceFromFormat4(t *testing.T) {
	for format, maxCount := range map[ledger.Format]int{ledger.Format3: 2, ledger.Format4: 1} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			runLedger(t, format, func(_ *testing.T, l *simulatedLedger) {
				c, call := l.openClient(), newPaymentCall(findKeyOnShard("key", 0), "")
				// The third version moves the keys back to the shard of the first.
				for index, accountShard := range []int{1, 0, 1} {
					l.installPayer(accountShard)
					for version := range uint64(4) {
						for declaredShard := range 2 * ledgerShardCount {
							// In format 3, false keys would get a final refusal.
							if format == ledger.Format4 || version == uint64(index) && declaredShard == accountShard {
								l.submitForged(c, encodeWithKey(c, call, version+1, findKeyOnShard("account", declaredShard%ledgerShardCount)))
							}
						}
					}
					l.requirePaymentCount(min(index+1, maxCount))
				}
				l.requireExecutionCount(c, call, maxCount)
			})
		})
	}
}

func TestOldClientIsToldToUpgradeOnlyIfTheKeysOfItsCallHaveMoved(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		c, staying, moved := l.openClient(), findKeyOnShard("staying", 2), findKeyOnShard("moved", 1)
		for _, secondKey := range []string{findKeyOnShard("moved", 0), moved} {
			source := fmt.Appendf(nil, "def pay_keys(args): return [write(%q if args == 'staying' else %q)]\ndef pay(ctx, args): pass\n", staying, secondKey)
			require.Value(c.ApproveContract(t.Context(), "a", Contract{Name: "payer", Source: source}))
		}
		if result := l.sendOnce(c, encodeWithKey(c, newPaymentCall("first", "staying"), 2, staying)); result.Verdict != wire.Verdict_VERDICT_APPLIED {
			t.Errorf("the call whose key has stayed has the result %v", result)
		}
		result := l.sendOnce(c, encodeWithKey(c, newPaymentCall("second", "moved"), 2, moved))
		if result.Verdict != wire.Verdict_VERDICT_NOT_EXECUTED || result.Reason != wire.Reason_REASON_CLIENT_TOO_OLD || result.RequiredShards != 1<<0 {
			t.Errorf("the call whose key has moved has the result %v, expected client_too_old with shard 0", result)
		}
	})
}

// The first call uses all steps once the record "endless" exists, so executors cannot run the key function of the second.
func TestFalseKeysAfterEndlessCallGetNoFinalRefusalOfAppliedTransaction(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		c, endless := l.openClient(), findKeyOnShard("endless", 1)
		l.installPayer(0)
		source := fmt.Appendf(nil, "def spin_keys(args): return [read(%q)]\ndef spin(ctx, args):\n    isEndless = ctx.get(%[1]q)\n    while isEndless:\n        pass\n", endless)
		require.Value(c.ApproveContract(t.Context(), "a", Contract{Name: "spinner", Source: source}))
		transaction := Transaction{Collection: "a", IdempotencyKey: findKeyOnShard("key", 0), Operations: []Operation{Call("spinner", "spin", nil), Call("payer", "pay", "")}}
		l.requireApplied(c, transaction)
		l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{Put(endless, []byte("yes"))}})

		body := require.Value(buildBody(c.engine.getCatalog().collections["a"], transaction))
		for index, key := range []string{endless, findKeyOnShard("false", 1)} {
			call := body.Operations[index].GetCall()
			call.Version, call.Keys, call.Written = 1, [][]byte{[]byte(key)}, []bool{index == 1}
		}
		if forged := l.submitForged(c, wire.Encode(body)); !forged.reply.Result.Provisional {
			t.Errorf("the applied transaction has the final result %s %s", forged.Status, forged.Reason)
		}
		l.requireExecutionCount(c, transaction, 1)
		transaction.IdempotencyKey = ""
		if refusal := require.Value(c.Submit(t.Context(), transaction)); refusal.Reason != ReasonContractFailed {
			t.Errorf("an unmodified client's endless transaction has the result %s %s", refusal.Status, refusal.Reason)
		}
	})
}

package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

const paymentTimeout = 20 * time.Second

// newPayment adds 1 to the account on shard.
func newPayment(idempotencyKey string, shard int, others ...Operation) Transaction {
	operations := append([]Operation{Add(findKeyOnShard("account", shard), 1)}, others...)
	return Transaction{Collection: "a", IdempotencyKey: idempotencyKey, Operations: operations}
}

// newPaymentCall adds 1 to the account that installPayer has selected. Calls with different notes differ.
func newPaymentCall(idempotencyKey, note string) Transaction {
	return Transaction{Collection: "a", IdempotencyKey: idempotencyKey, Operations: []Operation{Call("payer", "pay", note)}}
}

func (l *simulatedLedger) installPayer(shard int) {
	source := fmt.Appendf(nil, "KEY = %q\ndef pay_keys(args): return [write(KEY)]\n"+
		"def pay(ctx, args): ctx.put_json(KEY, (ctx.get_json(KEY) or 0) + 1)\n", findKeyOnShard("account", shard))
	require.Value(l.openClient().ApproveContract(l.t.Context(), "a", Contract{Name: "payer", Source: source}))
}

func (l *simulatedLedger) submitPayment(c *Client, transaction Transaction) Result {
	ctx, cancel := context.WithTimeout(l.t.Context(), paymentTimeout)
	defer cancel()
	return <-submitAsync(ctx, c, transaction)
}

func (l *simulatedLedger) requireStatus(result Result, expected Status) *Receipt {
	l.t.Helper()
	if result.GetStatus() != expected || expected == StatusRefused && result.Receipt.Reason != ReasonIdempotencyKeyReused {
		l.t.Fatalf("the transaction is %s with the receipt %+v and the error %v, expected %s", result.GetStatus(), result.Receipt, result.Err, expected)
	}
	return result.Receipt
}

func (l *simulatedLedger) requireApplied(c *Client, transaction Transaction) *Receipt {
	l.t.Helper()
	return l.requireStatus(l.submitPayment(c, transaction), StatusApplied)
}

// requireReuseRefused also requires that the refusal has a proof, which shows transaction unless that is a call.
func (l *simulatedLedger) requireReuseRefused(c *Client, transaction Transaction) {
	l.t.Helper()
	receipt := l.requireStatus(l.submitPayment(c, transaction), StatusRefused)
	evidence, err := c.VerifyProof(receipt.BuildProof(Disclosure{Request: true, Result: true}))
	if require.NoError(l.t, err); c.IsProofOf(evidence, transaction) == (transaction.Operations[0].kind == kindCall) || evidence.Reason != ReasonIdempotencyKeyReused {
		l.t.Errorf("the proof shows %+v, expected the refusal of the transaction", evidence)
	}
}

// requireOnlyExecution requires that a retry of transaction, and GetOutcome, return only the execution of first.
func (l *simulatedLedger) requireOnlyExecution(c *Client, transaction Transaction, first *Receipt) {
	l.t.Helper()
	retry := l.requireApplied(c, transaction)
	executions := require.Value(c.GetOutcome(l.t.Context(), "a", transaction.IdempotencyKey)).Executions
	if retry.ID.Position != first.ID.Position || len(executions) != 1 || executions[0].ID.Position != first.ID.Position {
		l.t.Errorf("the retry has the ID %v and the executions are %+v, expected only %v", retry.ID, executions, first.ID)
	}
}

func (l *simulatedLedger) requirePaymentCount(expected int) {
	l.t.Helper()
	read, count := Transaction{Collection: "a"}, 0
	for shard := range ledgerShardCount {
		read.Operations = append(read.Operations, Get(findKeyOnShard("account", shard)))
	}
	for _, value := range l.requireApplied(l.openClient(), read).Values {
		count += require.Value(strconv.Atoi("0" + string(value.Data)))
	}
	if count != expected {
		l.t.Errorf("%d payments have executed, expected %d", count, expected)
	}
}

// runInEachOwnershipState runs test under format 2, just after the change to format 3, and in a collection that started in it.
func runInEachOwnershipState(t *testing.T, test func(*testing.T, *simulatedLedger)) {
	t.Run("format 2", func(t *testing.T) { runLedger(t, ledger.Format2, test) })
	runWithOwnedKeys(t, test)
}

func runWithOwnedKeys(t *testing.T, test func(*testing.T, *simulatedLedger)) {
	t.Run("format 3", func(t *testing.T) { runLedger(t, ledger.Format3, test) })
	t.Run("format 4", func(t *testing.T) { runLedger(t, ledger.Format4, test) })
	t.Run("after the format change", func(t *testing.T) {
		runLedger(t, ledger.Format2, func(t *testing.T, l *simulatedLedger) {
			l.changeFormat()
			test(t, l)
		})
	})
}

func TestReusedKeyIsRefusedOnEveryShard(t *testing.T) {
	runInEachOwnershipState(t, func(_ *testing.T, l *simulatedLedger) {
		first, second := l.openClient(), l.openClient()
		for index := range ledgerShardCount * ledgerShardCount {
			key, reuseShard := findKeyOnShard(fmt.Sprint(index), index%ledgerShardCount), index/ledgerShardCount
			receipt := l.requireApplied(first, newPayment(key, 0))
			l.requireReuseRefused(second, newPayment(key, reuseShard, Put(findKeyOnShard("note", 0), nil)))
			l.requireReuseRefused(second, newPayment(key, reuseShard, Put(findKeyOnShard("note", reuseShard), nil)))
			l.requireOnlyExecution(second, newPayment(key, 0), receipt)
		}
		l.requirePaymentCount(ledgerShardCount * ledgerShardCount)
	})
}

func TestExactlyOneConcurrentUseOfKeyExecutes(t *testing.T) {
	runInEachOwnershipState(t, func(t *testing.T, l *simulatedLedger) {
		clients := []*Client{l.openClient(), l.openClient()}
		shardLists := [][]int{{0, 1}, {1, 0}, {1, 1}, {1, 2}, {1, 1, 2, 2}, {0, 0, 1, 1, 2, 2}}
		for _, shards := range shardLists {
			var results []<-chan Result
			for index, shard := range shards {
				note := Put(findKeyOnShard("note", shard), []byte{byte(index)})
				results = append(results, submitAsync(t.Context(), clients[index%2], newPayment(findKeyOnShard(fmt.Sprint(shards), 0), shard, note)))
			}
			appliedCount := 0
			for _, pending := range results {
				if result := <-pending; result.GetStatus() == StatusApplied {
					appliedCount++
				} else {
					l.requireStatus(result, StatusRefused)
				}
			}
			if appliedCount != 1 {
				t.Errorf("%d payments on the shards %v have applied, expected 1", appliedCount, shards)
			}
		}
		l.requirePaymentCount(len(shardLists))
	})
}

func TestRefusalOfReuseDoesNotStopTheKeysHolder(t *testing.T) {
	runLedger(t, ledger.Format3, func(t *testing.T, l *simulatedLedger) {
		holder, other, key := l.openClient(), l.openClient(), findKeyOnShard("key", 0)
		l.requireApplied(holder, newPayment("", 1))
		l.installPayer(2)
		require.Value(other.ApproveContract(t.Context(), "a", Contract{Name: "payer", Source: []byte("# pay is removed\n")}))
		release := l.holdSubmissions(holder)
		pending := submitAsync(t.Context(), holder, newPayment(key, 1))
		callKey := findKeyOnShard("reused by a rejected call", 0)
		secondPending := submitAsync(t.Context(), holder, newPayment(callKey, 1))
		time.Sleep(time.Second)
		if outcome := require.Value(other.GetOutcome(t.Context(), "a", key)); len(outcome.Executions) > 0 {
			t.Errorf("a claim has the executions %+v, expected none", outcome.Executions)
		}
		l.requireReuseRefused(other, newPaymentCall(callKey, ""))
		for shard := range ledgerShardCount {
			l.requireReuseRefused(other, newPayment(key, shard, Put(findKeyOnShard("note", shard), nil)))
		}
		release()
		l.requireOnlyExecution(other, newPayment(key, 1), l.requireStatus(<-pending, StatusApplied))
		l.requireStatus(<-secondPending, StatusApplied)
		l.requirePaymentCount(3)
	})
}

func TestWriteIsNotSentWhileItsKeyCannotBeChecked(t *testing.T) {
	runInEachOwnershipState(t, func(t *testing.T, l *simulatedLedger) {
		c, key := l.openClient(), findKeyOnShard("key", 0)
		l.requireApplied(c, newPayment(key, 0))
		l.setExecutorsPaused(0, true)
		result := l.submitPayment(c, newPayment(key, 1))
		expected := StatusUnknown // The claim was sent, and may reserve the key.
		if c.engine.getCatalog().collections["a"].getKeyOwnership() == ownershipNone {
			expected = StatusNotSent
		}
		if l.requireStatus(result, expected); !errors.Is(result.Err, context.DeadlineExceeded) || !strings.Contains(result.Err.Error(), "shard 0") {
			t.Errorf("the error is %q, expected a timeout that names shard 0", result.Err)
		}
		l.requireApplied(c, newPayment("", 1))
		release := l.holdSubmissions(c)
		unknown, _ := errors.AsType[*UnknownError](l.submitPayment(c, newPayment("", 1)).Err)
		release()
		ctx, cancel := context.WithTimeout(t.Context(), paymentTimeout)
		defer cancel()
		require.Value(c.Resolve(ctx, unknown))
		pending := submitAsync(t.Context(), c, newPayment(key, 1))
		time.Sleep(paymentTimeout)
		l.setExecutorsPaused(0, false)
		l.requireStatus(<-pending, StatusRefused)
		l.requirePaymentCount(3)
	})
}

// keyCostPaymentCount is the number of payments that requireKeyCosts applies.
const keyCostPaymentCount = 9

// requireKeyCosts counts the positions that each kind of key takes, while shard 2 is silent.
func (l *simulatedLedger) requireKeyCosts() {
	l.t.Helper()
	l.installPayer(1)
	l.setExecutorsPaused(2, true)
	c, tag := l.openClient(), "{"+findKeyOnShard("account", 1)+"}"
	l.requireApplied(c, newPayment(tag+"first", 1))
	position := l.requireApplied(c, newPaymentCall("", "")).ID.Position
	for _, test := range []struct {
		transaction   Transaction
		expectedCount uint64
	}{
		{newPayment("", 0), 1}, {newPayment("", 1), 1}, {newPayment(tag+"add", 1), 1}, {newPayment(findKeyOnShard("add", 0), 1), 2},
		{newPaymentCall("", ""), 1}, {newPaymentCall(tag+"call", ""), 1}, {newPaymentCall(findKeyOnShard("call", 0), ""), 2},
	} {
		receipt := l.requireApplied(c, test.transaction)
		if count := receipt.ID.Position - position; count != test.expectedCount {
			l.t.Errorf("the key %q took %d positions, expected %d", receipt.GetIdempotencyKey(), count, test.expectedCount)
		}
		position = receipt.ID.Position
	}
}

func TestOnlyKeyOfAnotherShardNeedsClaim(t *testing.T) {
	runLedger(t, ledger.Format3, func(_ *testing.T, l *simulatedLedger) {
		l.installPayer(2)
		l.requireKeyCosts()
	})
}

func TestGeneratedKeyCannotBeReusedAsChosenKey(t *testing.T) {
	runInEachOwnershipState(t, func(_ *testing.T, l *simulatedLedger) {
		l.installPayer(0)
		c := l.openClient()
		// The first call is bound after a fetch of the contracts, and the second from the cache.
		for _, transaction := range []Transaction{newPayment("", 0), newPaymentCall("", ""), newPaymentCall("", "")} {
			receipt := l.requireApplied(c, transaction)
			transaction.IdempotencyKey = receipt.GetIdempotencyKey()
			reuse := newPayment(transaction.IdempotencyKey, 1)
			reuse.IsFirstAttempt = true // It must not skip the check.
			l.requireReuseRefused(c, reuse)
			l.requireOnlyExecution(l.openClient(), transaction, receipt)
		}
		l.requirePaymentCount(3)
	})
}

func TestCallExecutesOnceWhileUpgradesMoveItsShard(t *testing.T) {
	runInEachOwnershipState(t, func(_ *testing.T, l *simulatedLedger) {
		l.installPayer(0)
		cached, receipts := l.openClient(), map[string]*Receipt{}
		for _, nextShard := range []int{1, 2, 0} {
			for keyShard := range ledgerShardCount {
				key := findKeyOnShard(fmt.Sprint("key", nextShard), keyShard)
				receipts[key] = l.requireApplied(cached, newPaymentCall(key, ""))
			}
			l.installPayer(nextShard)
			fresh := l.openClient()
			for key, receipt := range receipts {
				l.requireOnlyExecution(fresh, newPaymentCall(key, ""), receipt)
				l.requireReuseRefused(fresh, newPaymentCall(key, "other"))
				l.requireOnlyExecution(cached, newPaymentCall(key, ""), receipt)
			}
		}
		l.requirePaymentCount(len(receipts))
	})
}

func TestClaimedCallFollowsUpgrade(t *testing.T) {
	runLedger(t, ledger.Format3, func(t *testing.T, l *simulatedLedger) {
		for _, nextShard := range []int{0, 2} {
			l.installPayer(1)
			c, call := l.openClient(), newPaymentCall(findKeyOnShard(fmt.Sprint("key", nextShard), 0), "")
			l.requireApplied(c, newPaymentCall("", ""))
			release := l.holdSubmissions(c)
			pending := submitAsync(t.Context(), c, call)
			time.Sleep(time.Second)
			l.installPayer(nextShard)
			receipt := l.requireApplied(l.openClient(), call)
			release()
			l.requireOnlyExecution(c, call, l.requireStatus(<-pending, StatusApplied))
			l.requireOnlyExecution(c, call, receipt)
		}
		l.requirePaymentCount(4)
	})
}

func TestKeyUsedBeforeFormatChangeIsRefusedAfterIt(t *testing.T) {
	runLedger(t, ledger.Format2, func(_ *testing.T, l *simulatedLedger) {
		c, receipts := l.openClient(), map[string]*Receipt{}
		for keyShard := range ledgerShardCount {
			key := findKeyOnShard("key", keyShard)
			receipts[key] = l.requireApplied(c, newPayment(key, 0))
		}
		l.changeFormat()
		for key, receipt := range receipts {
			l.requireReuseRefused(c, newPayment(key, 1))
			l.requireReuseRefused(l.openClient(), newPayment(key, 2))
			l.requireOnlyExecution(c, newPayment(key, 0), receipt)
		}
		l.requirePaymentCount(len(receipts))
	})
}

func TestCopyThatOutlastsFormat2NeedsClaim(t *testing.T) {
	runLedger(t, ledger.Format2, func(t *testing.T, l *simulatedLedger) {
		c, reusedKey := l.openClient(), findKeyOnShard("reused", 0)
		l.requireApplied(c, newPayment("", 1))
		release := l.holdSubmissions(c)
		overtaken := submitAsync(t.Context(), c, newPayment(reusedKey, 1))
		delayed := submitAsync(t.Context(), c, newPayment(findKeyOnShard("unique", 0), 1))
		time.Sleep(time.Second / 2)
		l.changeFormat()
		l.requireApplied(l.openClient(), newPayment(reusedKey, 2))
		release()
		l.requireStatus(<-overtaken, StatusRefused)
		l.requireStatus(<-delayed, StatusApplied)
		l.requirePaymentCount(3)
	})
}

func TestSearchEndsWithTheOutcomesOfFormat2(t *testing.T) {
	runLedger(t, ledger.Format2, func(_ *testing.T, l *simulatedLedger) {
		l.installPayer(1)
		key := findKeyOnShard("key", 2)
		l.requireApplied(l.openClient(), newPayment(key, 0))
		l.changeFormat()
		l.advanceLogTime(RetryWindow)
		l.requireReuseRefused(l.openClient(), newPaymentCall(key, ""))
		l.advanceLogTime(2 * time.Hour)
		l.requirePaymentCount(1)
		l.requireKeyCosts()
		l.setExecutorsPaused(2, false)
		l.installPayer(0)
		l.requireReuseRefused(l.openClient(), newPaymentCall(key, ""))
		l.requirePaymentCount(1 + keyCostPaymentCount)
	})
}

func TestKeyIsOwnedUntilItsOutcomeExpires(t *testing.T) {
	runLedger(t, ledger.Format3, func(_ *testing.T, l *simulatedLedger) {
		c, reusedKey, idleKey := l.openClient(), findKeyOnShard("reused", 0), findKeyOnShard("idle", 0)
		receipt := l.requireApplied(c, newPayment(reusedKey, 1))
		l.requireApplied(c, newPayment(idleKey, 1))
		l.advanceLogTime(RetryWindow)
		c = l.openClient()
		l.requireReuseRefused(c, newPayment(reusedKey, 2))
		l.requireOnlyExecution(c, newPayment(reusedKey, 1), receipt)
		l.advanceLogTime(2 * time.Hour)
		c = l.openClient()
		l.requireReuseRefused(c, newPayment(reusedKey, 2))
		l.requireOnlyExecution(c, newPayment(idleKey, 2), l.requireApplied(c, newPayment(idleKey, 2)))
		l.requirePaymentCount(3)
	})
}

func TestClaimOutlivesOutcomeOfDelayedTransaction(t *testing.T) {
	runLedger(t, ledger.Format3, func(t *testing.T, l *simulatedLedger) {
		c, key := l.openClient(), findKeyOnShard("key", 0)
		l.requireApplied(c, newPayment("", 1))
		release := l.holdSubmissions(c)
		pending := submitAsync(t.Context(), c, newPayment(key, 1))
		for range 2 {
			time.Sleep(ledger.ClaimValidity - time.Minute)
			l.requireApplied(c, newPayment("", 0)) // The log time follows only with blocks.
		}
		release()
		l.requireStatus(<-pending, StatusApplied)
		l.advanceLogTime(ledger.OutcomeRetention - time.Minute)
		l.requireReuseRefused(l.openClient(), newPayment(key, 2))
	})
}

func TestProofOfRetryNamesTheClientWhoseCopyExecuted(t *testing.T) {
	runLedger(t, ledger.Format2, func(t *testing.T, l *simulatedLedger) {
		approver, clerk := l.openClient(), l.openClient()
		getClientKey := func(c *Client, transaction Transaction) []byte {
			receipt := l.requireApplied(c, transaction)
			evidence := require.Value(c.VerifyProof(receipt.BuildProof(Disclosure{Request: true})))
			if !c.IsProofOf(evidence, transaction) {
				t.Errorf("the proof of %q does not show the transaction", transaction.IdempotencyKey)
			}
			if evidence.ClientKey != nil && bytes.Contains(receipt.BuildProof(Disclosure{Result: true}), evidence.ClientKey) {
				t.Errorf("the proof of only the result of %q has the client's key", transaction.IdempotencyKey)
			}
			return evidence.ClientKey
		}
		approverKey := getClientKey(approver, newPayment("format 2", 0))
		l.changeFormat()
		if actual := getClientKey(clerk, newPayment("format 2", 0)); actual != nil {
			t.Errorf("the retry of an outcome without a client names the key %x, expected none", actual)
		}
		for _, payment := range []Transaction{newPayment("one shard", 0), newPayment("two shards", 0, Add(findKeyOnShard("account", 1), 1))} {
			for _, c := range []*Client{approver, clerk, approver} {
				if actual := getClientKey(c, payment); len(actual) == 0 || !bytes.Equal(actual, approverKey) {
					t.Errorf("a proof of %q names the key %x, expected %x", payment.IdempotencyKey, actual, approverKey)
				}
			}
		}
	})
}

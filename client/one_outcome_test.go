package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func (l *simulatedLedger) installSource(source string) {
	require.Value(l.openClient().ApproveContract(l.t.Context(), "a", Contract{Name: "payer", Source: []byte(source)}))
}

// installOversizedPayer installs a version that pays on shard 1, and whose keys exceed contract.MaxLoadedBytes unless the note is "small".
func (l *simulatedLedger) installOversizedPayer() {
	c, tag, keyCount := l.openClient(), "{"+findKeyOnShard("account", 1)+"}", contract.MaxLoadedBytes/ledger.MaxValueBytes+1
	if !l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{Get(tag + "0")}}).Values[0].Exists {
		l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{Put(tag+"0", make([]byte, ledger.MaxValueBytes))}})
		for index := 1; index < keyCount; index++ {
			l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{Copy("", tag+"0", fmt.Sprint(tag, index))}})
		}
	}
	l.installSource(fmt.Sprintf("def pay_keys(note): return [write(%q)] + [read(%q + str(i)) for i in range(0 if note == 'small' else %d)]\n"+
		"def pay(ctx, note): pass\n", findKeyOnShard("account", 1), tag, keyCount))
}

// openCachingClient returns a client that has cached the installed version.
func (l *simulatedLedger) openCachingClient() *Client {
	c := l.openClient()
	l.requireApplied(c, newPaymentCall("", "small"))
	return c
}

func TestDelayedCallOfReplacedVersionGetsAppliedReceipt(t *testing.T) {
	runInEachOwnershipState(t, func(t *testing.T, l *simulatedLedger) {
		l.installOversizedPayer()
		stale, call := l.openCachingClient(), newPaymentCall(findKeyOnShard("key", 0), "")
		searchCount := 0 // Only the search of an earlier format's outcomes asks the replying shard.
		if require.Value(stale.GetOutcome(t.Context(), "a", "unused")); stale.engine.getCatalog().collections["a"].getKeyOwnership() == ownershipPartial {
			searchCount = 1
		}
		release := l.holdSubmissionsAfter(stale, 1, searchCount)
		pending := submitAsync(t.Context(), stale, call)
		time.Sleep(time.Second)
		l.installPayer(2)
		applied := l.requireApplied(l.openClient(), call)
		release()
		if receipt := l.requireStatus(<-pending, StatusApplied); receipt.ID.Position != applied.ID.Position {
			t.Errorf("the delayed call has the ID %v, expected %v", receipt.ID, applied.ID)
		}
		l.requireOnlyExecution(l.openClient(), call, applied)
		l.requirePaymentCount(1)
	})
}

func TestRefusalByReplacedVersionIsOnlyOutcome(t *testing.T) {
	runInEachOwnershipState(t, func(t *testing.T, l *simulatedLedger) {
		for nextShard := range ledgerShardCount {
			l.installOversizedPayer()
			stale, call := l.openCachingClient(), newPaymentCall(findKeyOnShard(fmt.Sprint("key", nextShard), 0), "")
			l.installPayer(nextShard)
			first := require.Value(stale.Submit(t.Context(), call))
			if (first.Status == StatusApplied) != stale.engine.getCatalog().collections["a"].getFormat().GetRules().ChecksVersionsFirst {
				t.Errorf("the call is %s, expected applied exactly if executors check its version first", first.Status)
			}
			for _, c := range []*Client{l.openClient(), stale} {
				if retry := require.Value(c.Submit(t.Context(), call)); retry.ID.Position != first.ID.Position || retry.Status != first.Status {
					t.Errorf("the retry is %s at %v, expected %s at %v", retry.Status, retry.ID, first.Status, first.ID)
				}
			}
			l.requireApplied(stale, newPaymentCall("", ""))
		}
	})
}

// The later version has found no outcome, and is delayed until the refusal by the replaced one has been returned.
func TestCallDoesNotApplyAfterRefusalByReplacedVersion(t *testing.T) {
	runLedger(t, ledger.Format3, func(t *testing.T, l *simulatedLedger) {
		l.installOversizedPayer()
		stale, call := l.openCachingClient(), newPaymentCall(findKeyOnShard("key", 0), "")
		l.installSource(fmt.Sprintf("def pay_keys(note): return [write(%q)]\ndef pay(ctx, note): pass\n", findKeyOnShard("account", 2)))
		current := l.openCachingClient()
		release := l.holdSubmissionsAfter(current, 2, 0)
		pending := submitAsync(t.Context(), current, call)
		time.Sleep(time.Second)
		refusal := require.Value(stale.Submit(t.Context(), call))
		release()
		if result := <-pending; refusal.Reason != ReasonResultTooLarge || result.Err != nil || result.Receipt.ID.Position != refusal.ID.Position {
			t.Errorf("the first receipt is %+v, and the second %+v with the error %v, expected one refusal", refusal, result.Receipt, result.Err)
		}
	})
}

// pruneOutcomes returns once the retention has passed all earlier transactions of company 1.
func (l *simulatedLedger) pruneOutcomes(collection string) {
	const retention = 10 * time.Second
	l.runLocked(func() {
		for company := range ledger.CompanyID(len(l.world.Consortium.Members)) {
			l.world.GetOperator(company + 1).RetainVersions(retention)
		}
	})
	c := l.openClient()
	position := require.Value(c.GetPosition(l.t.Context(), collection))
	for err := error(nil); !errors.Is(err, ErrHistoryPruned); time.Sleep(retention / 4) {
		_, err = c.GetAt(l.t.Context(), Query{Collection: collection, At: &position})
	}
}

// addReturnedValue makes the receipt of transaction one that a retention deletes.
func addReturnedValue(transaction Transaction, shard int) Transaction {
	transaction.Operations = append(transaction.Operations, Add(findKeyOnShard("count", shard), 1))
	return transaction
}

func TestRetryOfPrunedOutcomeIsUnknown(t *testing.T) {
	runWithOwnedKeys(t, func(t *testing.T, l *simulatedLedger) {
		l.installPayer(1)
		payments := []Transaction{newPaymentCall(findKeyOnShard("call", 0), ""), newPayment(findKeyOnShard("add", 0), 1)}
		// Format 3 also withholds the receipt of a call that returns nothing.
		l.runLocked(func() {
			if headers := l.world.ListHeaders(l.world.Collections[0]); headers[len(headers)-1].GetRules().KeepsPrunedStatus {
				payments[0] = addReturnedValue(payments[0], 1)
			}
		})
		for _, payment := range payments {
			l.requireApplied(l.openClient(), payment)
		}
		l.pruneOutcomes("a")
		for _, source := range []string{fmt.Sprintf("def pay_keys(a): return [write(%q)]\ndef pay(ctx, a): pass\n", findKeyOnShard("account", 2)), "# pay is removed\n"} {
			l.installSource(source)
			for _, payment := range payments {
				if result := l.submitPayment(l.openClient(), payment); !hasUnknownReason(result.Err, ReasonHistoryPruned) {
					t.Errorf("the retry of %q is %s with the error %v, expected unknown with history_pruned", payment.IdempotencyKey, result.GetStatus(), result.Err)
				}
			}
		}
		l.requirePaymentCount(2)
	})
}

// A returned value, an event and the message of a refusal may each quote a purged record.
func TestRetryAfterShortRetentionLearnsItsStatus(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		l.installPayer(1)
		payments := []Transaction{addReturnedValue(newPaymentCall(findKeyOnShard("call", 0), ""), 1), newPayment("add", 0)}
		source := "def run_keys(a): return [write('quoted')]\ndef run(ctx, a):\n  if a == 'event': ctx.emit('quote', a)\n" +
			"  if a == 'refusal': refuse(a)\n  if a == 'return': return a\n"
		require.Value(l.openClient().ApproveContract(t.Context(), "a", Contract{Name: "quoter", Source: []byte(source)}))
		for _, kind := range []string{"event", "refusal", "return"} {
			payments = append(payments, Transaction{Collection: "a", IdempotencyKey: kind, Operations: []Operation{Call("quoter", "run", kind)}})
		}
		var receipts []*Receipt
		for _, payment := range payments {
			receipts = append(receipts, l.submitPayment(l.openClient(), payment).Receipt)
		}
		l.pruneOutcomes("a")
		// The second round follows the claims of the first, which rewrite outcomes, and an upgrade that moves the call.
		for round := range 2 {
			l.installPayer(1 + round)
			for index, payment := range payments {
				c, first := l.openClient(), receipts[index]
				unknown, _ := errors.AsType[*UnknownError](l.submitPayment(c, payment).Err)
				_, err := c.GetOutcome(t.Context(), "a", payment.IdempotencyKey)
				pruned, _ := errors.AsType[*PrunedError](err)
				if unknown == nil || pruned == nil {
					t.Fatalf("the retry of %q has the error %v, and its lookup %v", payment.IdempotencyKey, unknown, err)
				}
				for _, actual := range []*Execution{unknown.Execution, pruned.Execution} {
					if actual == nil || actual.Status != first.Status || actual.Reason != first.Reason || actual.ID.Position != first.ID.Position {
						t.Errorf("%q has the execution %+v, expected %s %s at %v", payment.IdempotencyKey, actual, first.Status, first.Reason, first.ID)
					}
				}
			}
		}
		l.requirePaymentCount(2)
	})
}

func TestWriteIsNotSentOnlyIfItsKeyStaysUnused(t *testing.T) {
	runInEachOwnershipState(t, func(t *testing.T, l *simulatedLedger) {
		orderer, notSentCount := l.world.GetNode(ledger.ClusterID{Company: 1, Shard: 1}.Orderer(0)), 0
		for index := range 2 * ledgerShardCount {
			key := findKeyOnShard(fmt.Sprint("key", index), index%ledgerShardCount)
			l.runLocked(orderer.Host.Pause)
			result := l.submitPayment(l.openClient(), newPayment(key, 1))
			l.runLocked(orderer.Host.Resume)
			if result.GetStatus() == StatusNotSent {
				notSentCount++
				l.requireApplied(l.openClient(), newPayment(key, 2))
			} else {
				l.requireStatus(result, StatusUnknown)
				l.requireApplied(l.openClient(), newPayment(key, 1))
			}
		}
		if notSentCount == 0 {
			t.Error("every write has the outcome unknown, expected some that were not sent")
		}
	})
}

func TestLockWithoutOutcomeRefusesOtherOperations(t *testing.T) {
	runLedger(t, ledger.Format2, func(t *testing.T, l *simulatedLedger) {
		c, key := l.openClient(), "key"
		holder := require.Value(c.newCall(t.Context(), newPayment(key, 1)))
		l.submitForged(c, encodeLock(holder.transaction))
		l.requireReuseRefused(c, newPayment(key, 2))
		l.requirePaymentCount(0)
		if records := require.Value(c.GetScanPage(t.Context(), Query{Collection: "a"}, "cordon")).Items; len(records) > 0 {
			t.Errorf("the collection has the records %+v, expected none", records)
		}
	})
}

// No program writes format 1 any more. A copy without a claim stands in for its outcome, which the key's shard does not know either.
func TestCallFindsOutcomeOfFormat1OnAnyShard(t *testing.T) {
	runLedger(t, ledger.Format3, func(_ *testing.T, l *simulatedLedger) {
		l.installPayer(1)
		c, call := l.openClient(), newPaymentCall(findKeyOnShard("key", 0), "")
		c.engine.getCatalog().collections["a"].hasPermanentOutcomes = true
		first := l.submitForged(c, encodeWithKey(c, call, 1, findKeyOnShard("account", 1)))
		l.installPayer(2)
		l.requireOnlyExecution(c, call, first)
		l.requireReuseRefused(c, newPaymentCall(call.IdempotencyKey, "other"))
		l.requireApplied(c, newPaymentCall("unused", ""))
		l.requirePaymentCount(2)
	})
}

func TestRetryOfCallTakesNoPositionsForLaterUpgrades(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		l.installPayer(0)
		c, call := l.openClient(), newPaymentCall(findKeyOnShard("key", 0), "")
		first := l.requireApplied(c, call)
		var positionCounts []uint64
		for round, upgradeCount := range []int{2, 8} {
			for upgrade := range upgradeCount {
				l.installSource(fmt.Sprintf("def pay_keys(a): return [write(%q)]\ndef pay(ctx, a): return [%d, %d]\n", findKeyOnShard("account", 0), round, upgrade))
			}
			before := require.Value(c.GetPosition(t.Context(), "a"))
			l.requireOnlyExecution(l.openClient(), call, first)
			positionCounts = append(positionCounts, require.Value(c.GetPosition(t.Context(), "a"))-before)
		}
		if positionCounts[1] >= positionCounts[0]+8 {
			t.Errorf("the retries after 2 and 10 upgrades took %v positions", positionCounts)
		}
	})
}

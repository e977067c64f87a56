package executor

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/wire"
)

func (l *testLog) newKeyedRequest(idempotencyKey string, operations ...*wire.Operation) *request {
	return l.sealDraft(l.newDraft(maker, buildTransaction(idempotencyKey, operations...)))
}

func TestReusedKeyIsRefusedOnEveryWrittenShard(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker, supplier)
	first, second := newAdd(formatKeyOnShard(w, 0, 0), 1), newAdd(formatKeyOnShard(w, 1, 1), 1)
	firstPut, secondPut := newPut(formatKeyOnShard(w, 0, 2), nil), newPut(formatKeyOnShard(w, 1, 3), nil)
	for index, pair := range [][2][]*wire.Operation{
		{{first, second}, {second, first}}, {{first, second}, {second}}, {{second}, {first, second}},
		{{firstPut, secondPut}, {secondPut, firstPut}},
	} {
		key := fmt.Sprint("two blocks ", index)
		w.requireApplied(key, w.executeBlock(w.all, w.all.newKeyedRequest(key, pair[0]...))[0])
		reuse := w.executeBlock(w.all, w.all.newKeyedRequest(key, pair[1]...))[0]
		w.requireResult(key, reuse, wire.Verdict_VERDICT_REFUSED, wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED)
		key = fmt.Sprint("one block ", index)
		w.commitBlock(w.all, w.all.newKeyedRequest(key, pair[0]...), w.all.newKeyedRequest(key, pair[1]...))
	}
	w.checkAgainstModel()
}

func TestUndetectedReuseKeepsTheFirstOutcome(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker, supplier)
	reuse := []*wire.Operation{newAdd(formatKeyOnShard(w, 0, 0), 1), newPut(formatKeyOnShard(w, 1, 2), nil)}
	payment := newAdd(formatKeyOnShard(w, 1, 1), 1)
	w.commitBlock(w.all, w.all.newKeyedRequest("three blocks", payment))
	w.commitBlock(w.all, w.all.newKeyedRequest("three blocks", reuse...))
	w.requireApplied("the retry", w.executeBlock(w.all, w.all.newKeyedRequest("three blocks", payment))[0])
	crossPayment := []*wire.Operation{payment, newGet(0, formatKeyOnShard(w, 0, 3))}
	w.requireApplied("the retry in the same section", w.executeBlock(w.all, w.all.newKeyedRequest("one block", crossPayment...),
		w.all.newKeyedRequest("one block", reuse...), w.all.newKeyedRequest("one block", crossPayment...))[2])
	w.checkAgainstModel()
}

func TestCallHasOneFinalOutcomeAcrossUpgrades(t *testing.T) {
	const applied, upgraded, reused = 0, wire.Reason_REASON_CONTRACT_UPGRADED, wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED
	w := newWorld(t, getFixture(), 1, maker, supplier)
	installVersion := func(version int) {
		w.commitBlock(w.all, w.all.newApproval(maker, version), w.all.newApproval(supplier, version))
	}
	// It makes one call on each of two shards. Version 0 is the unbound call.
	requireOutcome := func(key string, version uint64, expectedReason wire.Reason, isFinal bool) {
		t.Helper()
		for shard := range 2 {
			operation := newSumCall(version, 0, formatKeyOnShard(w, shard, 0), formatKeyOnShard(w, shard, 1))
			if call := operation.GetCall(); version == 0 {
				call.Keys, call.Written = nil, nil
			}
			r := w.all.newKeyedRequest(fmt.Sprint("{tag}", key, shard), operation)
			if result := w.executeBlock(w.all, r)[0]; result.Reason != expectedReason || result.Provisional == isFinal {
				t.Fatalf("%s under version %d has %v, expected %v and isFinal=%t", key, version, result, expectedReason, isFinal)
			}
		}
	}
	installVersion(1)
	requireOutcome("paid", 1, applied, true)
	installVersion(2)
	requireOutcome("paid", 2, reused, false)
	requireOutcome("paid", 0, reused, false)
	requireOutcome("paid", 1, applied, true)
	requireOutcome("followed", 1, upgraded, false)
	requireOutcome("followed", 2, applied, true)
	requireOutcome("rejected", 0, upgraded, true)
	installVersion(3)
	requireOutcome("rejected", 3, upgraded, false)
	requireOutcome("rejected", 0, upgraded, true)
}

func TestReissuedProfileFindsOutcomeOfRevokedProfile(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	payment := w.all.newRequest(newAdd(formatKeyOnShard(w, 0, 0), 1))
	w.requireApplied("the payment", w.executeBlock(w.all, payment)[0])
	w.requireApplied("the revocation", w.executeBlock(w.all, w.all.newRevocation(maker, maker, w.clientKeys[maker]))[0])
	retry := w.executeBlock(w.all, w.all.sealDraft(payment.draft))[0]
	w.requireResult("the revoked profile", retry, wire.Verdict_VERDICT_NOT_EXECUTED, wire.Reason_REASON_UNAUTHORIZED)
	retry = w.executeBlock(w.all, w.all.sealDraftAs(w.issueIdentity(1, provision.ClientSpec{Name: "client"}), payment.draft))[0]
	if w.requireApplied("the reissued profile", retry); string(retry.Values[0].Data) != "1" {
		t.Errorf("the reissued profile got %v, expected the first outcome", retry)
	}
}

// Format 1 stored an outcome only on the home shard, which a reordered retry may only overwrite.
func TestFormat1OutcomeIsCheckedOnEveryWrittenShard(t *testing.T) {
	// The fixture has no format 1, so its block only supplies the opened transaction.
	w := newWorld(t, getFixture(), 1, maker)
	w.pauseStorage(w.all)
	w.commitBlock(w.all, w.all.newRequest(newAdd(formatKeyOnShard(w, 0, 0), 1), newPut(formatKeyOnShard(w, 1, 1), nil)))
	w.network.RunFor(time.Second)
	original := w.findPipeline(getExecutorID(0, 0), w.all).unstored[1].Block
	opened, scope := original.Cross.Transactions[0].Opened, original.Scope
	entry := plan.Submission{Source: opened.Submission}
	entry.SetOpened(opened)
	scope.HasFormat1Outcomes = true
	section := plan.NewBlock(scope, original.Header, nil, []plan.Submission{entry}, nil).Cross
	var shards plan.ShardSet
	for _, slot := range section.Transactions[0].Format1OutcomeSlots {
		shards |= 1 << section.Keys[slot].Shard
	}
	if !shards.HasShard(0) || !shards.HasShard(1) {
		t.Errorf("the transaction checks the shards %v, expected 0 and 1", shards.ListShards())
	}
}

package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

func newDeletion(key []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Delete{Delete: &wire.Delete{Key: key}}}
}

func newUnchangedCondition(collection ledger.CollectionID, key []byte, position uint64) *wire.Operation {
	condition := &wire.Require{Collection: uint64(collection), Key: key, Condition: wire.Condition_CONDITION_UNCHANGED_SINCE, Position: position}
	return &wire.Operation{Kind: &wire.Operation_Require{Require: condition}}
}

// A condition that held although the key was deleted after its position would lose that update.
func TestConditionSeesDeletionWhoseTombstoneIsGone(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(2, 0, 1, 0, "a", "a+b", "c+d"))
	private, shared, rebuilt := s.FindCollection("a"), s.FindCollection("a+b"), firstCluster.Executor(0)
	s.startNodes()
	s.retainVersions(4*time.Second, 1, 2)
	c := s.newRawClient(1, 0)
	deletedKey, otherKey := c.findKey(0), c.findKey(1)
	writePosition := c.applyOperations(shared, "write", newPayment(deletedKey))
	deletionPosition := c.applyOperations(shared, "delete", newDeletion(deletedKey))
	for count := 0; ; count++ {
		stored, err := records.NewStore(s.GetNode(rebuilt).Store.Clone()).GetRecord(uint64(shared.ID), records.NamespaceUser, deletedKey, kv.LatestVersion)
		if s.requireNoError(err); stored.Position == 0 {
			break
		}
		s.requireTrue(count < 100, "%s still has the tombstone", rebuilt)
		s.awaitReceipt(s.submitCopy(1, private, shared))
		s.passCheckpoints(private, 1)
		s.passCheckpoints(shared, 1)
		s.runFor(time.Second)
	}
	s.eraseDisksInTurn(rebuilt)
	checkConditions := func(target *ledger.Collection, source ledger.CollectionID) {
		send := func(name string, verdict wire.Verdict, reason wire.Reason, operations ...*wire.Operation) *wire.Result {
			draft := c.newDraft(fmt.Sprint(name, source), operations...)
			if source != 0 {
				draft.Minimums = []*wire.MinimumPosition{{Collection: uint64(source), Position: deletionPosition}}
			}
			return &c.awaitOutcome(c.sendDraft(target, draft), 0, verdict, reason).Result
		}
		send("stale", wire.Verdict_VERDICT_REFUSED, wire.Reason_REASON_CONDITION_FAILED, newUnchangedCondition(source, deletedKey, writePosition), newPayment(otherKey))
		value := send("read", wire.Verdict_VERDICT_APPLIED, 0, newRead(source, deletedKey)).Values[0]
		s.requireTrue(!value.Exists && value.Position >= deletionPosition, "the read returned %v, expected no record since position %d", value, deletionPosition)
		send("current", wire.Verdict_VERDICT_APPLIED, 0, newUnchangedCondition(source, deletedKey, value.Position), newPayment(otherKey))
	}
	checkConditions(shared, 0)
	checkConditions(private, shared.ID)
	// The simulator requires equal exports from all executors. The rebuilt one has fetched a base, which the others may not have installed.
	s.addMember(shared, 3)
	s.requireNoError(s.Finish())
}

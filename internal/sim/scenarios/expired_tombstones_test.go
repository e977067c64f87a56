package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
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
	t.Run("private dependent", func(t *testing.T) { checkExpiredDeletion(t, "a", "a+b") })
	t.Run("restored site", func(t *testing.T) { checkExpiredDeletion(t, "a+b", "a+b+e") })
}

// checkExpiredDeletion also restores the first company if its dependent is shared, since that restore needs no restart.
func checkExpiredDeletion(t *testing.T, dependentName, sharedName string) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(2, 0, 1, 0, dependentName, sharedName, "c+d"))
	dependent, shared, rebuilt := s.FindCollection(dependentName), s.FindCollection(sharedName), firstCluster.Executor(0)
	s.startNodes()
	s.retainVersions(4*time.Second, shared.ListMembers()...)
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
		s.awaitReceipt(s.submitCopy(1, dependent, shared))
		s.passCheckpoints(dependent, 1)
		s.passCheckpoints(shared, 1)
		s.runFor(time.Second)
	}
	s.eraseDisksInTurn(rebuilt)
	checkCount := 0
	checkConditions := func(target *ledger.Collection, source ledger.CollectionID) {
		checkCount++
		send := func(name string, verdict wire.Verdict, reason wire.Reason, operations ...*wire.Operation) *wire.Result {
			draft := c.newDraft(fmt.Sprint(name, checkCount), operations...)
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
	checkConditions(dependent, shared.ID)
	if len(dependent.ListMembers()) > 1 {
		s.requireNoError(s.restoreSite(1, s.backUpTiers(1, ledger.RoleExecutor, ledger.RoleOrderer)))
		s.awaitReadiness(1)
		checkConditions(shared, 0)
		checkConditions(dependent, shared.ID)
	}
	// The simulator requires equal exports from all executors. The rebuilt one has fetched a base, which the others may not have installed.
	added := s.FindCollection("c+d").ListMembers()[0]
	s.addMember(shared, added)
	// The added member has never had the tombstone, and must reach the same verdicts.
	probe := c.sendDraft(shared, c.newDraft("probe", newRead(0, deletedKey)))
	key := c.awaitOutcome(probe, 0, wire.Verdict_VERDICT_NOT_EXECUTED, wire.Reason_REASON_WRONG_KEY_EPOCH).Key
	for _, company := range []ledger.CompanyID{1, added} {
		c = s.newRawClientWithKey(company, 1, 0)
		c.sessions[shared.ID] = require.Value(submission.NewSessionWithKey(c.script.Env.Random(), s.GetDirectory(company), shared, key))
		checkConditions(shared, 0)
	}
	s.requireNoError(s.Finish())
}

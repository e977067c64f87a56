package executor

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func (f *fixture) issueRevocations(issuer ledger.CompanyID, publicKeys ...[]byte) []*wire.SignedRevocation {
	return submission.IssueRevocations(require.Value(f.suite.NewSigner(f.GetMember(issuer).AuthoritySeed)), issuer, publicKeys)
}

func (l *testLog) newRevocation(submitter, issuer ledger.CompanyID, publicKeys ...[]byte) *request {
	l.keyCount++
	body := &wire.Transaction{IdempotencyKey: fmt.Append(nil, l.keyCount), Revocation: l.issueRevocations(issuer, publicKeys...)[0]}
	return l.sealDraft(l.newDraft(submitter, require.Value(contract.Parse(wire.Encode(body)))))
}

func listUnusedKeys(count int) (publicKeys [][]byte) {
	for index := range uint64(count) {
		publicKeys = append(publicKeys, binary.BigEndian.AppendUint64(nil, index))
	}
	return publicKeys
}

// All blocks are delivered at once, so the later ones are prepared before the revocation executes.
func TestRevocationTakesEffectAtOnePositionOnEveryShard(t *testing.T) {
	require.SkipIfShort(t)
	for seed := range uint64(4) {
		w := newWorld(t, getFixture(), seed, maker, supplier)
		drawRequests := func() []*request { return w.all.drawRequests(40, w.network.GetRandom().IntN) }
		makerKey := w.clientKeys[maker]
		// The supplier can neither revoke the maker's key nor submit the maker's revocation.
		w.commitBlock(w.all, w.all.newRevocation(supplier, supplier, makerKey), w.all.newRevocation(supplier, maker, makerKey))
		w.commitBlock(w.all, drawRequests()...)
		w.commitBlock(w.all, slices.Concat(drawRequests(), []*request{w.all.newRevocation(maker, maker, makerKey)}, drawRequests())...)
		w.commitRandomBlocks(8)
		w.checkAgainstModel()
		if !w.all.isRevoked[maker] || w.all.isRevoked[supplier] {
			t.Errorf("the model has revoked %v", w.all.isRevoked)
		}

		// A replay finds the revocation in storage, and must not apply it early.
		for _, id := range w.executors {
			w.network.FindHost(id).Crash()
			if id.Cluster().Shard == 1 {
				w.stores[id].Crash(0)
			}
			w.network.FindHost(id).Restart()
		}
		w.commitRandomBlocks(8)
		w.checkAgainstModel()
	}
}

func TestRevocationsSurviveStateTransfer(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		w, target := newWorld(t, getCheckpointFixture(), 1, maker, supplier), getExecutorID(0, 2)
		w.commitBlock(w.all, w.all.newRevocation(supplier, supplier, listUnusedKeys(3)...))
		w.waitUntilIdle()
		w.network.FindHost(target).Crash()
		if isEmpty {
			w.stores[target] = memorykv.New()
		}
		w.commitBlock(w.all, w.all.newRevocation(maker, maker, w.clientKeys[maker]))
		w.commitBlock(w.all, w.all.newRevocation(supplier, supplier, listUnusedKeys(5)...))
		w.commitRandomBlocks(40)
		w.waitUntilIdle()
		w.network.FindHost(target).Restart()
		w.waitUntilIdle()
		w.network.FindHost(getExecutorID(0, 0)).Crash()
		w.commitRandomBlocks(20)
		w.checkAgainstModel()
	}
}

func TestRevokedClientUsesNoLoadBudget(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getLargeFixture(), 1, maker, supplier)
	w.commitBlock(w.all, w.all.newRevocation(maker, maker, w.clientKeys[maker]))
	var requests []*request
	indexes := w.findIndexes(0, apply.LoadBudgetBytes/ledger.MaxValueBytes+2)
	for _, index := range indexes[1:] {
		requests = append(requests, w.all.newRequest(newGet(0, formatDocumentKey(index))))
	}
	honest := w.all.sealDraft(w.all.newDraft(supplier, w.all.newTransaction(newGet(0, formatDocumentKey(indexes[0])))))
	w.commitBlock(w.all, append(requests, honest)...)
	w.checkAgainstModel()
}

package executor

import (
	"math/rand/v2"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// issueIdentity returns a client of the maker whose keys follow from seed.
func (f *fixture) issueIdentity(seed byte, spec provision.ClientSpec) *submission.Identity {
	env := provisiontest.NewEnvironment(f.suite)
	env.Random = rand.NewChaCha8([32]byte{9, seed})
	profile := require.Value(f.GetMember(maker).BuildClientProfile(env, spec, provisiontest.GetUnusedAddress))
	return require.Value(submission.NewIdentity(f.suite, profile.SigningSeed, profile.Credentials))
}

func TestIdempotencyKeyBelongsToTheClientsName(t *testing.T) {
	runWithSecondShard(t, func(t *testing.T, otherShard int) {
		w := newWorld(t, getFixture(), 1, maker, supplier)
		payment := w.all.newTransaction(newAdd(formatKeyOnShard(w, 0, 0), 1), newAdd(formatKeyOnShard(w, otherShard, 1), 1))
		draft := w.all.newDraft(maker, payment)
		for _, step := range []struct {
			name        string
			request     *request
			expectedSum string
		}{
			{"the first copy", w.all.sealDraft(draft), "1"},
			{"a reissued profile", w.all.sealDraftAs(w.issueIdentity(1, provision.ClientSpec{Name: "client"}), draft), "1"},
			{"another name", w.all.sealDraftAs(w.issueIdentity(2, provision.ClientSpec{Name: "other"}), draft), "2"},
			{"the same name in another company", w.all.sealDraft(w.all.newDraft(supplier, payment)), "3"},
		} {
			if sum := string(w.executeBlock(w.all, step.request)[0].Values[0].Data); sum != step.expectedSum {
				t.Errorf("%s got the sum %s, expected %s", step.name, sum, step.expectedSum)
			}
		}
	})
}

func TestStoredOutcomeRespectsTheNewScope(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	first := w.private.newRequest(newCopy(w.all.collection.ID, formatBalanceKey(0), formatBalanceKey(0)))
	w.requireApplied("the first copy", w.executeBlock(w.private, first)[0])
	lookup := w.private.newDraft(maker, require.Value(contract.Parse(wire.Encode(&wire.Transaction{
		IdempotencyKey: []byte("lookup"),
		Query: &wire.Query{Shard: uint32(first.Cluster.Shard), Kind: &wire.Query_Outcome{
			Outcome: &wire.OutcomeQuery{IdempotencyKey: first.draft.Transactions[0].IdempotencyKey},
		}},
	}))))
	executeWithScope := func(dependencies ...string) []*wire.Result {
		scopes := []provision.Scope{{Collection: "maker", ReadableDependencies: dependencies}}
		identity := w.issueIdentity(byte(len(dependencies)), provision.ClientSpec{Name: "client", Scopes: scopes})
		return w.executeBlock(w.private, w.private.sealDraftAs(identity, first.draft), w.private.sealDraftAs(identity, lookup))
	}
	results := executeWithScope()
	w.requireResult("a retry without the dependency", results[0], wire.Verdict_VERDICT_NOT_EXECUTED, wire.Reason_REASON_UNAUTHORIZED)
	w.requireResult("a lookup without the dependency", results[1], wire.Verdict_VERDICT_REFUSED, wire.Reason_REASON_UNAUTHORIZED)
	var page wire.QueryPage
	var outcome wire.Outcome
	require.NoError(t, page.UnmarshalVT(executeWithScope("all")[1].Values[0].Data))
	if require.NoError(t, outcome.UnmarshalVT(page.Outcome)); outcome.Position != 1 {
		t.Errorf("a profile with the dependency found the outcome %v, expected that of position 1", &outcome)
	}
}

func TestReplayedReadReturnsNoData(t *testing.T) {
	runWithSecondShard(t, func(t *testing.T, otherShard int) {
		w := newWorld(t, getFixture(), 1, maker)
		read := w.all.newRequest(newGet(0, formatKeyOnShard(w, 0, 0)), newGet(0, formatKeyOnShard(w, otherShard, 1)))
		for _, r := range []*request{read, w.all.newQueryRequest()} {
			w.requireApplied("the first copy", w.executeBlock(w.all, r)[0])
			w.requireResult(
				"a replay",
				w.executeBlock(w.all, r)[0],
				wire.Verdict_VERDICT_NOT_EXECUTED,
				wire.Reason_REASON_REPLAYED,
			)
			w.requireApplied("a new submission", w.executeBlock(w.all, w.all.sealDraft(r.draft))[0])
			r = w.all.sealDraft(r.draft)
			w.requireResult("a replay in the same block", w.executeBlock(w.all, r, r)[1],
				wire.Verdict_VERDICT_NOT_EXECUTED, wire.Reason_REASON_REPLAYED)
		}
	})
}

package submission_test

import (
	"bytes"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func TestAdmitFollowsTheHeadersDependencies(t *testing.T) {
	const added = 12345
	f := newFixture(t)
	private, minimums := uint64(f.private.ID), []*wire.MinimumPosition{{Collection: added}}
	for name, test := range map[string]struct {
		credential    *wire.Credential
		minimums      []*wire.MinimumPosition
		before, after wire.Reason
	}{
		"in scope":     {&wire.Credential{Collection: private, ReadableDependencies: []uint64{added}}, minimums, wire.Reason_REASON_DEPENDENCY_PENDING, admitted},
		"out of scope": {&wire.Credential{Collection: private}, nil, admitted, unauthorized},
	} {
		draft, opener, header := f.newDraft(buildRead(added)), f.Openers[f.private.ID], newHeader()
		draft.Minimums = test.minimums
		sealed := require.Value(f.newIdentity(maker, test.credential).Seal(f.session, draft))
		opened := opener.Open(require.Value(ledger.ParseSubmission(f.private, sealed.Encoded)))
		before := opened.Admit(0, header)
		header.Dependencies = []ledger.CollectionID{added}
		if after := opened.Admit(0, header); before != test.before || after != test.after {
			t.Errorf("%s: got %s before the change and %s after it, expected %s and %s", name, before, after, test.before, test.after)
		}
	}
}

func TestAdmitRefusesRemovedMember(t *testing.T) {
	f, header := newFixture(t), newHeader()
	opened := f.Openers[f.private.ID].Open(require.Value(ledger.ParseSubmission(f.private, f.sealTransactions(buildIncrement("k")).Encoded)))
	before := opened.Admit(0, header)
	header.Membership = &wire.Membership{RemovedMembers: []uint32{uint32(maker)}}
	if after := opened.Admit(0, header); before != admitted || after != unauthorized {
		t.Errorf("got %s before the removal and %s after it", before, after)
	}
}

func TestRetiredKeyOpensNothingNew(t *testing.T) {
	f := newFixture(t)
	retired, retiredSession := f.Openers[f.private.ID], f.session
	before := &f.executeAndVerify(f.sealTransactions(buildIncrement("k")))[0]
	f.RotateKey("maker", 3)
	notice := &f.executeAndVerify(f.sealTransactions(buildIncrement("other")))[0]
	if notice.Result.Reason != wire.Reason_REASON_WRONG_KEY_EPOCH || notice.Key.Epoch != 3 {
		t.Fatalf("got result %v and key epoch %d, expected a notice of epoch 3", &notice.Result, notice.Key.Epoch)
	}
	f.session = require.Value(submission.NewSessionWithKey(f.random, f.Directory, f.private, notice.Key))
	if retry := &f.executeAndVerify(f.sealTransactions(buildIncrement("k")))[0]; retry.Position != before.Position {
		t.Errorf("the retry has position %d, expected %d", retry.Position, before.Position)
	}
	// The same session, with the label that makes the retired key try it.
	f.session.Key.Epoch = 0
	if retired.Open(require.Value(ledger.ParseSubmission(f.private, f.sealTransactions(buildIncrement("k")).Encoded))) != nil {
		t.Error("the retired key decrypts a new submission")
	}
	f.session, retiredSession.Key.Epoch = retiredSession, 3
	if f.Openers[f.private.ID].Open(require.Value(ledger.ParseSubmission(f.private, f.sealTransactions(buildIncrement("k")).Encoded))) != nil {
		t.Error("a session of the retired key is accepted in the new epoch")
	}
}

func TestKeyNoticeIsForOneSubmission(t *testing.T) {
	f := newFixture(t)
	draft := f.newDraft()
	first := require.Value(submission.SealKeyProbe(f.random, f.Directory.Suite, f.private, draft.Cluster, draft.Expiry))
	second := require.Value(submission.SealKeyProbe(f.random, f.Directory.Suite, f.private, draft.Cluster, draft.Expiry))
	notice := f.executeSealed(first)
	if key := require.Value(first.VerifyReceipts(f.Directory, notice))[0].Key; key.Epoch != 0 || !bytes.Equal(key.Bytes, f.private.PublicKey) {
		t.Errorf("got key %v, expected the descriptor's", key)
	}
	if _, err := second.VerifyReceipts(f.Directory, notice); err == nil {
		t.Error("a probe accepts the notice for an earlier one")
	}
	if _, err := second.VerifyReceipts(f.Directory, f.executeSealed(f.sealTransactions(buildIncrement("k")))); err == nil {
		t.Error("a probe accepts an encrypted reply")
	}
}

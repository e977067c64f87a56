package submission_test

import (
	"reflect"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func TestBlockTrustsOnlyTheAuthorityKeysOfItsEpochs(t *testing.T) {
	f := newFixture(t)
	member := f.consortium.GetMember(maker)
	directory, keys := provisiontest.RotateAuthority(member)
	seed, publicKey, err := crypto.GenerateSigningKey(f.random)
	require.NoError(t, err)
	openIn := func(directory *ledger.Directory, header *ledger.Header, encoded []byte) *submission.Opened {
		opener := submission.NewOpener(directory, f.private, require.Value(seal.NewCollectionKey(member.GetAgreement(f.private.ID).Secret)), 0)
		opened := opener.Open(require.Value(ledger.ParseSubmission(f.private, encoded)))
		opened.ApplyAuthorities(header.AuthorityEpochs)
		return opened
	}
	sealWith := func(credentialEpoch int, transaction *contract.Transaction) []byte {
		signed := submission.IssueCredential(keys[credentialEpoch], &wire.Credential{Company: uint32(maker), PublicKey: publicKey, Collection: uint64(f.private.ID), NotAfter: 1 << 40})
		draft := f.newDraft(transaction)
		draft.Cluster.Shard, _ = transaction.Locate(f.Directory.ShardCount)
		draft.IsExpensive, draft.IsKeyClaimed = true, true
		return require.Value(require.Value(submission.NewIdentity(f.Directory.Suite, seed, []*wire.SignedCredential{signed})).Seal(f.session, draft)).Encoded
	}
	for _, entry := range []*wire.AuthorityEpoch{nil, {Company: 1, Epoch: 1}, {Company: 1, Epoch: 1, FirstTrustedEpoch: 1}} {
		header := newHeader()
		if entry != nil {
			header.AuthorityEpochs = []*wire.AuthorityEpoch{entry}
		}
		for epoch, key := range keys {
			isTrusted := entry.GetFirstTrustedEpoch() <= uint32(epoch) && uint32(epoch) <= entry.GetEpoch()
			if reason := openIn(directory, header, sealWith(epoch, buildIncrement("k"))).Admit(0, header); (reason != wire.Reason_REASON_UNAUTHORIZED) != isTrusted {
				t.Errorf("in %v, a credential of epoch %d gets %s", entry, epoch, reason)
			}
			body := &wire.Transaction{IdempotencyKey: []byte("k"), Revocation: submission.IssueRevocations(key, maker, [][]byte{nil})[0]}
			encoded := sealWith(int(entry.GetEpoch()), require.Value(contract.Parse(wire.Encode(body))))
			if reason := openIn(directory, header, encoded).Admit(0, header); (reason != wire.Reason_REASON_UNAUTHORIZED) != (uint32(epoch) == entry.GetEpoch()) {
				t.Errorf("in %v, a revocation of epoch %d gets %s", entry, epoch, reason)
			}
		}
	}

	// Before the adoption, only some executors know the later key.
	describeOpened := func(o *submission.Opened) []any {
		return []any{o.Transactions, o.ClientKey, o.ClientHash, o.IsExpensive, o.IsKeyClaimed, o.Admit(0, newHeader())}
	}
	encoded := sealWith(1, buildIncrement("k"))
	if updated, lagging := describeOpened(openIn(directory, newHeader(), encoded)), describeOpened(openIn(f.Directory, newHeader(), encoded)); !reflect.DeepEqual(updated, lagging) {
		t.Errorf("an updated executor opens %v, and another one %v", updated, lagging)
	}
}

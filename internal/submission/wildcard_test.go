package submission_test

import (
	"encoding/binary"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// v0.1.0 issued these credentials, before any collection of format 2 existed.
func TestWildcardCredentialCoversNoLaterCollection(t *testing.T) {
	f := newFormat1Fixture(t)
	sealRead := func(credential *wire.Credential, collection ledger.CollectionID) []byte {
		draft := f.newDraft(buildRead(collection))
		return require.Value(f.newIdentity(maker, credential).Seal(f.session, draft)).Encoded
	}
	for name, test := range map[string]struct {
		encoded []byte
		later   *ledger.Collection
	}{
		"all dependencies":            {sealRead(&wire.Credential{Collection: uint64(f.private.ID), ReadsAllDependencies: true}, f.pair.ID), f.pair},
		"all collections, dependency": {sealRead(&wire.Credential{}, f.pair.ID), f.pair},
		"all collections, own":        {sealRead(&wire.Credential{}, 0), f.private},
	} {
		test.later.Format = ledger.Format2
		inLater := f.admitFirst(f.private, test.encoded)
		test.later.Format = ledger.Format1
		if inEarlier := f.admitFirst(f.private, test.encoded); inLater != unauthorized || inEarlier != admitted {
			t.Errorf("%s: got %s for a later collection, and %s for an earlier one", name, inLater, inEarlier)
		}
	}
}

func TestWildcardCredentialCoversNoLaterCollectionOfFormat1(t *testing.T) {
	f := newFormat1Fixture(t)
	header := &ledger.Header{Dependencies: f.private.Supersets}
	f.private.Dependencies = []ledger.CollectionID{f.all.ID}
	seed, publicKey, err := crypto.GenerateSigningKey(f.random)
	require.NoError(t, err)
	authority := require.Value(f.Directory.Suite.NewSigner(f.consortium.GetMember(maker).AuthoritySeed))
	issueCredential := func(name string, collection *ledger.Collection) *wire.SignedCredential {
		return submission.IssueCredential(authority, &wire.Credential{
			Company: uint32(maker), ClientName: name, PublicKey: publicKey, NotAfter: 1 << 40,
			Collection: uint64(collection.ID), ReadsAllDependencies: true,
		})
	}
	for name, test := range map[string]struct {
		other      *wire.SignedCredential
		coversPair bool
	}{
		"issued before the dependency": {issueCredential("orders", f.all), false},
		"issued after it":              {issueCredential("orders", f.pair), true},
		"another client's signature":   {issueCredential("sales", f.pair), false},
	} {
		credentials := []*wire.SignedCredential{issueCredential("orders", f.private)}
		proof := append(binary.BigEndian.AppendUint64(nil, uint64(f.pair.ID)), test.other.Signature...)
		require.NoError(t, credentials[0].UnmarshalVT(wire.Encode(&wire.CredentialExtension{DependencyProofs: proof})))
		identity := require.Value(submission.NewIdentity(f.Directory.Suite, seed, credentials))
		for id, expected := range map[ledger.CollectionID]bool{f.all.ID: true, f.pair.ID: test.coversPair} {
			sealed := require.Value(identity.Seal(f.session, f.newDraft(buildRead(id))))
			opened := f.Openers[f.private.ID].Open(require.Value(ledger.ParseSubmission(f.private, sealed.Encoded)))
			if isInScope := opened.IsInScope(0, header); isInScope != expected {
				t.Errorf("%s: IsInScope is %t for dependency %d, expected %t", name, isInScope, id, expected)
			}
		}
	}
}

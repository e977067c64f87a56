package submission_test

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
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

package submission_test

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// v0.1.0 issued such credentials. The fixture's collections have format 1, whose descriptors have no creation time.
func TestKnownBugWildcardCredentialCoversLaterCollectionOfFormat1(t *testing.T) {
	f := newFormat1Fixture(t)
	earlierClient := f.newIdentity(maker, &wire.Credential{NotBefore: 1})
	sealed := require.Value(earlierClient.Seal(f.session, f.newDraft(buildRead(f.pair.ID))))
	var violation error
	if f.admitFirst(f.private, sealed.Encoded) == admitted {
		violation = errors.New("a credential from 1970 reads a collection that was created later")
	}
	require.ExpectFailure(t, violation)
}

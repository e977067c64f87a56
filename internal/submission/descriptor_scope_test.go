package submission_test

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestDescriptorScopeCoversNoAddedDependency(t *testing.T) {
	f := newFixture(t)
	identity := f.newIdentity(maker, &wire.Credential{Collection: uint64(f.private.ID), ReadsDescriptorDependencies: true})
	header := &ledger.Header{Dependencies: f.private.Supersets}
	f.private.Dependencies = []ledger.CollectionID{f.all.ID}
	for id, expected := range map[ledger.CollectionID]bool{f.all.ID: true, f.pair.ID: false} {
		sealed := require.Value(identity.Seal(f.session, f.newDraft(buildRead(id))))
		opened := f.Openers[f.private.ID].Open(require.Value(ledger.ParseSubmission(f.private, sealed.Encoded)))
		if isInScope, canRead := opened.IsInScope(0, header), opened.CanReadDependency(id); isInScope != expected || canRead != expected {
			t.Errorf("dependency %d: IsInScope is %v and CanReadDependency is %v, expected %v", id, isInScope, canRead, expected)
		}
	}
}

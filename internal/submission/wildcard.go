package submission

import (
	"encoding/binary"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// An unscoped profile of v0.1.0 has one credential for each collection that existed when it was issued, and they differ
// only in that collection. The signature of a dependency's credential therefore proves that the dependency is not a later one.
// Only clients of v0.2.0 send such proofs, and blocks of format 2 contain them.

const dependencyProofSize = 8 + crypto.SignatureSize

// buildDependencyChecks returns, for each dependency that c has a proof of, a function that verifies it on first use.
func (c *credential) buildDependencyChecks(directory *ledger.Directory) map[ledger.CollectionID]func() bool {
	var extension wire.CredentialExtension
	if !c.ReadsAllDependencies || extension.UnmarshalVTUnsafe(c.encoded) != nil || len(extension.DependencyProofs)%dependencyProofSize != 0 {
		return nil
	}
	checks := map[ledger.CollectionID]func() bool{}
	for proof := range slices.Chunk(extension.DependencyProofs, dependencyProofSize) {
		id, signature := binary.BigEndian.Uint64(proof), proof[8:]
		checks[ledger.CollectionID(id)] = sync.OnceValue(func() bool {
			other, company := proto.CloneOf(&c.Credential), directory.FindCompany(ledger.CompanyID(c.Company))
			other.Collection = id
			return company != nil && company.RevertToEpoch(0).Authority.Verify(frameCredential(wire.Encode(other)), signature)
		})
	}
	return checks
}

// isCoveredByWildcard is CanReadDependency for a credential with a wildcard.
func (o *Opened) isCoveredByWildcard(id ledger.CollectionID) bool {
	if dependency := o.opener.directory.FindCollection(id); dependency == nil || dependency.Format != ledger.Format1 {
		return false
	}
	if o.format1 != nil || o.credential.Collection == 0 || slices.Contains(o.getDescriptorScope(), id) {
		return true
	}
	isProved := o.credential.dependencyChecks[id]
	return isProved != nil && isProved()
}

package submission

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// MaxCredentialBytes bounds an encoded SignedCredential.
const MaxCredentialBytes = 8 << 10

// IssueCredential signs credential with its company's authority key.
func IssueCredential(authority crypto.Signer, credential *wire.Credential) *wire.SignedCredential {
	frame := frameCredential
	if len(credential.ProtoReflect().GetUnknown()) > 0 { // See SetPermissions.
		frame = framePermissions
	}
	return AttachSignature(credential, authority.Sign(frame(wire.Encode(credential))))
}

// AttachSignature returns the result of IssueCredential whose Signature starts with the crypto.SignatureSize bytes of signature.
func AttachSignature(credential *wire.Credential, signature []byte) *wire.SignedCredential {
	signed := &wire.SignedCredential{Credential: wire.Encode(credential), Signature: bytes.Clone(signature)}
	if len(credential.ProtoReflect().GetUnknown()) > 0 {
		signed.Signature = append(signed.Signature, permissionsMarker)
	}
	return signed
}

// VerifyCredential returns the content of signed, or nil unless the last authority key of its company has signed it.
func VerifyCredential(directory *ledger.Directory, signed *wire.SignedCredential) *wire.Credential {
	c, err := parseCredential(wire.Encode(signed))
	if err != nil || c.isUser {
		return nil
	}
	if verifier, epoch := c.buildVerifier(directory); verifier == nil || epoch != directory.FindCompany(ledger.CompanyID(c.Company)).GetAuthorityEpoch() {
		return nil
	}
	return &c.Credential
}

func frameCredential(encoded []byte) []byte { return ledger.FrameMessage("credential", encoded) }

func computeCredentialDigest(encoded []byte) ledger.Hash {
	return ledger.ComputeHash("signed-credential", encoded)
}

// credential is a well-formed SignedCredential whose signature may be invalid.
type credential struct {
	wire.Credential
	signed  wire.SignedCredential
	encoded []byte
	digest  ledger.Hash
	roles   []string
	// limits has the grants of the credential and those of its user, for each that is limited to prefixes.
	limits [][]*wire.Grant
	isUser bool
	// permissionsErr invalidates the signature, and leaves the credential well-formed, as it is in the earlier formats.
	permissionsErr error
	scopeHash      ledger.Hash
}

// parseCredential decodes a copy of an encoded SignedCredential.
func parseCredential(encoded []byte) (*credential, error) {
	if len(encoded) > MaxCredentialBytes {
		return nil, fmt.Errorf("credential of %d bytes exceeds %d", len(encoded), MaxCredentialBytes)
	}
	c := &credential{encoded: bytes.Clone(encoded), digest: computeCredentialDigest(encoded)}
	if c.signed.UnmarshalVTUnsafe(c.encoded) != nil || c.UnmarshalVTUnsafe(c.signed.Credential) != nil ||
		len(c.PublicKey) != crypto.PublicKeySize {
		return nil, errors.New("credential is malformed")
	}
	c.permissionsErr = c.parsePermissions()
	c.scopeHash = c.computeScopeHash()
	return c, nil
}

// buildVerifier returns the verifier of the client's key, or nil unless an authority key of the
// credential's company has signed it. It also returns the epoch of that key, which a block may not trust.
func (c *credential) buildVerifier(directory *ledger.Directory) (_ crypto.Verifier, authorityEpoch uint32) {
	company := directory.FindCompany(ledger.CompanyID(c.Company))
	if company == nil {
		return nil, 0
	}
	authorityEpoch, isSigned := company.FindSigningEpoch(0, c.isSignedBy)
	if !isSigned {
		return nil, 0
	}
	verifier, err := directory.Suite.NewVerifier(c.PublicKey)
	if err != nil {
		return nil, 0
	}
	return verifier, authorityEpoch
}

func (c *credential) isValidAt(unixSeconds int64) bool {
	return c.NotBefore <= unixSeconds && unixSeconds <= c.NotAfter
}

func (c *credential) coversCollection(collection *ledger.Collection) bool {
	return credentialScope(c.Collection).coversCollection(collection)
}

// credentialScope is the value of Credential.Collection.
type credentialScope ledger.CollectionID

func (s credentialScope) coversCollection(collection *ledger.Collection) bool {
	return s == 0 && collection.Format == ledger.Format1 || ledger.CollectionID(s) == collection.ID
}

// ComputeNameHash identifies a client across all of its profiles.
func ComputeNameHash(company uint32, clientName string) ledger.Hash {
	return ledger.ComputeHash("client-name", append(binary.BigEndian.AppendUint32(nil, company), clientName...))
}

func (c *credential) computeNameHash() ledger.Hash { return ComputeNameHash(c.Company, c.ClientName) }

// hasWildcard reports whether c does not list its dependencies. Only v0.1.0 issued such a credential, so it
// predates every collection that started in format 2.
func (c *credential) hasWildcard() bool { return c.Collection == 0 || c.ReadsAllDependencies }

// canReadDependency takes the ascending dependencies in the descriptor of c's collection as descriptorIDs.
func (c *credential) canReadDependency(id ledger.CollectionID, descriptorIDs []ledger.CollectionID) bool {
	if _, found := slices.BinarySearch(descriptorIDs, id); found && c.ReadsDescriptorDependencies {
		return true
	}
	return c.hasWildcard() || slices.Contains(c.ReadableDependencies, uint64(id))
}

// permitsTransaction reports whether the credential allows what transaction declares. A key
// of a collection outside dependencies is permitted: execution refuses it.
func (c *credential) permitsTransaction(dependencies, descriptorIDs []ledger.CollectionID, transaction *contract.Transaction) bool {
	if transaction.Approval != nil {
		return c.AdministersContracts && !c.ReadOnly
	}
	if transaction.FenceShard != nil || transaction.Claim != nil || transaction.StagedValues != nil {
		return !c.ReadOnly
	}
	if transaction.HasPurge && !c.canPurge() {
		return false
	}
	for _, key := range transaction.Keys {
		if key.IsWritten && c.ReadOnly {
			return false
		}
		if key.Collection == 0 || c.canReadDependency(key.Collection, descriptorIDs) {
			continue
		}
		if slices.Contains(dependencies, key.Collection) {
			return false
		}
	}
	return c.checkPrefixes(transaction) == nil
}

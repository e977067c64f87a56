package provision

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/supplement"
	"pinegate.example/cordon/internal/wire"
)

// ReissueClientProfile returns a current profile with the signing key, permissions and validity of original.
// With that key, the client keeps its own outcomes and any revocation. Of client it reads only Name, Follows and
// Format1Keys. If addsCollections is set, the result has all current collections, as that of a follower may.
func (m *Member) ReissueClientProfile(
	env Environment, original *wire.ClientProfile, client ClientSpec, addsCollections bool, getAddress AddressFunc,
) (*wire.ClientProfile, error) {
	credentials, err := m.VerifyCredentials(original)
	if err != nil {
		return nil, err
	}
	if template := credentials[0]; addsCollections {
		credentials = nil
		for _, scope := range m.ListUnscopedCredentials() {
			credentials = append(credentials, supplement.ApplyScope(template, scope))
		}
	}
	return m.buildProfile(env, client, original.SigningSeed, credentials, getAddress)
}

// VerifyCredentials returns the credentials of profile, of which there is at least one, if this company has issued
// them for the profile's key. It replaces the wildcards of v0.1.0 with the collections that they cover.
func (m *Member) VerifyCredentials(profile *wire.ClientProfile) (explicit []*wire.Credential, _ error) {
	publicKey, err := crypto.DerivePublicKey(profile.SigningSeed)
	if err != nil {
		return nil, err
	}
	var credentials []*wire.Credential
	isCovered := map[ledger.CollectionID]bool{}
	for _, signed := range profile.Credentials {
		credential := submission.VerifyCredential(m.Directory, signed)
		if credential.GetCompany() != uint32(m.GetID()) || !bytes.Equal(credential.PublicKey, publicKey) {
			return nil, errors.New("a credential lacks the company's signature for the profile's key")
		}
		credentials, isCovered[ledger.CollectionID(credential.Collection)] = append(credentials, credential), true
	}
	isCoveredByWildcard := func(id ledger.CollectionID) bool {
		return (isCovered[0] || isCovered[id]) && m.Directory.FindCollection(id).Format == ledger.Format1
	}
	for _, credential := range credentials {
		for _, collection := range m.Directory.Collections {
			if uint64(collection.ID) != credential.Collection && (credential.Collection != 0 || !isCoveredByWildcard(collection.ID)) {
				continue
			}
			copied := proto.CloneOf(credential)
			if copied.Collection == 0 || copied.ReadsAllDependencies {
				copied.ReadsAllDependencies, copied.ReadableDependencies = false, nil
				proto.Merge(copied, buildUnscopedCredential(collection, isCoveredByWildcard))
			}
			explicit = append(explicit, copied)
		}
	}
	if len(explicit) == 0 {
		return nil, errors.New("it has no credential for a collection of the company")
	}
	return explicit, nil
}

// ListScopes returns the scopes of the result of VerifyCredentials.
func (m *Member) ListScopes(credentials []*wire.Credential) (scopes []Scope) {
	for _, credential := range credentials {
		collection := m.Directory.FindCollection(ledger.CollectionID(credential.Collection))
		scope := Scope{Collection: collection.Name}
		for _, id := range collection.Supersets {
			_, isInDescriptor := collection.FindDependency(id)
			if isInDescriptor && credential.ReadsDescriptorDependencies || slices.Contains(credential.ReadableDependencies, uint64(id)) {
				scope.ReadableDependencies = append(scope.ReadableDependencies, m.Directory.FindCollection(id).Name)
			}
		}
		scopes = append(scopes, scope)
	}
	return scopes
}

package provision

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/supplement"
	"pinegate.example/cordon/internal/wire"
)

// ListAuthorityChanges returns, for each collection, the adoption of its remaining members' last authority keys, and the retirement
// of this company's keys before firstTrustedEpoch. It omits a collection without the company's approval of format 5.
func (m *Member) ListAuthorityChanges(firstTrustedEpoch uint32) (changes []*wire.Change) {
	for _, collection := range m.Directory.Collections {
		var manifests []*wire.Company
		for _, company := range m.ListRemainingMembers(collection) {
			manifests = append(manifests, m.manifests[company])
		}
		adoption := ledger.NewAdoption(collection.ID, manifests)
		if adoption == nil || !collection.GetApprovedFormat().GetRules().RotatesAuthorities {
			continue
		}
		if changes = append(changes, adoption); firstTrustedEpoch > 0 {
			changes = append(changes, ledger.NewRetirement(collection.ID, m.GetID(), firstTrustedEpoch))
		}
	}
	return changes
}

// ReissueEarlierProfile is ReissueClientProfile for an original that a replaced authority key has signed. That key may be stolen, so the
// permissions and the expiry come from client and notAfter. Only the collections of a client without Scopes come from original.
func (m *Member) ReissueEarlierProfile(
	env Environment, original *wire.ClientProfile, client ClientSpec, notAfter int64, addsCollections bool, getAddress AddressFunc,
) (*wire.ClientProfile, error) {
	earlier, directory := *m, *m.Directory
	earlier.Directory, directory.Companies = &directory, slices.Clone(directory.Companies)
	own := m.Directory.FindCompany(m.GetID())
	directory.Companies[slices.Index(directory.Companies, own)] = own.RevertToEpoch(ledger.GetAuthorityEpoch(ledger.FindEncodedCompany(original.Directory, m.GetID())))
	held, err := earlier.VerifyCredentials(original)
	if err != nil {
		return nil, err
	}
	credentials, err := m.resolveScopes(client.Scopes)
	if len(client.Scopes) == 0 && !addsCollections {
		credentials = nil
		for _, credential := range held {
			credentials = append(credentials, supplement.ApplyScope(nil, credential))
		}
	}
	if err == nil {
		credentials, err = m.grantPermissions(env, client, credentials, notAfter)
	}
	if err != nil {
		return nil, fmt.Errorf("scope of client %q: %w", client.Name, err)
	}
	return m.buildProfile(env, client, original.SigningSeed, credentials, getAddress)
}

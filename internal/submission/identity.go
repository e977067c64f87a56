package submission

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Identity is a client's signing key with its credentials. It is safe for concurrent use.
type Identity struct {
	suite       crypto.Suite
	seed        []byte
	signer      crypto.Signer
	credentials []*credential
	// scopes holds the collection of each credential, so that a search reads one array.
	scopes []credentialScope

	mutex       sync.Mutex
	signingKeys map[signingKeyID]*signingKey
}

// NewIdentity returns the identity of an Ed25519 seed. It does not verify credentials.
func NewIdentity(suite crypto.Suite, seed []byte, credentials []*wire.SignedCredential) (*Identity, error) {
	signer, err := suite.NewSigner(seed)
	if err != nil {
		return nil, fmt.Errorf("signing seed: %w", err)
	}
	if len(credentials) == 0 {
		return nil, errors.New("identity has no credential")
	}
	identity := &Identity{suite: suite, seed: slices.Clone(seed), signer: signer, signingKeys: map[signingKeyID]*signingKey{}}
	for index, signed := range credentials {
		parsed, err := parseCredential(wire.Encode(signed))
		if err != nil {
			return nil, fmt.Errorf("credential %d: %w", index, err)
		}
		identity.credentials = append(identity.credentials, parsed)
		identity.scopes = append(identity.scopes, credentialScope(parsed.Collection))
	}
	return identity, nil
}

// HasCredential reports whether Seal finds a credential for collection.
func (i *Identity) HasCredential(collection *ledger.Collection) bool {
	return slices.ContainsFunc(i.scopes, func(s credentialScope) bool { return s.coversCollection(collection) })
}

// FindCredential returns the index of the first credential that permits transaction in collection at now, or -1.
func (i *Identity) FindCredential(collection *ledger.Collection, transaction *contract.Transaction, now time.Time) int {
	for index, candidate := range i.credentials {
		if i.scopes[index].coversCollection(collection) && candidate.isValidAt(now.Unix()) &&
			candidate.permitsTransaction(collection.Supersets, collection.Dependencies, transaction) {
			return index
		}
	}
	return -1
}

// ListCredentials returns the indexes of the credentials for collection that are valid at now.
func (i *Identity) ListCredentials(collection *ledger.Collection, now time.Time) (indexes []int) {
	for index, candidate := range i.credentials {
		if i.scopes[index].coversCollection(collection) && candidate.isValidAt(now.Unix()) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// EncodeCredential returns the first of ListCredentials as a read-only wire.SignedCredential, or nil.
func (i *Identity) EncodeCredential(collection *ledger.Collection, now time.Time) []byte {
	if indexes := i.ListCredentials(collection, now); len(indexes) > 0 {
		return i.credentials[indexes[0]].encoded
	}
	return nil
}

// DescribeCaller returns the client name and the roles that a contract in collection sees, or none without a credential for it.
func (i *Identity) DescribeCaller(collection *ledger.Collection, now time.Time) (clientName string, roles []string) {
	if indexes := i.ListCredentials(collection, now); len(indexes) > 0 {
		return i.credentials[indexes[0]].ClientName, i.credentials[indexes[0]].roles
	}
	return "", nil
}

// selectCredential returns the first credential for collection that permits
// draft, or else any for collection, since only the executors' verdict counts. It
// never returns one for another collection, whose ID the members must not see.
func (i *Identity) selectCredential(collection *ledger.Collection, draft *Draft) *credential {
	var fallback *credential
	for index, candidate := range i.credentials {
		if index < draft.FirstCredentialIndex || !i.scopes[index].coversCollection(collection) {
			continue
		}
		isPermitted := candidate.isValidAt(draft.Now.Unix())
		for _, transaction := range draft.Transactions {
			isPermitted = isPermitted && candidate.permitsTransaction(collection.Supersets, collection.Dependencies, transaction)
		}
		if isPermitted {
			return candidate
		}
		fallback = candidate
	}
	return fallback
}

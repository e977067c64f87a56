package submission

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// anyCollection is the name in a grant for every collection.
const anyCollection = "*"

// ParseGrants decodes lists of COLLECTION:PREFIX. isKnown reports whether a grant may name a collection.
func ParseGrants(parameters ledger.Parameters, readable, writable []string, isKnown func(ledger.CollectionID) bool) (grants []*wire.Grant, _ error) {
	for index, text := range slices.Concat(readable, writable) {
		name, prefix, hasPrefix := strings.Cut(text, ":")
		grant := &wire.Grant{Prefix: []byte(prefix), AllowsWrites: index >= len(readable)}
		if name != anyCollection {
			grant.Collection = uint64(parameters.ComputeCollectionID(name))
		}
		switch {
		case !hasPrefix:
			return nil, fmt.Errorf("%.80q is not COLLECTION:PREFIX; %s stands for every collection, and an empty prefix for every key", text, anyCollection)
		case strings.HasSuffix(prefix, "*"):
			return nil, fmt.Errorf("%.80q ends with *, but a prefix is no pattern; leave the * out", text)
		case name != anyCollection && !isKnown(ledger.CollectionID(grant.Collection)):
			return nil, fmt.Errorf("%.80q names a collection that the profile may neither use nor read", text)
		}
		grants = append(grants, grant)
	}
	return grants, nil
}

// FormatGrant returns the COLLECTION:PREFIX of grant.
func FormatGrant(directory *ledger.Directory, grant *wire.Grant) string {
	if grant.Collection == 0 {
		return anyCollection + ":" + string(grant.Prefix)
	}
	return directory.FormatCollectionName(ledger.CollectionID(grant.Collection)) + ":" + string(grant.Prefix)
}

// SelectGrants returns those of grants that concern a credential for collection, whose members must not see the others.
// isUsable is false if none is for collection itself.
func SelectGrants(grants []*wire.Grant, collection *ledger.Collection) (selected []*wire.Grant, isUsable bool) {
	for _, grant := range grants {
		if id := ledger.CollectionID(grant.Collection); id == 0 || id == collection.ID {
			selected, isUsable = append(selected, grant), true
		} else if collection.HasSuperset(id) {
			selected = append(selected, &wire.Grant{Collection: grant.Collection, Prefix: grant.Prefix})
		}
	}
	return selected, isUsable
}

// DeriveUser returns the identity of user, which has i's key. It has no credential for a collection without a grant.
func (i *Identity) DeriveUser(directory *ledger.Directory, user *wire.User) (*Identity, error) {
	derived := &Identity{suite: i.suite, seed: i.seed, signer: i.signer, signingKeys: map[signingKeyID]*signingKey{}}
	for index, own := range i.credentials {
		collection := directory.FindCollection(ledger.CollectionID(own.Collection))
		if own.isUser || collection == nil || user.Name == "" {
			return nil, errors.New("only a profile's own client can act for a user, who needs a name")
		}
		grants, isUsable := SelectGrants(user.Grants, collection)
		signature := slices.Concat(own.signed.Signature[:min(len(own.signed.Signature), crypto.SignatureSize)], []byte{permissionsMarker},
			wire.Encode(&wire.User{Name: user.Name, Roles: user.Roles, Grants: grants}))
		parsed, err := parseCredential(wire.Encode(&wire.SignedCredential{Credential: own.signed.Credential, Signature: signature}))
		if err == nil {
			err = parsed.permissionsErr
		}
		if err != nil {
			return nil, err
		}
		if isUsable {
			derived.credentials, derived.scopes = append(derived.credentials, parsed), append(derived.scopes, i.scopes[index])
		}
	}
	return derived, nil
}

package provision

import (
	"slices"
	"strings"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// NamesCollection reports whether a scope or a prefix of the client is for one particular collection.
func (c ClientSpec) NamesCollection() bool {
	return len(c.Scopes) > 0 || slices.ContainsFunc(slices.Concat(c.Readable, c.Writable), func(grant string) bool { return !strings.HasPrefix(grant, "*:") })
}

// ListUnscopedCredentials returns a credential for each collection, in which only the scope of a client without Scopes is set.
func (m *Member) ListUnscopedCredentials() (scopes []*wire.Credential) {
	for _, collection := range m.Directory.Collections {
		scopes = append(scopes, buildUnscopedCredential(collection, func(ledger.CollectionID) bool { return true }))
	}
	return scopes
}

// BuildFollowedCollections returns what the profiles of all clients without Scopes have in common.
func (m *Member) BuildFollowedCollections(env Environment) *wire.FollowedCollections {
	return &wire.FollowedCollections{
		Directory: m.encodeClientDirectory(m.Directory.Collections), KeyRotations: listKeyRotations(m.Directory.Collections),
		IssuedAt: env.Now.Unix(), Scopes: m.ListUnscopedCredentials(),
	}
}

// listKeyRotations returns wire.ClientProfile.KeyRotations.
func listKeyRotations(collections []*ledger.Collection) (rotations []*wire.Change) {
	for _, collection := range collections {
		if rotation := findLastRotation(collection); rotation != nil {
			rotations = append(rotations, &wire.Change{Collection: rotation.Collection, KeyEpoch: rotation.KeyEpoch, PublicKey: rotation.PublicKey})
		}
	}
	return rotations
}

package provision

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

const (
	maxRoleBytes = 64
	// maxPermissionBytes keeps a credential with the most dependencies below submission.MaxCredentialBytes.
	maxPermissionBytes = 3 << 10
)

// applyPermissions gives credentials the roles and prefixes of client, and omits those that no prefix concerns.
func (m *Member) applyPermissions(client ClientSpec, credentials []*wire.Credential) (kept []*wire.Credential, _ error) {
	roles := slices.DeleteFunc(slices.Clone(client.Roles), func(role string) bool { return role == "" })
	if slices.ContainsFunc(roles, func(role string) bool {
		return len(role) > maxRoleBytes || !utf8.ValidString(role) || strings.ContainsFunc(role, unicode.IsControl)
	}) {
		return nil, fmt.Errorf("a role must be UTF-8 of at most %d bytes, without control characters", maxRoleBytes)
	}
	covered := m.listCoveredCollections(credentials)
	grants, err := submission.ParseGrants(m.Parameters, client.Readable, client.Writable, func(id ledger.CollectionID) bool { return slices.Contains(covered, id) })
	if err != nil {
		return nil, err
	}
	if client.AdministersContracts && (client.ServesUsers || len(grants) > 0) {
		return nil, errors.New("it cannot administer contracts if it serves users or is limited to prefixes")
	}
	for _, credential := range credentials {
		permissions := &wire.Permissions{HasPrefixLimit: len(grants) > 0, ServesUsers: client.ServesUsers}
		if len(roles) > 0 {
			credential.Role, permissions.FurtherRoles = roles[0], roles[1:]
		}
		var isUsable bool
		permissions.Grants, isUsable = submission.SelectGrants(grants, m.Directory.FindCollection(ledger.CollectionID(credential.Collection)))
		if size := permissions.SizeVT(); size > maxPermissionBytes {
			return nil, fmt.Errorf("the roles and prefixes of one collection take %d bytes, expected at most %d", size, maxPermissionBytes)
		}
		// A named scope may serve only to read its dependencies.
		isUsable = isUsable || len(client.Scopes) > 0 && slices.ContainsFunc(permissions.Grants, func(grant *wire.Grant) bool {
			return slices.Contains(credential.ReadableDependencies, grant.Collection)
		})
		if submission.SetPermissions(credential, permissions); isUsable || len(grants) == 0 {
			kept = append(kept, credential)
		}
	}
	if len(kept) == 0 && len(credentials) > 0 {
		return nil, errors.New("no prefix is in a collection that it may use")
	}
	return kept, nil
}

// checkScopesAreKept takes the result of applyPermissions.
func (m *Member) checkScopesAreKept(client ClientSpec, credentials []*wire.Credential) error {
	for _, scope := range client.Scopes {
		id := m.Parameters.ComputeCollectionID(scope.Collection)
		if !slices.ContainsFunc(credentials, func(credential *wire.Credential) bool { return credential.Collection == uint64(id) }) {
			return fmt.Errorf("no prefix is in %q or in a dependency that its scope lists; add --read or --write for one of those, or remove that --scope", scope.Collection)
		}
	}
	return nil
}

// DescribePermissions reverses applyPermissions for the result of VerifyCredentials. It sets only the fields that this reads.
func (m *Member) DescribePermissions(credentials []*wire.Credential) (client ClientSpec) {
	for _, credential := range credentials {
		var permissions wire.Permissions
		_ = permissions.UnmarshalVT(credential.ProtoReflect().GetUnknown()) // VerifyCredentials has decoded it.
		if client.ServesUsers = permissions.ServesUsers; credential.Role != "" {
			client.Roles = append([]string{credential.Role}, permissions.FurtherRoles...)
		}
		for _, grant := range permissions.Grants {
			if text := submission.FormatGrant(m.Directory, grant); grant.AllowsWrites {
				client.Writable = append(client.Writable, text)
			} else {
				client.Readable = append(client.Readable, text)
			}
		}
	}
	client.Writable = slices.Compact(slices.Sorted(slices.Values(client.Writable)))
	// A dependent's credential has a writable prefix as a readable one.
	client.Readable = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(client.Readable))), func(text string) bool { return slices.Contains(client.Writable, text) })
	return client
}

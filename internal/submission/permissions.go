package submission

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// journal/users-and-prefixes.md has the design and its safety argument.
const (
	// permissionsMarker follows the signature of a credential with wire.Permissions.
	permissionsMarker = 3
	// userSeparator is in no name of an issued client, so a user never has such a client's idempotency keys.
	userSeparator = ":"
	// MaxUserNameBytes is the limit of an OpenID Connect subject.
	MaxUserNameBytes = 255
	// purgerRole lets an issued client purge, but none of its users.
	purgerRole = "purger"
)

// Causes of a denial. None names a key, which can be confidential.
var (
	errReadDenied     = errors.New("a key or a prefix is outside the prefixes that it may read")
	errWriteDenied    = errors.New("a key is outside the prefixes that it may write")
	errMessagesDenied = errors.New("it is limited to prefixes, and so cannot read messages between collections")
)

// SetPermissions makes IssueCredential sign permissions with credential.
func SetPermissions(credential *wire.Credential, permissions *wire.Permissions) {
	credential.ProtoReflect().SetUnknown(wire.Encode(permissions))
}

// framePermissions differs from frameCredential, so that removing the marker invalidates a signature.
func framePermissions(encoded []byte) []byte {
	return ledger.FrameMessage("credential-with-permissions", encoded)
}

func (c *credential) hasPermissions() bool { return len(c.signed.Signature) > crypto.SignatureSize }

func (c *credential) canPurge() bool { return !c.isUser && slices.Contains(c.roles, purgerRole) }

// parsePermissions sets the fields of c that its Permissions and its User determine.
func (c *credential) parsePermissions() error {
	if c.Role != "" {
		c.roles = []string{c.Role}
	}
	if !c.hasPermissions() {
		return nil
	}
	var permissions wire.Permissions
	var user wire.User
	encodedUser, hasMarker := bytes.CutPrefix(c.signed.Signature[crypto.SignatureSize:], []byte{permissionsMarker})
	if !hasMarker || permissions.UnmarshalVTUnsafe(c.signed.Credential) != nil || user.UnmarshalVTUnsafe(encodedUser) != nil {
		return errors.New("its permissions are malformed")
	}
	if c.roles = append(c.roles, permissions.FurtherRoles...); permissions.HasPrefixLimit {
		c.limits = append(c.limits, permissions.Grants)
	}
	if len(encodedUser) == 0 {
		return nil
	}
	foreignIndex := slices.IndexFunc(user.Roles, func(role string) bool { return !slices.Contains(c.roles, role) })
	switch {
	case !permissions.ServesUsers:
		return errors.New(`the profile was issued without --serve-users`)
	case foreignIndex >= 0:
		return fmt.Errorf("the profile lacks the role %.80q", user.Roles[foreignIndex])
	case len(user.Roles) > len(c.roles):
		return errors.New("a role is repeated")
	case user.Name == "" || len(user.Name) > MaxUserNameBytes || !utf8.ValidString(user.Name) || strings.ContainsFunc(user.Name, unicode.IsControl):
		return fmt.Errorf("a user's name must be UTF-8 of 1 to %d bytes, without control characters", MaxUserNameBytes)
	}
	c.isUser, c.roles, c.limits = true, user.Roles, append(c.limits, user.Grants)
	c.ClientName, c.Role, c.AdministersContracts, c.Format1ClientIds = c.ClientName+userSeparator+user.Name, "", false, nil
	c.ReadOnly = c.ReadOnly || !slices.ContainsFunc(user.Grants, (*wire.Grant).GetAllowsWrites)
	if len(c.roles) > 0 {
		c.Role = c.roles[0]
	}
	return nil
}

// isSignedBy reports whether authority has signed c, and c stays within what it has signed.
func (c *credential) isSignedBy(authority crypto.Verifier) bool {
	if !c.hasPermissions() {
		return authority.Verify(frameCredential(c.signed.Credential), c.signed.Signature)
	}
	return c.permissionsErr == nil && authority.Verify(framePermissions(c.signed.Credential), c.signed.Signature[:crypto.SignatureSize])
}

// coversPrefix reports whether each limit of c has a grant for every key with prefix. collection is zero for c's own.
func (c *credential) coversPrefix(collection ledger.CollectionID, prefix []byte, isWrite bool) bool {
	return c.hasGrant(collection, func(grant *wire.Grant) bool {
		return bytes.HasPrefix(prefix, grant.Prefix) && (grant.AllowsWrites || !isWrite)
	})
}

func (c *credential) hasGrant(collection ledger.CollectionID, isSufficient func(*wire.Grant) bool) bool {
	if collection == 0 {
		collection = ledger.CollectionID(c.Collection)
	}
	for _, grants := range c.limits {
		if !slices.ContainsFunc(grants, func(g *wire.Grant) bool {
			return (g.Collection == 0 || g.Collection == uint64(collection)) && isSufficient(g)
		}) {
			return false
		}
	}
	return true
}

// checkPrefixes returns an error unless c covers all that transaction declares. A call can touch no other record.
func (c *credential) checkPrefixes(transaction *contract.Transaction) error {
	switch {
	case len(c.limits) == 0:
		return nil
	case transaction.Query != nil && transaction.UsesMessages && !c.coversPrefix(0, nil, false):
		return errMessagesDenied
	case transaction.QueriesContracts:
		// As for an inspection, any prefix of the collection gives access to its contracts.
		if !c.hasGrant(ledger.CollectionID(transaction.Query.Collection), func(*wire.Grant) bool { return true }) {
			return errReadDenied
		}
		return nil
	case transaction.Query != nil:
		return c.checkQuery(transaction.Query)
	}
	for index := range transaction.Keys {
		switch key := &transaction.Keys[index]; {
		case key.IsMessage && c.hasGrant(0, (*wire.Grant).GetAllowsWrites):
		case c.coversPrefix(key.Collection, key.Name, key.IsWritten):
		case key.IsWritten:
			return errWriteDenied
		default:
			return errReadDenied
		}
	}
	return nil
}

func (c *credential) checkQuery(query *wire.Query) error {
	prefixes := [][]byte{nil} // An unknown kind may read anything.
	switch kind := query.Kind.(type) {
	case *wire.Query_Get:
		prefixes = kind.Get.GetKeys()
	case *wire.Query_Scan:
		prefixes[0] = kind.Scan.GetPrefix()
	case *wire.Query_History:
		prefixes[0] = kind.History.GetKey()
	case *wire.Query_Feed:
		prefixes[0] = kind.Feed.GetPrefix()
	case *wire.Query_Outcome:
		return nil
	}
	if slices.ContainsFunc(prefixes, func(prefix []byte) bool { return !c.coversPrefix(ledger.CollectionID(query.Collection), prefix, false) }) {
		return errReadDenied
	}
	return nil
}

// CanReadAllKeys reports whether the credential of a submission that Admit accepts has no limit to prefixes in
// collection, which is zero for its own.
func (o *Opened) CanReadAllKeys(collection ledger.CollectionID) bool {
	return o.credential.coversPrefix(collection, nil, false)
}

// CanWriteKey reports whether i has a credential for collection whose prefixes permit writing key.
func (i *Identity) CanWriteKey(collection *ledger.Collection, key []byte) bool {
	return slices.ContainsFunc(i.credentials, func(c *credential) bool { return c.coversCollection(collection) && c.coversPrefix(0, key, true) })
}

// CanReadAllKeys reports whether i has a credential for collection without a limit to prefixes there.
func (i *Identity) CanReadAllKeys(collection *ledger.Collection) bool {
	return slices.ContainsFunc(i.credentials, func(c *credential) bool { return c.coversCollection(collection) && c.coversPrefix(0, nil, false) })
}

// IsLimitedToPrefixes reports whether a credential of i for collection has a limit to prefixes there, or in a dependency.
func (i *Identity) IsLimitedToPrefixes(collection *ledger.Collection) bool {
	return slices.ContainsFunc(i.credentials, func(c *credential) bool {
		isLimited := func(id ledger.CollectionID) bool { return !c.coversPrefix(id, nil, false) }
		return c.coversCollection(collection) && (isLimited(0) || slices.ContainsFunc(collection.Supersets, isLimited))
	})
}

// GetRoles returns the roles of a submission that Admit accepts. They are read-only.
func (o *Opened) GetRoles() []string { return o.credential.roles }

// GetAuthor returns what a history records of the client, in a block with rules.
func (o *Opened) GetAuthor(rules *ledger.Rules) string {
	if rules.HasPermissions {
		return o.credential.author
	}
	return o.credential.ClientName
}

// authorSeparator precedes each role in a recorded author.
const authorSeparator = "\x00"

func (c *credential) formatAuthor() string {
	return strings.Join(append([]string{c.ClientName}, c.roles...), authorSeparator)
}

// ParseAuthor is the inverse of GetAuthor. roles has them separated by commas.
func ParseAuthor(author string) (clientName, roles string) {
	clientName, roles, _ = strings.Cut(author, authorSeparator)
	return clientName, strings.ReplaceAll(roles, authorSeparator, ",")
}

// ExplainDenial returns why no credential of i permits transaction in collection at now, or "" if one does.
func (i *Identity) ExplainDenial(collection *ledger.Collection, format ledger.Format, transaction *contract.Transaction, now time.Time) string {
	c := i.selectCredential(collection, &Draft{Now: now, Transactions: []*contract.Transaction{transaction}})
	switch {
	case c == nil:
		return ""
	case !c.isValidAt(now.Unix()):
		return fmt.Sprintf("the profile is valid only from %s to %s", time.Unix(c.NotBefore, 0).UTC().Format(time.RFC3339), time.Unix(c.NotAfter, 0).UTC().Format(time.RFC3339))
	case c.hasPermissions() && !format.GetRules().HasPermissions:
		return "users, prefixes and several roles need a collection of format 3"
	case c.permitsTransaction(collection.Supersets, collection.Dependencies, transaction):
		return ""
	case transaction.Approval != nil:
		return fmt.Sprintf("client %q may not approve contracts", c.ClientName)
	case transaction.HasPurge && !c.canPurge():
		return fmt.Sprintf("client %q may not purge: that needs a profile with the role %s, and no user", c.ClientName, purgerRole)
	case c.ReadOnly && !transaction.IsReadOnly():
		return fmt.Sprintf("client %q is read-only", c.ClientName)
	case c.checkPrefixes(transaction) != nil:
		return fmt.Sprintf("client %q: %v", c.ClientName, c.checkPrefixes(transaction))
	default:
		return fmt.Sprintf("client %q may not read that dependency", c.ClientName)
	}
}

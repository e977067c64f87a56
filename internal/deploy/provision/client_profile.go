package provision

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// DefaultCredentialLifetime is how long a credential is valid unless ClientSpec says otherwise.
const DefaultCredentialLifetime = 10 * 365 * 24 * time.Hour

// credentialBackdating tolerates block times that are behind the issuer's clock.
const credentialBackdating = 24 * time.Hour

// maxFormat1ListedDependencies keeps the credentials of a client without scopes below submission.MaxCredentialBytes.
const maxFormat1ListedDependencies = 128

// ClientSpec describes what a client may do.
type ClientSpec struct {
	Name string
	// Scopes restricts the client. If it is empty, the client may use the company's current collections and read
	// their current dependencies. No credential covers a later collection, whose log would lack the client's revocation.
	Scopes []Scope
	// Follows lets the company's updates give the client credentials for later collections. It excludes NamesCollection.
	Follows  bool
	ReadOnly bool
	// Roles are labels that contracts see.
	Roles []string
	// Readable and Writable list COLLECTION:PREFIX. Unless both are empty, the client reaches no other key.
	Readable, Writable []string
	// ServesUsers lets the client act for users, each with some of its roles and keys.
	ServesUsers bool
	// AdministersContracts allows approving contracts on the company's behalf.
	AdministersContracts bool
	// Lifetime of zero means DefaultCredentialLifetime.
	Lifetime time.Duration
	// Format1Keys are the public keys of the profiles that Name had in format 1, oldest first.
	Format1Keys [][]byte
}

// Scope authorizes transactions in one collection, and reads of the named dependencies from it.
type Scope struct {
	Collection           string
	ReadableDependencies []string
}

// BuildClientProfile returns the profile of a new client, with its own keys. The
// directory of a scoped client holds only its collections and their dependencies.
func (m *Member) BuildClientProfile(env Environment, client ClientSpec, getAddress AddressFunc) (*wire.ClientProfile, error) {
	if client.ReadOnly && client.AdministersContracts {
		return nil, fmt.Errorf("client %q cannot both be read-only and administer contracts", client.Name)
	}
	if client.Follows && client.NamesCollection() {
		return nil, fmt.Errorf("client %q cannot follow later collections, because a scope or a prefix names one", client.Name)
	}
	seed, _, err := crypto.GenerateSigningKey(env.Random)
	if err != nil {
		return nil, fmt.Errorf("generate key of client %q: %w", client.Name, err)
	}
	credentials, err := m.resolveScopes(client.Scopes)
	if err == nil {
		credentials, err = m.grantPermissions(env, client, credentials, env.Now.Add(cmp.Or(client.Lifetime, DefaultCredentialLifetime)).Unix())
	}
	if err == nil {
		err = m.checkScopesAreKept(client, credentials)
	}
	if err != nil {
		return nil, fmt.Errorf("scope of client %q: %w", client.Name, err)
	}
	return m.buildProfile(env, client, seed, credentials, getAddress)
}

// grantPermissions gives credentials all permissions of client, from now until notAfter.
func (m *Member) grantPermissions(env Environment, client ClientSpec, credentials []*wire.Credential, notAfter int64) ([]*wire.Credential, error) {
	credentials, err := m.applyPermissions(client, credentials)
	for _, credential := range credentials {
		credential.ReadOnly, credential.AdministersContracts = client.ReadOnly, client.AdministersContracts
		credential.NotBefore, credential.NotAfter = env.Now.Add(-credentialBackdating).Unix(), notAfter
	}
	return credentials, err
}

// buildProfile adds the client's identity to credentials, which have its permissions, and signs them.
// Of client it reads only Name, Follows and Format1Keys.
func (m *Member) buildProfile(env Environment, client ClientSpec, seed []byte, credentials []*wire.Credential, getAddress AddressFunc) (*wire.ClientProfile, error) {
	name, scope := client.Name, transport.ClientScope{Collections: m.listCoveredCollections(credentials)}
	if client.Follows && len(credentials) > 0 {
		scope.FollowsUntil = time.Unix(credentials[0].NotAfter, 0)
	}
	publicKey, err := crypto.DerivePublicKey(seed)
	if err != nil {
		return nil, err
	}
	identity, err := m.TLSAuthority.IssueClient(env.Random, m.GetID(), name, publicKey, env.Now, scope)
	if err != nil {
		return nil, err
	}
	authority, err := env.Suite.NewSigner(m.AuthoritySeed)
	if err != nil {
		return nil, fmt.Errorf("authority key of %q: %w", m.Manifest.Name, err)
	}
	collections := m.listKnownCollections(credentials)
	profile := &wire.ClientProfile{
		FormatVersion: config.FormatVersion,
		Company:       uint32(m.GetID()),
		Directory:     m.encodeClientDirectory(collections),
		Tls:           identity,
		SigningSeed:   seed,
		IssuedAt:      env.Now.Unix(),
		KeyRotations:  listKeyRotations(collections),
		// No earlier profile lists this key, so it must store no outcome in format 1.
		NeedsUpgradedClient: slices.ContainsFunc(collections, func(c *ledger.Collection) bool { return c.Format == ledger.Format1 }),
	}
	for _, credential := range credentials {
		credential.Company, credential.ClientName, credential.PublicKey = profile.Company, name, publicKey
		credential.Format1ClientIds = submission.EncodeFormat1ClientIDs(client.Format1Keys)
		signed := submission.IssueCredential(authority, credential)
		if signed.SizeVT() > submission.MaxCredentialBytes {
			return nil, fmt.Errorf("credential of client %q for %s lists %d dependencies and exceeds %d bytes; give the client scopes with fewer",
				name, m.Directory.FormatCollectionName(ledger.CollectionID(credential.Collection)), len(credential.ReadableDependencies), submission.MaxCredentialBytes)
		}
		profile.Credentials = append(profile.Credentials, signed)
	}
	for _, node := range m.Parameters.ListCompanyNodes(m.GetID()) {
		if clientID := ledger.NewClientID(m.GetID(), 0); m.Parameters.IsPathAllowed(clientID, node) {
			profile.Orderers = append(profile.Orderers, &wire.Endpoint{Node: uint32(node), Address: getAddress(clientID, node)})
		}
	}
	return profile, nil
}

// encodeClientDirectory keeps only the certificate generations of orderers, since a client reaches no other node.
func (m *Member) encodeClientDirectory(collections []*ledger.Collection) *wire.Directory {
	directory := proto.CloneOf(m.encodeDirectory(collections, false))
	directory.LastRefusedKey, directory.LogRetentions = nil, nil
	// A client needs no join block, since the company's approval of its own addition names the same members.
	directory.Delegations, directory.Restarts, directory.JoinPoints = nil, nil, nil
	directory.Approvals = m.listMembershipApprovals(collections)
	for _, collection := range collections {
		for _, approval := range collection.Approvals {
			if addition := approval.GetAddition(); addition != nil && addition.GetCompany() == m.GetID() {
				directory.Approvals = append(directory.Approvals, approval.Encode())
			}
		}
	}
	for _, company := range directory.Companies {
		company.CertificateGenerations = slices.DeleteFunc(company.CertificateGenerations, func(entry *wire.CertificateGeneration) bool {
			return ledger.NodeID(entry.Node).Role() != ledger.RoleOrderer
		})
	}
	return directory
}

// listCoveredCollections returns the collections that one of credentials may use or read, ascending.
func (m *Member) listCoveredCollections(credentials []*wire.Credential) (covered []ledger.CollectionID) {
	for _, credential := range credentials {
		collection := m.Directory.FindCollection(ledger.CollectionID(credential.Collection))
		covered = append(covered, collection.ID)
		if credential.ReadsDescriptorDependencies {
			covered = append(covered, collection.Dependencies...)
		}
		for _, id := range credential.ReadableDependencies {
			covered = append(covered, ledger.CollectionID(id))
		}
	}
	slices.Sort(covered)
	return slices.Compact(covered)
}

// listKnownCollections returns the collections that the holder of credentials must know.
func (m *Member) listKnownCollections(credentials []*wire.Credential) []*ledger.Collection {
	isKnown := map[ledger.CollectionID]bool{}
	for _, credential := range credentials {
		collection := m.Directory.FindCollection(ledger.CollectionID(credential.Collection))
		isKnown[collection.ID] = true
		for _, id := range collection.Supersets {
			isKnown[id] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(m.Directory.Collections), func(c *ledger.Collection) bool { return !isKnown[c.ID] })
}

// buildUnscopedCredential returns the scope of collection with the dependencies in its descriptor, and the later ones that satisfy isReadable.
func buildUnscopedCredential(collection *ledger.Collection, isReadable func(ledger.CollectionID) bool) *wire.Credential {
	// Every submission has its credential, so that should be short. But format 1 ignores the flag.
	usesFlag := collection.Format != ledger.Format1 || len(collection.Supersets) > maxFormat1ListedDependencies
	usesFlag = usesFlag && !slices.ContainsFunc(collection.Dependencies, collection.IsForeignDependency)
	credential := &wire.Credential{Collection: uint64(collection.ID), ReadsDescriptorDependencies: usesFlag}
	for _, id := range collection.Supersets {
		if _, isInDescriptor := collection.FindDependency(id); isInDescriptor && !credential.ReadsDescriptorDependencies || !isInDescriptor && isReadable(id) {
			credential.ReadableDependencies = append(credential.ReadableDependencies, uint64(id))
		}
	}
	return credential
}

// resolveScopes returns credentials in which only the scope is set.
func (m *Member) resolveScopes(scopes []Scope) (credentials []*wire.Credential, _ error) {
	if len(scopes) == 0 {
		return m.ListUnscopedCredentials(), nil
	}
	for _, scope := range scopes {
		collection := m.Directory.FindCollection(m.Parameters.ComputeCollectionID(scope.Collection))
		if collection == nil {
			return nil, fmt.Errorf("company %q has no collection %q", m.Manifest.Name, scope.Collection)
		}
		credential := &wire.Credential{Collection: uint64(collection.ID)}
		for _, name := range scope.ReadableDependencies {
			id := m.Parameters.ComputeCollectionID(name)
			if !collection.HasSuperset(id) {
				return nil, fmt.Errorf("collection %q does not depend on %q", scope.Collection, name)
			}
			credential.ReadableDependencies = append(credential.ReadableDependencies, uint64(id))
		}
		slices.Sort(credential.ReadableDependencies)
		credentials = append(credentials, credential)
	}
	return credentials, nil
}

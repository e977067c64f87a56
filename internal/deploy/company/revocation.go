package company

import (
	"cmp"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// clientsDirectoryName has a file per client, so that issuing one takes constant time.
const clientsDirectoryName = "clients"

// IssuedClient is the directory's record of a client. It holds no secret.
type IssuedClient struct {
	FormatVersion int `json:"format_version"`
	// Key is the Ed25519 public key in hexadecimal. A client that was revoked without a record has only Key and RevokedAt.
	Key  string `json:"key"`
	Name string `json:"name"`
	// Scopes is in the syntax of ParseScope, and empty for all collections at IssuedAt.
	Scopes   []string `json:"scopes,omitempty"`
	ReadOnly bool     `json:"read_only,omitempty"`
	// Following is nil unless the client was issued with the right to later collections.
	Following *Following `json:"following,omitempty"`
	// Role has the roles, separated by commas. Roles has them too, if one contains a comma.
	Role                 string    `json:"role,omitempty"`
	Roles                []string  `json:"roles,omitempty"`
	Readable             []string  `json:"readable,omitempty"`
	Writable             []string  `json:"writable,omitempty"`
	ServesUsers          bool      `json:"serves_users,omitempty"`
	AdministersContracts bool      `json:"administers_contracts,omitempty"`
	IssuedAt             time.Time `json:"issued_at,omitzero"`
	ExpiresAt            time.Time `json:"expires_at,omitzero"`
	// HasNamedOutcomes is false for a profile that v0.1.0 issued.
	HasNamedOutcomes bool `json:"has_named_outcomes,omitempty"`
	// CertificateFingerprint identifies the TLS key of the first profile with Key. v0.1.0 recorded none.
	CertificateFingerprint []byte `json:"certificate_fingerprint,omitempty"`
	// IsCertificateRetired makes the orderers reject that first profile, but not a reissued one.
	IsCertificateRetired bool `json:"is_certificate_retired,omitempty"`
	// RevokedAt is when the first revocation was signed. The directory cannot know whether that was submitted.
	RevokedAt time.Time `json:"revoked_at,omitzero"`
}

func (d *Directory) recordClient(client provision.ClientSpec, profile *wire.ClientProfile) error {
	publicKey, err := crypto.DerivePublicKey(profile.SigningSeed)
	if err != nil {
		return err
	}
	certificate, err := x509.ParseCertificate(profile.Tls.GetCertificate())
	if err != nil {
		return err
	}
	fingerprint := transport.ComputeKeyFingerprint(certificate)
	record := IssuedClient{
		Key: hex.EncodeToString(publicKey), Name: client.Name, Scopes: formatScopes(client.Scopes), ReadOnly: client.ReadOnly,
		AdministersContracts: client.AdministersContracts, IssuedAt: d.env.Now.UTC(), ExpiresAt: d.env.Now.Add(client.Lifetime).UTC(),
		HasNamedOutcomes: true, CertificateFingerprint: fingerprint[:],
	}
	record.setPermissions(client)
	if client.Follows {
		if record.Following, err = d.saveFollowing(profile); err != nil {
			return err
		}
	}
	return d.saveClient(record)
}

func (c *IssuedClient) setPermissions(client provision.ClientSpec) {
	c.Role, c.Readable, c.Writable, c.ServesUsers = strings.Join(client.Roles, ","), client.Readable, client.Writable, client.ServesUsers
	if slices.ContainsFunc(client.Roles, func(role string) bool { return strings.Contains(role, ",") }) {
		c.Roles = client.Roles
	}
}

// formatScopes reverses ParseScope.
func formatScopes(scopes []provision.Scope) (texts []string) {
	for _, scope := range scopes {
		texts = append(texts, strings.TrimSuffix(scope.Collection+":"+strings.Join(scope.ReadableDependencies, ","), ":"))
	}
	return texts
}

func (d *Directory) saveClient(record IssuedClient) error {
	record.FormatVersion = formatVersion
	parent := filepath.Join(d.path, clientsDirectoryName)
	if err := errors.Join(os.MkdirAll(parent, 0o700), durable.SyncPath(d.path)); err != nil {
		return err
	}
	return writeJSON(filepath.Join(parent, record.Key+".json"), record, 0o600)
}

// ListClients returns the clients that the directory issued or revoked, by name and time of issue.
func (d *Directory) ListClients() (clients []IssuedClient, _ error) {
	parent := filepath.Join(d.path, clientsDirectoryName)
	entries, err := os.ReadDir(parent)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		var record IssuedClient
		if err := readJSON(filepath.Join(parent, entry.Name()), &record, &record.FormatVersion); err != nil {
			return nil, err
		}
		clients = append(clients, record)
	}
	slices.SortStableFunc(clients, func(a, b IssuedClient) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), a.IssuedAt.Compare(b.IssuedAt))
	})
	return clients, nil
}

// RevokeClients writes to outputPath, which must not exist, the signed revocations of every client
// with one of names or keys, and returns those clients. A key need not have a record.
func (d *Directory) RevokeClients(names, keys []string, outputPath string) ([]IssuedClient, error) {
	if err := durable.CheckAbsent(outputPath); err != nil {
		return nil, err
	}
	member, err := d.join()
	if err != nil {
		return nil, err
	}
	revoked, err := d.selectClients(names, keys)
	if err != nil {
		return nil, err
	}
	publicKeys := make([][]byte, len(revoked))
	for index, client := range revoked {
		if publicKeys[index], err = hex.DecodeString(client.Key); err != nil || len(publicKeys[index]) != crypto.PublicKeySize {
			return nil, fmt.Errorf("key %.80q is not %d hexadecimal digits; \"cordon client list\" prints the keys", client.Key, 2*crypto.PublicKeySize)
		}
	}
	authority, err := d.newAuthoritySigner()
	if err != nil {
		return nil, err
	}
	file := submission.BuildRevocationFile(submission.IssueRevocations(authority, member.GetID(), publicKeys), member.Directory.Collections)
	isOriginal, err := daemon.IsOriginalDirectory(d.path)
	if err != nil {
		return nil, err
	}
	// A copy may lack collections that a follower has learned, and the record of that follower.
	file.CoversLaterCollections = !isOriginal && member.GetApprovedFormat() >= ledger.Format5 &&
		slices.ContainsFunc(revoked, func(client IssuedClient) bool { return client.Following != nil || client.Name == "" })
	if file.CertificateRevocations, err = d.signCertificateRevocations(authority, revoked); err != nil {
		return nil, err
	}
	// The records follow the output's content, whose write can fail, and precede its name, which makes a repetition fail.
	hasStartedRecords := false
	err = config.SaveRevocationsAfter(outputPath, file, func() error {
		// Creating the parent directory of a path such as "out/" has created the path itself.
		if err := durable.CheckAbsent(outputPath); err != nil {
			return err
		}
		hasStartedRecords = true
		return errors.Join(d.recordRevocations(revoked), d.renewIdentity())
	})
	if err != nil && hasStartedRecords {
		return nil, fmt.Errorf("%w; the clients may be recorded as revoked, so repeat the command", err)
	} else if err != nil {
		return nil, err
	}
	return revoked, nil
}

func (d *Directory) recordRevocations(revoked []IssuedClient) (err error) {
	for _, client := range revoked {
		if client.RevokedAt.IsZero() {
			client.RevokedAt = d.env.Now.UTC()
			err = cmp.Or(err, d.saveClient(client))
		}
	}
	return err
}

func (d *Directory) selectClients(names, keys []string) ([]IssuedClient, error) {
	clients, err := d.ListClients()
	if err != nil {
		return nil, err
	}
	// The values become true for the names and keys that have a record.
	isNameFound, isKeyFound := map[string]bool{}, map[string]bool{}
	for _, name := range names {
		isNameFound[name] = false
	}
	for _, key := range keys {
		isKeyFound[strings.ToLower(key)] = false
	}
	var selected []IssuedClient
	for _, client := range clients {
		_, hasName := isNameFound[client.Name]
		if _, hasKey := isKeyFound[client.Key]; hasName || hasKey {
			selected, isKeyFound[client.Key] = append(selected, client), true
		}
		if hasName {
			isNameFound[client.Name] = true
		}
	}
	if index := slices.IndexFunc(names, func(name string) bool { return !isNameFound[name] }); index >= 0 {
		return nil, fmt.Errorf("no client is named %.80q; \"cordon client list\" prints the names", names[index])
	}
	for _, key := range keys {
		if key = strings.ToLower(key); !isKeyFound[key] {
			if index := slices.IndexFunc(clients, func(client IssuedClient) bool { return client.hasSimilarKey(key) }); index >= 0 {
				return nil, fmt.Errorf("no client has the key %.80q, which resembles the key %s of %q", key, clients[index].Key, clients[index].Name)
			}
			selected, isKeyFound[key] = append(selected, IssuedClient{Key: key}), true
		}
	}
	if len(selected) == 0 {
		return nil, errors.New("no name or key was given")
	}
	return selected, nil
}

// hasSimilarKey reports whether the directory issued c, and its key contains a quarter of key, as no independent key does.
func (c IssuedClient) hasSimilarKey(key string) bool {
	const digitCount = crypto.PublicKeySize / 2
	for ; c.Name != "" && len(key) >= digitCount; key = key[digitCount:] {
		if strings.Contains(c.Key, key[:digitCount]) {
			return true
		}
	}
	return false
}

// addRevokedCertificates adds the revoked and suspended clients to those in an orderer's configuration.
func (d *Directory) addRevokedCertificates(nodeConfig *wire.NodeConfig) error {
	if ledger.NodeID(nodeConfig.Node).Role() != ledger.RoleOrderer {
		return nil
	}
	clients, err := d.ListClients()
	if err != nil {
		return err
	}
	rejected, err := transport.ParseFingerprints(nodeConfig.RevokedCertificates)
	if err != nil {
		return err
	}
	maps.Copy(rejected, d.listRejectedCertificates(clients, slices.DeleteFunc(slices.Clone(clients), func(client IssuedClient) bool {
		return client.RevokedAt.IsZero()
	})))
	for _, client := range clients {
		if client.IsCertificateRetired && client.Name != "" {
			rejected[client.getFirstFingerprint()] = true
		}
	}
	nodeConfig.RevokedCertificates, nodeConfig.ClientSuspension = rejected.Encode(), cmp.Or(d.state.ClientSuspension, nodeConfig.ClientSuspension)
	return nil
}

func (d *Directory) signCertificateRevocations(authority crypto.Signer, revoked []IssuedClient) (signed []*wire.CertificateRevocation, _ error) {
	clients, err := d.ListClients()
	for chunk := range slices.Chunk(d.listRejectedCertificates(clients, revoked).Encode(), contract.MaxRevokedClients*len(transport.Fingerprint{})) {
		signed = append(signed, transport.SignCertificateRevocation(authority, chunk))
	}
	return signed, err
}

// listRejectedCertificates returns the certificates of revoked, which need not be among the recorded clients. One that
// is known only by its name and second of issue is omitted if another, valid client has the same.
func (d *Directory) listRejectedCertificates(clients, revoked []IssuedClient) transport.FingerprintSet {
	rejected, isRevoked := transport.FingerprintSet{}, map[string]bool{}
	for _, client := range revoked {
		if isRevoked[client.Key] = true; client.Name != "" {
			rejected[client.getFirstFingerprint()] = true
		}
		publicKey, _ := hex.DecodeString(client.Key) // RevokeClients has checked it.
		rejected[d.company.TLSAuthority.ComputeClientFingerprint(publicKey)] = true
	}
	for _, client := range clients {
		if client.RevokedAt.IsZero() && !isRevoked[client.Key] {
			delete(rejected, transport.ComputeNameFingerprint(client.Name, client.IssuedAt))
		}
	}
	return rejected
}

// getFirstFingerprint identifies the certificate of the first profile with c.Key.
func (c IssuedClient) getFirstFingerprint() transport.Fingerprint {
	if len(c.CertificateFingerprint) == len(transport.Fingerprint{}) {
		return transport.Fingerprint(c.CertificateFingerprint)
	}
	return transport.ComputeNameFingerprint(c.Name, c.IssuedAt)
}

package company

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/vault"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

const (
	stateName     = "company.json"
	formatVersion = 1
	maxFileBytes  = 64 << 20
)

// Directory is a company's directory, locked until Close. A method that fails
// leaves the directory unchanged, and the Directory fit only for Close.
type Directory struct {
	path     string
	lockFile *os.File
	env      provision.Environment
	company  *provision.Company
	state    state
	// vaultKey is nil unless the state is stored encrypted.
	vaultKey *vault.Key
	// recoveredOutput is the absolute path of the output that Open completed, if any.
	recoveredOutput string
	warnings        []string
	// withheldNodes and unencryptedNodes are those without an envelope key in the current call of commitUpdates.
	withheldNodes, unencryptedNodes []ledger.NodeID
}

// state is the content of company.json.
type state struct {
	FormatVersion int `json:"format_version"`
	// Spec has only the company's own collections.
	Spec          provision.Spec             `json:"spec"`
	Manifest      Manifest                   `json:"manifest"`
	Peers         map[string]Manifest        `json:"peers"`
	TLSAuthority  *wire.TlsIdentity          `json:"tls_authority"`
	AuthoritySeed []byte                     `json:"authority_seed"`
	Clusters      []provision.ClusterSecrets `json:"clusters"`
	// AuthorityPin is wire.NodeConfig.AuthorityPin. PinRevision is that of the first update with it, or zero if the bundles have it.
	AuthorityPin []byte            `json:"authority_pin,omitempty"`
	PinRevision  uint64            `json:"pin_revision,omitempty"`
	Rotation     authorityRotation `json:"authority_rotation,omitzero"`
	// RecoveryPublicKey is that of the recovery key that opens the directory, if any.
	RecoveryPublicKey []byte `json:"recovery_public_key,omitempty"`
	// ExposedRecipient is that of the directory's identity when Protect replaced the recovery key, whose file may have a copy of that identity.
	ExposedRecipient string `json:"exposed_recipient,omitempty"`
	// Accept replaces MessageSecret, after which nobody can decrypt the earlier messages to this company.
	MessageSecret []byte `json:"message_secret"`
	// BackupMessageSecret is the MessageSecret that RecoverState replaced, unless it could decrypt an issued key.
	// It decrypts an agreement that partners may have accepted, and is erased with MessageSecret.
	BackupMessageSecret []byte `json:"backup_message_secret,omitempty"`
	// PreviousOrderers has, by peer, the addresses from before the manifests that BuildPlan has not yet found usable.
	PreviousOrderers map[string][]*wire.Endpoint `json:"previous_orderers,omitempty"`
	// RecoveredOrderers has, by peer, the addresses that RecoverState found in use instead of those in Peers.
	// They take precedence until the peer's next manifest, or an update with an exchange directory.
	RecoveredOrderers map[string][]*wire.Endpoint `json:"recovered_orderers,omitempty"`
	// OrdererMoves has the last change of each of the company's own orderers' addresses.
	OrdererMoves []*wire.OrdererMove `json:"orderer_moves,omitempty"`
	// Collections has the proposed and the accepted collections.
	Collections map[string]*collectionState `json:"collections"`
	// Revision is the number of the last update.
	Revision uint64 `json:"revision"`
	// RevisionTags lacks the revisions of version 0.3.0 and of FinishReshare, and those before the last RecoverState.
	RevisionTags map[uint64][]byte `json:"revision_tags,omitempty"`
	// RevisionGap is the number of revisions that the next update skips.
	RevisionGap uint64 `json:"revision_gap,omitempty"`
	// ReshareRequest is the encoded wire.ReshareRequest of the resharing in progress, if any.
	ReshareRequest []byte `json:"reshare_request,omitempty"`
	// ReshareSecret is the secret of that request's recovery key.
	ReshareSecret []byte `json:"reshare_secret,omitempty"`
	// ShareSwitch is set from FinishReshare until the next update.
	ShareSwitch *shareSwitch `json:"share_switch,omitempty"`
	// UpdateDirectory is the absolute path of the last updates.
	UpdateDirectory string `json:"update_directory,omitempty"`
	// IssuedDigest is the result of computeIssuedDigest at the last update or the first bundle. See inferIssuedDigest.
	IssuedDigest []byte `json:"issued_digest,omitempty"`
	// ReleaseKeys certifies the current key of each cluster that has replaced its first.
	ReleaseKeys []*wire.ReleaseKeyCertificate `json:"release_keys,omitempty"`
	// ExecutorKeys is by node ID. It lacks the executors of v0.1.0 until their states are confirmed.
	ExecutorKeys map[uint32]executorKeys `json:"executor_keys,omitempty"`
	// EnvelopeKeys is by node ID. It lacks a machine that this copy of the directory has not bundled, until its state is confirmed.
	EnvelopeKeys map[uint32][]envelopeKey `json:"envelope_keys,omitempty"`
	// NodeStates is by node ID.
	NodeStates map[uint32]confirmedState `json:"node_states,omitempty"`
	// LaterRevisions has, by node ID, the signed revisions that this directory has not issued, until RecoverState or the node's state from a later update.
	LaterRevisions map[uint32]uint64 `json:"later_revisions,omitempty"`
	// ClientSuspension is that of the last restore that needed one.
	ClientSuspension *wire.ClientSuspension `json:"client_suspension,omitempty"`
	// RefusedKeyCount is provision.Company.RefusedKeyCount.
	RefusedKeyCount uint32 `json:"refused_key_count,omitempty"`
	// ReshareSerial is that of the last request, and the certificate generation of that request's replacements.
	ReshareSerial uint32 `json:"reshare_serial,omitempty"`
	// Inventory is the last one that nodes were configured from, and ReshareInventory that of ReshareRequest. Either may be nil.
	Inventory        *savedInventory `json:"inventory,omitempty"`
	ReshareInventory *savedInventory `json:"reshare_inventory,omitempty"`
	// CertificateLifetime is the last one that an update was given, or zero.
	CertificateLifetime time.Duration `json:"certificate_lifetime_ns,omitempty"`
	// RecoveryTimeNs is that of the last RecoverState. A later one lets an update omit key epochs that an executor has.
	RecoveryTimeNs int64 `json:"recovery_time_ns,omitempty"`
	// ExchangeDirectory is the absolute path from which the peers' manifests were last read.
	ExchangeDirectory string `json:"exchange_directory,omitempty"`
	// UnwrittenMessages has, by file name, the messages of a rotation from its approval until all of them are written.
	UnwrittenMessages map[string]message `json:"unwritten_messages,omitempty"`
	// AcceptedKeySignatures has, by sender, the signature of the last message whose keys were approved.
	AcceptedKeySignatures map[string][]byte `json:"accepted_key_signatures,omitempty"`
	// JoinKeys has, by collection, the keys that its members have sent for adding this company, until JoinCollection completes.
	JoinKeys map[string][]*wire.CollectionSecret `json:"join_keys,omitempty"`
	// OutputCount is the number of calls of commitOutput that have saved the state.
	OutputCount uint64 `json:"output_count,omitempty"`
}

// collectionState is the progress of the agreement on one collection.
type collectionState struct {
	Offer offer `json:"offer"`
	// Sign sets Agreement without the other members' signatures, and Accept completes it.
	// Its secret is erased once every executor has been given it.
	Agreement  provision.Agreement `json:"agreement"`
	IsAccepted bool                `json:"is_accepted"`
	// WithheldKeys is by key epoch.
	WithheldKeys map[uint32]withheldKey `json:"withheld_keys,omitempty"`
	// DelegationSeed is the secret of Offer.Seat.DelegationKey, until the first update with the collection.
	DelegationSeed []byte `json:"delegation_seed,omitempty"`
	// UnstartedGeneration is the company's key generation at the update that introduced the collection, until a state shows its start.
	UnstartedGeneration *uint32 `json:"unstarted_generation,omitempty"`
	// IssuedRetention is the log retention of the last update, or nil.
	IssuedRetention *issuedRetention `json:"issued_retention,omitempty"`
	// ReservedKeyEpoch is the highest key epoch in which executors may have a key that RecoverState has abandoned.
	ReservedKeyEpoch uint32 `json:"reserved_key_epoch,omitempty"`
}

func newEnvironment() provision.Environment {
	return provision.Environment{Random: rand.Reader, Now: time.Now(), Suite: crypto.NewSuite()}
}

// ComputeConsortiumID returns the ID of the consortium whose founders agreed on consortiumName.
func ComputeConsortiumID(consortiumName string) []byte {
	digest := sha256.Sum256([]byte(consortiumName))
	return digest[:provision.ConsortiumIDBytes]
}

// ReadConsortiumID returns the ID of the consortium of the manifest at path. AddPeer verifies it later.
func ReadConsortiumID(path string) ([]byte, error) {
	var manifest Manifest
	err := readJSON(path, &manifest, &manifest.FormatVersion)
	return manifest.Parameters.GetConsortiumId(), err
}

// Initialize generates the keys of the named company of spec in the directory
// path. All companies pass the same consortiumID, parameters and company list.
// It describes what opens the directory. If protection is nil, that is not encrypted.
func Initialize(path string, spec provision.Spec, consortiumID []byte, name string, protection *Protection) (description string, _ error) {
	id := spec.GetCompanyID(name)
	if id == 0 {
		return "", fmt.Errorf("unknown company %q; the companies are %s", name, strings.Join(spec.Companies, ", "))
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	d, err := lockDirectory(path)
	if err != nil {
		return "", err
	}
	defer d.Close()
	if entries, err := os.ReadDir(path); err != nil || len(entries) > 0 {
		return "", errors.Join(fmt.Errorf("%s is not empty; a company needs a new directory", path), err)
	}
	company, err := provision.GenerateCompany(d.env, spec.GetParameters(consortiumID), id, name)
	if err != nil {
		return "", err
	}
	if err := d.setCompany(company, spec); err != nil {
		return "", err
	}
	if protection != nil {
		if err := d.setProtection(*protection); err != nil {
			return "", err
		}
		description = d.vaultKey.Describe()
	}
	return description, errors.Join(d.saveState(), daemon.WriteIdentityFile(path), durable.SyncTree(path))
}

// setCompany makes the state that of a company without peers or agreements.
func (d *Directory) setCompany(company *provision.Company, spec provision.Spec) (err error) {
	spec.Collections = spec.ListCollections(company.Manifest.Name)
	d.company, d.state = company, state{
		FormatVersion: formatVersion, Spec: spec, Peers: map[string]Manifest{}, Collections: map[string]*collectionState{},
		AuthoritySeed: company.AuthoritySeed, Clusters: company.Clusters,
		Manifest: Manifest{FormatVersion: formatVersion, Parameters: provision.EncodeParameters(company.Parameters), Company: company.Manifest},
	}
	if d.state.TLSAuthority, err = company.TLSAuthority.Export(); err != nil {
		return err
	}
	return d.generateMessageKey()
}

func (d *Directory) generateMessageKey() (err error) {
	d.state.BackupMessageSecret = nil
	if d.state.MessageSecret, err = seal.GenerateCollectionSecret(d.env.Random); err != nil {
		return err
	}
	key, err := seal.NewCollectionKey(d.state.MessageSecret)
	if err == nil {
		d.state.Manifest.MessageEncryptionKey = key.GetPublicKey()
	}
	return err
}

// signAsAuthority returns the company's signature on message, which must be framed.
func (d *Directory) signAsAuthority(message []byte) ([]byte, error) {
	signer, err := d.newAuthoritySigner()
	if err != nil {
		return nil, err
	}
	return signer.Sign(message), nil
}

// isSignedBy reports whether the authority of company signed message.
func (d *Directory) isSignedBy(company *wire.Company, message, signature []byte) bool {
	verifier, err := d.env.Suite.NewVerifier(ledger.GetAuthorityKey(company))
	return err == nil && verifier.Verify(message, signature)
}

func lockDirectory(path string) (*Directory, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another command is using %s: %w", path, err), file.Close())
	}
	return &Directory{path: path, lockFile: file, env: newEnvironment()}, nil
}

// Open is OpenWith for a directory that is not encrypted, or whose identity is where it was.
func Open(path string) (*Directory, error) { return OpenWith(path, vault.Secrets{}) }

// OpenWith locks and reads the directory that Initialize created.
func OpenWith(path string, secrets vault.Secrets) (*Directory, error) {
	d, err := lockDirectory(path)
	if err == nil {
		if err = d.loadState(secrets); err == nil {
			err = d.recoverOutput()
		}
		if err == nil {
			d.inferIssuedDigest()
		}
		if err != nil {
			d.Close()
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a company directory; create one with \"cordon company init\"", path)
	} else if err != nil {
		return nil, err
	}
	return d, nil
}

// Close releases the lock.
func (d *Directory) Close() {
	// Closing alone leaves the lock to a child process that has inherited the descriptor and not yet called exec.
	_ = syscall.Flock(int(d.lockFile.Fd()), syscall.LOCK_UN)
	_ = d.lockFile.Close()
}

func (d *Directory) loadState(secrets vault.Secrets) error {
	if err := d.readState(secrets); err != nil {
		return err
	}
	return d.loadCompany()
}

// loadCompany sets d.company from d.state.
func (d *Directory) loadCompany() error {
	s, path := &d.state, filepath.Join(d.path, stateName)
	parameters := s.Spec.GetParameters(s.Manifest.Parameters.GetConsortiumId())
	tlsAuthority, err := transport.ImportAuthority(s.TLSAuthority)
	if err = errors.Join(err, s.Spec.Validate()); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	if s.Manifest.Company == nil || len(s.Clusters) != parameters.ShardCount || slices.ContainsFunc(s.Clusters, func(cluster provision.ClusterSecrets) bool {
		return len(cluster.OrdererSeeds) != parameters.OrdererCount() || len(cluster.ReleaseShares) != parameters.ExecutorCount()
	}) {
		return fmt.Errorf("%s is damaged: its keys do not match its parameters", path)
	}
	tlsAuthority.Lifetime, tlsAuthority.Revision, tlsAuthority.RevisionTag = s.CertificateLifetime, s.Revision, s.RevisionTags[s.Revision]
	d.company = &provision.Company{
		Parameters: parameters, Manifest: s.Manifest.Company, TLSAuthority: tlsAuthority, AuthoritySeed: s.AuthoritySeed, Clusters: s.Clusters,
		RefusedKeyCount: s.RefusedKeyCount, ReleaseKeys: s.ReleaseKeys, AuthorityPin: s.AuthorityPin,
	}
	return nil
}

func (d *Directory) getName() string { return d.state.Manifest.Company.Name }

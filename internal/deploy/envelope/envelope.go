package envelope

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

const (
	// FileName is the file of an update's directory that holds its Envelope.
	FileName = "update.json"
	// ReplacedSuffix follows a node's name in the name of an empty file in the directory of each update that retires its old machine.
	ReplacedSuffix = ".replaced"
	// MaxFileBytes bounds that file.
	MaxFileBytes = 96 << 20

	// unsignedVersion is the format_version of the plaintext updates of v0.4.0 and earlier.
	unsignedVersion, formatVersion = 1, 2
	encryptionContext              = "node-update"
)

// ErrOtherKey is the error of Open for an authentic update that the node cannot decrypt.
var ErrOtherKey = errors.New("it is encrypted to another machine's key")

// Content is what only the node reads.
type Content struct {
	Update *wire.NodeUpdate `json:"-"`
	// RetentionRevisions has, by collection name, the revision of the first update with the present log retention.
	RetentionRevisions map[string]uint64 `json:"retention_revisions,omitempty"`
	// RevisionTags has a random transport.Authority.RevisionTag for each of the last revisions that the company directory
	// has issued. An old copy of the directory issues the same revisions again, with other tags.
	RevisionTags map[uint64][]byte `json:"revision_tags,omitempty"`
	// IsFromKeyBackup is set in the update of a restore, if the node's configuration comes from a key backup.
	IsFromKeyBackup bool `json:"is_from_key_backup,omitempty"`
	// IsAfterTheft makes the first update of an authority epoch replace whatever updates the node has. Open clears it in any other.
	IsAfterTheft bool `json:"is_after_theft,omitempty"`
	// RecordsKey is the age identity that decrypts the imported records. AddRecords sets it.
	RecordsKey string `json:"records_key,omitempty"`
	// RecordsBytes is the total size of the encrypted files of AddRecords.
	RecordsBytes int64 `json:"records_bytes,omitempty"`
}

// encodedContent is the plaintext of Envelope.Payload.
type encodedContent struct {
	Content
	Update json.RawMessage `json:"update"`
}

// Envelope is the file FileName. None of its fields is authentic before Open has succeeded.
type Envelope struct {
	FormatVersion int           `json:"format_version"`
	Node          ledger.NodeID `json:"node"`
	Revision      uint64        `json:"revision"`
	// NotBefore and NotAfter are those of the node's new certificate, in Unix seconds, or zero without one.
	NotBefore int64 `json:"not_before,omitempty"`
	NotAfter  int64 `json:"not_after,omitempty"`
	// IsEncrypted is false only during an upgrade from v0.1.0, whose nodes cannot report their envelope keys.
	IsEncrypted bool   `json:"is_encrypted"`
	Payload     []byte `json:"payload"`
	// Authorities are the company's later authority keys, of which the last has made Signature.
	Authorities []*wire.Authority `json:"authorities,omitempty"`
	Signature   []byte            `json:"signature"`
	// TrustedFingerprint is empty, or the company's fingerprint as the node's operator has confirmed it. It stands in for the pinned key.
	TrustedFingerprint string `json:"-"`
}

func (e Envelope) frameFields() []byte {
	e.Signature = nil
	encoded, _ := json.Marshal(e) // Every field is encodable.
	return ledger.FrameMessage("node-update", encoded)
}

// ComputeID returns a hash that differs between any two updates.
func (e *Envelope) ComputeID() ledger.Hash { return ledger.ComputeHash("update ID", e.frameFields()) }

// Save writes the file FileName to directory, which it creates. If publicKey is empty, content is signed but not encrypted.
func Save(directory string, content *Content, authority crypto.Signer, publicKey []byte) error {
	encodedUpdate, err := config.EncodeNodeUpdate(content.Update)
	if err != nil {
		return err
	}
	e := Envelope{
		FormatVersion: formatVersion, Node: ledger.NodeID(content.Update.Config.Node), Revision: content.Update.Config.Revision,
		IsEncrypted: len(publicKey) > 0,
	}
	if certificate, err := x509.ParseCertificate(content.Update.Config.Tls.GetCertificate()); err == nil {
		e.NotBefore, e.NotAfter = certificate.NotBefore.Unix(), certificate.NotAfter.Unix()
	}
	e.Authorities = ledger.FindEncodedCompany(content.Update.Config.Directory, e.Node.Cluster().Company).GetLaterAuthorities()
	if e.Payload, err = json.Marshal(encodedContent{*content, encodedUpdate}); err == nil && e.IsEncrypted {
		e.Payload, err = seal.EncryptMessage(rand.Reader, publicKey, []byte(encryptionContext), e.Payload)
	}
	if err != nil {
		return err
	}
	e.Sign(authority)
	return e.WriteFile(directory)
}

// Sign sets e.Signature.
func (e *Envelope) Sign(authority crypto.Signer) { e.Signature = authority.Sign(e.frameFields()) }

// WriteFile writes the file FileName to directory, which it creates.
func (e *Envelope) WriteFile(directory string) error {
	encoded, err := json.MarshalIndent(e, "", "  ")
	if err := errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	if len(encoded) >= MaxFileBytes {
		return fmt.Errorf("the update in %s would have %d bytes, and cannot be read above %d", directory, len(encoded), MaxFileBytes)
	}
	return durable.ReplaceFile(filepath.Join(directory, FileName), append(encoded, '\n'), 0o600)
}

// Load reads the file FileName in directory.
func Load(directory string) (e *Envelope, _ error) {
	encoded, err := boundedfile.Read(filepath.Join(directory, FileName), MaxFileBytes)
	if err == nil {
		e, err = Decode(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("load update %s: %w", directory, err)
	}
	return e, nil
}

// Decode parses the content of a file FileName. Its errors quote nothing, since an unsigned update has secrets.
func Decode(encoded []byte) (*Envelope, error) {
	e := &Envelope{}
	err := json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\uFEFF")), e)
	switch {
	case e.FormatVersion == unsignedVersion:
		return nil, errors.New("it is unsigned; install this program on the company directory's machine, and write another update")
	case e.FormatVersion > formatVersion:
		return nil, fmt.Errorf("format_version is %d, but this program reads version %d", e.FormatVersion, formatVersion)
	case err != nil || e.FormatVersion != formatVersion:
		return nil, errors.New("it is truncated, or is not an update from \"cordon company update\"")
	}
	return e, nil
}

// Open verifies that the company of the node with nodeConfig has signed e for that node, and decrypts it.
// The caller must still check the revision.
func (e *Envelope) Open(nodeConfig *wire.NodeConfig) (*Content, error) {
	node := ledger.NodeID(nodeConfig.Node)
	company := ledger.FindEncodedCompany(nodeConfig.Directory, node.Cluster().Company)
	if e.Node.Cluster().Company != node.Cluster().Company {
		return nil, fmt.Errorf("it is for a node of another company, but this node is %s", node.FormatName(company.GetName()))
	}
	signer := &wire.Company{AuthorityKey: company.GetAuthorityKey(), LaterAuthorities: e.Authorities}
	if err := e.checkAuthorities(signer, company, nodeConfig.AuthorityPin); err != nil {
		return nil, err
	}
	verifier, err := crypto.NewSuite().NewVerifier(ledger.GetAuthorityKey(signer))
	if err != nil || !verifier.Verify(e.frameFields(), e.Signature) {
		return nil, errors.New("it lacks the signature of this node's company, so it is altered or from another company directory")
	}
	if e.Node != node {
		return nil, fmt.Errorf("it is for %s, but this node is %s", e.Node.FormatName(company.Name), node.FormatName(company.Name))
	}
	plaintext := e.Payload
	if e.IsEncrypted {
		if plaintext, err = seal.DecryptMessage(deriveSecret(nodeConfig), []byte(encryptionContext), e.Payload); err != nil {
			return nil, ErrOtherKey
		}
	}
	var encoded encodedContent
	decoder := json.NewDecoder(bytes.NewReader(plaintext))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&encoded) != nil {
		return nil, errors.New("it is from a later program; install that on this machine")
	}
	content := &encoded.Content
	if content.Update, err = config.DecodeNodeUpdate(encoded.Update); err != nil {
		return nil, err
	}
	if manifest := ledger.FindEncodedCompany(content.Update.Config.GetDirectory(), node.Cluster().Company); manifest != nil &&
		ledger.ComputeAuthorityFingerprint(manifest) != ledger.ComputeAuthorityFingerprint(signer) {
		return nil, errors.New("it installs other authority keys than those that have signed it")
	}
	content.IsAfterTheft = content.IsAfterTheft && ledger.GetAuthorityEpoch(signer) > ledger.GetAuthorityEpoch(company)
	return content, nil
}

// checkAuthorities requires that signer has the keys of held, the node's own manifest, and only further ones that the node may accept.
func (e *Envelope) checkAuthorities(signer, held *wire.Company, firstPin []byte) error {
	switch {
	case !ledger.ExtendsAuthorities(signer, held):
		return errors.New("it is not signed with the company's current authority key, so it is forged or from an old copy of the company directory")
	case e.TrustedFingerprint != "":
		if !strings.EqualFold(strings.TrimSpace(e.TrustedFingerprint), ledger.ComputeAuthorityFingerprint(signer)) {
			return fmt.Errorf("its authority key does not have the fingerprint %.80q", e.TrustedFingerprint)
		}
	case ledger.VerifyAuthorityChain(crypto.NewSuite(), signer, held, firstPin) != nil:
		return fmt.Errorf(`%w; if your company has replaced that key, pass its new fingerprint to "cordon node apply --fingerprint"`, ledger.ErrNotPinned)
	}
	return nil
}

// Remove deletes the update in directory, but no other file there. FileName goes last, since a repetition needs it.
func Remove(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), RecordsPrefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return errors.Join(err, os.Remove(filepath.Join(directory, FileName)), durable.SyncPath(directory))
}

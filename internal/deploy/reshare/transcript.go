package reshare

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The domains of the signed messages. None is that of a release.
const (
	requestDomain       = "reshare-request"
	encryptionKeyDomain = "reshare-encryption-key"
	dealingDomain       = "reshare-dealing"
	confirmationDomain  = "reshare-confirmation"
	payloadDomain       = "reshare-payload"
	saltDomain          = "reshare-recovery-salt"
	updateSecretDomain  = "reshare-update-secret"
)

// Start returns a transcript that replaces the executors of the configurations in replacements, which
// must be at most g of one cluster. It removes their secrets, and gives each revision and its replacement key.
// serial must exceed that of the company's earlier requests. DecryptRecoverySalt needs the secret of recoveryKey.
func Start(
	random io.Reader, directory *ledger.Directory, authority crypto.Signer, revision uint64, serial uint32,
	recoveryKey []byte, replacesReleaseKey bool, replacements []*wire.NodeConfig,
) (*wire.ReshareTranscript, error) {
	if len(replacements) < 1 || len(replacements) > directory.ExecutorFaults {
		return nil, fmt.Errorf("%d executors to replace, but a resharing needs %d survivors of %d", len(replacements), directory.ExecutorFaults+1, directory.ExecutorCount())
	}
	first := replacements[0]
	cluster := ledger.NodeID(first.Node).Cluster()
	request := &wire.ReshareRequest{
		Company: uint32(cluster.Company), Shard: uint32(cluster.Shard), Revision: revision, Serial: serial, RecoveryKey: recoveryKey,
		Keys: ledger.FindEncodedClusterKeys(first.Directory, cluster), ReplacementKeys: make([][]byte, directory.ExecutorCount()),
		ReplacesReleaseKey: replacesReleaseKey,
	}
	for _, replacement := range replacements {
		node := ledger.NodeID(replacement.Node)
		if node.Role() != ledger.RoleExecutor || node.Cluster() != cluster {
			return nil, fmt.Errorf("%s is not an executor of shard %d", directory.FormatNodeName(node), cluster.Shard)
		}
		seed, publicKey, err := crypto.GenerateSigningKey(random)
		if err != nil {
			return nil, err
		}
		request.ReplacementKeys[node.Index()], replacement.Revision = publicKey, revision
		replacement.ReleaseShare, replacement.CollectionSecrets, replacement.Reshare = nil, nil, &wire.ReshareState{ReplacementSeed: seed}
	}
	encoded := &wire.ReshareTranscript{Request: wire.Encode(request)}
	encoded.Signature = authority.Sign(ledger.FrameMessage(requestDomain, encoded.Request))
	for range directory.ExecutorCount() {
		encoded.Entries = append(encoded.Entries, &wire.ReshareEntry{})
	}
	return encoded, nil
}

// Transcript is a wire.ReshareTranscript whose request, encryption keys and commitments are verified.
type Transcript struct {
	Encoded *wire.ReshareTranscript
	Request wire.ReshareRequest
	Cluster ledger.ClusterID
	// NextKeys is nil until g+1 survivors have dealt.
	NextKeys *wire.ClusterKeys

	directory     *ledger.Directory
	entries       []*wire.ReshareEntry
	requestDigest ledger.Hash
	oldKey        crypto.ThresholdVerifier
	// dealings and encodedDealings are aligned, and in the order of their dealers.
	dealings        []crypto.Dealing
	encodedDealings []*wire.ReshareDealing
}

// Verify checks all that is public in encoded, which company must have started. The result aliases encoded.
func Verify(directory *ledger.Directory, company ledger.CompanyID, encoded *wire.ReshareTranscript) (*Transcript, error) {
	return verifyTranscript(directory, company, encoded, false)
}

// VerifyFinished is Verify for a transcript that the company directory has stored, perhaps before it replaced its authority key.
func VerifyFinished(directory *ledger.Directory, company ledger.CompanyID, encoded *wire.ReshareTranscript) (*Transcript, error) {
	return verifyTranscript(directory, company, encoded, true)
}

func verifyTranscript(directory *ledger.Directory, company ledger.CompanyID, encoded *wire.ReshareTranscript, allowsEarlierKey bool) (t *Transcript, err error) {
	t = &Transcript{Encoded: encoded, directory: directory, entries: encoded.Entries, requestDigest: ledger.ComputeHash(requestDomain, encoded.Request)}
	issuer := directory.FindCompany(company)
	var firstEpoch uint32
	if issuer != nil && !allowsEarlierKey {
		firstEpoch = issuer.GetAuthorityEpoch()
	}
	if issuer == nil || !issuer.VerifyFromEpoch(firstEpoch, ledger.FrameMessage(requestDomain, encoded.Request), encoded.Signature) {
		return nil, errors.New("the request was altered, or is from another company directory")
	}
	request, count := &t.Request, directory.ExecutorCount()
	if request.UnmarshalVT(encoded.Request) != nil || len(request.Keys.GetShareKeys()) != count || len(request.ReplacementKeys) != count || len(t.entries) != count {
		return nil, fmt.Errorf("the transcript does not have the entries of %d executors", count)
	}
	t.Cluster = ledger.ClusterID{Company: company, Shard: int(request.Shard)}
	if t.oldKey, err = directory.Suite.NewThresholdVerifier(request.Keys.ReleaseKey, request.Keys.ShareKeys); err != nil {
		return nil, err
	}
	for index, entry := range t.entries {
		if len(entry.EncryptionKey) > 0 && !t.isSignedBy(index, t.frameKeys(index), entry.EncryptionKeySignature) {
			return nil, fmt.Errorf("the encryption key of %s has an invalid signature", t.formatName(index))
		}
	}
	return t, t.verifyDealings()
}

func (t *Transcript) getThreshold() int { return t.directory.ExecutorFaults + 1 }

func (t *Transcript) isReplaced(index int) bool { return len(t.Request.ReplacementKeys[index]) > 0 }

func (t *Transcript) formatName(index int) string {
	return t.directory.FormatNodeName(t.Cluster.Executor(index))
}

// frameMessage binds content to this request and to one executor.
func (t *Transcript) frameMessage(domain string, index int, content []byte) []byte {
	return ledger.FrameMessage(domain, slices.Concat(t.requestDigest[:], binary.BigEndian.AppendUint32(nil, uint32(index)), content))
}

// frameKeys returns the message of an entry's EncryptionKeySignature. A request of v0.1.0 has no recovery key.
func (t *Transcript) frameKeys(index int) []byte {
	entry := t.entries[index]
	if len(t.Request.RecoveryKey) == 0 {
		return t.frameMessage(encryptionKeyDomain, index, entry.EncryptionKey)
	}
	keys := &wire.ReshareEntry{EncryptionKey: entry.EncryptionKey, UpdateKey: entry.UpdateKey, EncryptedSalt: entry.EncryptedSalt}
	return t.frameMessage(encryptionKeyDomain, index, wire.Encode(keys))
}

// DecryptRecoverySalt returns the salt that RecoverShare needs for the executor with index, or nil for a replacement.
func (t *Transcript) DecryptRecoverySalt(recoverySecret []byte, index int) ([]byte, error) {
	if t.isReplaced(index) {
		return nil, nil
	}
	salt, err := seal.DecryptMessage(recoverySecret, t.frameMessage(saltDomain, index, nil), t.entries[index].EncryptedSalt)
	if err != nil {
		return nil, fmt.Errorf("decrypt the recovery salt of %s: %w", t.formatName(index), err)
	}
	return salt, nil
}

// isSignedBy never accepts the old share of an executor that is replaced.
func (t *Transcript) isSignedBy(index int, message, signature []byte) bool {
	if t.isReplaced(index) {
		verifier, err := t.directory.Suite.NewVerifier(t.Request.ReplacementKeys[index])
		return err == nil && verifier.Verify(message, signature)
	}
	return t.oldKey.VerifyShare(message, crypto.Share{Index: index, Signature: signature})
}

// verifyDealings sets the dealings and NextKeys.
func (t *Transcript) verifyDealings() error {
	t.dealings, t.encodedDealings = nil, nil
	for index, entry := range t.entries {
		if len(entry.Dealing) == 0 {
			continue
		}
		if t.isReplaced(index) || !t.isSignedBy(index, t.frameMessage(dealingDomain, index, entry.Dealing), entry.DealingSignature) {
			return fmt.Errorf("the dealing of %s was altered after it was signed", t.formatName(index))
		}
		encoded := &wire.ReshareDealing{}
		if encoded.UnmarshalVT(entry.Dealing) != nil || len(encoded.Encapsulations) != len(t.entries) || len(encoded.Ciphertexts) != len(t.entries) {
			return t.blameDealer(index, errors.New("it is malformed"))
		}
		dealing := crypto.Dealing{DealerIndex: index, Commitments: encoded.Commitments}
		dealtKey := t.Request.Keys.ShareKeys[index]
		if t.Request.ReplacesReleaseKey {
			dealtKey = nil
		}
		if err := dealing.CheckCommitments(dealtKey, t.getThreshold()); err != nil {
			return t.blameDealer(index, err)
		}
		t.dealings, t.encodedDealings = append(t.dealings, dealing), append(t.encodedDealings, encoded)
	}
	if len(t.dealings) < t.getThreshold() {
		return nil
	}
	groupKey, shareKeys, err := crypto.CombineDealings(t.dealings, len(t.entries))
	if err != nil {
		return err
	}
	if !t.Request.ReplacesReleaseKey && !bytes.Equal(groupKey, t.Request.Keys.ReleaseKey) {
		return errors.New("the share keys of the request do not match its release key")
	}
	t.NextKeys = &wire.ClusterKeys{ReleaseKey: groupKey, ShareKeys: shareKeys, ShareGeneration: t.Request.Keys.ShareGeneration + 1}
	return nil
}

func (t *Transcript) blameDealer(index int, cause error) error {
	return fmt.Errorf("%s signed a wrong dealing, so treat it as compromised: %w", t.formatName(index), cause)
}

// frameConfirmation covers all new share keys and the dealings of the collection keys, so that the executors confirm the same ones.
func (t *Transcript) frameConfirmation(index int) []byte {
	content := slices.Concat(t.NextKeys.ShareKeys...)
	for offset, dealing := range t.encodedDealings {
		encoded := wire.Encode(&wire.ReshareDealing{KeyDealings: dealing.KeyDealings})
		digest := ledger.ComputeHash(dealingDomain, t.frameMessage(dealingDomain, t.dealings[offset].DealerIndex, encoded))
		content = append(content, digest[:]...)
	}
	return t.frameMessage(confirmationDomain, index, content)
}

// ListAwaited returns the indexes of the executors that can take a step. It is empty once the transcript is complete.
func (t *Transcript) ListAwaited() []int {
	if indexes := t.selectIndexes(func(index int) bool { return len(t.entries[index].EncryptionKey) == 0 }); len(indexes) > 0 {
		return indexes
	}
	if t.NextKeys == nil {
		return t.selectIndexes(func(index int) bool { return !t.isReplaced(index) && len(t.entries[index].Dealing) == 0 })
	}
	nextKey, err := t.directory.Suite.NewThresholdVerifier(t.NextKeys.ReleaseKey, t.NextKeys.ShareKeys)
	return t.selectIndexes(func(index int) bool {
		return err != nil || !nextKey.VerifyShare(t.frameConfirmation(index), crypto.Share{Index: index, Signature: t.entries[index].Confirmation})
	})
}

// ListAwaitedNames is ListAwaited with the executors' names.
func (t *Transcript) ListAwaitedNames() (names []string) {
	for _, index := range t.ListAwaited() {
		names = append(names, t.formatName(index))
	}
	return names
}

func (t *Transcript) selectIndexes(isSelected func(index int) bool) (indexes []int) {
	for index := range t.entries {
		if isSelected(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

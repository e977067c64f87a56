package reshare

import (
	"bytes"
	"crypto/sha3"
	"errors"
	"fmt"
	"io"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// participant is one executor at work on a transcript.
type participant struct {
	*Transcript
	random io.Reader
	config *wire.NodeConfig
	index  int
	signer crypto.Signer
}

// Advance takes every step that the executor of nodeConfig can take now. It modifies the encoded
// transcript and nodeConfig. The caller stores nodeConfig first, and neither after an error.
func (t *Transcript) Advance(random io.Reader, nodeConfig *wire.NodeConfig) error {
	node := ledger.NodeID(nodeConfig.Node)
	if node.Role() != ledger.RoleExecutor || node.Cluster() != t.Cluster {
		return fmt.Errorf("the transcript is for the executors of shard %d, but this node is %s", t.Cluster.Shard, t.directory.FormatNodeName(node))
	}
	if nodeConfig.Revision != t.Request.Revision {
		return fmt.Errorf("the transcript is for revision %d, but this node is at revision %d; update the nodes, and start the replacement again", t.Request.Revision, nodeConfig.Revision)
	}
	if state := nodeConfig.Reshare; len(state.GetRequestDigest()) > 0 && !t.isRequestOf(state) && t.Request.Serial <= state.RequestSerial {
		return errors.New("the transcript was abandoned: this executor has taken part in a later replacement")
	}
	p := &participant{Transcript: t, random: random, config: nodeConfig, index: node.Index()}
	if err := p.loadSigner(); err != nil {
		return err
	}
	key, err := p.publishEncryptionKey()
	if err != nil || slices.ContainsFunc(t.entries, func(entry *wire.ReshareEntry) bool { return len(entry.EncryptionKey) == 0 }) {
		return err
	}
	if t.NextKeys == nil && slices.Contains(t.ListAwaited(), p.index) {
		// An earlier copy of the transcript gets the same dealing again, and so leads to the same shares.
		p.random = p.deriveRandom(dealingDomain, nodeConfig.Reshare.DecryptionSecret)
		if err := p.dealShare(); err != nil {
			return err
		}
	}
	if t.NextKeys == nil {
		return nil
	}
	return p.confirmShare(key)
}

func (t *Transcript) isRequestOf(state *wire.ReshareState) bool {
	return bytes.Equal(state.GetRequestDigest(), t.requestDigest[:])
}

// deriveRandom returns a pseudorandom stream that depends on secret, domain, the request and the executor.
func (p *participant) deriveRandom(domain string, secret []byte) io.Reader {
	stream := sha3.NewSHAKE256()
	_, _ = stream.Write(p.frameMessage(domain, p.index, secret)) // It never fails.
	return stream
}

func (p *participant) loadSigner() (err error) {
	if p.isReplaced(p.index) {
		seed := p.config.Reshare.GetReplacementSeed()
		if publicKey, err := crypto.DerivePublicKey(seed); err != nil || !bytes.Equal(publicKey, p.Request.ReplacementKeys[p.index]) {
			return errors.New("the transcript replaces this executor, and this is not the configuration from its new bundle")
		}
		p.signer, err = p.directory.Suite.NewSigner(seed)
		return err
	}
	if !isShareOf(p.config.ReleaseShare, p.Request.Keys, p.index) {
		return fmt.Errorf("this executor does not have its share of generation %d; apply the last update to it", p.Request.Keys.ShareGeneration)
	}
	p.signer, err = p.directory.Suite.NewShareSigner(p.config.ReleaseShare)
	return err
}

func isShareOf(share []byte, keys *wire.ClusterKeys, index int) bool {
	shareKey, err := crypto.DeriveShareKey(share)
	return err == nil && index < len(keys.GetShareKeys()) && bytes.Equal(shareKey, keys.ShareKeys[index])
}

// generateState replaces the state of an abandoned request, if any. A survivor encrypts its salt to the company.
func (p *participant) generateState() error {
	salt, err := seal.GenerateCollectionSecret(p.random)
	if err == nil {
		err = p.deriveState(salt)
	}
	if err != nil || p.isReplaced(p.index) || len(p.Request.RecoveryKey) == 0 {
		return err
	}
	context := p.frameMessage(saltDomain, p.index, nil)
	p.config.Reshare.EncryptedSalt, err = seal.EncryptMessage(p.random, p.Request.RecoveryKey, context, salt)
	return err
}

// deriveState derives the decryption secret from salt, the old share and the TLS key, which every update replaces.
// Neither the company directory nor a survivor's last backup yields it, but RecoverShare has both.
func (p *participant) deriveState(salt []byte) error {
	input := slices.Concat(salt, p.config.ReleaseShare, p.config.Tls.GetPrivateKey())
	secret, err := seal.GenerateCollectionSecret(p.deriveRandom(encryptionKeyDomain, input))
	p.config.Reshare = &wire.ReshareState{
		RequestDigest: p.requestDigest[:], RequestSerial: p.Request.Serial,
		ReplacementSeed: p.config.Reshare.GetReplacementSeed(), DecryptionSecret: secret,
	}
	return err
}

// DeriveUpdateSecret returns the executor's NodeConfig.UpdateSecret after the resharing of state, or nil without one.
func DeriveUpdateSecret(state *wire.ReshareState) []byte {
	key, err := seal.NewCollectionKey(state.GetDecryptionSecret())
	if err != nil {
		return nil
	}
	secret := key.ComputeMAC(updateSecretDomain, nil)
	return secret[:]
}

// publishEncryptionKey generates one key per request, and signs it together with the next update key.
func (p *participant) publishEncryptionKey() (*seal.CollectionKey, error) {
	if !p.isRequestOf(p.config.Reshare) {
		if err := p.generateState(); err != nil {
			return nil, err
		}
	}
	key, err := seal.NewCollectionKey(p.config.Reshare.DecryptionSecret)
	if err != nil {
		return nil, err
	}
	entry := p.entries[p.index]
	if len(entry.EncryptionKey) > 0 && !bytes.Equal(entry.EncryptionKey, key.GetPublicKey()) {
		return nil, errors.New("the transcript has an encryption key that this executor signed but does not hold; start a new replacement")
	}
	updateKey, err := seal.NewCollectionKey(DeriveUpdateSecret(p.config.Reshare))
	if err != nil {
		return nil, err
	}
	entry.EncryptionKey, entry.UpdateKey = key.GetPublicKey(), updateKey.GetPublicKey()
	entry.EncryptedSalt = p.config.Reshare.EncryptedSalt
	entry.EncryptionKeySignature = p.signer.Sign(p.frameKeys(p.index))
	return key, nil
}

func (p *participant) dealShare() error {
	share := p.config.ReleaseShare
	if p.Request.ReplacesReleaseKey {
		share = nil
	}
	commitments, subShares, err := crypto.DealShare(p.random, share, p.getThreshold(), len(p.entries))
	if err != nil {
		return err
	}
	keys, err := p.dealCollectionKeys()
	if err != nil {
		return err
	}
	return p.publishDealing(commitments, subShares, keys)
}

func (p *participant) publishDealing(commitments, subShares [][]byte, keys keyDealings) error {
	dealing := &wire.ReshareDealing{Commitments: commitments}
	for _, sharing := range keys.sharings {
		dealing.KeyDealings = append(dealing.KeyDealings, &wire.KeyDealing{VerificationKeys: sharing.VerificationKeys})
	}
	for recipient, entry := range p.entries {
		payload := &wire.ResharePayload{SubShare: subShares[recipient], CollectionSecrets: keys.secrets}
		for _, sharing := range keys.sharings {
			payload.KeySubShares = append(payload.KeySubShares, sharing.Shares[recipient])
		}
		session, err := seal.NewSession(p.random, entry.EncryptionKey, p.frameMessage(payloadDomain, p.index, nil))
		if err != nil {
			return fmt.Errorf("encrypt to %s: %w", p.formatName(recipient), err)
		}
		dealing.Encapsulations = append(dealing.Encapsulations, session.GetEncapsulation())
		dealing.Ciphertexts = append(dealing.Ciphertexts, session.SealRequest(0, wire.Encode(payload), nil))
	}
	entry := p.entries[p.index]
	entry.Dealing = wire.Encode(dealing)
	entry.DealingSignature = p.signer.Sign(p.frameMessage(dealingDomain, p.index, entry.Dealing))
	return p.verifyDealings()
}

// confirmShare stores the new shares. A survivor goes on signing with its old release share until SwitchShare.
func (p *participant) confirmShare(key *seal.CollectionKey) error {
	var subShares [][]byte
	var payloads []*wire.ResharePayload
	for offset, dealing := range p.dealings {
		payload, err := p.openPayload(key, dealing, p.encodedDealings[offset])
		if err != nil {
			return p.blameDealer(dealing.DealerIndex, err)
		}
		subShares, payloads = append(subShares, payload.SubShare), append(payloads, payload)
	}
	secrets, err := p.combineCollectionKeys(payloads)
	if err != nil {
		return err
	}
	share, err := crypto.CombineSubShares(p.dealings, subShares)
	if err != nil {
		return err
	}
	signer, err := p.directory.Suite.NewShareSigner(share)
	if err != nil {
		return err
	}
	if confirmed := p.config.Reshare.NextShare; len(confirmed) > 0 && !bytes.Equal(share, confirmed) {
		return errors.New("this executor has confirmed other dealings; use the latest copy of the transcript, or start a new replacement")
	}
	// A replacement has no old shares, so it uses the new ones at once.
	destination := &p.config.Reshare.NextCollectionSecrets
	if p.isReplaced(p.index) {
		destination = &p.config.CollectionSecrets
	}
	// SwitchShare recognizes the finished resharing by the release share, so that share must determine the others.
	if bytes.Equal(share, p.config.Reshare.NextShare) && !areSecretsEqual(secrets, *destination) {
		return errors.New("a dealer has changed its dealing of the collection keys since this executor confirmed it; start a new replacement")
	}
	*destination = secrets
	p.config.Reshare.NextShare, p.entries[p.index].Confirmation = share, signer.Sign(p.frameConfirmation(p.index))
	if p.isReplaced(p.index) {
		keys := ledger.FindEncodedClusterKeys(p.config.Directory, p.Cluster)
		keys.ShareKeys, keys.ShareGeneration = p.NextKeys.ShareKeys, p.NextKeys.ShareGeneration
		p.config.ReleaseShare = share
	}
	return nil
}

func (p *participant) openPayload(key *seal.CollectionKey, dealing crypto.Dealing, encoded *wire.ReshareDealing) (*wire.ResharePayload, error) {
	session, err := key.OpenSession(encoded.Encapsulations[p.index], p.frameMessage(payloadDomain, dealing.DealerIndex, nil))
	if err != nil {
		return nil, err
	}
	payload := &wire.ResharePayload{}
	if plaintext, err := session.OpenRequest(0, encoded.Ciphertexts[p.index], nil); err != nil || payload.UnmarshalVT(plaintext) != nil {
		return nil, fmt.Errorf("sub-share %d does not decrypt", p.index)
	}
	return payload, dealing.CheckSubShare(p.index, payload.SubShare)
}

// RecoverShare gives a survivor the new shares of t, a transcript that the company has finished, if nodeConfig was
// restored from a backup that predates its confirmation. Any other configuration stays unchanged.
// salt is the result of DecryptRecoverySalt.
func (t *Transcript) RecoverShare(nodeConfig *wire.NodeConfig, salt []byte) error {
	p := &participant{Transcript: t, config: nodeConfig, index: ledger.NodeID(nodeConfig.Node).Index()}
	if t.NextKeys == nil || !isShareOf(nodeConfig.ReleaseShare, t.Request.Keys, p.index) || t.isReplaced(p.index) ||
		isShareOf(nodeConfig.Reshare.GetNextShare(), t.NextKeys, p.index) {
		return nil
	}
	nodeConfig.Reshare = nil
	if err := errors.Join(p.loadSigner(), p.deriveState(salt)); err != nil {
		return err
	}
	nodeConfig.Reshare.EncryptedSalt = t.entries[p.index].EncryptedSalt
	key, err := p.publishEncryptionKey()
	if err != nil {
		return fmt.Errorf("this executor has no share of generation %d; restore its configuration of revision %d, or replace it",
			t.NextKeys.ShareGeneration, t.Request.Revision)
	}
	return p.confirmShare(key)
}

// SwitchShare makes an executor's shares those of the directory in nodeConfig, which an update has just
// replaced. It erases the old shares and the state of the resharing. Other nodes stay unchanged.
func SwitchShare(nodeConfig *wire.NodeConfig) error {
	node := ledger.NodeID(nodeConfig.Node)
	keys := ledger.FindEncodedClusterKeys(nodeConfig.Directory, node.Cluster())
	switch nextShare := nodeConfig.Reshare.GetNextShare(); {
	case node.Role() != ledger.RoleExecutor:
	case isShareOf(nextShare, keys, node.Index()):
		switchCollectionKeys(nodeConfig)
		nodeConfig.UpdateSecret = DeriveUpdateSecret(nodeConfig.Reshare)
		nodeConfig.ReleaseShare, nodeConfig.Reshare = nextShare, nil
	case !isShareOf(nodeConfig.ReleaseShare, keys, node.Index()):
		return fmt.Errorf("this executor has no share of generation %d: it was replaced, or its configuration is an old copy", keys.GetShareGeneration())
	}
	return nil
}

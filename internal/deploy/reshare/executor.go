package reshare

import (
	"bytes"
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
	p := &participant{Transcript: t, random: random, config: nodeConfig, index: node.Index()}
	if err := p.loadSigner(); err != nil {
		return err
	}
	key, err := p.publishEncryptionKey()
	if err != nil || slices.ContainsFunc(t.entries, func(entry *wire.ReshareEntry) bool { return len(entry.EncryptionKey) == 0 }) {
		return err
	}
	if t.NextKeys == nil && slices.Contains(t.ListAwaited(), p.index) {
		if err := p.dealShare(); err != nil {
			return err
		}
	}
	if t.NextKeys == nil {
		return nil
	}
	return p.confirmShare(key)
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
		return fmt.Errorf("this executor does not have its share of generation %d", p.Request.Keys.ShareGeneration)
	}
	p.signer, err = p.directory.Suite.NewShareSigner(p.config.ReleaseShare)
	return err
}

func isShareOf(share []byte, keys *wire.ClusterKeys, index int) bool {
	shareKey, err := crypto.DeriveShareKey(share)
	return err == nil && index < len(keys.GetShareKeys()) && bytes.Equal(shareKey, keys.ShareKeys[index])
}

// publishEncryptionKey generates one key per request, and so discards that of any other. A confirmed share
// stays until the next confirmation, since the other request may be the current one and this an abandoned one.
func (p *participant) publishEncryptionKey() (*seal.CollectionKey, error) {
	if state := p.config.Reshare; !bytes.Equal(state.GetRequestDigest(), p.requestDigest[:]) {
		secret, err := seal.GenerateCollectionSecret(p.random)
		if err != nil {
			return nil, err
		}
		p.config.Reshare = &wire.ReshareState{
			RequestDigest: p.requestDigest[:], ReplacementSeed: state.GetReplacementSeed(), DecryptionSecret: secret,
			NextShare: state.GetNextShare(), NextCollectionSecrets: state.GetNextCollectionSecrets(),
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
	entry.EncryptionKey = key.GetPublicKey()
	entry.EncryptionKeySignature = p.signer.Sign(p.frameMessage(encryptionKeyDomain, p.index, entry.EncryptionKey))
	return key, nil
}

func (p *participant) dealShare() error {
	commitments, subShares, err := crypto.DealShare(p.random, p.config.ReleaseShare, p.getThreshold(), len(p.entries))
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

// SwitchShare makes an executor's shares those of the directory in nodeConfig, which an update has just
// replaced. It erases the old shares and the state of the resharing. Other nodes stay unchanged.
func SwitchShare(nodeConfig *wire.NodeConfig) error {
	node := ledger.NodeID(nodeConfig.Node)
	keys := ledger.FindEncodedClusterKeys(nodeConfig.Directory, node.Cluster())
	switch nextShare := nodeConfig.Reshare.GetNextShare(); {
	case node.Role() != ledger.RoleExecutor:
	case isShareOf(nextShare, keys, node.Index()):
		switchCollectionKeys(nodeConfig)
		nodeConfig.ReleaseShare, nodeConfig.Reshare = nextShare, nil
	case !isShareOf(nodeConfig.ReleaseShare, keys, node.Index()):
		return fmt.Errorf("this executor has no share of generation %d: it was replaced, or its configuration is an old copy", keys.GetShareGeneration())
	}
	return nil
}

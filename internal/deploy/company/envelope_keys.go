package company

import (
	"bytes"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// envelopeKey is the public key to which the updates of one machine are encrypted.
type envelopeKey struct {
	// CertificateGeneration identifies the machine among those that have run the node.
	CertificateGeneration uint32 `json:"certificate_generation"`
	// Revision is that of the last certificate that came with PublicKey.
	Revision  uint64 `json:"revision"`
	PublicKey []byte `json:"public_key"`
}

// findEnvelopeKey returns the zero value if the directory has no key of the machine with generation.
func (d *Directory) findEnvelopeKey(node ledger.NodeID, generation uint32) envelopeKey {
	for _, key := range d.state.EnvelopeKeys[uint32(node)] {
		if key.CertificateGeneration == generation {
			return key
		}
	}
	return envelopeKey{}
}

// setEnvelopeKey keeps the keys of the current machine and of unfinished replacements.
func (d *Directory) setEnvelopeKey(node ledger.NodeID, key envelopeKey) {
	if d.state.EnvelopeKeys == nil {
		d.state.EnvelopeKeys = map[uint32][]envelopeKey{}
	}
	d.state.EnvelopeKeys[uint32(node)] = append(slices.DeleteFunc(d.state.EnvelopeKeys[uint32(node)], func(other envelopeKey) bool {
		return other.CertificateGeneration == key.CertificateGeneration || other.CertificateGeneration < d.getCertificateGeneration(node)
	}), key)
}

// storeEnvelopeKey stores the key of the machine that gets nodeConfig, and will run in generation.
func (d *Directory) storeEnvelopeKey(nodeConfig *wire.NodeConfig, generation uint32) error {
	publicKey, err := envelope.DerivePublicKey(nodeConfig)
	if err == nil {
		d.setEnvelopeKey(ledger.NodeID(nodeConfig.Node), envelopeKey{generation, d.state.Revision, publicKey})
	}
	return err
}

// storeBundleKey is storeEnvelopeKey for a new configuration, whose certificate has its generation.
func (d *Directory) storeBundleKey(nodeConfig *wire.NodeConfig) error {
	generation, _ := transport.GetCertificateOrder(nodeConfig.Tls.GetCertificate())
	return d.storeEnvelopeKey(nodeConfig, generation)
}

// adoptEnvelopeKey stores the key in a verified state, unless a later certificate of that machine came with the known one.
// The TLS key of an earlier update or backup therefore cannot redirect the node's updates.
func (d *Directory) adoptEnvelopeKey(state nodestate.State) error {
	generation, revision := transport.GetCertificateOrder(state.Certificate)
	known := d.findEnvelopeKey(state.Node, generation)
	if len(state.EnvelopeKey) == 0 || revision < known.Revision {
		return nil
	}
	// An invalid key would make every later update fail.
	if _, err := seal.NewSession(d.env.Random, state.EnvelopeKey, nil); err != nil {
		return fmt.Errorf("invalid envelope_key: %w", err)
	}
	if len(known.PublicKey) > 0 && !bytes.Equal(known.PublicKey, state.EnvelopeKey) {
		d.warnings = append(d.warnings, state.Node.FormatName(d.getName())+" has another envelope key than before; "+
			"replace it, unless you have bundled it twice or gone back to an earlier program")
	}
	d.setEnvelopeKey(state.Node, envelopeKey{generation, revision, state.EnvelopeKey})
	return nil
}

// saveUpdate completes content, and writes it to the directory path.
func (d *Directory) saveUpdate(path string, content *envelope.Content) error {
	authority, err := d.env.Suite.NewSigner(d.state.AuthoritySeed)
	if err != nil {
		return err
	}
	content.RetentionRevisions, content.RevisionTags = d.listRetentionRevisions(), d.state.RevisionTags
	node := ledger.NodeID(content.Update.Config.Node)
	publicKey := d.findEnvelopeKey(node, d.getCertificateGeneration(node)).PublicKey
	if len(publicKey) == 0 {
		d.unencryptedNodes = append(d.unencryptedNodes, node)
	}
	return envelope.Save(path, content, authority, publicKey)
}

// warnAboutUnencryptedUpdates names the nodes for which saveUpdate has lacked a key since the last call.
func (d *Directory) warnAboutUnencryptedUpdates() {
	if len(d.unencryptedNodes) > 0 {
		d.warnings = append(d.warnings, fmt.Sprintf("the updates of %s are signed but not encrypted, because no confirmed state has their keys; "+
			"carry them like bundles, apply them with \"cordon node apply\", and confirm those nodes' states", d.formatNodeNames(d.unencryptedNodes)))
	}
	d.unencryptedNodes = nil
}

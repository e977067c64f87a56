package company

import (
	"bytes"
	"fmt"
	"os"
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
	if len(state.EnvelopeKey) == 0 || revision < known.Revision || len(known.PublicKey) > 0 && d.hasEarlierIssuer(state.Certificate) {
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

// saveUpdate completes content, and writes it to the directory path. If the node's envelope key is unknown, it removes
// path instead. The update then counts as lost, and a later one replaces it.
func (d *Directory) saveUpdate(path string, content *envelope.Content) error {
	authority, err := d.newAuthoritySigner()
	if err != nil {
		return err
	}
	content.RetentionRevisions, content.RevisionTags = d.listRetentionRevisions(), d.state.RevisionTags
	content.IsAfterTheft = d.state.Rotation.IsAfterTheft
	node := ledger.NodeID(content.Update.Config.Node)
	publicKey := d.findEnvelopeKey(node, d.getCertificateGeneration(node)).PublicKey
	switch {
	case len(publicKey) > 0:
	case d.mayHaveFormat1Config(node):
		d.unencryptedNodes = append(d.unencryptedNodes, node)
	default:
		d.withheldNodes = append(d.withheldNodes, node)
		return os.RemoveAll(path)
	}
	return envelope.Save(path, content, authority, publicKey)
}

// mayHaveFormat1Config reports whether node may still have a configuration of v0.1.0, with which it cannot write a state.
func (d *Directory) mayHaveFormat1Config(node ledger.NodeID) bool {
	member, err := d.join()
	_, hasState := d.findNodeState(node)
	return err == nil && !hasState && member.GetApprovedFormat() < ledger.Format3 &&
		slices.ContainsFunc(member.Directory.Collections, func(c *ledger.Collection) bool { return c.Format == ledger.Format1 })
}

const envelopeKeyRemedy = `install this program on those nodes, and pass the results of "cordon fleet states" or "cordon node state" to "cordon company confirm"`

// checkMissingEnvelopeKeys warns about the nodes for which saveUpdate has lacked a key. It fails if no orderer
// or no executor of a cluster has an update, which a few lost machines do not explain.
func (d *Directory) checkMissingEnvelopeKeys() error {
	parameters, hasUpdate := d.company.Parameters, func(node ledger.NodeID) bool { return !slices.Contains(d.withheldNodes, node) }
	for _, node := range d.withheldNodes {
		if !slices.ContainsFunc(parameters.ListOrderers(node.Cluster()), hasUpdate) || !slices.ContainsFunc(parameters.ListExecutors(node.Cluster()), hasUpdate) {
			return fmt.Errorf("nothing was written, because no confirmed state has the keys that encrypt the updates of %s; %s",
				d.formatNodeNames(d.withheldNodes), envelopeKeyRemedy)
		}
	}
	if len(d.withheldNodes) > 0 {
		d.warnings = append(d.warnings, fmt.Sprintf("no update was written for %s, because no confirmed state has the keys that encrypt those; %s, "+
			`and follow "cordon company status"; replace a lost machine`, d.formatNodeNames(d.withheldNodes), envelopeKeyRemedy))
	}
	if len(d.unencryptedNodes) > 0 {
		d.warnings = append(d.warnings, fmt.Sprintf("the updates of %s are signed but not encrypted, because a node of v0.1.0 cannot report its key; "+
			"carry them like bundles, apply them with \"cordon node apply\", and confirm those nodes' states", d.formatNodeNames(d.unencryptedNodes)))
	}
	return nil
}

package provision

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The paths in a node's directory.
const (
	ConfigName        = "config.json"
	DataDirectoryName = "data"
	AdminSocketName   = "admin.sock"
)

// AddressFunc returns the IP address and port at which from dials to. A node has
// one address per segment, so the result may depend on from, which may be a client.
type AddressFunc func(from, to ledger.NodeID) string

// BuildNodeConfig returns the configuration of one of the company's nodes, with
// a new TLS identity. The node has its machine to itself.
func (m *Member) BuildNodeConfig(env Environment, node ledger.NodeID, getAddress AddressFunc) (*wire.NodeConfig, error) {
	if node.Cluster().Company != m.GetID() || !m.Parameters.IsNode(node) {
		return nil, fmt.Errorf("%s is not a node of company %q", node, m.Manifest.Name)
	}
	generation := ledger.FindCertificateGeneration(m.Manifest.CertificateGenerations, node)
	identity, err := m.TLSAuthority.IssueNode(env.Random, node, generation, env.Now, m.Manifest.CertificateGenerations...)
	if err != nil {
		return nil, err
	}
	nodeConfig := &wire.NodeConfig{
		FormatVersion:  config.FormatVersion,
		Node:           uint32(node),
		Directory:      m.encodeDirectory(m.Directory.Collections, node.Role() == ledger.RoleOrderer),
		Tls:            identity,
		DataDirectory:  DataDirectoryName,
		AdminSocket:    AdminSocketName,
		NodesOnMachine: 1,
		RequiredFormat: m.GetApprovedFormat().EncodeIfAbove3(),
	}
	if m.GetApprovedFormat() >= ledger.Format5 {
		nodeConfig.AuthorityPin = m.AuthorityPin
	}
	for _, company := range m.Directory.Companies {
		for _, peer := range m.Parameters.ListCompanyNodes(company.ID) {
			if m.Parameters.IsPathAllowed(node, peer) {
				nodeConfig.Peers = append(nodeConfig.Peers, &wire.Endpoint{Node: uint32(peer), Address: getAddress(node, peer)})
				nodeConfig.ListenAddresses = append(nodeConfig.ListenAddresses, getAddress(peer, node))
			}
		}
	}
	secrets := m.Clusters[node.Cluster().Shard]
	if node.Role() == ledger.RoleOrderer {
		nodeConfig.SigningSeed = secrets.OrdererSeeds[node.Index()]
		nodeConfig.ListenAddresses = append(nodeConfig.ListenAddresses, getAddress(ledger.NewClientID(m.GetID(), 0), node))
	} else {
		nodeConfig.Directory.Approvals = m.listFormatApprovals()
	}
	if node.Role() == ledger.RoleExecutor {
		nodeConfig.ReleaseShare, nodeConfig.UnfinishedAdditions = secrets.ReleaseShares[node.Index()], m.ListUnfinishedAdditions()
		if nodeConfig.CollectionSecrets, err = m.DealCollectionKeys(node); err != nil {
			return nil, err
		}
	}
	slices.Sort(nodeConfig.ListenAddresses)
	nodeConfig.ListenAddresses = slices.Compact(nodeConfig.ListenAddresses)
	return nodeConfig, nil
}

// DealCollectionKeys returns what executor gets of every key epoch of the company's collections.
// A key epoch whose secret the company has erased is only named.
func (m *Member) DealCollectionKeys(executor ledger.NodeID) (dealt []*wire.CollectionSecret, err error) {
	for _, collection := range m.Directory.Collections {
		agreement := m.agreements[collection.ID]
		first := &wire.CollectionSecret{Collection: uint64(collection.ID), Secret: agreement.Secret}
		for _, secret := range append([]*wire.CollectionSecret{first}, agreement.RotatedSecrets...) {
			if keyring.HasKey(secret) && findKeyFormat(collection, secret.KeyEpoch) != ledger.Format1 {
				if secret, err = keyring.Deal(secret, executor, m.Parameters.ExecutorCount()); err != nil {
					return nil, fmt.Errorf("split the key of collection %q: %w", collection.Name, err)
				}
			}
			dealt = append(dealt, secret)
		}
	}
	return dealt, nil
}

// findKeyFormat returns the format of a key epoch, by the descriptor or by the company's approval of the rotation.
func findKeyFormat(collection *ledger.Collection, keyEpoch uint32) ledger.Format {
	if keyEpoch == 0 {
		return collection.Format
	}
	for _, approval := range collection.Approvals {
		if approval.KeyEpoch == keyEpoch {
			return approval.GetFormat()
		}
	}
	return ledger.Format2
}

package company

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// issueCertificate gives nodeConfig a TLS identity of generation.
func (d *Directory) issueCertificate(nodeConfig *wire.NodeConfig, generation uint32) (err error) {
	nodeConfig.Tls, err = d.company.TLSAuthority.IssueNode(d.env.Random, ledger.NodeID(nodeConfig.Node), generation, d.env.Now,
		d.company.Manifest.CertificateGenerations...)
	return err
}

// retireCertificates makes every later update, profile and manifest refuse the certificates of node below generation.
func (d *Directory) retireCertificates(node ledger.NodeID, generation uint32) error {
	setCertificateGeneration(d.company.Manifest, node, generation)
	return d.signManifest()
}

// listFormat1Nodes returns the nodes that v0.1.0 may have replaced, and that are still in generation 0, as their
// predecessors' certificates are. It recorded only the replacements of orderers.
func (d *Directory) listFormat1Nodes(directory *ledger.Directory) []ledger.NodeID {
	if !slices.ContainsFunc(directory.Collections, func(c *ledger.Collection) bool { return c.Format == ledger.Format1 }) {
		return nil
	}
	manifest := d.company.Manifest
	return slices.DeleteFunc(d.company.Parameters.ListCompanyNodes(d.company.GetID()), func(node ledger.NodeID) bool {
		isOriginalOrderer := node.Role() == ledger.RoleOrderer && directory.FindCompany(d.company.GetID()).GetKeyGeneration(node) == 0
		return isOriginalOrderer || ledger.FindCertificateGeneration(manifest.CertificateGenerations, node) > 0
	})
}

// retireFormat1Certificates retires the certificates of listFormat1Nodes, and those of all clients. v0.1.0 cannot
// open the directory afterwards. A repetition changes nothing.
func (d *Directory) retireFormat1Certificates(directory *ledger.Directory) error {
	nodes := d.listFormat1Nodes(directory)
	if len(nodes) == 0 {
		return nil
	}
	if err := d.retireFormat1Profiles(); err != nil {
		return err
	}
	d.state.ReshareSerial++
	for _, node := range nodes {
		generation := uint32(1)
		if node.Role() == ledger.RoleExecutor {
			generation = d.state.ReshareSerial
		}
		d.renewCertificateGeneration(node, generation)
	}
	if err := d.signManifest(); err != nil {
		return err
	}
	return d.saveState()
}

// renewCertificateGeneration sets the generation of a node whose machine stays the same, and so keeps its envelope key.
func (d *Directory) renewCertificateGeneration(node ledger.NodeID, generation uint32) {
	key := d.findEnvelopeKey(node, d.getCertificateGeneration(node))
	setCertificateGeneration(d.company.Manifest, node, generation)
	if key.CertificateGeneration = generation; len(key.PublicKey) > 0 {
		d.setEnvelopeKey(node, key)
	}
}

func setCertificateGeneration(manifest *wire.Company, node ledger.NodeID, generation uint32) {
	entries := slices.DeleteFunc(slices.Clone(manifest.CertificateGenerations), func(entry *wire.CertificateGeneration) bool {
		return ledger.NodeID(entry.Node) == node
	})
	entries = append(entries, &wire.CertificateGeneration{Node: uint32(node), Generation: generation})
	manifest.CertificateGenerations = entries
}

// issueReshareCertificates gives each of replacements a certificate of the request's generation, and a directory that
// retires their predecessors' certificates. The company's manifest retires those only in FinishReshare.
func (d *Directory) issueReshareCertificates(replacements []*wire.NodeConfig) error {
	manifest := proto.CloneOf(d.company.Manifest)
	for _, nodeConfig := range replacements {
		setCertificateGeneration(manifest, ledger.NodeID(nodeConfig.Node), d.state.ReshareSerial)
		companies := nodeConfig.Directory.Companies
		companies[slices.Index(companies, d.company.Manifest)] = manifest
		if err := d.issueCertificate(nodeConfig, d.state.ReshareSerial); err != nil {
			return err
		}
	}
	return nil
}

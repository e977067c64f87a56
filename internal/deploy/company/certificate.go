package company

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// issueCertificate gives nodeConfig a TLS identity of generation.
func (d *Directory) issueCertificate(nodeConfig *wire.NodeConfig, generation uint32) (err error) {
	nodeConfig.Tls, err = d.company.TLSAuthority.IssueNode(d.env.Random, ledger.NodeID(nodeConfig.Node), generation, d.env.Now)
	return err
}

// retireCertificates makes every later update, profile and manifest refuse the certificates of node below generation.
func (d *Directory) retireCertificates(node ledger.NodeID, generation uint32) error {
	setCertificateGeneration(d.company.Manifest, node, generation)
	return d.signManifest()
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

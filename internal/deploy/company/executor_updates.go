package company

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func hashCertificate(nodeConfig *wire.NodeConfig) []byte {
	digest := sha256.Sum256(nodeConfig.Tls.GetCertificate())
	return digest[:]
}

// recordExecutorCertificate lets confirmExecutorUpdates recognize the update with changes.
func (d *Directory) recordExecutorCertificate(changes *wire.NodeConfig) {
	escrow := &d.state.Escrow
	if escrow.IsApplied || !d.needsUpdateSecret(ledger.NodeID(changes.Node)) {
		return
	}
	if escrow.CertificateDigests == nil {
		escrow.CertificateDigests = map[uint32][][]byte{}
	}
	escrow.CertificateDigests[changes.Node] = append(escrow.CertificateDigests[changes.Node], hashCertificate(changes))
}

// confirmExecutorUpdates sets escrowState.IsApplied, or names an executor for which files show no applied update.
func (d *Directory) confirmExecutorUpdates(files []configFile) error {
	escrow := &d.state.Escrow
	for _, node := range d.company.Parameters.ListCompanyNodes(d.company.GetID()) {
		if !escrow.IsApplied && d.needsUpdateSecret(node) && !slices.ContainsFunc(files, func(file configFile) bool {
			return file.Node == uint32(node) && containsBytes(escrow.CertificateDigests[file.Node], hashCertificate(file.NodeConfig))
		}) {
			return fmt.Errorf("no --from file has the TLS certificate of %s from an update since the upgrade or recovery; "+
				"update that executor, or replace it if it is lost, and %s", node.FormatName(d.getName()), update.ExecutorConfirmationRemedy)
		}
	}
	*escrow = escrowState{FirstRevision: escrow.FirstRevision, IsConfirmed: true, IsApplied: true}
	return nil
}

// checkEscrowHolders requires that over f orderers of one cluster still have their escrow secrets without replaced,
// unless no executor can need those. The directory cannot give them to a replacement.
func (d *Directory) checkEscrowHolders(member *provision.Member, replaced ledger.NodeID) error {
	nodes, escrow := member.Parameters.ListCompanyNodes(member.GetID()), d.state.Escrow
	company := member.Directory.FindCompany(member.GetID())
	if !escrow.HasRotation && !escrow.HadRotation || !slices.ContainsFunc(nodes, d.needsUpdateSecret) {
		return nil
	}
	holderCounts := map[ledger.ClusterID]int{}
	for _, node := range nodes {
		if node.Role() == ledger.RoleOrderer && node != replaced && company.GetKeyGeneration(node) == 0 {
			if holderCounts[node.Cluster()]++; holderCounts[node.Cluster()] > member.Parameters.OrdererFaults {
				return nil
			}
		}
	}
	return fmt.Errorf("without %s, too few orderers may have the escrow secrets of keys that an executor may lack; "+
		"once every executor has applied an update since the upgrade or recovery, %s, and repeat this command",
		replaced.FormatName(d.getName()), update.ExecutorConfirmationRemedy)
}

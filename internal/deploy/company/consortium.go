package company

import (
	"errors"
	"os"
	"path/filepath"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// SaveConsortium writes parentDirectory/NAME for each company of a consortium that was provisioned
// in one process. Each is the directory of a company that has bundled all of its nodes and, if addsPeers, has added the others.
func SaveConsortium(parentDirectory string, spec provision.Spec, consortium *provision.Consortium, getAddress provision.AddressFunc, addsPeers bool) error {
	directories := make([]*Directory, len(consortium.Members))
	for index, member := range consortium.Members {
		directories[index] = &Directory{path: filepath.Join(parentDirectory, member.Manifest.Name), env: newEnvironment()}
		if err := directories[index].setMember(member, spec, getAddress); err != nil {
			return err
		}
		for name, collection := range directories[index].state.Collections {
			collection.Offer.GenesisRoots = consortium.GenesisRoots[name]
		}
	}
	for _, nodeConfig := range consortium.Nodes {
		d := directories[ledger.NodeID(nodeConfig.Node).Cluster().Company-1]
		if err := errors.Join(d.storeUpdateKey(nodeConfig), d.storeBundleKey(nodeConfig)); err != nil {
			return err
		}
	}
	for _, d := range directories {
		for _, peer := range directories {
			if peer != d && addsPeers {
				d.state.Peers[peer.getName()] = peer.state.Manifest
			}
		}
		if err := errors.Join(os.Mkdir(d.path, 0o700), d.saveState(), daemon.WriteIdentityFile(d.path)); err != nil {
			return err
		}
	}
	return nil
}

func (d *Directory) setMember(member *provision.Member, spec provision.Spec, getAddress provision.AddressFunc) error {
	if err := d.setCompany(member.Company, spec); err != nil {
		return err
	}
	parameters := member.Parameters
	d.state.Clusters = nil
	for shard := range parameters.ShardCount {
		d.state.Clusters = append(d.state.Clusters, provision.ClusterSecrets{
			OrdererSeeds: make([][]byte, parameters.OrdererCount()), ReleaseShares: make([][]byte, parameters.ExecutorCount()),
		})
		for _, node := range parameters.ListOrderers(ledger.ClusterID{Company: member.GetID(), Shard: shard}) {
			d.state.Manifest.Orderers = append(d.state.Manifest.Orderers, &wire.Endpoint{Node: uint32(node), Address: getAddress(node, node)})
		}
	}
	for _, collection := range member.Directory.Collections {
		d.state.Collections[collection.Name] = &collectionState{IsAccepted: true, Agreement: provision.Agreement{Descriptor: member.GetAgreement(collection.ID).Descriptor}}
	}
	return errors.Join(d.signManifest(), d.signFormatStatement(member.GetApprovedFormat()))
}

package company

import (
	"cmp"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// getPeerOrderers returns the addresses of the orderers of the named peer.
func (d *Directory) getPeerOrderers(name string) []*wire.Endpoint {
	if recovered, found := d.state.RecoveredOrderers[name]; found {
		return recovered
	}
	return d.state.Peers[name].Orderers
}

// adoptPeerAddresses records the peers' addresses in orderers that differ from those of the backup.
// It ignores orderers without a later revision, since the backup may have a manifest that they lack.
func (d *Directory) adoptPeerAddresses(orderers []configFile) error {
	faultBound := d.company.Parameters.OrdererFaults
	source, err := selectLatestAgreedConfig(orderers, faultBound)
	if err != nil || source.Revision <= d.state.Revision {
		return err
	}
	orderers = slices.DeleteFunc(slices.Clone(orderers), func(file configFile) bool {
		return file.Revision != source.Revision || ledger.NodeID(file.Node).Cluster() != ledger.NodeID(source.Node).Cluster()
	})
	recovered := map[string][]*wire.Endpoint{}
	for name, manifest := range d.state.Peers {
		if previous := d.state.PreviousOrderers[name]; previous != nil && !areAddressesEqual(previous, manifest.Orderers) {
			continue // No plan has used this manifest's addresses, so it may have been added after the restore.
		}
		var endpoints []*wire.Endpoint
		for _, known := range d.getPeerOrderers(name) {
			address := cmp.Or(findAgreedAddress(orderers, known.GetNode(), faultBound), known.GetAddress())
			endpoints = append(endpoints, &wire.Endpoint{Node: known.GetNode(), Address: address})
		}
		if !areAddressesEqual(endpoints, manifest.Orderers) {
			recovered[name] = endpoints
			delete(d.state.PreviousOrderers, name)
		}
	}
	d.state.RecoveredOrderers = recovered
	return nil
}

// findAgreedAddress returns the address that over faultBound of orderers have for peer, or "".
func findAgreedAddress(orderers []configFile, peer uint32, faultBound int) string {
	nodesByAddress := map[string][]uint32{}
	for _, file := range orderers {
		for _, endpoint := range file.Peers {
			address := endpoint.GetAddress()
			if endpoint.GetNode() != peer || slices.Contains(nodesByAddress[address], file.Node) {
				continue
			}
			if nodesByAddress[address] = append(nodesByAddress[address], file.Node); len(nodesByAddress[address]) > faultBound {
				return address
			}
		}
	}
	return ""
}

// restoreManifestAddresses keeps the recovered addresses only as those that BuildPlan uses if a manifest's are unusable.
func (d *Directory) restoreManifestAddresses() {
	for name := range d.state.RecoveredOrderers {
		d.storePeer(d.state.Peers[name])
	}
}

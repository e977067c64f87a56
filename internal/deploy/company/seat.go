package company

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// MoveSeat approves that the cluster of shard orders the named collection. The next update carries that to the orderers.
func (d *Directory) MoveSeat(name string, shard int) error {
	member, err := d.join()
	if err != nil {
		return err
	}
	collection := member.Directory.FindCollection(member.Parameters.ComputeCollectionID(name))
	switch {
	case collection == nil:
		return fmt.Errorf("the company has no collection %q", name)
	case shard < 0 || shard >= member.Parameters.ShardCount:
		return fmt.Errorf("shard %d is outside 0..%d", shard, member.Parameters.ShardCount-1)
	case int(member.GetSeat(collection).Shard) == shard:
		return fmt.Errorf("the seat in %q is already on shard %d", name, shard)
	}
	if err := d.ApproveChanges(member.BuildSeatChange(collection, shard)); err != nil {
		return err
	}
	return d.saveState()
}

// approveCurrentKeys renews each seat that is of an earlier generation, also in a collection that was proposed before a replacement.
func (d *Directory) approveCurrentKeys() error {
	member, err := d.join()
	if err != nil {
		return err
	}
	if err := d.delegateCurrentKeys(member); err != nil {
		return err
	}
	return d.ApproveChanges(member.ListSeatChanges()...)
}

// delegateCurrentKeys lets the orderers that were replaced since its proposal vote in each collection that no update
// has had yet. Their predecessors never get that collection, so they have cast no vote in it.
func (d *Directory) delegateCurrentKeys(member *provision.Member) error {
	for _, collection := range member.Directory.Collections {
		c := d.state.Collections[collection.Name]
		if c.DelegationSeed == nil {
			continue
		}
		signer, err := d.env.Suite.NewSigner(c.DelegationSeed)
		if err != nil {
			return fmt.Errorf("delegation key of collection %q: %w", collection.Name, err)
		}
		index, _ := collection.FindSeat(member.GetID())
		seat, company := collection.Seats[index], member.Directory.FindCompany(member.GetID())
		for _, orderer := range member.Parameters.ListOrderers(seat.Cluster) {
			if company.GetKeyGeneration(orderer) > seat.Generation {
				key := member.Manifest.Clusters[seat.Cluster.Shard].OrdererKeys[orderer.Index()]
				c.Agreement.Delegations = append(c.Agreement.Delegations, collection.SignDelegation(signer, orderer, key))
			}
		}
	}
	return nil
}

// checkCommittee is checkOfferedSeat for every seat of committee.
func (d *Directory) checkCommittee(committee []*wire.Seat) (err error) {
	for _, seat := range committee {
		err = errors.Join(err, d.checkOfferedSeat(seat))
	}
	return err
}

// checkOfferedSeat requires that a proposed seat without a delegation key, such as one of v0.1.0, still has enough
// current keys to commit the change that renews it.
func (d *Directory) checkOfferedSeat(seat *wire.Seat) error {
	if len(seat.DelegationKey) > 0 {
		return nil
	}
	manifest := d.company.Manifest
	if seat.Company != manifest.Id {
		manifest = d.state.Peers[d.state.Spec.Companies[seat.Company-1]].Company
		if len(manifest.RetiredKeys) < int(seat.Generation) {
			return nil // The seat is newer than the manifest.
		}
	}
	retiredCount := 0
	for index, key := range manifest.Clusters[seat.Shard].OrdererKeys {
		if !slices.Equal(key, seat.OrdererKeys[index]) {
			retiredCount++
		}
	}
	if retiredCount > d.company.Parameters.OrdererFaults {
		return fmt.Errorf("%d orderers of its seat were replaced by %q after it was proposed, so it could never start; "+
			"rename the collection, and propose again", retiredCount, manifest.Name)
	}
	return nil
}

// ReplaceNode writes a bundle with new keys and no data for the orderer or filter in options.NodeNames. As in
// ReplaceExecutors, options.ReusedConfigPath may name it instead. It also writes the other nodes' updates, which retire
// the old keys, and reports whether they must be applied before the new machine starts.
func (d *Directory) ReplaceNode(options BundleOptions) (needsUpdatesFirst bool, err error) {
	member, err := d.joinForReshare()
	if err != nil {
		return false, err
	}
	nodeConfig, plan, err := d.buildReplacement(member, options)
	if err != nil {
		return false, err
	}
	node := ledger.NodeID(nodeConfig.Node)
	writeBundle := func(stagingDirectory string) error {
		if nodeConfig.Revision = d.state.Revision; plan != nil {
			return d.writeBundle(stagingDirectory, member, plan, nodeConfig, false)
		}
		return d.saveBundleConfig(stagingDirectory, nodeConfig)
	}
	if node.Role() == ledger.RoleExecutor {
		return false, errors.New("an executor's share must be reshared; run \"cordon company replace-executor\"")
	}
	isOrderer := node.Role() == ledger.RoleOrderer
	// A state of the old machine verifies only until its certificate is retired.
	if err = d.requireShareSwitch(node); err == nil && isOrderer {
		err = d.requireConfirmation(func() error { return d.checkFirstQuorums(member, node) })
	}
	if err != nil {
		return false, err
	}
	generation := ledger.FindCertificateGeneration(member.Manifest.CertificateGenerations, node) + 1
	if err := errors.Join(d.issueCertificate(nodeConfig, generation), d.retireCertificates(node, generation)); err != nil {
		return false, err
	}
	if isOrderer {
		if member, err = d.replaceOrdererKey(member, nodeConfig); err != nil {
			return false, err
		}
	}
	_, err = d.WriteUpdates(UpdateOptions{
		Inventory: options.Inventory, OutputDirectory: options.OutputDirectory, replaced: node, writeBundle: writeBundle,
	})
	return isOrderer, err
}

// buildReplacement returns a nil plan if options reuse an earlier configuration's addresses.
func (d *Directory) buildReplacement(member *provision.Member, options BundleOptions) (_ *wire.NodeConfig, plan *wiring.Plan, err error) {
	var configs []*wire.NodeConfig
	if options.ReusedConfigPath != "" {
		configs, err = d.buildReplacementLike(member, options.ReusedConfigPath)
	} else if plan, err = d.buildPublishedPlan(options.Inventory); err == nil {
		configs, err = d.buildReplacements(member, plan, options)
	}
	if err == nil && len(configs) != 1 {
		err = errors.New("name one node; replace the next once that one is ready")
	}
	if err != nil {
		return nil, nil, err
	}
	return configs[0], plan, nil
}

// replaceOrdererKey starts the company's next generation, and gives nodeConfig the only copy of its new key.
func (d *Directory) replaceOrdererKey(member *provision.Member, nodeConfig *wire.NodeConfig) (*provision.Member, error) {
	node := ledger.NodeID(nodeConfig.Node)
	next, err := member.ReplaceOrdererKey(d.env, node)
	if err != nil {
		return nil, err
	}
	nodeConfig.SigningSeed = slices.Clone(next.Clusters[node.Cluster().Shard].OrdererSeeds[node.Index()])
	d.company.Manifest, d.state.Manifest.Company = next.Manifest, next.Manifest
	if err := errors.Join(d.signManifest(), d.approveCurrentKeys()); err != nil {
		return nil, err
	}
	if member, err = d.join(); err == nil {
		nodeConfig.Directory = member.EncodeOrdererDirectory()
	}
	return member, err
}

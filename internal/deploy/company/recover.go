package company

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The lost directory may have issued revisions and key epochs that no orderer has. A recovery skips this many of each.
const skippedRevisionCount, skippedKeyEpochCount = 100, 16

// maxRecoveryCount keeps the skipped key epochs well within the step that partners accept.
const maxRecoveryCount = 16

// RecoverState brings a directory that was restored from an old backup to the revision of the orderers with the
// configurations at configPaths, and returns that. It takes their collections, approvals, public keys and peers' addresses.
// If configPaths also has those of filters with a later revision, it takes that revision and its public keys instead.
// If the orderers are behind the directory and another node is ahead of it, its own state takes the place of theirs.
// lostConfigs are further configurations, from the key backups of lost machines.
func (d *Directory) RecoverState(configPaths []string, lostConfigs ...*wire.NodeConfig) (revision uint64, err error) {
	files, err := d.readConfigFiles(configPaths, lostConfigs)
	if err != nil {
		return 0, err
	}
	d.state.RecoveryTimeNs = max(d.env.Now.UnixNano(), d.state.RecoveryTimeNs+1)
	if err := d.adoptPeerAddresses(selectRole(files, ledger.RoleOrderer)); err != nil {
		return 0, err
	}
	source, err := d.selectRecoverySource(files)
	if err != nil {
		return 0, err
	}
	directory, err := ledger.NewDirectory(source.Directory, d.env.Suite)
	if err != nil {
		return 0, err
	}
	index := slices.IndexFunc(source.Directory.Companies, d.isOwnManifest)
	if index < 0 {
		return 0, fmt.Errorf("%s is not a configuration from this company directory", files[0].path)
	}
	if !ledger.ExtendsAuthorities(source.Directory.Companies[index], d.company.Manifest) {
		return 0, errors.New("the nodes lack this directory's authority key; update them, or restore a backup from before its rotation")
	}
	if source.Revision == d.state.Revision && d.state.RevisionGap > 0 {
		return 0, fmt.Errorf("this directory is already recovered to revision %d, so update the nodes; "+
			"to repeat the recovery, restore it again", source.Revision)
	}
	if source.Revision < d.state.Revision {
		return 0, fmt.Errorf("the orderers are at revision %d, and this directory at %d; if it has written updates since it was "+
			"restored, restore it again; otherwise update the orderers first", source.Revision, d.state.Revision)
	}
	var backupMessageSecret []byte
	if d.knowsAllKeys(source.Directory) {
		backupMessageSecret = d.state.MessageSecret
	}
	// The revision bounds the number of earlier recoveries, each of which has skipped key epochs too.
	recoveryCount := min(source.Revision/skippedRevisionCount+1, maxRecoveryCount)
	backup, backupRevision := d.state.Collections, d.state.Revision
	if err := d.adoptCollections(directory, source.Directory, uint32(recoveryCount)*skippedKeyEpochCount); err != nil {
		return 0, err
	}
	d.adoptOperatorRevocations(source.Directory.Companies[index], files)
	d.adoptManifest(source.Directory.Companies[index])
	d.setReleaseKeys(source.Directory.ReleaseKeys)
	d.adoptCertificateLifetime(files, source.Revision)
	d.state.Revision, d.state.RevisionGap, d.state.RevisionTags = source.Revision, skippedRevisionCount, nil
	// Survivors may have seen the serial of an unfinished resharing. Each recovery from one backup skips more serials.
	d.state.ReshareSerial = max(d.state.ReshareSerial, uint32(d.env.Now.Unix())) + uint32(d.state.Revision)
	d.state.ReshareRequest, d.state.Inventory, d.state.ReshareInventory = nil, nil, nil
	d.state.NodeStates, d.state.ShareSwitch, d.state.RefusedKeyCount = nil, nil, 0
	d.state.LaterRevisions = nil
	d.refuseKeys(directory.FindCompany(d.company.GetID()).GetRefusedKeyCount())
	d.recordIssuedRetentions(1 + slices.MaxFunc(files, func(a, b configFile) int { return cmp.Compare(a.Revision, b.Revision) }).Revision)
	if _, err := d.join(); err != nil {
		return 0, err
	}
	if err := d.generateMessageKey(); err != nil {
		return 0, err
	}
	if err := d.signManifest(); errors.Is(err, errNoAuthorityKey) {
		d.warnings = append(d.warnings, err.Error())
	} else if err != nil {
		return 0, err
	}
	d.state.BackupMessageSecret = backupMessageSecret
	if err := d.keepUnissuedContent(backup, backupRevision+1); err != nil {
		return 0, err
	}
	return source.Revision, d.saveState()
}

// keepUnissuedContent keeps the keys and imported records of backup that belong to the recovered collections, since the
// lost updates may have reached only some executors. It stores the keys as the update with lostRevision would have.
func (d *Directory) keepUnissuedContent(backup map[string]*collectionState, lostRevision uint64) error {
	defer d.eraseCollectionSecrets()
	for name, c := range d.state.Collections {
		earlier := backup[name]
		if !earlier.hasDescriptor(c.Agreement.Descriptor) {
			// These records were replaced before the collection was signed.
			if err := os.RemoveAll(d.getRecordsPath(name)); err != nil {
				return err
			}
			continue
		}
		c.Agreement.Secret = earlier.Agreement.Secret
		// An executor ignores a key that differs from its approval.
		for _, rotated := range c.Agreement.RotatedSecrets {
			rotated.Secret = keyring.FindSecret(earlier.Agreement.RotatedSecrets, rotated.Collection, rotated.KeyEpoch).GetSecret()
		}
	}
	member, err := d.join()
	if err != nil {
		return err
	}
	for _, node := range member.Parameters.ListCompanyNodes(member.GetID()) {
		if node.Role() != ledger.RoleExecutor {
			continue
		}
		secrets, err := member.DealCollectionKeys(node)
		if err == nil {
			err = d.saveIssuedKeys(&wire.NodeConfig{Node: uint32(node), Revision: lostRevision, CollectionSecrets: secrets})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasDescriptor reports whether the company has signed descriptor for c, which may be nil.
func (c *collectionState) hasDescriptor(descriptor *wire.SignedDescriptor) bool {
	return c.isSigned() && bytes.Equal(c.Agreement.Descriptor.EncodedDescriptor, descriptor.EncodedDescriptor)
}

// knowsAllKeys reports whether issued has no further collection or key rotation, whose key the message key could decrypt.
func (d *Directory) knowsAllKeys(issued *wire.Directory) bool {
	collectionCount, isKnownChange := 0, map[string]bool{}
	for _, c := range d.state.Collections {
		if c.IsAccepted {
			collectionCount++
		}
		for _, approval := range c.Agreement.Approvals {
			isKnownChange[string(approval.Change)] = true
		}
	}
	return len(issued.Collections) == collectionCount && !slices.ContainsFunc(issued.Approvals, func(approval *wire.ChangeApproval) bool {
		change, err := ledger.ParseChange(approval.Change)
		return err != nil || change.KeyEpoch != 0 && !isKnownChange[string(approval.Change)]
	})
}

// adoptManifest takes the company's public keys from manifest, and erases the nodes' keys.
func (d *Directory) adoptManifest(manifest *wire.Company) {
	d.company.Manifest, d.state.Manifest.Company = manifest, manifest
	for _, entry := range manifest.CertificateGenerations {
		d.state.ReshareSerial = max(d.state.ReshareSerial, entry.Generation)
	}
	for _, cluster := range d.state.Clusters {
		clear(cluster.OrdererSeeds)
		clear(cluster.ReleaseShares)
	}
}

// adoptCollections makes the collections of directory, which was decoded from encoded, accepted and issued.
// Every other collection is dropped, and must be proposed again.
func (d *Directory) adoptCollections(directory *ledger.Directory, encoded *wire.Directory, keyEpochGap uint32) error {
	for _, name := range slices.Sorted(maps.Keys(d.state.Collections)) {
		if d.state.Collections[name].IsAccepted && directory.FindCollection(directory.ComputeCollectionID(name)) == nil {
			return fmt.Errorf("this directory has accepted collection %q, which the orderers lack; if no update was written "+
				"after its backup, it needs no recovery, so update the nodes; otherwise restore it again", name)
		}
	}
	earlier, earlierSpec := d.state.Collections, d.state.Spec.Collections
	d.state.Spec.Collections, d.state.Collections = nil, map[string]*collectionState{}
	for _, signed := range encoded.Collections {
		var descriptor wire.Descriptor
		if err := descriptor.UnmarshalVT(signed.EncodedDescriptor); err != nil {
			return err
		}
		recovered := directory.FindCollection(directory.ComputeCollectionID(descriptor.Name))
		for _, id := range recovered.ListMembers() {
			if member := directory.FindCompany(id); member != nil && d.getManifest(member.Name).Company == nil {
				return fmt.Errorf("no manifest of %q, a member of collection %q; run \"cordon company add-peer\"", member.Name, descriptor.Name)
			}
		}
		collection, err := d.buildSpecEntry(recovered)
		if err != nil {
			return err
		}
		agreement, err := buildIssuedAgreement(directory.ComputeCollectionID(descriptor.Name), signed, encoded.Approvals)
		if err != nil {
			return err
		}
		collection.IsAbandoned = slices.Contains(encoded.AbandonedCollections, collection.Name) ||
			slices.ContainsFunc(earlierSpec, func(c provision.Collection) bool { return c.IsAbandoned && c.Name == collection.Name })
		d.addRecoveredCollection(collection)
		agreement.DecodeLaterMembers(recovered, encoded)
		agreement.Delegations, agreement.Restarts, agreement.LogRetention = recovered.Delegations, recovered.Restarts, recovered.LogRetention
		adopted := &collectionState{Agreement: agreement, IsAccepted: true}
		lastKeyEpoch := adopted.getLastKeyEpoch()
		if c := earlier[descriptor.Name]; c.hasDescriptor(signed) {
			adopted.Offer.GenesisRoots, lastKeyEpoch = c.Offer.GenesisRoots, max(lastKeyEpoch, c.getLastKeyEpoch())
		}
		adopted.ReservedKeyEpoch = lastKeyEpoch + keyEpochGap
		d.state.Collections[descriptor.Name] = adopted
		delete(d.state.JoinKeys, descriptor.Name)
	}
	return nil
}

// addRecoveredCollection keeps the specification valid if the backup predates an abandonment. The next consortium
// file says which collection of those members is abandoned.
func (d *Directory) addRecoveredCollection(collection provision.Collection) {
	for index, other := range d.state.Spec.Collections {
		if !collection.IsAbandoned && slices.Equal(other.Members, collection.Members) {
			d.state.Spec.Collections[index].IsAbandoned = true
		}
	}
	d.state.Spec.Collections = append(d.state.Spec.Collections, collection)
}

// getLastKeyEpoch returns the highest key epoch that is approved or reserved.
func (c *collectionState) getLastKeyEpoch() uint32 {
	keyEpoch := c.ReservedKeyEpoch
	for _, secret := range c.Agreement.RotatedSecrets {
		keyEpoch = max(keyEpoch, secret.KeyEpoch)
	}
	return keyEpoch
}

// buildIssuedAgreement returns the agreement on collection id, with those of approvals that concern it and no secret.
func buildIssuedAgreement(id ledger.CollectionID, signed *wire.SignedDescriptor, approvals []*wire.ChangeApproval) (provision.Agreement, error) {
	agreement := provision.Agreement{Descriptor: signed}
	for _, approval := range approvals {
		change, err := ledger.ParseChange(approval.Change)
		if err != nil {
			return agreement, err
		}
		if ledger.CollectionID(change.Collection) != id {
			continue
		}
		agreement.Approvals = append(agreement.Approvals, approval)
		if change.KeyEpoch != 0 {
			agreement.RotatedSecrets = append(agreement.RotatedSecrets, &wire.CollectionSecret{Collection: uint64(id), KeyEpoch: change.KeyEpoch})
		}
	}
	return agreement, nil
}

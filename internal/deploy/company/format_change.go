package company

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
)

// UpgradeCollections starts the format change, which is a key rotation, in each collection that has an earlier format
// and this company as its first member. Every member can therefore call it, and no two propose a key for one epoch.
// It also retires the certificates of the machines that v0.1.0 replaced, and publishes the manifest, which shows that.
func (d *Directory) UpgradeCollections(exchangeDirectory string) ([]KeyRotation, error) {
	member, err := d.join()
	if err == nil {
		err = errors.Join(d.flushMessages(exchangeDirectory), d.retireFormat1Certificates(member.Directory), d.setExchangeDirectory(exchangeDirectory))
	}
	if err == nil {
		err = d.PublishManifest(exchangeDirectory)
	}
	if err != nil {
		return nil, err
	}
	var names []string
	for _, collection := range member.Directory.Collections {
		if !collection.IsFormatApproved() && collection.Committee[0].Company == member.GetID() {
			names = append(names, collection.Name)
		}
	}
	if len(names) == 0 {
		return nil, nil
	}
	return d.RotateKeys(exchangeDirectory, names)
}

// NeedsFormat1Exit reports whether UpgradeCollections must precede ApproveFormat.
func (d *Directory) NeedsFormat1Exit() bool {
	member, err := d.join() // ApproveFormat reports an error.
	return err == nil && (!hasIssuedFormat2(member) || slices.ContainsFunc(member.Directory.Collections, func(c *ledger.Collection) bool {
		return !c.IsFormatApproved() && !c.IsAbandoned && c.Committee[0].Company == member.GetID()
	}))
}

// hasIssuedFormat2 reports whether the company has a collection, or has issued a key, that v0.1.0 cannot load.
func hasIssuedFormat2(member *provision.Member) bool {
	return slices.ContainsFunc(member.Directory.Collections, func(collection *ledger.Collection) bool {
		return collection.Format >= ledger.Format2 || slices.ContainsFunc(collection.Approvals, func(approval *ledger.Approval) bool {
			secret := keyring.FindSecret(member.GetAgreement(collection.ID).RotatedSecrets, approval.Collection, approval.KeyEpoch)
			return approval.GetFormat() >= ledger.Format2 && !keyring.HasKey(secret)
		})
	})
}

// checkFormat1Exit guards the first update of nodes of v0.1.0, from which they cannot return. A collection then accepts
// no transaction until every member has approved its format change, so each of them must have begun its upgrade.
func (d *Directory) checkFormat1Exit(member *provision.Member) (err error) {
	isUpgraded := hasIssuedFormat2(member)
	for _, collection := range member.Directory.Collections {
		if collection.IsAbandoned || collection.JoinBlock != nil {
			continue
		}
		if !collection.IsFormatApproved() {
			err = errors.Join(err, fmt.Errorf("collection %q lacks its format change: its first member runs "+
				"\"cordon collection upgrade\", and the others \"accept-keys\"", collection.Name))
		}
		for _, seat := range collection.Committee {
			if name := member.Directory.FindCompany(seat.Company).Name; !isUpgraded && name != d.getName() && !d.hasBegunFormat1Exit(name) {
				err = errors.Join(err, fmt.Errorf("collection %q needs the approval of %q, whose manifest is still that of v0.1.0: "+
					"pass --exchange with its manifest from after \"cordon collection upgrade\"", collection.Name, name))
			}
		}
	}
	if err == nil {
		return nil
	}
	if isUpgraded {
		d.warnings = append(d.warnings, err.Error())
		return nil
	}
	return fmt.Errorf("%w\nNo update was written, because such a collection would stop, and its nodes could not return to v0.1.0. "+
		"If a member has left, export the collection with v0.1.0 and list it as abandoned; see docs/upgrade-v0.1.0.md", err)
}

// hasBegunFormat1Exit reports whether the latest manifest of peer shows the effect of retireFormat1Certificates.
func (d *Directory) hasBegunFormat1Exit(peer string) bool {
	manifest := d.state.Peers[peer]
	if d.state.ExchangeDirectory != "" {
		if latest, isNewer, _ := d.readPeerManifest(d.state.ExchangeDirectory, peer); isNewer {
			manifest = latest
		}
	}
	return len(manifest.Company.CertificateGenerations) > 0
}

// upgradeAccepted does this company's part of the format change in those of the newly
// accepted collections that have an earlier format, which admit no transaction without it.
func (d *Directory) upgradeAccepted(exchangeDirectory string, accepted []provision.Collection) error {
	member, err := d.join()
	if err != nil {
		return err
	}
	var names []string
	namesBySender := map[string][]string{}
	for _, collection := range accepted {
		agreed := member.Directory.FindCollection(member.Parameters.ComputeCollectionID(collection.Name))
		switch firstMember := member.Directory.FindCompany(agreed.Committee[0].Company).Name; {
		case agreed.IsFormatApproved():
		case firstMember == d.getName():
			names = append(names, collection.Name)
		default:
			namesBySender[firstMember] = append(namesBySender[firstMember], collection.Name)
		}
	}
	if len(names) > 0 {
		if _, err := d.RotateKeys(exchangeDirectory, names); err != nil {
			return err
		}
		d.warnings = append(d.warnings, fmt.Sprintf("%q were signed with v0.1.0; send the other members their *.keys.json files, for the format change", names))
	}
	for _, sender := range slices.Sorted(maps.Keys(namesBySender)) {
		rotations, err := d.AcceptKeys(exchangeDirectory, sender)
		if err != nil {
			return err
		}
		for _, name := range namesBySender[sender] {
			if !slices.ContainsFunc(rotations, func(rotation KeyRotation) bool { return rotation.Collection == name }) {
				return fmt.Errorf("the message from %q had no key of collection %q", sender, name)
			}
		}
	}
	return nil
}

// finishAcceptance performs the steps that an interrupted Accept omits after it has saved the state.
// While the nodes run v0.1.0, it changes the format of no collection that they have, since that is the operator's decision.
func (d *Directory) finishAcceptance(exchangeDirectory string) error {
	member, err := d.join()
	if err != nil {
		return err
	}
	err = errors.Join(writeJSON(GetManifestPath(exchangeDirectory, d.getName()), d.state.Manifest, 0o644), d.flushMessages(exchangeDirectory))
	hadUnissuedCollections := d.hasUnissuedCollections()
	accepted := slices.DeleteFunc(d.state.Spec.ListCollections(d.getName()), func(collection provision.Collection) bool {
		c := d.state.Collections[collection.Name]
		isUnissued := hadUnissuedCollections && c.Agreement.Secret != nil
		return collection.IsAbandoned || !isUnissued && !hasIssuedFormat2(member)
	})
	if err != nil || len(accepted) == 0 {
		return err
	}
	err = d.upgradeAccepted(exchangeDirectory, accepted)
	if err == nil && !hadUnissuedCollections && d.hasUnissuedCollections() {
		d.warnings = append(d.warnings, "the last update lacks a format change; run \"cordon company update\" again")
	}
	return explainMissingFormatChange(err)
}

// explainMissingFormatChange takes the result of upgradeAccepted, which may be nil.
func explainMissingFormatChange(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("the collections are accepted, but were signed with v0.1.0 and still need their format change "+
		"(\"cordon collection upgrade\" at the first member, and \"accept-keys\" at the others): %w", cause)
}

// HasKeyMessage reports whether exchangeDirectory has a message from sender for AcceptKeys.
func (d *Directory) HasKeyMessage(exchangeDirectory, sender string) bool {
	return !durable.IsAbsent(filepath.Join(exchangeDirectory, formatMessageName(keyRound, sender, d.getName())))
}

package company

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/storage/durable"
)

// UpgradeCollections starts the format change, which is a key rotation, in each collection that has an earlier format
// and this company as its first member. Every member can therefore call it, and no two propose a key for one epoch.
// It also retires the certificates of the machines that v0.1.0 replaced.
func (d *Directory) UpgradeCollections(exchangeDirectory string) ([]KeyRotation, error) {
	member, err := d.join()
	if err == nil {
		err = errors.Join(d.flushMessages(exchangeDirectory), d.retireFormat1Certificates(member.Directory))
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
		switch firstMember := d.state.Collections[collection.Name].Offer.Members[0]; {
		case member.Directory.FindCollection(member.Parameters.ComputeCollectionID(collection.Name)).IsFormatApproved():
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
// It changes the format of no collection that v0.1.0 accepted and an update has, since that is the operator's decision.
func (d *Directory) finishAcceptance(exchangeDirectory string) error {
	err := errors.Join(writeJSON(getManifestPath(exchangeDirectory, d.getName()), d.state.Manifest, 0o644), d.flushMessages(exchangeDirectory))
	hadUnissuedCollections := d.hasUnissuedCollections()
	accepted := slices.DeleteFunc(d.state.Spec.ListCollections(d.getName()), func(collection provision.Collection) bool {
		c := d.state.Collections[collection.Name]
		isUnissued := hadUnissuedCollections && c.Agreement.Secret != nil
		return collection.IsAbandoned || !isUnissued && !c.WasAcceptedInEarlierFormat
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

package company

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// A rotation needs one message. The orderers commit only a key that every member has approved,
// so a sender that gives the members different secrets changes nothing.

// ErrNoSharedKey means that a message has keys only for collections that its recipient does not share with its sender.
var ErrNoSharedKey = errors.New("the message has no other key, so delete it")

// KeyRotation is an approved key of a collection.
type KeyRotation struct {
	Collection string
	KeyEpoch   uint32
}

// RotateKeys generates and approves a key for each named collection, or for all if names is empty,
// and writes the secrets to exchangeDirectory for the other members.
func (d *Directory) RotateKeys(exchangeDirectory string, names []string) ([]KeyRotation, error) {
	member, err := d.joinForRotation()
	if err == nil && exchangeDirectory != "" {
		err = errors.Join(os.MkdirAll(exchangeDirectory, 0o755), d.flushMessages(exchangeDirectory), d.refreshPeers(exchangeDirectory))
	}
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		for _, collection := range member.Directory.Collections {
			names = append(names, collection.Name)
		}
	}
	secrets, secretsByPeer := map[string]*wire.CollectionSecret{}, map[string]map[string]*wire.CollectionSecret{}
	for _, name := range names {
		collection := member.Directory.FindCollection(member.Parameters.ComputeCollectionID(name))
		if collection == nil {
			return nil, fmt.Errorf("company %q has no collection %.80q", d.getName(), name)
		}
		if secrets[name], err = provision.GenerateKeySecret(d.env, collection); err != nil {
			return nil, err
		}
		secrets[name].KeyEpoch = max(secrets[name].KeyEpoch, d.state.Collections[name].ReservedKeyEpoch+1)
		for _, company := range member.ListRemainingMembers(collection) {
			peer := member.Directory.FindCompany(company).Name
			if secretsByPeer[peer] == nil {
				secretsByPeer[peer] = map[string]*wire.CollectionSecret{}
			}
			secretsByPeer[peer][name] = secrets[name]
		}
	}
	delete(secretsByPeer, d.getName())
	peers := slices.Sorted(maps.Keys(secretsByPeer))
	for _, peer := range peers {
		if exchangeDirectory == "" {
			return nil, fmt.Errorf("%q needs the new keys; pass --exchange", peer)
		}
		// A message of v0.1.0 is overwritten: this program refuses it, and the format change supersedes its keys.
		path := filepath.Join(exchangeDirectory, formatMessageName(keyRound, d.getName(), peer))
		if !durable.IsAbsent(path) && !d.isFormat1Message(path, d.state.Manifest) {
			return nil, fmt.Errorf("%s has the message of an earlier rotation to %q; delete it once that company has accepted it", exchangeDirectory, peer)
		}
	}
	rotations, err := d.approveKeys(member, secrets)
	if err != nil {
		return nil, err
	}
	if len(peers) > 0 {
		d.state.UnwrittenMessages = map[string]message{}
	}
	for _, peer := range peers {
		name := formatMessageName(keyRound, d.getName(), peer)
		if d.state.UnwrittenMessages[name], err = d.buildMessage(name, peer, secretsByPeer[peer]); err != nil {
			return nil, err
		}
	}
	// A secret that another member has approved must not be lost here.
	if err := d.saveState(); err != nil {
		return nil, err
	}
	return rotations, d.flushMessages(exchangeDirectory)
}

// AcceptKeys approves the keys in sender's message in exchangeDirectory, and deletes that. Unless
// an agreement or a format change is in progress, it also replaces the message key, as Accept does.
// A key with an unacceptable epoch does not block the others. The error then names each such collection.
// Nor does the key of a collection that this company has not accepted, which causes a warning.
func (d *Directory) AcceptKeys(exchangeDirectory, sender string) ([]KeyRotation, error) {
	member, err := d.joinForRotation()
	if err != nil {
		return nil, err
	}
	if _, isKnown := d.state.Peers[sender]; !isKnown {
		return nil, fmt.Errorf("%.80q is not one of the peers %q", sender, d.listPeerNames())
	}
	var secrets map[string]*wire.CollectionSecret
	path := filepath.Join(exchangeDirectory, formatMessageName(keyRound, sender, d.getName()))
	var received message
	if err := readJSON(path, &received, &received.FormatVersion); err != nil {
		return nil, err
	}
	if accepted := d.state.AcceptedKeySignatures[sender]; accepted != nil && bytes.Equal(accepted, received.Signature) {
		d.warnings = append(d.warnings, fmt.Sprintf("an earlier command has accepted %s", path))
		if err := d.PublishManifest(exchangeDirectory); err != nil {
			return nil, err
		}
		return nil, os.Remove(path)
	}
	if err := d.readMessage(path, sender, &secrets); err != nil {
		if d.isFormat1Message(path, d.state.Peers[sender]) {
			return nil, fmt.Errorf("%s was written by v0.1.0; delete it and continue the upgrade, whose format change supersedes its keys", path)
		}
		return nil, err
	}
	var epochErr, unsharedErr error
	for _, name := range slices.Sorted(maps.Keys(secrets)) {
		collection := member.Directory.FindCollection(member.Parameters.ComputeCollectionID(name))
		if collection == nil || !slices.Contains(member.ListRemainingMembers(collection), d.state.Spec.GetCompanyID(sender)) ||
			ledger.CollectionID(secrets[name].GetCollection()) != collection.ID {
			unsharedErr = errors.Join(unsharedErr, fmt.Errorf("%s has a key for %.80q, which this company does not share with %q; "+
				"if it accepts that collection later, the sender must run \"cordon collection rotate-keys\" for it", path, name, sender))
			delete(secrets, name)
		} else if err := cmp.Or(member.CheckKeyEpoch(collection, secrets[name]), d.checkUnreserved(name, secrets[name].KeyEpoch)); err != nil {
			epochErr = errors.Join(epochErr, err)
			delete(secrets, name)
		}
	}
	if unsharedErr != nil {
		if epochErr == nil && len(secrets) == 0 {
			return nil, errors.Join(unsharedErr, ErrNoSharedKey)
		}
		d.warnings = append(d.warnings, unsharedErr.Error())
	}
	if epochErr != nil && len(secrets) == 0 {
		return nil, errors.Join(epochErr, os.Remove(path))
	}
	if d.state.AcceptedKeySignatures == nil {
		d.state.AcceptedKeySignatures = map[string][]byte{}
	}
	d.state.AcceptedKeySignatures[sender] = received.Signature
	rotations, err := d.approveKeys(member, secrets)
	if err == nil {
		err = errors.Join(d.replaceUnneededMessageKey(), d.setExchangeDirectory(exchangeDirectory))
	}
	if err == nil {
		err = d.PublishManifest(exchangeDirectory)
	}
	if err != nil {
		return nil, err
	}
	return rotations, errors.Join(epochErr, os.Remove(path))
}

func (d *Directory) checkUnreserved(name string, keyEpoch uint32) error {
	if keyEpoch <= d.state.Collections[name].ReservedKeyEpoch {
		return fmt.Errorf("collection %q: %q may have used key epoch %d before its recovery; it must start the next rotation itself",
			name, d.getName(), keyEpoch)
	}
	return nil
}

// joinForRotation requires that all executors get the new secrets in the same way, from the next update.
func (d *Directory) joinForRotation() (*provision.Member, error) {
	if err := d.checkCurrent(); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(d.company.Parameters.ListCompanyNodes(d.company.GetID()), d.hasKey) {
		return nil, errors.New("some nodes have no bundle yet; run \"cordon company bundle\" first")
	}
	return d.join()
}

// approveKeys adds secrets, which are by collection name, and their approvals to the state.
func (d *Directory) approveKeys(member *provision.Member, secrets map[string]*wire.CollectionSecret) (rotations []KeyRotation, err error) {
	var ordered []*wire.CollectionSecret
	for _, name := range slices.Sorted(maps.Keys(secrets)) {
		ordered, rotations = append(ordered, secrets[name]), append(rotations, KeyRotation{name, secrets[name].KeyEpoch})
	}
	if member, err = member.ApproveKeys(d.env, ordered...); err != nil {
		return nil, err
	}
	d.releaseConfirmedKeys()
	for name, secret := range secrets {
		if err := d.checkMembershipIssued(member.Directory.FindCollection(ledger.CollectionID(secret.Collection))); err != nil {
			return nil, err
		}
		d.state.Collections[name].Agreement = member.GetAgreement(ledger.CollectionID(secret.Collection))
		d.dropUnconfirmedKeys(name)
	}
	return rotations, nil
}

// CheckFormatApproved returns an error that names each collection in ids whose format change the company has not approved.
func (d *Directory) CheckFormatApproved(ids ...ledger.CollectionID) error {
	member, err := d.join()
	if err != nil {
		return err
	}
	for _, collection := range member.Directory.Collections {
		if !collection.IsFormatApproved() && slices.Contains(ids, collection.ID) {
			err = errors.Join(err, fmt.Errorf("collection %q: %q has approved no key of format %d; it must start the next rotation itself",
				collection.Name, d.getName(), ledger.Format2))
		}
	}
	return err
}

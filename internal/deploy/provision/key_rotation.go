package provision

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// maxKeyEpochStep keeps a member from using up the key epochs with one rotation.
const maxKeyEpochStep = 1024

// findLastRotation returns the approved change with the highest key epoch, or nil.
func findLastRotation(collection *ledger.Collection) (last *wire.Change) {
	for _, approval := range collection.Approvals {
		if approval.KeyEpoch > last.GetKeyEpoch() {
			last = &approval.Change.Change
		}
	}
	return last
}

// GenerateKeySecret returns a secret for the key epoch after the last one that the company has approved.
func GenerateKeySecret(env Environment, collection *ledger.Collection) (*wire.CollectionSecret, error) {
	secret, err := seal.GenerateCollectionSecret(env.Random)
	return &wire.CollectionSecret{Collection: uint64(collection.ID), KeyEpoch: findLastRotation(collection).GetKeyEpoch() + 1, Secret: secret}, err
}

// CheckKeyEpoch returns an error unless the epoch of secret may follow the last one that the member has approved in collection.
func (m *Member) CheckKeyEpoch(collection *ledger.Collection, secret *wire.CollectionSecret) error {
	if lastEpoch := findLastRotation(collection).GetKeyEpoch(); secret.KeyEpoch <= lastEpoch || secret.KeyEpoch-lastEpoch > maxKeyEpochStep {
		return fmt.Errorf("collection %q: the key has epoch %d, but %q has approved epoch %d; it must start the next rotation itself",
			collection.Name, secret.KeyEpoch, m.Manifest.Name, lastEpoch)
	}
	return nil
}

// ApproveKeys returns the member with secrets, each of another collection, for its executors, and with its
// approvals of their public keys. It approves one key per epoch, so the log never has a key that its executors lack.
func (m *Member) ApproveKeys(env Environment, secrets ...*wire.CollectionSecret) (*Member, error) {
	return m.approveKeys(env, nil, secrets)
}

// approveKeys passes each rotation through extendChange, unless that is nil.
func (m *Member) approveKeys(env Environment, extendChange func(ledger.CollectionID, *wire.Change) *wire.Change, secrets []*wire.CollectionSecret) (*Member, error) {
	var changes []*wire.Change
	for _, secret := range secrets {
		collection := m.Directory.FindCollection(ledger.CollectionID(secret.Collection))
		if collection == nil {
			return nil, fmt.Errorf("company %q has no collection with ID %d", m.Manifest.Name, secret.Collection)
		}
		if err := m.CheckKeyEpoch(collection, secret); err != nil {
			return nil, err
		}
		key, err := seal.NewCollectionKey(secret.Secret)
		if err != nil {
			return nil, fmt.Errorf("collection %q: %w", collection.Name, err)
		}
		change := &wire.Change{
			Collection: secret.Collection, KeyEpoch: secret.KeyEpoch, PublicKey: key.GetPublicKey(),
			FormatVersion: ledger.Format2.Encode(),
		}
		if extendChange != nil {
			change = extendChange(collection.ID, change)
		}
		changes = append(changes, change)
	}
	approved, err := m.ApproveChange(env, changes...)
	if err != nil {
		return nil, err
	}
	for _, secret := range secrets {
		agreement := approved.agreements[ledger.CollectionID(secret.Collection)]
		agreement.RotatedSecrets = append(slices.Clip(agreement.RotatedSecrets), secret)
		approved.agreements[ledger.CollectionID(secret.Collection)] = agreement
	}
	return approved, nil
}

// ListUnsignedRotations returns the company's key rotations, with which an executor checks its shares.
// They have no signatures, so a faulty executor cannot disclose a withheld approval to an orderer.
func (m *Member) ListUnsignedRotations() (rotations []*wire.ChangeApproval) {
	for _, collection := range m.Directory.Collections {
		for _, approval := range collection.Approvals {
			if approval.KeyEpoch != 0 {
				rotations = append(rotations, &wire.ChangeApproval{Change: approval.Encoded})
			}
		}
	}
	return rotations
}

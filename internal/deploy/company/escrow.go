package company

import (
	"bytes"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const escrowContext = "escrowed-keys"

// escrowState concerns the updates that carry an executor's update secret. The directory encrypts the keys of each one
// to the executor's release share, and then to an escrow key whose secret only the orderers' updates have.
type escrowState struct {
	// FirstRevision is that of the first such update since the upgrade or the last recovery, or zero.
	FirstRevision uint64 `json:"first_revision"`
	// IsConfirmed means that an orderer's configuration had the secret of one of PublicKeys, or that IsApplied is set.
	IsConfirmed bool `json:"is_confirmed,omitempty"`
	// IsApplied means that every executor has applied one of the updates, and so needs no escrow secret.
	// The remaining fields are then zero.
	IsApplied bool `json:"is_applied,omitempty"`
	// HasRotation reports whether one of the updates had a key rotation or a new collection.
	HasRotation bool `json:"has_rotation,omitempty"`
	// HadRotation reports whether HasRotation was set before a recovery.
	HadRotation bool `json:"had_rotation,omitempty"`
	// PublicKeys has the escrow keys through the update that set HasRotation. The secret of each restores all keys.
	PublicKeys [][]byte `json:"public_keys,omitempty"`
	// CertificateDigests has, by executor, the SHA-256 of its TLS certificate in each update. A revision would not
	// identify an update, since a restored copy of the directory repeats it.
	CertificateDigests map[uint32][][]byte `json:"certificate_digests,omitempty"`
}

// escrowKey is zero for an update that carries no update secret.
type escrowKey struct{ secret, publicKey []byte }

// generateEscrowKey returns the key for the update with the current revision.
func (d *Directory) generateEscrowKey() (key escrowKey, err error) {
	if !slices.ContainsFunc(d.company.Parameters.ListCompanyNodes(d.company.GetID()), d.needsUpdateSecret) {
		return key, nil
	}
	key.secret, key.publicKey, err = seal.GenerateMessageKey(d.env.Random)
	escrow := &d.state.Escrow
	if escrow.FirstRevision == 0 {
		escrow.FirstRevision = d.state.Revision
	}
	if !escrow.IsApplied && !escrow.HasRotation {
		escrow.PublicKeys = append(escrow.PublicKeys, key.publicKey)
	}
	return key, err
}

// addEscrowSecret changes only an orderer's update. It includes the secrets from LoadEscrowSecrets, because key
// decrypts no earlier update, and the orderer may have skipped those. Without them, such an orderer refuses the update.
func (d *Directory) addEscrowSecret(update *wire.NodeUpdate, key escrowKey) {
	if key.secret != nil && ledger.NodeID(update.Config.Node).Role() == ledger.RoleOrderer {
		update.Config.EscrowSecrets = append(slices.Clone(d.escrowSecrets), key.secret)
		update.FirstEscrowRevision = d.state.Escrow.FirstRevision
		update.NeedsEarlierEscrowSecret = d.state.Escrow.HasRotation && !d.canRestoreAllKeys()
	}
}

// canRestoreAllKeys reports whether LoadEscrowSecrets has read the secret of one of escrowState.PublicKeys.
func (d *Directory) canRestoreAllKeys() bool {
	return slices.ContainsFunc(d.escrowSecrets, func(secret []byte) bool {
		key, err := seal.NewCollectionKey(secret)
		return err == nil && containsBytes(d.state.Escrow.PublicKeys, key.GetPublicKey())
	})
}

func containsBytes(values [][]byte, value []byte) bool {
	return slices.ContainsFunc(values, func(other []byte) bool { return bytes.Equal(other, value) })
}

func (d *Directory) encryptEscrowedKeys(executor ledger.NodeID, key escrowKey, plaintext []byte) ([]byte, error) {
	ciphertext, err := d.encryptToReleaseShare(executor, plaintext)
	if err != nil {
		return nil, err
	}
	return seal.EncryptMessage(d.env.Random, key.publicKey, []byte(escrowContext), ciphertext)
}

func (d *Directory) encryptToReleaseShare(executor ledger.NodeID, plaintext []byte) ([]byte, error) {
	shareKeys := d.company.Manifest.Clusters[executor.Cluster().Shard].ShareKeys
	return crypto.EncryptToShare(d.env.Random, shareKeys[executor.Index()], plaintext)
}

// decryptEscrowedKeys removes the outer encryption with a secret from LoadEscrowSecrets, or returns nil.
func (d *Directory) decryptEscrowedKeys(ciphertext []byte) []byte {
	for _, secret := range d.escrowSecrets {
		if inner, err := seal.DecryptMessage(secret, []byte(escrowContext), ciphertext); err == nil {
			return inner
		}
	}
	return nil
}

// LoadEscrowSecrets reads the orderers' configurations at configPaths. Until Close, the executors' updates then have
// the keys of the updates that those orderers have applied. The directory stores none of the secrets.
// The configurations of all executors instead show that no escrow secret is needed.
func (d *Directory) LoadEscrowSecrets(configPaths []string) error {
	files, err := d.readConfigFiles(configPaths)
	if err != nil {
		return err
	}
	for _, file := range files {
		d.escrowSecrets = append(d.escrowSecrets, file.EscrowSecrets...)
	}
	slices.SortFunc(d.escrowSecrets, bytes.Compare)
	d.escrowSecrets = slices.CompactFunc(d.escrowSecrets, bytes.Equal)
	if executors := selectRole(files, ledger.RoleExecutor); len(executors) > 0 {
		if err := d.confirmExecutorUpdates(executors); len(d.escrowSecrets) == 0 {
			return err
		} else if err != nil {
			d.warnings = append(d.warnings, err.Error())
		}
	}
	if len(files) > 0 && len(d.escrowSecrets) == 0 {
		return fmt.Errorf("no escrow secret is in %q; expected an orderer that has applied an update since the upgrade or recovery", configPaths)
	}
	d.state.Escrow.IsConfirmed = d.state.Escrow.IsConfirmed || d.canRestoreAllKeys()
	return nil
}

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
	// IsConfirmed means that an orderer's configuration had one of the secrets.
	IsConfirmed bool `json:"is_confirmed,omitempty"`
	// Until then, PublicKeys has the escrow keys, and HasRotation reports whether one of the updates had a key rotation.
	PublicKeys  [][]byte `json:"public_keys,omitempty"`
	HasRotation bool     `json:"has_rotation,omitempty"`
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
	if !escrow.IsConfirmed {
		escrow.PublicKeys = append(escrow.PublicKeys, key.publicKey)
	}
	return key, err
}

// addEscrowSecret changes only an orderer's update. It includes the secrets from LoadEscrowSecrets, because key
// decrypts no earlier update, and the orderer may have skipped those.
func (d *Directory) addEscrowSecret(update *wire.NodeUpdate, key escrowKey) {
	if key.secret != nil && ledger.NodeID(update.Config.Node).Role() == ledger.RoleOrderer {
		update.Config.EscrowSecrets = append(slices.Clone(d.escrowSecrets), key.secret)
		update.FirstEscrowRevision, update.NeedsEarlierEscrowSecret = d.state.Escrow.FirstRevision, d.state.Escrow.HasRotation
	}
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
	if len(files) > 0 && len(d.escrowSecrets) == 0 {
		return fmt.Errorf("no escrow secret is in %q; expected an orderer that has applied an update since the upgrade or recovery", configPaths)
	}
	for _, secret := range d.escrowSecrets {
		key, err := seal.NewCollectionKey(secret)
		if err == nil && slices.ContainsFunc(d.state.Escrow.PublicKeys, func(other []byte) bool { return bytes.Equal(other, key.GetPublicKey()) }) {
			d.state.Escrow = escrowState{FirstRevision: d.state.Escrow.FirstRevision, IsConfirmed: true}
		}
	}
	return nil
}

package update

import (
	"bytes"
	"crypto/rand"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/reshare"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	lostUpdateRemedy   = "apply that one first or, if it is lost, replace this executor"
	lostRotationRemedy = "apply that one first. If it is lost, drop an unconfirmed key with another " +
		"\"cordon collection rotate-keys\", or else replace this executor"
)

// generateUpdateSecret gives an executor of v0.1.0 its update secret. The directory learns the public key from its state.
func generateUpdateSecret(merged *wire.NodeConfig) (err error) {
	if ledger.NodeID(merged.Node).Role() == ledger.RoleExecutor && len(merged.UpdateSecret) == 0 {
		merged.UpdateSecret, err = seal.GenerateCollectionSecret(rand.Reader)
	}
	return err
}

// addIssuedKeys returns changes with the keys of earlier updates that nodeConfig decrypts and lacks, and that satisfy
// isAgreed. Any other ciphertext matters only if the node lacks its keys, which mergeSecrets and checkSecrets report.
func addIssuedKeys(
	changes *wire.NodeConfig, ciphertexts [][]byte, nodeConfig *wire.NodeConfig, isAgreed func(*wire.CollectionSecret) bool,
) *wire.NodeConfig {
	changes = proto.CloneOf(changes)
	secrets := decryptKeyChain(nodeConfig, ciphertexts, nodeConfig.ReleaseShare, nodeConfig.Reshare.GetNextShare())
	for _, secret := range secrets {
		if keyring.FindSecret(nodeConfig.CollectionSecrets, secret.Collection, secret.KeyEpoch) != nil || !isAgreed(secret) {
			continue
		}
		if named := keyring.FindSecret(changes.CollectionSecrets, secret.Collection, secret.KeyEpoch); named == nil && secret.KeyEpoch == 0 {
			changes.CollectionSecrets = append(changes.CollectionSecrets, secret)
		} else if named != nil && !keyring.HasKey(named) {
			named.Secret, named.Share = secret.Secret, secret.Share
		}
	}
	return changes
}

// isAgreedKey reports whether secret has the public key in its descriptor or in one of approvals. A recovered company
// directory may also have issued keys that it has abandoned.
func isAgreedKey(secret *wire.CollectionSecret, directory *ledger.Directory, approvals []*wire.ChangeApproval) bool {
	publicKey := secret.Share.GetPublicKey()
	if secret.Share == nil {
		key, err := seal.NewCollectionKey(secret.Secret)
		if err != nil {
			return false
		}
		publicKey = key.GetPublicKey()
	}
	if secret.KeyEpoch == 0 {
		collection := directory.FindCollection(ledger.CollectionID(secret.Collection))
		return collection != nil && bytes.Equal(collection.PublicKey, publicKey)
	}
	return slices.ContainsFunc(approvals, func(approval *wire.ChangeApproval) bool {
		change, err := ledger.ParseChange(approval.GetChange())
		return err == nil && change.Collection == secret.Collection && change.KeyEpoch == secret.KeyEpoch && bytes.Equal(change.PublicKey, publicKey)
	})
}

// decryptKeyChain uses shares, the update secrets of nodeConfig, and those that v0.2.0 put into the preceding ciphertexts.
func decryptKeyChain(nodeConfig *wire.NodeConfig, ciphertexts [][]byte, shares ...[]byte) (secrets []*wire.CollectionSecret) {
	updateSecrets := [][]byte{nodeConfig.UpdateSecret, reshare.DeriveUpdateSecret(nodeConfig.Reshare)}
	for _, ciphertext := range ciphertexts {
		var issued wire.IssuedKeys
		if issued.UnmarshalVT(decryptIssuedKeys(updateSecrets, shares, ciphertext)) != nil {
			continue
		}
		if len(issued.UpdateSecret) > 0 {
			// The earlier secrets stay, since the directory encrypts nothing to that of an update that it failed to write.
			updateSecrets = slices.Insert(updateSecrets, 0, issued.UpdateSecret)
		}
		secrets = append(secrets, issued.Secrets...)
	}
	return secrets
}

// decryptIssuedKeys returns nil if none of updateSecrets and shares fits.
func decryptIssuedKeys(updateSecrets, shares [][]byte, ciphertext []byte) []byte {
	for _, secret := range updateSecrets {
		if plaintext, err := seal.DecryptMessage(secret, []byte(keyring.IssuedKeysContext), ciphertext); err == nil {
			return plaintext
		}
	}
	for _, share := range shares {
		if plaintext, err := crypto.DecryptWithShare(share, ciphertext); err == nil {
			return plaintext
		}
	}
	return nil
}

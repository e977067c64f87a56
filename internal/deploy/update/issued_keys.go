package update

import (
	"bytes"
	"errors"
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
	lostUpdateRemedy = "apply that one first or, if it is lost, write another with \"cordon company update --from\" " +
		"and the configuration of each orderer that has applied an earlier one"
	lostRotationRemedy = lostUpdateRemedy + "; if none has, withdraw the key with \"cordon company recover\" " +
		"and the configurations of all orderers"
)

// ExecutorConfirmationRemedy says how to show the company directory that the executors need no escrow secret.
// The filter keeps each executor's shares on its machine.
const ExecutorConfirmationRemedy = "run \"cordon company update\" with a --from for each executor's output of " +
	"jq '{format_version, node, revision, directory, tls: {certificate: .tls.certificate}}' config.json"

// mergeEscrowSecrets keeps an orderer from approving a key that neither an executor nor an escrow secret may provide.
// merged must still have the node's current revision.
func mergeEscrowSecrets(merged *wire.NodeConfig, update *wire.NodeUpdate) error {
	isFirstUpdate := merged.Revision < update.FirstEscrowRevision
	if isFirstUpdate && update.NeedsEarlierEscrowSecret {
		return errors.New("it approves a key rotation that is in an earlier update, or has a collection of one; " + lostRotationRemedy +
			"; if every executor has applied an update since the upgrade or recovery, instead " + ExecutorConfirmationRemedy)
	}
	secrets := update.Config.EscrowSecrets
	if !isFirstUpdate && len(merged.EscrowSecrets) > 0 && len(secrets) > 0 {
		secrets = secrets[:len(secrets)-1] // The last one is the update's own, which restores no more than a stored one.
	}
	for _, secret := range secrets {
		if !slices.ContainsFunc(merged.EscrowSecrets, func(stored []byte) bool { return bytes.Equal(stored, secret) }) {
			merged.EscrowSecrets = append(merged.EscrowSecrets, secret)
		}
	}
	return nil
}

// addIssuedKeys returns changes with the keys of earlier updates that nodeConfig decrypts and lacks, and that satisfy
// isAgreed. Any other ciphertext matters only if the node lacks its keys, which mergeSecrets and checkSecrets report.
func addIssuedKeys(
	changes *wire.NodeConfig, ciphertexts [][]byte, nodeConfig *wire.NodeConfig, isAgreed func(*wire.CollectionSecret) bool,
) *wire.NodeConfig {
	changes = proto.CloneOf(changes)
	secrets, _ := decryptKeyChain(nodeConfig, ciphertexts, nodeConfig.ReleaseShare, nodeConfig.Reshare.GetNextShare())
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
	// The executor keeps an update secret that leads to the new one, since a restored company directory may encrypt to it.
	if _, lastUpdateSecret := decryptKeyChain(nodeConfig, ciphertexts); bytes.Equal(lastUpdateSecret, changes.UpdateSecret) {
		changes.UpdateSecret = nil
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

// decryptKeyChain uses shares, the update secrets of nodeConfig, and those in the preceding ciphertexts.
func decryptKeyChain(nodeConfig *wire.NodeConfig, ciphertexts [][]byte, shares ...[]byte) (secrets []*wire.CollectionSecret, lastUpdateSecret []byte) {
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
	return secrets, updateSecrets[0]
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

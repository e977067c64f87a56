package keyring

import (
	"bytes"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/crypto/thresholddh"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Key is an executor's key of one collection in one key epoch.
type Key struct {
	// CollectionKey includes the private key exactly if Shares is empty, as in a key epoch of format 1.
	*seal.CollectionKey
	// Shares has the executor's share and, from its confirmation of a resharing to the update that ends it, the next one.
	Shares []*thresholddh.Share
}

// FindSecret returns the entry of secrets for one key epoch of a collection, or nil.
func FindSecret(secrets []*wire.CollectionSecret, collection uint64, keyEpoch uint32) *wire.CollectionSecret {
	for _, secret := range secrets {
		if secret.GetCollection() == collection && secret.GetKeyEpoch() == keyEpoch {
			return secret
		}
	}
	return nil
}

// HasKey reports whether secret, which may be nil, does more than name a key epoch.
func HasKey(secret *wire.CollectionSecret) bool {
	return len(secret.GetSecret()) > 0 || secret.GetShare() != nil
}

// LoadKey decodes and checks the key that the executor with nodeConfig has for one key epoch of a collection.
func LoadKey(nodeConfig *wire.NodeConfig, collection ledger.CollectionID, keyEpoch uint32) (*Key, error) {
	secret := FindSecret(nodeConfig.CollectionSecrets, uint64(collection), keyEpoch)
	if !HasKey(secret) {
		return nil, fmt.Errorf("the configuration has no key of key epoch %d", keyEpoch)
	}
	if secret.Share == nil {
		wholeKey, err := seal.NewCollectionKey(secret.Secret)
		return &Key{CollectionKey: wholeKey}, err
	}
	publicKey, err := seal.NewPublicCollectionKey(secret.Share.PublicKey, secret.Share.MacKey)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(computeMACKeyCheck(publicKey), secret.Share.MacKeyCheck) {
		return nil, errors.New("the MAC key does not match its check value")
	}
	encodedShares := []*wire.KeyShare{secret.Share}
	if next := FindSecret(nodeConfig.Reshare.GetNextCollectionSecrets(), uint64(collection), keyEpoch).GetShare(); next != nil {
		encodedShares = append(encodedShares, next)
	}
	key := &Key{CollectionKey: publicKey}
	for _, encoded := range encodedShares {
		index := ledger.NodeID(nodeConfig.Node).Index()
		share, err := thresholddh.NewShare(index, encoded.Scalar, encoded.VerificationKeys, secret.Share.PublicKey)
		if err != nil {
			return nil, err
		}
		key.Shares = append(key.Shares, share)
	}
	return key, nil
}

func computeMACKeyCheck(key *seal.CollectionKey) []byte {
	mac := key.ComputeMAC("key-check", key.GetPublicKey())
	return mac[:]
}

// LoadCollectionKey is LoadKey with an error for the operator. It also compares the key of epoch 0 with the descriptor.
func LoadCollectionKey(nodeConfig *wire.NodeConfig, collection *ledger.Collection, keyEpoch uint32) (*Key, error) {
	key, err := LoadKey(nodeConfig, collection.ID, keyEpoch)
	if err == nil && keyEpoch == 0 && !bytes.Equal(key.GetPublicKey(), collection.PublicKey) {
		err = errors.New("it does not match the descriptor's public key")
	}
	if err != nil {
		return nil, fmt.Errorf("the key of collection %q in key epoch %d is damaged; restore config.json from its backup, "+
			"and keep the data directory: %w", collection.Name, keyEpoch, err)
	}
	return key, nil
}

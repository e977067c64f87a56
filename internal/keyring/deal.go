package keyring

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha512"
	"fmt"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/crypto/thresholddh"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Deal returns the share of a collection secret for executor, one of executorCount in its cluster.
//
// The cluster's polynomial is a pseudorandom function of the secret and the cluster. Executors that are bundled by
// separate commands, or by a command that is repeated after a crash, therefore get shares of the same polynomial.
func Deal(secret *wire.CollectionSecret, executor ledger.NodeID, executorCount int) (*wire.CollectionSecret, error) {
	key, err := seal.NewCollectionKey(secret.Secret)
	if err != nil {
		return nil, err
	}
	label := fmt.Sprintf("cordon v2 polynomial of company %d shard %d", executor.Cluster().Company, executor.Cluster().Shard)
	coefficients, err := hkdf.Key(sha512.New, secret.Secret, nil, label, executorCount*sha512.Size)
	if err != nil {
		return nil, fmt.Errorf("derive the polynomial: %w", err)
	}
	sharing, err := thresholddh.Split(bytes.NewReader(coefficients), key.GetPrivateKey(), executorCount)
	if err != nil {
		return nil, err
	}
	return &wire.CollectionSecret{Collection: secret.Collection, KeyEpoch: secret.KeyEpoch, Share: &wire.KeyShare{
		PublicKey: key.GetPublicKey(), MacKey: key.GetMACKey(), MacKeyCheck: computeMACKeyCheck(key),
		Scalar: sharing.Shares[executor.Index()], VerificationKeys: sharing.VerificationKeys,
	}}, nil
}

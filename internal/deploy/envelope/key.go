package envelope

import (
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// GetSeed returns the machine's permanent secret, from which its envelope key derives. An orderer uses its signing seed.
// Any other node derives a seed from its first secrets, and must store it as SigningSeed before those change.
// A node of v0.4.0 therefore has an envelope key before its first update, and can return to that version afterwards.
func GetSeed(nodeConfig *wire.NodeConfig) []byte {
	if len(nodeConfig.SigningSeed) > 0 {
		return nodeConfig.SigningSeed
	}
	seed := ledger.ComputeHash("node seed", slices.Concat(nodeConfig.Tls.GetPrivateKey(), nodeConfig.UpdateSecret))
	return seed[:]
}

func deriveSecret(nodeConfig *wire.NodeConfig) []byte {
	secret := ledger.ComputeHash("envelope secret", GetSeed(nodeConfig))
	return secret[:]
}

// DerivePublicKey returns the key to which the updates of the node with nodeConfig are encrypted.
func DerivePublicKey(nodeConfig *wire.NodeConfig) ([]byte, error) {
	key, err := seal.NewCollectionKey(deriveSecret(nodeConfig))
	if err != nil {
		return nil, err
	}
	return key.GetPublicKey(), nil
}

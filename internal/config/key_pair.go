package config

import (
	"bytes"
	"fmt"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// checkKeyPair compares the node's signing seed or release share with its public key in the directory.
func checkKeyPair(config *wire.NodeConfig) error {
	const mismatchFormat = "%s does not match the node's public key in the directory; restore the file from a copy, or replace the node"
	node := ledger.NodeID(config.Node)
	keys := ledger.FindEncodedClusterKeys(config.Directory, node.Cluster())
	isKeyPair := func(secret []byte, derivePublicKey func([]byte) ([]byte, error), publicKeys [][]byte) bool {
		publicKey, err := derivePublicKey(secret)
		return err == nil && node.Index() < len(publicKeys) && bytes.Equal(publicKey, publicKeys[node.Index()])
	}
	if len(config.SigningSeed) > 0 && !isKeyPair(config.SigningSeed, crypto.DerivePublicKey, keys.GetOrdererKeys()) {
		return fmt.Errorf(mismatchFormat, "signing_seed")
	}
	// A replacement executor has no share until it confirms the resharing.
	if len(config.ReleaseShare) > 0 && !isKeyPair(config.ReleaseShare, crypto.DeriveShareKey, keys.GetShareKeys()) {
		return fmt.Errorf(mismatchFormat, "release_share")
	}
	return nil
}

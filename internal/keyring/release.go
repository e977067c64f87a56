package keyring

import (
	"bytes"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

// LoadReleaseSigners returns the signers of an executor's shares of its cluster's release key. next is nil
// except for a survivor of a resharing, from its confirmation to the update that ends the resharing.
func LoadReleaseSigners(nodeConfig *wire.NodeConfig, suite crypto.Suite) (current, next crypto.Signer, err error) {
	current, err = suite.NewShareSigner(nodeConfig.ReleaseShare)
	if share := nodeConfig.Reshare.GetNextShare(); err == nil && len(share) > 0 && !bytes.Equal(share, nodeConfig.ReleaseShare) {
		next, err = suite.NewShareSigner(share)
	}
	return current, next, err
}

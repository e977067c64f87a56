package update

import (
	"strings"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestUpdateReplacesNoShareOfAHeldKeyEpoch(t *testing.T) {
	buildConfig := func(scalar byte) *wire.NodeConfig {
		share := &wire.KeyShare{PublicKey: []byte("key"), Scalar: []byte{scalar}}
		return &wire.NodeConfig{CollectionSecrets: []*wire.CollectionSecret{{Collection: 1, KeyEpoch: 1, Share: share}}}
	}
	require.NoError(t, checkSecretsKept(buildConfig(1), buildConfig(1), &ledger.Directory{}))
	if err := checkSecretsKept(buildConfig(1), buildConfig(2), &ledger.Directory{}); err == nil || !strings.Contains(err.Error(), "key epoch 1") {
		t.Errorf("another share of the same key got %v, expected a refusal that names key epoch 1", err)
	}
}

package reshare

import (
	"crypto/rand"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestRetiredSharesDoNotSignForNewReleaseKey(t *testing.T) {
	for executorFaults := 1; executorFaults <= 2; executorFaults++ {
		c, message := startCeremonyWithKey(t, true, executorFaults, 1), []byte("release")
		for len(c.verify().ListAwaited()) > 0 {
			c.advance(c.verify().ListAwaited()[0])
		}
		key := require.Value(c.directory.Suite.NewThresholdVerifier(c.verify().NextKeys.ReleaseKey, nil))
		canSign := func(configs []*wire.NodeConfig, getShare func(*wire.NodeConfig) []byte) bool {
			var shares []crypto.Share
			for index, nodeConfig := range configs[:executorFaults+1] {
				signer := require.Value(c.directory.Suite.NewShareSigner(getShare(nodeConfig)))
				shares = append(shares, crypto.Share{Index: index, Signature: signer.Sign(message)})
			}
			return key.Verify(message, require.Value(key.Combine(shares)))
		}
		if canSign(c.old, (*wire.NodeConfig).GetReleaseShare) {
			t.Errorf("g=%d: g+1 retired shares form a signature of the new key", executorFaults)
		}
		if !canSign(c.configs, func(nodeConfig *wire.NodeConfig) []byte { return nodeConfig.Reshare.NextShare }) {
			t.Errorf("g=%d: g+1 new shares form no signature", executorFaults)
		}
	}
}

// A dealer that could commit to a secret without knowing it could cancel the honest dealer's part of the key.
func TestDealerOfNewReleaseKeyMustKnowItsSecret(t *testing.T) {
	c := startCeremonyWithKey(t, true, 1, 1)
	c.advance(0, 1, 2)
	dealer := c.getParticipant(c.configs[0])
	commitments, subShares, err := crypto.DealShare(rand.Reader, nil, 2, 3)
	require.NoError(t, err)
	commitments[0] = dealer.dealings[0].Commitments[0]
	require.NoError(t, dealer.publishDealing(commitments, subShares, require.Value(dealer.dealCollectionKeys())))
	c.expectError(c.configs[1], "signed a wrong dealing")
}

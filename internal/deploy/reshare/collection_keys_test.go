package reshare

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// requireNewKeyShares requires that the executor has every earlier key, with no old share and in the sharing of executor 0.
func (c *ceremony) requireNewKeyShares(index int) {
	c.t.Helper()
	for _, secret := range c.old[index].CollectionSecrets {
		loadKey := func(nodeConfig *wire.NodeConfig) *keyring.Key {
			return require.Value(keyring.LoadKey(nodeConfig, ledger.CollectionID(secret.Collection), secret.KeyEpoch))
		}
		old, current := loadKey(c.old[index]), loadKey(c.configs[index])
		if !bytes.Equal(old.GetPublicKey(), current.GetPublicKey()) || !bytes.Equal(old.GetMACKey(), current.GetMACKey()) ||
			len(old.Shares) != len(current.Shares) {
			c.t.Fatalf("executor %d has another key in key epoch %d", index, secret.KeyEpoch)
		}
		if secret.Share != nil && (bytes.Contains(wire.Encode(c.configs[index]), secret.Share.Scalar) ||
			current.Shares[0].GetSharingID() != loadKey(c.configs[0]).Shares[0].GetSharingID()) {
			c.t.Errorf("executor %d keeps its old share of key epoch %d, or has one of another sharing", index, secret.KeyEpoch)
		}
	}
}

func TestResharingCoversEveryKeyEpoch(t *testing.T) {
	c := startCeremony(t, 1, 2)
	addEpoch := func(keyEpoch uint32, isSplit, isReshared bool) {
		for index, old := range c.old {
			secret := &wire.CollectionSecret{
				Collection: old.CollectionSecrets[0].Collection, KeyEpoch: keyEpoch, Secret: bytes.Repeat([]byte{byte(keyEpoch)}, 32),
			}
			if isSplit {
				secret = require.Value(keyring.Deal(secret, testCluster.Executor(index), len(c.old)))
			}
			if isReshared {
				old.CollectionSecrets = append(old.CollectionSecrets, secret)
			}
			if index != 2 || !isReshared {
				// The order of the entries differs between executors that were replaced at different times.
				c.configs[index].CollectionSecrets = slices.Insert(c.configs[index].CollectionSecrets, index, secret)
			}
		}
	}
	addEpoch(1, false, true)
	addEpoch(2, true, true)
	c.advance(2, 0, 1, 0, 1, 2)
	addEpoch(3, true, false)
	nextKeys := c.verify().NextKeys
	for index, nodeConfig := range c.configs {
		ledger.FindEncodedClusterKeys(nodeConfig.Directory, testCluster).ShareKeys = nextKeys.ShareKeys
		require.NoError(t, SwitchShare(nodeConfig))
		c.requireNewKeyShares(index)
		require.Value(keyring.LoadKey(nodeConfig, ledger.CollectionID(c.old[0].CollectionSecrets[0].Collection), 3))
	}
}

func TestWrongDealingOfCollectionKeyNamesItsDealer(t *testing.T) {
	for _, alter := range []func(keys *keyDealings){
		func(keys *keyDealings) { keys.sharings[1] = keys.sharings[0] },
		func(keys *keyDealings) { keys.sharings[1].Shares[2] = keys.sharings[1].Shares[0] },
		func(keys *keyDealings) { keys.sharings = keys.sharings[:1] },
	} {
		c := startCeremony(t, 1, 2)
		c.advance(0, 1, 2, 0)
		dealer := c.getParticipant(c.configs[1])
		commitments, subShares, err := crypto.DealShare(rand.Reader, dealer.config.ReleaseShare, 2, 3)
		require.NoError(t, err)
		keys := require.Value(dealer.dealCollectionKeys())
		alter(&keys)
		require.NoError(t, dealer.publishDealing(commitments, subShares, keys))
		c.expectError(c.configs[2], "maker-s1-executor1 signed a wrong dealing")
	}
}

// Executors that switched to shares of different polynomials would lose the cluster's key.
func TestSecondDealingOfCollectionKeysVoidsConfirmations(t *testing.T) {
	c := startCeremony(t, 1, 2)
	c.advance(0, 1, 2, 0)
	commitments, subShares, err := crypto.DealShare(rand.Reader, c.configs[1].ReleaseShare, 2, 3)
	require.NoError(t, err)
	for _, confirming := range []int{0, 2} {
		dealer := c.getParticipant(c.configs[1])
		require.NoError(t, dealer.publishDealing(commitments, subShares, require.Value(dealer.dealCollectionKeys())))
		c.advance(confirming)
	}
	if awaited := c.verify().ListAwaited(); !slices.Equal(awaited, []int{0, 1}) {
		t.Errorf("the transcript awaits %v, expected 0 and 1", awaited)
	}
	c.expectError(c.configs[0], "has changed its dealing")
}

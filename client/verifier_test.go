package client

import (
	"crypto/rand"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport/transporttest"
)

func TestCacheAcceptsOnlyWhatWasVerified(t *testing.T) {
	suite := crypto.NewSuite()
	keys, err := crypto.GenerateThresholdKeys(rand.Reader, 1, 1)
	transporttest.RequireNoError(t, err)
	key, err := suite.NewThresholdVerifier(keys.GroupKey, keys.ShareKeys)
	transporttest.RequireNoError(t, err)
	signer, err := suite.NewShareSigner(keys.Shares[0])
	transporttest.RequireNoError(t, err)
	workers := newWorkerPool()
	workers.start(1)
	defer workers.stop()
	verifier, verdicts := newBundleVerifier(&ledger.ReleaseKey{ThresholdVerifier: key}, &pairingQueue{workers: workers}), make(chan bool, 1)
	// The second round meets whatever the first one cached.
	for range 2 {
		for _, signed := range []string{"first", "second"} {
			for _, statement := range []string{"first", "second"} {
				verifier.verifyBundle([]byte(statement), signer.Sign(ledger.FrameStatement([]byte(signed))), func(isValid bool) { verdicts <- isValid })
				if isValid := transporttest.ReceiveValue(t, verdicts); isValid != (signed == statement) {
					t.Errorf("verdict on statement %q with the signature of %q is %v", statement, signed, isValid)
				}
			}
		}
	}
}

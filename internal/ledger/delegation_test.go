package ledger

import (
	"crypto/rand"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/require"
)

func TestDelegationIsValidInOneCollection(t *testing.T) {
	suite := crypto.NewSuite()
	seed, publicKey, err := crypto.GenerateSigningKey(rand.Reader)
	require.NoError(t, err)
	seat := Seat{Cluster: ClusterID{Company: 1}, getDelegationVerifier: func() (crypto.Verifier, error) { return suite.NewVerifier(publicKey) }}
	own, other := &Collection{GenesisHash: Hash{1}}, &Collection{GenesisHash: Hash{2}}
	delegation := own.SignDelegation(require.Value(suite.NewSigner(seed)), seat.Cluster.Orderer(0), publicKey)
	signature := append(make([]byte, crypto.SignatureSize), delegation.Certificate...)
	_, _, err = seat.ResolveSignature(suite, own, 0, signature)
	require.NoError(t, err)
	if _, _, err := seat.ResolveSignature(suite, other, 0, signature); err == nil {
		t.Error("a collection with another descriptor accepts the delegation")
	}
}

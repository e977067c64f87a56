package ledger_test

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// A node without later blocks cannot tell when an attestation was signed.
func TestKnownBugRetiredOrdererKeysForgeEarlierBlocks(t *testing.T) {
	f, cluster := getFixture(), ledger.ClusterID{Company: 1}
	member, forged := f.consortium.GetMember(1), f.buildEmptyChild(ledger.NewGenesisHeader(f.shared), 0, nil)
	var attestations []*wire.Signature
	for index := range f.OrdererFaults + 1 {
		signer := require.Value(f.Suite.NewSigner(member.Clusters[0].OrdererSeeds[index]))
		member = require.Value(member.ReplaceOrdererKey(provisiontest.NewEnvironment(f.Suite), cluster.Orderer(index)))
		signature := signer.Sign(ledger.FrameBlockAttestation(forged.Hash))
		attestations = append(attestations, &wire.Signature{Signer: uint32(cluster.Orderer(index)), Signature: signature})
	}
	var violation error
	if _, err := member.Directory.VerifyBlockAttestations(cluster, forged, attestations); err == nil {
		violation = errors.New("f+1 retired keys attest a block that never committed")
	}
	require.ExpectFailure(t, violation, `f\+1 retired keys attest a block that never committed`)
}

package ledger_test

import (
	"testing"

	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// The first check is the boundary of the long-range assumption: a node without the update cannot tell when an attestation was signed.
func TestRetiredKeysAttestEarlierBlocksUntilTheyAreRefused(t *testing.T) {
	f, cluster := getFixture(), ledger.ClusterID{Company: 1}
	member, forged := f.consortium.GetMember(1), f.buildEmptyChild(ledger.NewGenesisHeader(f.shared), 0, nil)
	var attestations []*wire.Signature
	for index := range f.OrdererFaults + 1 {
		signer := require.Value(f.Suite.NewSigner(member.Clusters[0].OrdererSeeds[index]))
		member = require.Value(member.ReplaceOrdererKey(provisiontest.NewEnvironment(f.Suite), cluster.Orderer(index)))
		signature := signer.Sign(ledger.FrameBlockAttestation(forged.Hash))
		attestations = append(attestations, &wire.Signature{Signer: uint32(cluster.Orderer(index)), Signature: signature})
	}
	if _, err := member.Directory.VerifyBlockAttestations(cluster, forged, attestations); err != nil {
		t.Errorf("before the refusal: %v", err)
	}
	member = require.Value(member.RefuseRetiredKeys(provisiontest.NewEnvironment(f.Suite)))
	directory := require.Value(ledger.NewDirectory(member.EncodeOrdererDirectory(), f.Suite))
	if _, err := directory.VerifyBlockAttestations(cluster, forged, attestations); err == nil {
		t.Error("f+1 refused keys attest a block that never committed")
	}
}

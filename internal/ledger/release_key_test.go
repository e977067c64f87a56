package ledger_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestReleaseKeyAdvancesOnlyByAuthorityCertificate(t *testing.T) {
	consortium := provisiontest.NewConsortium(crypto.NewSuite(), provisiontest.NewPairSpec(2, 0))
	cluster := ledger.ClusterID{Company: 1, Shard: 1}
	directory := consortium.GetMember(1).Directory
	announceKey := func(issuer ledger.CompanyID, named ledger.ClusterID, generation uint32) *wire.ReleaseKeyAnnouncement {
		authority := require.Value(directory.Suite.NewSigner(consortium.GetMember(issuer).AuthoritySeed))
		keys := require.Value(crypto.GenerateThresholdKeys(rand.Reader, 1, directory.ExecutorCount()))
		certified := &wire.ClusterKeys{ReleaseKey: keys.GroupKey, ShareKeys: keys.ShareKeys, ShareGeneration: generation}
		return &wire.ReleaseKeyAnnouncement{Certificate: wire.Encode(ledger.CertifyReleaseKey(authority, named, certified)), ShareKeys: keys.ShareKeys}
	}
	current := require.Value(directory.AdvanceReleaseKey(cluster, require.Value(directory.GetReleaseVerifier(cluster)), announceKey(1, cluster, 2)))
	if current.Generation != 2 || require.Value(directory.AdvanceReleaseKey(cluster, current, announceKey(1, cluster, 1))) != current {
		t.Fatalf("generation %d, expected 2 both before and after an announcement of generation 1", current.Generation)
	}
	valid := announceKey(1, cluster, 3)
	for name, announcement := range map[string]*wire.ReleaseKeyAnnouncement{
		"partner's signature": announceKey(2, cluster, 3),
		"other shard":         announceKey(1, ledger.ClusterID{Company: 1}, 3),
		"other share keys":    {Certificate: valid.Certificate, ShareKeys: current.ShareKeys},
		"no share keys":       {Certificate: valid.Certificate},
		"unknown field":       {Certificate: slices.Concat(valid.Certificate, []byte{15 << 3, 1}), ShareKeys: valid.ShareKeys},
	} {
		if key, err := directory.AdvanceReleaseKey(cluster, current, announcement); err == nil || key != current {
			t.Errorf("%s: generation %d, error %v", name, key.Generation, err)
		}
	}
}

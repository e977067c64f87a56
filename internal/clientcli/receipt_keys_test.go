package clientcli

import (
	"testing"

	"pinegate.example/cordon/internal/wire"
)

func TestFingerprintSurvivesNodeReplacement(t *testing.T) {
	computeWithKeys := func(releaseKey, nodeKey byte) string {
		nodeKeys := [][]byte{{nodeKey}}
		cluster := &wire.ClusterKeys{ReleaseKey: []byte{releaseKey}, OrdererKeys: nodeKeys, ShareKeys: nodeKeys, ShareGeneration: uint32(nodeKey)}
		return computeFingerprint(&wire.Directory{Companies: []*wire.Company{{Id: 1, Clusters: []*wire.ClusterKeys{cluster}}}})
	}
	if computeWithKeys(1, 1) != computeWithKeys(1, 2) {
		t.Error("the fingerprint depends on the keys of single nodes")
	}
	if computeWithKeys(1, 1) == computeWithKeys(2, 1) {
		t.Error("the fingerprint does not depend on the release key")
	}
}

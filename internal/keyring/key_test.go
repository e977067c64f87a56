package keyring_test

import (
	"bytes"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// With a damaged key, an executor would take its intact store for a foreign or a diverged one.
func TestDamagedKeyNamesConfiguration(t *testing.T) {
	member := provisiontest.NewConsortium(crypto.NewSuite(), provisiontest.NewPairSpec(1, 0)).GetMember(1)
	executor, collection := ledger.ClusterID{Company: 1}.Executor(1), member.Directory.Collections[0]
	split := require.Value(member.DealCollectionKeys(executor))[0]
	whole := &wire.CollectionSecret{Collection: split.Collection, Secret: bytes.Clone(member.GetAgreement(collection.ID).Secret)}
	share := split.Share
	for secret, fields := range map[*wire.CollectionSecret][][]byte{
		whole: {whole.Secret},
		split: append([][]byte{share.PublicKey, share.MacKey, share.MacKeyCheck, share.Scalar}, share.VerificationKeys...),
	} {
		nodeConfig := &wire.NodeConfig{Node: uint32(executor), CollectionSecrets: []*wire.CollectionSecret{secret}}
		require.Value(keyring.LoadCollectionKey(nodeConfig, collection, 0))
		for index, field := range fields {
			for offset := range field {
				field[offset] ^= 1 << (offset % 8)
				if _, err := keyring.LoadCollectionKey(nodeConfig, collection, 0); err == nil || !strings.Contains(err.Error(), "config.json") {
					t.Fatalf("a flipped bit at offset %d of field %d gives the error %v", offset, index, err)
				}
				field[offset] ^= 1 << (offset % 8)
			}
		}
	}
}

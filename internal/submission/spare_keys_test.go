package submission

import (
	"crypto/rand"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func TestPreparedKeysAreBoundedAndUsedOnce(t *testing.T) {
	key := require.Value(seal.NewCollectionKey(require.Value(seal.GenerateCollectionSecret(rand.Reader))))
	session := require.Value(NewSession(rand.Reader, &ledger.Directory{}, &ledger.Collection{PublicKey: key.GetPublicKey()}))
	isUsed := map[string]bool{}
	for _, count := range []int{5, 5, 2, 9, 3, maxSpareKeyCount + 6, 2, 2} {
		spareCount := len(session.spareKeys)
		allocated := require.Value(session.allocateExclusiveKeys(count))
		if len(allocated.keys) != count || len(session.spareKeys) != max(spareCount-count, 0) {
			t.Fatalf("allocated %d of %d keys, and kept %d of %d spare ones", len(allocated.keys), count, len(session.spareKeys), spareCount)
		}
		for encapsulation := range slices.Chunk(allocated.encapsulations, seal.EncapsulationSize) {
			if isUsed[string(encapsulation)] {
				t.Fatalf("encapsulation %x was allocated twice", encapsulation)
			}
			isUsed[string(encapsulation)] = true
		}
		session.PrepareKeys()
		if spareCount = len(session.spareKeys); spareCount < min(count, maxSpareKeyCount) || spareCount > maxSpareKeyCount {
			t.Fatalf("%d spare keys after a submission with %d", spareCount, count)
		}
	}
}

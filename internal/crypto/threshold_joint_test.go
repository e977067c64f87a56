package crypto

import (
	"fmt"
	"slices"
	"testing"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"pinegate.example/cordon/internal/require"
)

// signBatches returns a valid batch of each of sizes, under different keys. Messages with the same index are equal.
func signBatches(t testing.TB, sizes ...int) (batches []ThresholdBatch) {
	t.Helper()
	random := newSeededReader(1)
	for _, size := range sizes {
		keys, err := GenerateThresholdKeys(random, 1, 1)
		require.NoError(t, err)
		verifier, err := NewSuite().NewThresholdVerifier(keys.GroupKey, nil)
		require.NoError(t, err)
		signer, err := NewSuite().NewShareSigner(keys.Shares[0])
		require.NoError(t, err)
		batch := ThresholdBatch{Verifier: verifier}
		for index := range size {
			message := fmt.Appendf(nil, "bundle %d", index)
			batch.Messages, batch.Signatures = append(batch.Messages, message), append(batch.Signatures, signer.Sign(message))
		}
		batches = append(batches, batch)
	}
	return batches
}

func TestVerifyJointlyRejectsEachInvalidSignature(t *testing.T) {
	batches := signBatches(t, 2, 0, 1, 2)
	var signatures []*[]byte
	for _, batch := range batches {
		for index := range batch.Signatures {
			signatures = append(signatures, &batch.Signatures[index])
		}
	}
	_, _, offset, _ := gnark.Generators()
	for firstIndex, first := range signatures {
		for secondIndex, second := range signatures[:firstIndex] {
			valid := [2][]byte{*first, *second}
			for name, forged := range map[string][2][]byte{
				"errors with a zero sum": {addPoint(t, valid[0], &offset), addPoint(t, valid[1], new(gnark.G1Affine).Neg(&offset))},
				"swapped signatures":     {valid[1], valid[0]},
				"a cofactor component":   {addPoint(t, valid[0], buildCofactorPoint(t)), valid[1]},
				"a truncated signature":  {valid[0], valid[1][1:]},
			} {
				if *first, *second = forged[0], forged[1]; VerifyJointly(batches) {
					t.Errorf("accepted %s at indexes %d and %d", name, firstIndex, secondIndex)
				}
			}
			*first, *second = valid[0], valid[1]
		}
	}
	if !VerifyJointly(batches) {
		t.Error("rejected valid batches")
	}
}

func BenchmarkVerifyJointly(b *testing.B) {
	for _, keyCount := range []int{1, 2, 4, 8} {
		batches := signBatches(b, slices.Repeat([]int{1}, keyCount)...)
		runBenchmark(b, fmt.Sprint(keyCount), keyCount, func() { VerifyJointly(batches) })
	}
}

package crypto

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"sync"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// batchCoefficientSize is the size of a batch coefficient in bytes. Coefficients are drawn after the
// signatures are fixed and are never reused, so a forger cannot search offline: each attempt succeeds
// with probability 2^-64.
const batchCoefficientSize = 8

// pairingLines holds the precomputed Miller loop lines of one G2 point.
type pairingLines = [2][len(gnark.LoopCounter) - 1]gnark.LineEvaluationAff

var getNegatedGeneratorLines = sync.OnceValue(func() *pairingLines {
	_, _, _, generator := gnark.Generators()
	return new(gnark.PrecomputeLines(*generator.Neg(&generator)))
})

// lineBuffers holds working copies of lines: the library's Miller loop overwrites its argument.
var lineBuffers = sync.Pool{New: func() any { return new([]pairingLines) }}

type blsPublicKey struct {
	lines pairingLines
}

type thresholdVerifier struct {
	groupKey  *blsPublicKey
	shareKeys []*blsPublicKey
}

func (librarySuite) NewThresholdVerifier(groupKey []byte, shareKeys [][]byte) (ThresholdVerifier, error) {
	if len(shareKeys) > MaxShareCount {
		return nil, fmt.Errorf("shareKeys has %d keys, expected at most %d", len(shareKeys), MaxShareCount)
	}
	verifier := &thresholdVerifier{shareKeys: make([]*blsPublicKey, len(shareKeys))}
	var err error
	if verifier.groupKey, err = decodeBLSPublicKey(groupKey); err != nil {
		return nil, fmt.Errorf("invalid BLS group key: %w", err)
	}
	for index, shareKey := range shareKeys {
		if verifier.shareKeys[index], err = decodeBLSPublicKey(shareKey); err != nil {
			return nil, fmt.Errorf("invalid BLS share key %d: %w", index, err)
		}
	}
	return verifier, nil
}

func decodeBLSPublicKey(encoding []byte) (*blsPublicKey, error) {
	if len(encoding) != ThresholdKeySize {
		return nil, fmt.Errorf("length is %d bytes, expected %d", len(encoding), ThresholdKeySize)
	}
	var point gnark.G2Affine
	if _, err := point.SetBytes(encoding); err != nil { // SetBytes includes the subgroup check.
		return nil, fmt.Errorf("not a compressed G2 point: %w", err)
	}
	if point.IsInfinity() {
		return nil, errors.New("point is the identity")
	}
	return &blsPublicKey{lines: gnark.PrecomputeLines(point)}, nil
}

func (v *thresholdVerifier) Verify(message, signature []byte) bool {
	return v.groupKey.verifyBatch([][]byte{message}, [][]byte{signature})[0]
}

func (v *thresholdVerifier) VerifyBatch(messages, signatures [][]byte) []bool {
	return v.groupKey.verifyBatch(messages, signatures)
}

func (v *thresholdVerifier) VerifyShare(message []byte, share Share) bool {
	if share.Index < 0 || share.Index >= len(v.shareKeys) {
		return false
	}
	return v.shareKeys[share.Index].verifyBatch([][]byte{message}, [][]byte{share.Signature})[0]
}

// ThresholdBatch holds the arguments of one call of Verifier.VerifyBatch.
type ThresholdBatch struct {
	Verifier             ThresholdVerifier
	Messages, Signatures [][]byte
}

// VerifyJointly reports whether one pairing product shows that every signature of batches is valid. A further key
// costs about a third of a separate check. The result is false for a verifier of another Suite than NewSuite's.
func VerifyJointly(batches []ThresholdBatch) bool {
	decoded := make([]decodedBatch, 0, len(batches))
	for _, batch := range batches {
		verifier, isSupported := batch.Verifier.(*thresholdVerifier)
		if !isSupported {
			return false
		}
		entries := verifier.groupKey.decodeBatch(batch.Messages, batch.Signatures)
		if len(entries.indexes) < len(batch.Messages) {
			return false
		}
		if len(entries.indexes) > 0 {
			decoded = append(decoded, entries)
		}
	}
	return len(decoded) == 0 || checkBatchEquation(decoded...)
}

// decodedBatch holds the well-formed entries of a batch as parallel slices.
type decodedBatch struct {
	key                  *blsPublicKey
	indexes              []int
	messages, signatures []gnark.G1Affine
}

func (b decodedBatch) getRange(start, end int) decodedBatch {
	return decodedBatch{b.key, b.indexes[start:end], b.messages[start:end], b.signatures[start:end]}
}

func (k *blsPublicKey) decodeBatch(messages, signatures [][]byte) decodedBatch {
	entryCount := min(len(messages), len(signatures))
	batch := decodedBatch{
		key:        k,
		indexes:    make([]int, 0, entryCount),
		messages:   make([]gnark.G1Affine, 0, entryCount),
		signatures: make([]gnark.G1Affine, 0, entryCount),
	}
	for index := range entryCount {
		// The pairing ignores a component outside the subgroup, so each signature needs its own check.
		signature, err := decodeCurvePoint(signatures[index])
		if err != nil || !signature.IsInSubGroup() {
			continue
		}
		message, err := mapMessageToCurve(messages[index])
		if err != nil {
			continue
		}
		batch.indexes = append(batch.indexes, index)
		batch.messages = append(batch.messages, message)
		batch.signatures = append(batch.signatures, signature)
	}
	return batch
}

func (k *blsPublicKey) verifyBatch(messages, signatures [][]byte) []bool {
	batch, verdicts := k.decodeBatch(messages, signatures), make([]bool, len(messages))
	if len(batch.indexes) > 0 {
		markValidEntries(batch, false, verdicts)
	}
	return verdicts
}

// markValidEntries sets the verdicts of batch's valid entries by bisection, and reports whether all are
// valid. It makes one pairing check if they are, and fewer than two per entry in any case.
func markValidEntries(batch decodedBatch, hasInvalidEntry bool, verdicts []bool) bool {
	if !hasInvalidEntry && checkBatchEquation(batch) {
		for _, index := range batch.indexes {
			verdicts[index] = true
		}
		return true
	}
	if entryCount := len(batch.indexes); entryCount > 1 {
		isLeftValid := markValidEntries(batch.getRange(0, entryCount/2), false, verdicts)
		markValidEntries(batch.getRange(entryCount/2, entryCount), isLeftValid, verdicts)
	}
	return false
}

// checkBatchEquation checks that e(sum r[i]*signature[i], -generator), times e(sum r[i]*H(message[i]), key) for each
// of batches, is 1. No batch is empty.
func checkBatchEquation(batches ...decodedBatch) bool {
	var signatures []gnark.G1Affine
	for _, batch := range batches {
		signatures = append(signatures, batch.signatures...)
	}
	coefficients := drawBatchCoefficients(len(signatures))
	sums := []gnark.G1Jac{sumMultiples(signatures, coefficients)}

	lines := lineBuffers.Get().(*[]pairingLines)
	defer lineBuffers.Put(lines)
	*lines = append((*lines)[:0], *getNegatedGeneratorLines())
	for _, batch := range batches {
		messageSum := sumMultiples(batch.messages, coefficients[:len(batch.messages)])
		coefficients = coefficients[len(batch.messages):]
		sums, *lines = append(sums, *messageSum.ClearCofactor(&messageSum)), append(*lines, batch.key.lines)
	}
	points := make([]gnark.G1Affine, len(sums))
	for index := range sums {
		points[index].FromJacobian(&sums[index])
	}
	isValid, err := gnark.PairingCheckFixedQ(points, *lines)
	return err == nil && isValid
}

// drawBatchCoefficients returns count coefficients. The first is 1: an error in that entry alone cannot
// cancel, and a batch of one is then plain verification. The others are secret and random.
func drawBatchCoefficients(count int) []signedDigits {
	coefficients := make([]signedDigits, count)
	coefficients[0] = signedDigits{1}
	var entropy [batchCoefficientSize]byte
	var value big.Int
	for index := 1; index < count; index++ {
		_, _ = rand.Read(entropy[:]) // Documented never to return an error.
		coefficients[index] = computeSignedDigits(value.SetBytes(entropy[:]))
	}
	return coefficients
}

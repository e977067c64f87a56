package crypto

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"

	"github.com/consensys/gnark-crypto/ecc"
	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"
)

// hashDomain is the ciphersuite of the IETF BLS basic scheme with signatures in G1, which circl signs with.
const hashDomain = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"

// decodeCurvePoint decodes a compressed curve point other than the identity, without a subgroup check.
// The library rejects non-canonical coordinates and flags; the length check excludes trailing bytes
// and the uncompressed form. Each point therefore has one accepted encoding.
func decodeCurvePoint(encoding []byte) (gnark.G1Affine, error) {
	var point gnark.G1Affine
	if len(encoding) != ThresholdSignatureSize {
		return point, fmt.Errorf("length is %d bytes, expected %d", len(encoding), ThresholdSignatureSize)
	}
	if err := gnark.NewDecoder(bytes.NewReader(encoding), gnark.NoSubgroupChecks()).Decode(&point); err != nil {
		return point, fmt.Errorf("not a compressed curve point: %w", err)
	}
	if point.IsInfinity() {
		return point, errors.New("point is the identity")
	}
	return point, nil
}

// mapMessageToCurve is gnark.HashToG1 without its last step, the cofactor clearing. That step is linear,
// so a batch applies it once, to the sum.
func mapMessageToCurve(message []byte) (gnark.G1Affine, error) {
	var sum gnark.G1Affine
	elements, err := fp.Hash(message, []byte(hashDomain), 2)
	if err != nil {
		return sum, err
	}
	// The points are added on the isogenous curve, which saves one isogeny. Only the doubling formula depends on the
	// curve, and two hashes give the same point with a probability of about 2^-380.
	first, second := gnark.MapToCurve1(&elements[0]), gnark.MapToCurve1(&elements[1])
	sum.Add(&first, &second)
	hash_to_curve.G1Isogeny(&sum.X, &sum.Y)
	return sum, nil
}

// signedDigits is an integer in non-adjacent form, least significant digit first.
type signedDigits []int8

func computeSignedDigits(value *big.Int) signedDigits {
	digits := make(signedDigits, value.BitLen()+1)
	digits = digits[:ecc.NafDecomposition(new(big.Int).Abs(value), digits)]
	if value.Sign() < 0 {
		for index := range digits {
			digits[index] = -digits[index]
		}
	}
	return digits
}

// sumMultiples returns the sum of coefficients[i] * points[i], in variable time, with the doublings
// shared among all terms. The library's MultiExp starts goroutines, and assumes points in the subgroup
// and full-length scalars.
func sumMultiples(points []gnark.G1Affine, coefficients []signedDigits) gnark.G1Jac {
	digitCount := 0
	for _, digits := range coefficients {
		digitCount = max(digitCount, len(digits))
	}
	var sum gnark.G1Jac
	var negated gnark.G1Affine
	sum.FromAffine(new(gnark.G1Affine).SetInfinity())
	for digitIndex := digitCount - 1; digitIndex >= 0; digitIndex-- {
		sum.DoubleAssign()
		for index, digits := range coefficients {
			switch {
			case digitIndex >= len(digits):
			case digits[digitIndex] > 0:
				sum.AddMixed(&points[index])
			case digits[digitIndex] < 0:
				sum.AddMixed(negated.Neg(&points[index]))
			}
		}
	}
	return sum
}

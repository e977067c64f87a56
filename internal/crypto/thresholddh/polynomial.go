package thresholddh

import (
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// secretIndex is the holder index whose abscissa is zero.
const secretIndex = -1

// getAbscissa returns the argument at which the holder with index has the polynomial's value.
func getAbscissa(index int) *scalar.Scalar { return scalar.NewFromUint64(uint64(index + 1)) }

// getThreshold returns g+1 for 2g+1 holders.
func getThreshold(holderCount int) int { return holderCount/2 + 1 }

// extrapolateToZero takes the values of a polynomial at 1 to 2g+1, and returns its value at 0 if its degree is at
// most g. It uses Newton's forward differences, which need only additions: those of order g+1 must vanish, and the
// result is the alternating sum of the first difference of each lower order.
func extrapolateToZero(values []*curve.EdwardsPoint) (*curve.EdwardsPoint, bool) {
	differences := make([]curve.EdwardsPoint, len(values))
	for index, value := range values {
		differences[index].Set(value)
	}
	result := curve.NewEdwardsPoint()
	for order := range getThreshold(len(values)) {
		if order%2 == 0 {
			result.Add(result, &differences[0])
		} else {
			result.Sub(result, &differences[0])
		}
		for index := range len(differences) - 1 {
			differences[index].Sub(&differences[index+1], &differences[index])
		}
		differences = differences[:len(differences)-1]
	}
	for index := range differences {
		if !differences[index].IsIdentity() {
			return nil, false
		}
	}
	return result, true
}

// computeLagrangeCoefficients returns the weights with which the values of the distinct holders in indexes sum to the
// value of the holder with targetIndex.
func computeLagrangeCoefficients(indexes []int, targetIndex int) []*scalar.Scalar {
	numerators, denominators := make([]*scalar.Scalar, len(indexes)), make([]*scalar.Scalar, len(indexes))
	for offset, index := range indexes {
		numerator, denominator := scalar.One(), scalar.One()
		for _, other := range indexes {
			if other != index {
				numerator.Mul(numerator, scalar.New().Sub(getAbscissa(targetIndex), getAbscissa(other)))
				denominator.Mul(denominator, scalar.New().Sub(getAbscissa(index), getAbscissa(other)))
			}
		}
		numerators[offset], denominators[offset] = numerator, denominator
	}
	scalar.New().BatchInvert(denominators)
	for offset, numerator := range numerators {
		numerator.Mul(numerator, denominators[offset])
	}
	return numerators
}

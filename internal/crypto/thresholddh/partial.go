package thresholddh

import (
	"encoding/binary"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Base is a valid encapsulation.
type Base struct {
	encoded [PointSize]byte
	// point is Q = 8P, which generates the prime-order subgroup.
	point curve.EdwardsPoint
}

// ParseBase returns nil if encapsulation is not canonical, is on the twist or has a small order.
// No X25519 public key is any of these.
func ParseBase(encapsulation [PointSize]byte) *Base {
	// Without the top bit, a u-coordinate is canonical exactly if the same bytes are a canonical y-coordinate.
	isCanonical := encapsulation[PointSize-1] < 0x80 && (*curve.CompressedEdwardsY)(&encapsulation).IsCanonicalVartime()
	if !isCanonical {
		return nil
	}
	base := &Base{encoded: encapsulation}
	if _, err := base.point.SetMontgomery((*curve.MontgomeryPoint)(&encapsulation), 0); err != nil {
		return nil
	}
	base.point.MulByCofactor(&base.point)
	if base.point.IsIdentity() {
		return nil
	}
	return base
}

// Partial is what one holder claims to be its partial value of a Base.
type Partial struct {
	// Encoded is V, which the holder sends.
	Encoded [PointSize]byte
	// point is W = 8V.
	point *curve.EdwardsPoint
}

func newPartial(encoded [PointSize]byte, point *curve.EdwardsPoint) *Partial {
	return &Partial{Encoded: encoded, point: point.MulByCofactor(point)}
}

// ParsePartial returns nil if encoded is not a point of the curve.
func ParsePartial(encoded [PointSize]byte) *Partial {
	point, isPoint := decodePoint(encoded[:])
	if !isPoint {
		return nil
	}
	return newPartial(encoded, point)
}

// ComputePartial returns this holder's partial value of base.
func (s *Share) ComputePartial(base *Base) *Partial {
	point := curve.NewEdwardsPoint().Mul(&base.point, s.secret)
	return newPartial([PointSize]byte(encodePoint(point)), point)
}

// CombineUnanimous takes unproven partial values of one base, by holder index, with nil for a missing one. It returns
// the X25519 result only if all 2g+1 are present and lie on one polynomial of degree at most g.
func (s *Share) CombineUnanimous(partials []*Partial) (sharedPoint [PointSize]byte, ok bool) {
	_, points := listPresent(partials)
	if len(points) != len(s.verificationKeys) {
		return sharedPoint, false
	}
	result, isConsistent := extrapolateToZero(points)
	if !isConsistent {
		return sharedPoint, false
	}
	return encodeMontgomery(result), true
}

// CombineProven takes partial values of one base, by holder index, each of which is nil, this holder's own or has
// passed VerifyProof. It returns the X25519 result if there are at least g+1.
func (s *Share) CombineProven(proven []*Partial) (sharedPoint [PointSize]byte, ok bool) {
	indexes, points := listPresent(proven)
	if len(points) < getThreshold(len(s.verificationKeys)) {
		return sharedPoint, false
	}
	// The running time depends only on the coefficients, which are public.
	return encodeMontgomery(curve.NewEdwardsPoint().MultiscalarMulVartime(s.getCoefficients(indexes), points)), true
}

// IsImplied reports whether claimed is the right value of the holder with index, given values that CombineProven accepts.
func IsImplied(proven []*Partial, index int, claimed *Partial) bool {
	indexes, points := listPresent(proven)
	expected := curve.NewEdwardsPoint().MultiscalarMulVartime(computeLagrangeCoefficients(indexes, index), points)
	return claimed != nil && expected.Equal(claimed.point) == 1
}

func listPresent(partials []*Partial) (indexes []int, points []*curve.EdwardsPoint) {
	for index, partial := range partials {
		if partial != nil {
			indexes, points = append(indexes, index), append(points, partial.point)
		}
	}
	return indexes, points
}

func (s *Share) getCoefficients(indexes []int) []*scalar.Scalar {
	var key []byte
	for _, index := range indexes {
		key = binary.AppendUvarint(key, uint64(index))
	}
	cached, isCached := s.coefficients.Load(string(key))
	if !isCached {
		cached, _ = s.coefficients.LoadOrStore(string(key), computeLagrangeCoefficients(indexes, secretIndex))
	}
	return cached.([]*scalar.Scalar)
}

package thresholddh

import (
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func multiplyGenerator(factor *scalar.Scalar) *curve.EdwardsPoint {
	return curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor)
}

func encodeScalar(value *scalar.Scalar) []byte {
	encoded := make([]byte, scalar.ScalarSize)
	_ = value.ToBytes(encoded) // It fails only for another length.
	return encoded
}

func encodePoint(point *curve.EdwardsPoint) []byte {
	return curve.NewCompressedEdwardsY().SetEdwardsPoint(point)[:]
}

// decodePoint accepts every point of the curve, also one with a torsion component.
func decodePoint(encoded []byte) (*curve.EdwardsPoint, bool) {
	if len(encoded) != PointSize {
		return nil, false
	}
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(encoded))
	return point, err == nil
}

// encodeMontgomery returns the u-coordinate of point, as X25519 encodes it.
func encodeMontgomery(point *curve.EdwardsPoint) [PointSize]byte {
	return *curve.NewMontgomeryPoint().SetEdwards(point)
}

package crypto

import (
	"bytes"
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"pinegate.example/cordon/internal/require"
)

// knownPoint is an encoding of logarithm * B plus a point of small order.
type knownPoint struct {
	encoded   []byte
	logarithm *scalar.Scalar
}

// listTorsionCases returns all 14 encodings of the points of small order, and each of those 8 points plus a multiple of B.
func listTorsionCases(t *testing.T) (points []knownPoint) {
	var candidates [][]byte
	for _, lowByte := range []byte{0xed, 0xee} { // y = p and y = p + 1
		candidates = append(candidates, slices.Concat([]byte{lowByte}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	random := newSeededReader(2)
	for _, torsion := range curve.EIGHT_TORSION {
		logarithm := require.Value(scalar.New().SetRandom(random))
		mixed := curve.NewEdwardsPoint().Mul(curve.ED25519_BASEPOINT_POINT, logarithm)
		points = append(points, knownPoint{require.Value(mixed.Add(mixed, torsion).MarshalBinary()), logarithm})
		candidates = append(candidates, require.Value(torsion.MarshalBinary()))
	}
	for _, candidate := range candidates {
		for _, signBit := range []byte{0, 0x80} {
			encoded := append(slices.Clone(candidate[:31]), candidate[31]^signBit)
			if !slices.ContainsFunc(points, func(point knownPoint) bool { return bytes.Equal(point.encoded, encoded) }) {
				points = append(points, knownPoint{encoded, scalar.New()})
			}
		}
	}
	if len(points) != 14+8 {
		t.Fatalf("%d encodings, expected %d", len(points), 14+8)
	}
	return points
}

// buildSignature returns a signature that is valid by the cofactored equation.
func buildSignature(key, commitment knownPoint, message []byte) []byte {
	digest := sha512.Sum512(slices.Concat(commitment.encoded, key.encoded, message))
	response := require.Value(scalar.NewFromBytesModOrderWide(digest[:]))
	response.Add(response.Mul(response, key.logarithm), commitment.logarithm)
	return slices.Concat(commitment.encoded, require.Value(response.MarshalBinary()))
}

func TestEd25519BatchMatchesSingleVerificationWithTorsion(t *testing.T) {
	points, message := listTorsionCases(t), []byte("message")
	var validItems []SignedMessage
	for _, key := range points {
		verifier := require.Value(NewSuite().NewVerifier(key.encoded))
		for _, commitment := range points {
			valid := SignedMessage{verifier, message, buildSignature(key, commitment, message)}
			if !verifier.Verify(message, valid.Signature) {
				t.Fatalf("Verify rejected A = %x with R = %x", key.encoded, commitment.encoded)
			}
			validItems = append(validItems, valid)
			flippedSign := slices.Clone(valid.Signature)
			flippedSign[31] ^= 0x80
			for _, item := range []SignedMessage{valid, {verifier, nil, valid.Signature}, {verifier, message, flippedSign}} {
				expected := verifier.Verify(item.Message, item.Signature)
				if !slices.Equal(NewSuite().VerifyBatch([]SignedMessage{valid, item, valid}), []bool{true, expected, true}) {
					t.Errorf("A = %x, signature %x, message %q: expected %v", key.encoded, item.Signature, item.Message, expected)
				}
			}
		}
	}
	// A batch of this size uses the library's other multiplication algorithm.
	if slices.Contains(NewSuite().VerifyBatch(validItems), false) {
		t.Errorf("VerifyBatch rejected some of %d valid items", len(validItems))
	}
}

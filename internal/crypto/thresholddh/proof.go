package thresholddh

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A proof is a Chaum-Pedersen proof of equal discrete logarithms for a random linear combination of the statements,
// with the structure of RFC 9497, section 2.2. docs/internals/keys.md lists the differences.

// The domains of the hashes. None is a prefix of another.
const (
	statementDomain = "cordon v2 partial values statement"
	weightDomain    = "cordon v2 partial values weight"
	nonceDomain     = "cordon v2 partial values nonce"
	challengeDomain = "cordon v2 partial values challenge"
)

// weightBytes gives a false statement a probability of 2^-128, per hash evaluation, to cancel in the combination.
const weightBytes = 16

// statement claims that each partial value is one holder's value of the base at the same offset.
type statement struct {
	digest  [sha512.Size]byte
	weights []*scalar.Scalar
	// base is M, and value is Z. If the claim is true, Z is the holder's share times M.
	base, value *curve.EdwardsPoint
}

func (s *Share) buildStatement(index int, bases []*Base, partials []*Partial) *statement {
	transcript := binary.BigEndian.AppendUint32(slices.Concat([]byte(statementDomain), s.keysDigest[:]), uint32(index))
	basePoints, valuePoints := make([]*curve.EdwardsPoint, len(bases)), make([]*curve.EdwardsPoint, len(bases))
	for offset, base := range bases {
		transcript = append(transcript, base.encoded[:]...)
		transcript = append(transcript, partials[offset].Encoded[:]...)
		basePoints[offset], valuePoints[offset] = &base.point, partials[offset].point
	}
	claim := &statement{digest: sha512.Sum512(transcript)}
	for offset := 1; offset < len(bases); offset++ {
		hash := claim.computeHash(weightDomain, binary.BigEndian.AppendUint32(nil, uint32(offset)))
		clear(hash[weightBytes:])
		claim.weights = append(claim.weights, reduceHash(hash))
	}
	claim.base, claim.value = curve.NewEdwardsPoint().MulByCofactor(claim.combinePoints(basePoints)), claim.combinePoints(valuePoints)
	return claim
}

// combinePoints gives the first point the weight 1, so that a single statement costs no multiplication.
func (c *statement) combinePoints(points []*curve.EdwardsPoint) *curve.EdwardsPoint {
	if len(points) == 1 {
		return points[0]
	}
	sum := curve.NewEdwardsPoint().MultiscalarMulVartime(c.weights, points[1:])
	return sum.Add(sum, points[0])
}

func (c *statement) computeHash(domain string, data []byte) [sha512.Size]byte {
	return sha512.Sum512(slices.Concat([]byte(domain), c.digest[:], data))
}

func (c *statement) computeChallenge(generatorCommitment, baseCommitment *curve.EdwardsPoint) *scalar.Scalar {
	return reduceHash(c.computeHash(challengeDomain, slices.Concat(encodePoint(generatorCommitment), encodePoint(baseCommitment))))
}

func reduceHash(hash [sha512.Size]byte) *scalar.Scalar {
	reduced, _ := scalar.NewFromBytesModOrderWide(hash[:]) // It fails only for another length.
	return reduced
}

// Prove returns one proof that partials are this holder's values of bases. Both have the same, positive length.
func (s *Share) Prove(bases []*Base, partials []*Partial) []byte {
	claim := s.buildStatement(s.index, bases, partials)
	// As in Ed25519, the nonce is a hash of the secret and of everything else that the challenge depends on.
	nonce := reduceHash(claim.computeHash(nonceDomain, encodeScalar(s.secret)))
	challenge := claim.computeChallenge(multiplyGenerator(nonce), curve.NewEdwardsPoint().Mul(claim.base, nonce))
	response := scalar.New().Sub(nonce, scalar.New().Mul(challenge, s.secret))
	return slices.Concat(encodeScalar(challenge), encodeScalar(response))
}

// VerifyProof reports whether proof shows that partials are the values of bases of the holder with index.
// It accepts any arguments, nil elements included.
func (s *Share) VerifyProof(index int, bases []*Base, partials []*Partial, proof []byte) bool {
	if index < 0 || index >= len(s.verificationKeys) || len(proof) != ProofSize ||
		len(bases) == 0 || len(bases) != len(partials) || slices.Contains(bases, nil) || slices.Contains(partials, nil) {
		return false
	}
	challenge, challengeErr := scalar.NewFromCanonicalBytes(proof[:scalar.ScalarSize])
	response, responseErr := scalar.NewFromCanonicalBytes(proof[scalar.ScalarSize:])
	if challengeErr != nil || responseErr != nil {
		return false
	}
	claim := s.buildStatement(index, bases, partials)
	generatorCommitment := curve.NewEdwardsPoint().DoubleScalarMulBasepointVartime(challenge, s.verificationKeys[index], response)
	baseCommitment := curve.NewEdwardsPoint().MultiscalarMulVartime(
		[]*scalar.Scalar{response, challenge}, []*curve.EdwardsPoint{claim.base, claim.value})
	return claim.computeChallenge(generatorCommitment, baseCommitment).Equal(challenge) == 1
}

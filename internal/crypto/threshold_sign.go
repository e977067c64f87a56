package crypto

import (
	"crypto/rand"
	"math/big"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// shareSigner computes share * H(message) as (share * mask) * (H(message) / mask), with a fresh random mask.
//
// gnark-crypto's multiplication is not constant-time, but each of its two scalars by itself is uniform and
// independent of the share, so averaging the times of many signatures reveals nothing. Their product is the share, so the
// mask does not stop an observer who recovers both from one signing. The share itself passes only through circl's
// field arithmetic: Scalar.UnmarshalBinary, unlike SetBytes, does not use math/big.
// A shorter mask is faster but loses that independence. See journal/share-signing.md.
type shareSigner struct {
	share circl.Scalar
}

func (librarySuite) NewShareSigner(share []byte) (Signer, error) {
	if _, err := decodeSecretShare(share); err != nil {
		return nil, err
	}
	signer := &shareSigner{}
	return signer, signer.share.UnmarshalBinary(share)
}

// splitShare returns two fresh uniform scalars whose product is the share.
func (s *shareSigner) splitShare() (inverse, masked circl.Scalar) {
	var mask circl.Scalar
	for mask.IsZero() == 1 {
		_ = mask.Random(rand.Reader) // crypto/rand is documented never to return an error.
	}
	inverse.Inv(&mask)
	masked.Mul(&s.share, &mask)
	return inverse, masked
}

func (s *shareSigner) Sign(message []byte) []byte {
	inverse, masked := s.splitShare()
	hashed, _ := mapMessageToCurve(message) // It fails only for a longer hashDomain.
	var point gnark.G1Jac
	point.ClearCofactor(point.FromAffine(&hashed))
	for _, factor := range []*circl.Scalar{&inverse, &masked} {
		encoded, _ := factor.MarshalBinary() // It never fails.
		point.ScalarMultiplication(&point, new(big.Int).SetBytes(encoded))
	}
	encoding := new(gnark.G1Affine).FromJacobian(&point).Bytes()
	return encoding[:]
}

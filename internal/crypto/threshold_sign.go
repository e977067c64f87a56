package crypto

import (
	"crypto/rand"
	"math/big"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// shareSigner computes share * H(message) as (share * mask) * (H(message) / mask), with a fresh random mask.
//
// gnark-crypto's multiplication is not constant-time, but each of its two scalars is uniform and
// independent of the share. Only circl's constant-time field arithmetic touches the share itself.
// A shorter mask is faster but loses that independence. See journal/share-signing.md.
type shareSigner struct {
	share circl.Scalar
}

func (librarySuite) NewShareSigner(share []byte) (Signer, error) {
	if _, err := decodeSecretShare(share); err != nil {
		return nil, err
	}
	signer := &shareSigner{}
	signer.share.SetBytes(share)
	return signer, nil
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

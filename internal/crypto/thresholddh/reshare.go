package thresholddh

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Deal splits this holder's share among all holders. Each passes its sub-share to VerifyDealing.
func (s *Share) Deal(random io.Reader) (Sharing, error) {
	return splitScalar(random, s.secret, len(s.verificationKeys))
}

// Dealing is one recipient's verified part of the result of Deal.
type Dealing struct {
	dealerIndex int
	subShare    *scalar.Scalar
	subKeys     []*curve.EdwardsPoint
}

// VerifyDealing checks that subKeys are a sharing of the dealer's entry of oldKeys, and that subShare is the recipient's
// share of it. The caller must ensure that all recipients have the same subKeys.
func VerifyDealing(oldKeys [][]byte, dealerIndex, recipientIndex int, subShare []byte, subKeys [][]byte) (*Dealing, error) {
	if dealerIndex < 0 || dealerIndex >= len(oldKeys) || len(subKeys) != len(oldKeys) {
		return nil, fmt.Errorf("dealing of holder %d has %d verification keys, expected %d", dealerIndex, len(subKeys), len(oldKeys))
	}
	keys, dealtKey, err := parseVerificationKeys(subKeys)
	if err != nil {
		return nil, err
	}
	if dealerKey, isPoint := decodePoint(oldKeys[dealerIndex]); !isPoint || dealtKey.Equal(dealerKey) != 1 {
		return nil, errors.New("the dealt secret is not the dealer's share")
	}
	secret, err := parseShare(recipientIndex, subShare, keys)
	if err != nil {
		return nil, err
	}
	return &Dealing{dealerIndex: dealerIndex, subShare: secret, subKeys: keys}, nil
}

// CombineDealings returns the recipient's share of a new sharing of the same private key, and that sharing's
// verification keys. All recipients must pass the dealings of the same dealers, at least g+1.
func CombineDealings(dealings []*Dealing) (share []byte, verificationKeys [][]byte, err error) {
	var dealers []int
	for _, dealing := range dealings {
		if slices.Contains(dealers, dealing.dealerIndex) || len(dealing.subKeys) != len(dealings[0].subKeys) {
			return nil, nil, fmt.Errorf("dealing of holder %d is repeated, or is for another holder count", dealing.dealerIndex)
		}
		dealers = append(dealers, dealing.dealerIndex)
	}
	if len(dealings) == 0 || len(dealings) < getThreshold(len(dealings[0].subKeys)) {
		return nil, nil, fmt.Errorf("%d dealings are fewer than the threshold", len(dealings))
	}
	coefficients, secret := computeLagrangeCoefficients(dealers, secretIndex), scalar.New()
	for offset, dealing := range dealings {
		secret.Add(secret, scalar.New().Mul(coefficients[offset], dealing.subShare))
	}
	for holder := range dealings[0].subKeys {
		var subKeys []*curve.EdwardsPoint
		for _, dealing := range dealings {
			subKeys = append(subKeys, dealing.subKeys[holder])
		}
		verificationKeys = append(verificationKeys, encodePoint(curve.NewEdwardsPoint().MultiscalarMulVartime(coefficients, subKeys)))
	}
	return encodeScalar(secret), verificationKeys, nil
}

package crypto

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	circl "github.com/cloudflare/circl/ecc/bls12381"
)

// Resharing follows Desmedt and Jajodia, with Feldman's commitments: a threshold of dealers each
// share their own share, and a recipient interpolates its sub-shares. The new shares lie on a
// fresh polynomial with the same value at zero, which no party computes.

// Dealing is the public part of one dealer's sharing of its share.
type Dealing struct {
	// DealerIndex is the index of the dealer's share.
	DealerIndex int
	// Commitments holds the public key of each coefficient, the constant one first.
	Commitments [][]byte
}

// DealShare returns the commitments to a new sharing of share, and the secret sub-share of each recipient.
// If share is nil, it shares a random secret, and the dealings combine to a new key.
func DealShare(random io.Reader, share []byte, threshold, shareCount int) (commitments, subShares [][]byte, err error) {
	polynomial, err := generatePolynomial(random, threshold, shareCount)
	if err != nil {
		return nil, nil, err
	}
	defer clear(polynomial)
	if share != nil {
		if _, err := decodeSecretShare(share); err != nil {
			return nil, nil, err
		}
		if err := polynomial[0].UnmarshalBinary(share); err != nil {
			return nil, nil, err
		}
	}
	for degree := range polynomial {
		var commitment circl.G2
		commitment.ScalarMult(&polynomial[degree], circl.G2Generator())
		commitments = append(commitments, commitment.BytesCompressed())
	}
	subShares = make([][]byte, shareCount)
	for index := range subShares {
		if subShares[index], _, err = evaluateKeyPair(polynomial, getEvaluationPoint(index)); err != nil {
			return nil, nil, fmt.Errorf("derive sub-share %d: %w", index, err)
		}
	}
	return commitments, subShares, nil
}

// CheckCommitments returns an error unless d is a sharing, with threshold, of the secret of shareKey.
// If shareKey is nil, the secret may be any.
func (d Dealing) CheckCommitments(shareKey []byte, threshold int) error {
	if len(d.Commitments) != threshold || threshold < 1 {
		return fmt.Errorf("%d commitments, expected %d", len(d.Commitments), threshold)
	}
	if shareKey != nil && !bytes.Equal(d.Commitments[0], shareKey) {
		return errors.New("the first commitment is not the dealer's share key")
	}
	_, err := d.decodeCommitments()
	return err
}

// CheckSubShare returns an error unless subShare is the committed sub-share of recipientIndex.
func (d Dealing) CheckSubShare(recipientIndex int, subShare []byte) error {
	commitments, err := d.decodeCommitments()
	if err != nil {
		return err
	}
	publicKey, err := DeriveShareKey(subShare)
	if err != nil {
		return err
	}
	if !bytes.Equal(publicKey, evaluateCommitments(commitments, getEvaluationPoint(recipientIndex))) {
		return fmt.Errorf("sub-share %d does not match the commitments", recipientIndex)
	}
	return nil
}

func (d Dealing) decodeCommitments() ([]circl.G2, error) {
	points := make([]circl.G2, len(d.Commitments))
	for degree, encoding := range d.Commitments {
		// SetBytes includes the subgroup check.
		if len(encoding) != ThresholdKeySize || points[degree].SetBytes(encoding) != nil || points[degree].IsIdentity() {
			return nil, fmt.Errorf("commitment %d is not a compressed G2 point other than the identity", degree)
		}
	}
	return points, nil
}

// evaluateCommitments returns the public key of the committed polynomial's value at point.
func evaluateCommitments(commitments []circl.G2, point int64) []byte {
	var argument circl.Scalar
	var value circl.G2
	argument.SetUint64(uint64(point))
	value.SetIdentity()
	for _, commitment := range slices.Backward(commitments) {
		value.ScalarMult(&argument, &value)
		value.Add(&value, &commitment)
	}
	return value.BytesCompressed()
}

// CombineDealings returns the public keys that result from exactly a threshold of checked dealings.
func CombineDealings(dealings []Dealing, shareCount int) (groupKey []byte, shareKeys [][]byte, err error) {
	weights, err := computeDealerWeights(dealings)
	if err != nil {
		return nil, nil, err
	}
	sums := make([]circl.G2, len(dealings))
	for degree := range sums {
		sums[degree].SetIdentity()
	}
	for index, dealing := range dealings {
		commitments, err := dealing.decodeCommitments()
		if err != nil {
			return nil, nil, err
		}
		for degree := range commitments {
			commitments[degree].ScalarMult(&weights[index], &commitments[degree])
			sums[degree].Add(&sums[degree], &commitments[degree])
		}
	}
	for index := range shareCount {
		shareKeys = append(shareKeys, evaluateCommitments(sums, getEvaluationPoint(index)))
	}
	return sums[0].BytesCompressed(), shareKeys, nil
}

// CombineSubShares returns one recipient's new share. subShares is aligned with dealings.
func CombineSubShares(dealings []Dealing, subShares [][]byte) ([]byte, error) {
	weights, err := computeDealerWeights(dealings)
	if err != nil {
		return nil, err
	}
	if len(subShares) != len(dealings) {
		return nil, fmt.Errorf("%d sub-shares for %d dealings", len(subShares), len(dealings))
	}
	var share, term circl.Scalar
	for index, subShare := range subShares {
		if len(subShare) != SecretShareSize || term.UnmarshalBinary(subShare) != nil {
			return nil, fmt.Errorf("sub-share %d is not a scalar of %d bytes below the group order", index, SecretShareSize)
		}
		term.Mul(&term, &weights[index])
		share.Add(&share, &term)
	}
	return share.MarshalBinary()
}

// computeDealerWeights returns the dealers' Lagrange coefficients at zero.
func computeDealerWeights(dealings []Dealing) ([]circl.Scalar, error) {
	if len(dealings) == 0 {
		return nil, errors.New("dealings is empty")
	}
	points := make([]circl.Scalar, len(dealings))
	for index, dealing := range dealings {
		isDuplicate := slices.ContainsFunc(dealings[:index], func(other Dealing) bool { return other.DealerIndex == dealing.DealerIndex })
		if isDuplicate || dealing.DealerIndex < 0 || dealing.DealerIndex >= MaxShareCount {
			return nil, fmt.Errorf("dealer index %d is a duplicate or outside 0..%d", dealing.DealerIndex, MaxShareCount-1)
		}
		if len(dealing.Commitments) != len(dealings) {
			return nil, fmt.Errorf("%d dealings for a threshold of %d", len(dealings), len(dealing.Commitments))
		}
		points[index].SetUint64(uint64(getEvaluationPoint(dealing.DealerIndex)))
	}
	weights := make([]circl.Scalar, len(dealings))
	for index := range weights {
		weights[index].SetOne()
		for otherIndex := range points {
			if otherIndex != index {
				var factor circl.Scalar
				factor.Sub(&points[otherIndex], &points[index])
				factor.Inv(&factor)
				factor.Mul(&factor, &points[otherIndex])
				weights[index].Mul(&weights[index], &factor)
			}
		}
	}
	return weights, nil
}

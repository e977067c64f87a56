package thresholddh

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Sizes of the encodings, in bytes.
const (
	PointSize     = 32
	ProofSize     = 2 * scalar.ScalarSize
	SharingIDSize = 16
)

// squaredCofactor divides the private key, because an encapsulation and a partial value are each multiplied by 8.
var squaredCofactor = scalar.NewFromUint64(64)

// SharingID identifies one polynomial. Only partial values of the same sharing combine.
type SharingID = [SharingIDSize]byte

// Sharing is a secret split among 2g+1 holders. Both lists are by holder index.
type Sharing struct {
	// Shares are secret, each to its holder.
	Shares           [][]byte
	VerificationKeys [][]byte
}

// Split shares an X25519 private key among holderCount holders, as a deterministic function of what it reads from random.
func Split(random io.Reader, privateKey []byte, holderCount int) (Sharing, error) {
	if len(privateKey) != scalar.ScalarSize {
		return Sharing{}, fmt.Errorf("private key has %d bytes, expected %d", len(privateKey), scalar.ScalarSize)
	}
	// This is decodeScalar25519 of RFC 7748, section 5.
	clamped := slices.Clone(privateKey)
	clamped[0] &= 248
	clamped[31] = clamped[31]&127 | 64
	secret, err := scalar.NewFromBytesModOrder(clamped)
	if err != nil {
		return Sharing{}, err
	}
	return splitScalar(random, secret.Mul(secret, scalar.New().Invert(squaredCofactor)), holderCount)
}

func splitScalar(random io.Reader, secret *scalar.Scalar, holderCount int) (Sharing, error) {
	if holderCount%2 != 1 {
		return Sharing{}, fmt.Errorf("holder count is %d, expected a positive odd number", holderCount)
	}
	coefficients := []*scalar.Scalar{secret}
	for len(coefficients) < getThreshold(holderCount) {
		coefficient, err := scalar.New().SetRandom(random)
		if err != nil {
			return Sharing{}, err
		}
		coefficients = append(coefficients, coefficient)
	}
	var sharing Sharing
	for index := range holderCount {
		share := scalar.New()
		for _, coefficient := range slices.Backward(coefficients) {
			share.Add(share.Mul(share, getAbscissa(index)), coefficient)
		}
		sharing.Shares = append(sharing.Shares, encodeScalar(share))
		sharing.VerificationKeys = append(sharing.VerificationKeys, encodePoint(multiplyGenerator(share)))
	}
	return sharing, nil
}

// Share is one holder's part of a private key, with the verification keys of all holders.
type Share struct {
	index            int
	secret           *scalar.Scalar
	verificationKeys []*curve.EdwardsPoint
	// keysDigest is the SHA-256 of the encoded verification keys.
	keysDigest [sha256.Size]byte
	// coefficients caches the Lagrange coefficients for zero, by set of holders.
	coefficients sync.Map
}

// NewShare decodes the share of the holder with index. It checks that the share matches its verification key, and that
// the verification keys are a sharing of the X25519 key publicKey.
func NewShare(index int, encodedShare []byte, verificationKeys [][]byte, publicKey []byte) (*Share, error) {
	keys, groupKey, err := parseVerificationKeys(verificationKeys)
	if err != nil {
		return nil, err
	}
	if derived := encodeMontgomery(groupKey.Mul(groupKey, squaredCofactor)); !bytes.Equal(derived[:], publicKey) {
		return nil, errors.New("the verification keys do not match the public key")
	}
	secret, err := parseShare(index, encodedShare, keys)
	if err != nil {
		return nil, err
	}
	return &Share{index: index, secret: secret, verificationKeys: keys, keysDigest: sha256.Sum256(slices.Concat(verificationKeys...))}, nil
}

// GetIndex returns the index of the holder.
func (s *Share) GetIndex() int { return s.index }

// GetSharingID returns the same value for all holders of one sharing.
func (s *Share) GetSharingID() SharingID { return SharingID(s.keysDigest[:]) }

func parseShare(index int, encoded []byte, verificationKeys []*curve.EdwardsPoint) (*scalar.Scalar, error) {
	if index < 0 || index >= len(verificationKeys) {
		return nil, fmt.Errorf("holder index is %d, expected one below %d", index, len(verificationKeys))
	}
	secret, err := scalar.NewFromCanonicalBytes(encoded)
	if err != nil || multiplyGenerator(secret).Equal(verificationKeys[index]) != 1 {
		return nil, fmt.Errorf("share %d does not match its verification key", index)
	}
	return secret, nil
}

// parseVerificationKeys requires 2g+1 points of the prime-order subgroup on one polynomial of degree at most g.
// groupKey is that polynomial's value at zero.
func parseVerificationKeys(encoded [][]byte) (keys []*curve.EdwardsPoint, groupKey *curve.EdwardsPoint, err error) {
	if len(encoded)%2 != 1 {
		return nil, nil, fmt.Errorf("there are %d verification keys, expected an odd number", len(encoded))
	}
	for index, encodedKey := range encoded {
		key, isPoint := decodePoint(encodedKey)
		if !isPoint || !key.IsTorsionFree() {
			return nil, nil, fmt.Errorf("verification key %d is not a point of the prime-order subgroup", index)
		}
		keys = append(keys, key)
	}
	groupKey, isConsistent := extrapolateToZero(keys)
	if !isConsistent {
		return nil, nil, fmt.Errorf("the verification keys do not lie on a polynomial of degree %d", len(keys)/2)
	}
	return keys, groupKey, nil
}

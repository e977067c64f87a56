package crypto

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	circl "github.com/cloudflare/circl/ecc/bls12381"
)

// EncryptToShare encrypts plaintext to the holder of the secret share whose public key is shareKey. The scheme is
// ECIES in G2: the result is an ephemeral public key, followed by an AES-256-GCM ciphertext under a single-use key.
func EncryptToShare(random io.Reader, shareKey, plaintext []byte) ([]byte, error) {
	ephemeral, err := GenerateThresholdKeys(random, 1, 1)
	if err != nil {
		return nil, err
	}
	aead, err := deriveShareCipher(ephemeral.Shares[0], shareKey, ephemeral.GroupKey)
	if err != nil {
		return nil, err
	}
	return aead.Seal(ephemeral.GroupKey, make([]byte, aead.NonceSize()), plaintext, nil), nil
}

// DecryptWithShare is the inverse of EncryptToShare.
func DecryptWithShare(share, ciphertext []byte) ([]byte, error) {
	if len(share) != SecretShareSize || len(ciphertext) < ThresholdKeySize {
		return nil, fmt.Errorf("share of %d bytes or ciphertext of %d bytes is truncated", len(share), len(ciphertext))
	}
	ephemeralKey := ciphertext[:ThresholdKeySize]
	aead, err := deriveShareCipher(share, ephemeralKey, ephemeralKey)
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, make([]byte, aead.NonceSize()), ciphertext[ThresholdKeySize:], nil)
}

// deriveShareCipher returns the cipher of the Diffie-Hellman value of secret and peerKey.
func deriveShareCipher(secret, peerKey, ephemeralKey []byte) (cipher.AEAD, error) {
	var scalar circl.Scalar
	var point circl.G2
	if scalar.UnmarshalBinary(secret) != nil || point.SetBytes(peerKey) != nil || point.IsIdentity() {
		return nil, errors.New("invalid BLS secret share or public key")
	}
	point.ScalarMult(&scalar, &point)
	key, err := hkdf.Key(sha256.New, slices.Concat(point.BytesCompressed(), ephemeralKey), nil, "cordon v2 share encryption", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

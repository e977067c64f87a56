package crypto

import (
	"crypto/rand"
	"fmt"
	"io"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Sizes of the Ed25519 encodings, in bytes.
const (
	SeedSize      = ed25519.SeedSize
	PublicKeySize = ed25519.PublicKeySize
	SignatureSize = ed25519.SignatureSize
)

const (
	// Below minBatchSize, a batch is no faster than single verification.
	minBatchSize = 3
	// One invalid signature makes the library verify its whole batch singly; maxBatchSize bounds that cost.
	maxBatchSize = 1024
)

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// GenerateSigningKey reads an Ed25519 seed from random and returns it with its public key.
func GenerateSigningKey(random io.Reader) (seed, publicKey []byte, err error) {
	seed = make([]byte, SeedSize)
	if _, err := io.ReadFull(random, seed); err != nil {
		return nil, nil, fmt.Errorf("read Ed25519 seed: %w", err)
	}
	publicKey, err = DerivePublicKey(seed)
	return seed, publicKey, err
}

// DerivePublicKey returns the Ed25519 public key of seed.
func DerivePublicKey(seed []byte) ([]byte, error) {
	privateKey, err := expandSeed(seed)
	if err != nil {
		return nil, err
	}
	return privateKey.Public().(ed25519.PublicKey), nil
}

func expandSeed(seed []byte) (ed25519.PrivateKey, error) {
	if len(seed) != SeedSize {
		return nil, fmt.Errorf("invalid Ed25519 seed: length is %d bytes, expected %d", len(seed), SeedSize)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

type ed25519Signer struct {
	privateKey ed25519.PrivateKey
}

func (librarySuite) NewSigner(seed []byte) (Signer, error) {
	privateKey, err := expandSeed(seed)
	if err != nil {
		return nil, err
	}
	return &ed25519Signer{privateKey}, nil
}

func (s *ed25519Signer) Sign(message []byte) []byte {
	return ed25519.Sign(s.privateKey, message)
}

type ed25519Verifier struct {
	publicKey *ed25519.ExpandedPublicKey
}

func (librarySuite) NewVerifier(publicKey []byte) (Verifier, error) {
	if len(publicKey) != PublicKeySize {
		return nil, fmt.Errorf("invalid Ed25519 public key: length is %d bytes, expected %d", len(publicKey), PublicKeySize)
	}
	expanded, err := ed25519.NewExpandedPublicKey(publicKey)
	if err != nil {
		return nil, fmt.Errorf("invalid Ed25519 public key: %w", err)
	}
	return ed25519Verifier{expanded}, nil
}

func (v ed25519Verifier) Verify(message, signature []byte) bool {
	return ed25519.VerifyExpandedWithOptions(v.publicKey, message, signature, zip215Options)
}

func (librarySuite) VerifyBatch(items []SignedMessage) []bool {
	verdicts := make([]bool, len(items))
	indexes := make([]int, 0, min(len(items), maxBatchSize))
	for index, item := range items {
		if _, isBatchable := item.Verifier.(ed25519Verifier); !isBatchable {
			verdicts[index] = item.Verifier != nil && item.Verifier.Verify(item.Message, item.Signature)
			continue
		}
		indexes = append(indexes, index)
		if len(indexes) == maxBatchSize {
			verifyEd25519Batch(items, indexes, verdicts)
			indexes = indexes[:0]
		}
	}
	verifyEd25519Batch(items, indexes, verdicts)
	return verdicts
}

// verifyEd25519Batch sets the verdicts of the items at indexes, each of which has an ed25519Verifier.
func verifyEd25519Batch(items []SignedMessage, indexes []int, verdicts []bool) {
	if len(indexes) < minBatchSize {
		for _, index := range indexes {
			item := items[index]
			verdicts[index] = item.Verifier.Verify(item.Message, item.Signature)
		}
		return
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(indexes))
	for _, index := range indexes {
		item := items[index]
		batch.AddExpandedWithOptions(item.Verifier.(ed25519Verifier).publicKey, item.Message, item.Signature, zip215Options)
	}
	_, batchVerdicts := batch.Verify(rand.Reader)
	for batchIndex, index := range indexes {
		verdicts[index] = batchVerdicts[batchIndex]
	}
}

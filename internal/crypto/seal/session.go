package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cloudflare/circl/hpke"
)

// Overhead is the number of bytes that encryption adds to a request or to a padded reply.
const Overhead = 16

const (
	sessionKeySize  = 32
	nonceSize       = 12
	sessionKeyLabel = "cordon v1 session keys"
	// sessionSecretLabel exports the nonce key and the salt key.
	sessionSecretLabel = "cordon v2 session secrets"
)

var (
	kemScheme = hpke.KEM_X25519_HKDF_SHA256.Scheme()
	// The library has no export-only mode, so the suite names an AEAD that is never used.
	hpkeSuite = hpke.NewSuite(hpke.KEM_X25519_HKDF_SHA256, hpke.KDF_HKDF_SHA256, hpke.AEAD_AES128GCM)
)

// Session holds the keys that one client shares with the executors of one collection.
type Session struct {
	encapsulation              [EncapsulationSize]byte
	requestCipher, replyCipher cipher.AEAD
	saltCipher                 cipher.Block
	nonces                     nonceDeriver
}

// NewSession creates a client's session with the holders of publicKey, as a deterministic function of
// 32 bytes read from random. context must identify the collection; OpenSession needs the same value.
func NewSession(random io.Reader, publicKey, context []byte) (*Session, error) {
	if len(publicKey) != PublicKeySize {
		return nil, fmt.Errorf("invalid collection public key: length is %d bytes, expected %d", len(publicKey), PublicKeySize)
	}
	recipientKey, err := kemScheme.UnmarshalBinaryPublicKey(publicKey)
	if err != nil {
		return nil, fmt.Errorf("invalid collection public key: %w", err)
	}
	sender, err := hpkeSuite.NewSender(recipientKey, context)
	if err != nil {
		return nil, fmt.Errorf("create HPKE sender: %w", err)
	}
	encapsulation, exporter, err := sender.Setup(random)
	if err != nil {
		return nil, fmt.Errorf("encapsulate session key: %w", err)
	}
	export := func(label string, length int) ([]byte, error) {
		return exporter.Export([]byte(label), uint(length)), nil
	}
	return exportSession(export, encapsulation)
}

func exportSession(export func(label string, length int) ([]byte, error), encapsulation []byte) (*Session, error) {
	keys, err := export(sessionKeyLabel, 2*sessionKeySize)
	if err != nil {
		return nil, fmt.Errorf("export session keys: %w", err)
	}
	secrets, err := export(sessionSecretLabel, 2*sessionKeySize)
	if err != nil {
		return nil, fmt.Errorf("export session secrets: %w", err)
	}
	requestCipher, err := newCipher(keys[:sessionKeySize])
	if err != nil {
		return nil, fmt.Errorf("create request cipher: %w", err)
	}
	replyCipher, err := newCipher(keys[sessionKeySize:])
	if err != nil {
		return nil, fmt.Errorf("create reply cipher: %w", err)
	}
	saltCipher, err := aes.NewCipher(secrets[sessionKeySize:])
	if err != nil {
		return nil, fmt.Errorf("create salt cipher: %w", err)
	}
	return &Session{
		encapsulation: Encapsulation(encapsulation),
		requestCipher: requestCipher,
		replyCipher:   replyCipher,
		nonces:        nonceDeriver{key: [sessionKeySize]byte(secrets)},
		saltCipher:    saltCipher,
	}, nil
}

func newCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func buildNonce(value uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, nonceSize-8, nonceSize), value)
}

// GetEncapsulation returns a copy of the value that OpenSession needs.
func (s *Session) GetEncapsulation() []byte {
	encapsulation := s.encapsulation
	return encapsulation[:]
}

// SealRequest encrypts plaintext and authenticates additionalData. Each request needs its own counter.
func (s *Session) SealRequest(counter uint64, plaintext, additionalData []byte) []byte {
	return s.requestCipher.Seal(nil, buildNonce(counter), plaintext, additionalData)
}

// OpenRequest reverses SealRequest. It does not modify ciphertext.
func (s *Session) OpenRequest(counter uint64, ciphertext, additionalData []byte) ([]byte, error) {
	plaintext, err := s.requestCipher.Open(nil, buildNonce(counter), ciphertext, additionalData)
	if err != nil {
		return nil, fmt.Errorf("open request with counter %d: %w", counter, err)
	}
	return plaintext, nil
}

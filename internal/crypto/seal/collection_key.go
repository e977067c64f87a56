package seal

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"sync"
)

// Sizes of the encodings, in bytes.
const (
	SecretSize        = 32
	PublicKeySize     = 32
	EncapsulationSize = 32
)

// HKDF labels of the keys derived from a collection secret.
const (
	kemSeedLabel = "cordon v1 collection KEM seed"
	macKeyLabel  = "cordon v1 collection MAC key"
)

// Encapsulation is the ephemeral X25519 public key that starts a session.
type Encapsulation = [EncapsulationSize]byte

// CollectionKey holds the keys derived from one collection secret, or all of them but the private key.
type CollectionKey struct {
	// privateKey is nil in the result of NewPublicCollectionKey.
	privateKey *ecdh.PrivateKey
	publicKey  *ecdh.PublicKey
	macKey     []byte
	macStates  sync.Pool // of keyed hash.Hash values
}

// GenerateCollectionSecret reads a collection secret from random.
func GenerateCollectionSecret(random io.Reader) ([]byte, error) {
	secret := make([]byte, SecretSize)
	if _, err := io.ReadFull(random, secret); err != nil {
		return nil, fmt.Errorf("read collection secret: %w", err)
	}
	return secret, nil
}

// NewCollectionKey derives the HPKE key pair and the MAC key of secret.
func NewCollectionKey(secret []byte) (*CollectionKey, error) {
	if len(secret) != SecretSize {
		return nil, fmt.Errorf("invalid collection secret: length is %d bytes, expected %d", len(secret), SecretSize)
	}
	kemSeed, err := hkdf.Key(sha256.New, secret, nil, kemSeedLabel, kemScheme.SeedSize())
	if err != nil {
		return nil, fmt.Errorf("derive collection KEM seed: %w", err)
	}
	macKey, err := hkdf.Key(sha256.New, secret, nil, macKeyLabel, sha256.Size)
	if err != nil {
		return nil, fmt.Errorf("derive collection MAC key: %w", err)
	}
	_, derivedKey := kemScheme.DeriveKeyPair(kemSeed)
	encodedKey, err := derivedKey.MarshalBinary()
	if err != nil {
		return nil, fmt.Errorf("encode collection private key: %w", err)
	}
	privateKey, err := ecdh.X25519().NewPrivateKey(encodedKey)
	if err != nil {
		return nil, fmt.Errorf("decode collection private key: %w", err)
	}
	return buildCollectionKey(privateKey, privateKey.PublicKey(), macKey), nil
}

// NewPublicCollectionKey returns a key that lacks the private key. It opens sessions only through DeriveSession.
func NewPublicCollectionKey(publicKey, macKey []byte) (*CollectionKey, error) {
	decodedKey, err := ecdh.X25519().NewPublicKey(publicKey)
	if err != nil {
		return nil, fmt.Errorf("invalid collection public key: %w", err)
	}
	if len(macKey) != sha256.Size {
		return nil, fmt.Errorf("invalid collection MAC key: length is %d bytes, expected %d", len(macKey), sha256.Size)
	}
	return buildCollectionKey(nil, decodedKey, slices.Clone(macKey)), nil
}

func buildCollectionKey(privateKey *ecdh.PrivateKey, publicKey *ecdh.PublicKey, macKey []byte) *CollectionKey {
	key := &CollectionKey{privateKey: privateKey, publicKey: publicKey, macKey: macKey}
	key.macStates.New = func() any { return hmac.New(sha256.New, macKey) }
	return key
}

// GetPublicKey returns a copy of the X25519 key that clients pass to NewSession.
func (k *CollectionKey) GetPublicKey() []byte { return k.publicKey.Bytes() }

// GetPrivateKey returns a copy of the X25519 private key, which is not clamped, or nil if k lacks it.
func (k *CollectionKey) GetPrivateKey() []byte {
	if k.privateKey == nil {
		return nil
	}
	return k.privateKey.Bytes()
}

// GetMACKey returns a copy of the key of ComputeMAC.
func (k *CollectionKey) GetMACKey() []byte { return slices.Clone(k.macKey) }

// ComputeMAC returns the HMAC-SHA-256 of label's length (unsigned varint), label and data.
func (k *CollectionKey) ComputeMAC(label string, data []byte) [32]byte {
	state := k.macStates.Get().(hash.Hash)
	defer k.macStates.Put(state)
	state.Reset()
	buffer := binary.AppendUvarint(make([]byte, 0, 64), uint64(len(label)))
	state.Write(append(buffer, label...))
	state.Write(data)
	return [32]byte(state.Sum(buffer[:0]))
}

// OpenSession derives the executor's side of the session that NewSession created. With another key or
// context it succeeds too, but the resulting session opens no request.
func (k *CollectionKey) OpenSession(encapsulation, context []byte) (*Session, error) {
	if len(encapsulation) != EncapsulationSize {
		return nil, fmt.Errorf("invalid session encapsulation: length is %d bytes, expected %d",
			len(encapsulation), EncapsulationSize)
	}
	if k.privateKey == nil {
		return nil, errors.New("the collection key lacks the private key")
	}
	return receiveSession(k.privateKey, encapsulation, context)
}

// DeriveSession is OpenSession with sharedPoint, the X25519 function of the private key and encapsulation,
// in place of the private key. With another point it succeeds too, but the resulting session opens no request.
func (k *CollectionKey) DeriveSession(encapsulation Encapsulation, sharedPoint [32]byte, context []byte) (*Session, error) {
	// RFC 9180, section 7.1.4, requires this check.
	if sharedPoint == [32]byte{} {
		return nil, errors.New("invalid session encapsulation: the shared point is zero")
	}
	return receiveSession(&completedExchange{k.publicKey, sharedPoint}, encapsulation[:], context)
}

func receiveSession(exchanger ecdh.KeyExchanger, encapsulation, context []byte) (*Session, error) {
	privateKey, err := hpke.NewDHKEMPrivateKey(exchanger)
	if err != nil {
		return nil, fmt.Errorf("create HPKE key: %w", err)
	}
	recipient, err := hpke.NewRecipient(encapsulation, privateKey, hpke.HKDFSHA256(), hpke.AES128GCM(), context)
	if err != nil {
		return nil, fmt.Errorf("invalid session encapsulation: %w", err)
	}
	return exportSession(recipient.Export, encapsulation)
}

// completedExchange is an ecdh.KeyExchanger whose one result was computed elsewhere.
type completedExchange struct {
	publicKey   *ecdh.PublicKey
	sharedPoint [32]byte
}

func (e *completedExchange) PublicKey() *ecdh.PublicKey { return e.publicKey }

func (e *completedExchange) Curve() ecdh.Curve { return ecdh.X25519() }

func (e *completedExchange) ECDH(*ecdh.PublicKey) ([]byte, error) { return e.sharedPoint[:], nil }

package seal

import (
	"fmt"
	"io"
)

// EncryptMessage returns the encapsulation of a new session with publicKey, followed by plaintext as its only request.
func EncryptMessage(random io.Reader, publicKey, context, plaintext []byte) ([]byte, error) {
	session, err := NewSession(random, publicKey, context)
	if err != nil {
		return nil, err
	}
	return append(session.GetEncapsulation(), session.SealRequest(0, plaintext, nil)...), nil
}

// DecryptMessage reverses EncryptMessage with the key that NewCollectionKey derives from secret.
func DecryptMessage(secret, context, ciphertext []byte) ([]byte, error) {
	if len(ciphertext) < EncapsulationSize {
		return nil, fmt.Errorf("ciphertext has %d bytes, expected at least %d", len(ciphertext), EncapsulationSize)
	}
	key, err := NewCollectionKey(secret)
	if err != nil {
		return nil, err
	}
	session, err := key.OpenSession(ciphertext[:EncapsulationSize], context)
	if err != nil {
		return nil, err
	}
	return session.OpenRequest(0, ciphertext[EncapsulationSize:], nil)
}

// GenerateMessageKey returns a secret for DecryptMessage, and its public key for EncryptMessage.
func GenerateMessageKey(random io.Reader) (secret, publicKey []byte, err error) {
	if secret, err = GenerateCollectionSecret(random); err != nil {
		return nil, nil, err
	}
	key, err := NewCollectionKey(secret)
	if err != nil {
		return nil, nil, err
	}
	return secret, key.GetPublicKey(), nil
}

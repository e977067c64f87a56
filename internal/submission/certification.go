package submission

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Orderers verify a submission's signature, and must not learn whose it is. A short-lived key therefore
// signs it, and a certification inside the ciphertext binds that key to the client's credential.

const (
	// signingKeySeconds is how long orderers can link a client's submissions to one collection by their key.
	signingKeySeconds = 600
	// maxCertificationBytes bounds an encoded Certification.
	maxCertificationBytes = MaxCredentialBytes + 128
)

// encodeKeyScope returns what a short-lived key may sign for.
func encodeKeyScope(collection ledger.CollectionID, notAfter int64, credentialDigest ledger.Hash) []byte {
	scope := binary.BigEndian.AppendUint64(nil, uint64(collection))
	return append(binary.BigEndian.AppendUint64(scope, uint64(notAfter)), credentialDigest[:]...)
}

// frameCertification returns the message that the credential's key signs.
func frameCertification(scope, signingKey []byte) []byte {
	return ledger.FrameMessage("certification", slices.Concat(scope, signingKey))
}

// signingKey is a short-lived key with its encoded Certification. It is immutable.
type signingKey struct {
	signer        crypto.Signer
	publicKey     []byte
	certification []byte
	notAfter      int64
}

// signingKeyID selects one of an identity's current short-lived keys.
type signingKeyID struct {
	credential *credential
	collection ledger.CollectionID
}

// getSigningKey returns a key for submissions under selected to collection, which is valid through expiry.
func (i *Identity) getSigningKey(selected *credential, collection *ledger.Collection, expiry int64) (*signingKey, error) {
	// The offset keeps all clients from replacing their keys in the same second.
	offset := int64(binary.BigEndian.Uint32(selected.digest[:]) % signingKeySeconds)
	notAfter := ((expiry+offset)/signingKeySeconds+1)*signingKeySeconds - offset
	id := signingKeyID{selected, collection.ID}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if key := i.signingKeys[id]; key != nil && key.notAfter == notAfter {
		return key, nil
	}
	key, err := i.deriveSigningKey(selected, collection.ID, notAfter)
	if err != nil {
		return nil, fmt.Errorf("derive the short-lived signing key: %w", err)
	}
	i.signingKeys[id] = key
	return key, nil
}

// deriveSigningKey is deterministic, so that successive processes with one profile find their key in the nodes' caches.
func (i *Identity) deriveSigningKey(selected *credential, collection ledger.CollectionID, notAfter int64) (*signingKey, error) {
	scope := encodeKeyScope(collection, notAfter, selected.digest)
	seed, err := hkdf.Key(sha256.New, i.seed, nil, string(ledger.FrameMessage("signing-key", scope)), crypto.SeedSize)
	if err != nil {
		return nil, err
	}
	key := &signingKey{notAfter: notAfter}
	if key.publicKey, err = crypto.DerivePublicKey(seed); err != nil {
		return nil, err
	}
	if key.signer, err = i.suite.NewSigner(seed); err != nil {
		return nil, err
	}
	key.certification = wire.Encode(&wire.Certification{
		Credential: selected.encoded, NotAfter: notAfter, Signature: i.signer.Sign(frameCertification(scope, key.publicKey)),
	})
	return key, nil
}

// certification is a Certification whose signature and credential are valid. It is immutable.
type certification struct {
	id         certificationID
	encoded    []byte
	credential *cachedCredential
	notAfter   int64
	// inline backs encoded unless the credential is large, which saves a dependent cache miss for each submission.
	inline [288]byte
}

// certificationID and certification.encoded are together all the bytes that verification depends on.
type certificationID struct {
	collection ledger.CollectionID
	company    uint32
	signingKey [crypto.PublicKeySize]byte
}

// loadCertification returns a nil certification unless encoded certifies the envelope's key for its collection, under a
// credential that the replying company issued. It also returns the credential that encoded claims, unless that is malformed.
// It checks nothing that depends on the time or the state, so the cache changes no verdict.
func (c *credentialCache) loadCertification(envelope *wire.Envelope, encoded []byte) (*certification, *cachedCredential) {
	collection, signingKey := ledger.CollectionID(envelope.Collection), envelope.SigningKey
	id := certificationID{collection, envelope.Company, [crypto.PublicKeySize]byte(signingKey)}
	if cached := c.findCertification(&id); cached != nil && bytes.Equal(cached.encoded, encoded) {
		return cached, cached.credential
	}
	var decoded wire.Certification
	if len(encoded) > maxCertificationBytes || decoded.UnmarshalVTUnsafe(encoded) != nil {
		return nil, nil
	}
	holder := c.loadCredential(computeCredentialDigest(decoded.Credential), decoded.Credential)
	// Executors' directories differ during an update, but all of them have the replying company.
	if holder == nil || holder.Company != envelope.Company || holder.getVerifier() == nil {
		return nil, holder
	}
	message := frameCertification(encodeKeyScope(collection, decoded.NotAfter, holder.digest), signingKey)
	if !holder.getVerifier().Verify(message, decoded.Signature) {
		return nil, holder
	}
	verified := &certification{id: id, credential: holder, notAfter: decoded.NotAfter}
	verified.encoded = append(verified.inline[:0], encoded...)
	c.addCertification(verified)
	return verified, holder
}

package submission

import (
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// Unsealed is the content of a submission, which a test may modify and seal again.
type Unsealed struct {
	Envelope *wire.Envelope
	Request  *wire.CertifiedRequest
	Signer   crypto.Signer
}

// Unseal returns the content of sealed, which i sealed under its first credential.
func (i *Identity) Unseal(sealed *Sealed) *Unsealed {
	collection := sealed.session.collection
	parsed := require.Value(ledger.ParseSubmission(collection, sealed.Encoded))
	plaintext := require.Value(sealed.keys.OpenRequest(new(seal.RequestBuffer), parsed.Body.Counter, parsed.Body.Ciphertext, parsed.Body.Envelope))
	request := &wire.CertifiedRequest{}
	key := require.Value(i.getSigningKey(i.credentials[0], collection, parsed.Envelope.Expiry))
	return &Unsealed{&parsed.Envelope, require.Value(request, request.UnmarshalVT(plaintext)), key.signer}
}

// ConvertToFormat1 returns r with the commitment of format 1, in the bundle that sign returns for its reply.
func (r *Receipt) ConvertToFormat1(sign func(reply []byte) *wire.Receipts) *Receipt {
	converted := &Receipt{Vector: r.Vector, transaction: r.transaction, input: r.input, dependencySeed: r.dependencySeed}
	converted.input.kind = replyOfFormat1
	commitment := converted.input.computeCommitment()
	converted.message = sign(wire.Encode(&wire.Reply{Commitment: commitment[:]}))
	return converted
}

// SealPlaintext returns an encoded submission with the envelope and the signer of content, and any plaintext.
func (s *Session) SealPlaintext(content *Unsealed, plaintext []byte) []byte {
	return require.Value(s.sealRequest(content.Signer, &sealingBuffers{plaintext: plaintext}, &Draft{}, 0, content.Envelope, nil)).Encoded
}

// Reseal returns content as an encoded submission.
func (s *Session) Reseal(content *Unsealed) []byte {
	return s.SealPlaintext(content, wire.Encode(content.Request))
}

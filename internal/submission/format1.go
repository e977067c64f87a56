package submission

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// In format 1 the client's own key signs inside the ciphertext, a submission has one encapsulation and no
// reservation, and a reply's nonce is its position. Only blocks that were ordered before the format change use it.

// format1Request is what Opened holds for a submission of format 1.
type format1Request struct {
	session                  *seal.Session
	signedMessage, signature []byte
	seed                     ledger.Hash
}

// OpenFormat1 is Open for a submission in a block of format 1. It needs the collection's private key.
func (o *Opener) OpenFormat1(submission *ledger.Submission) *Opened {
	opened, body := o.newOpened(submission), &submission.Body
	if opened.hasWrongKeyEpoch {
		return opened
	}
	if len(body.Encapsulation) != seal.EncapsulationSize {
		return nil
	}
	session := o.loadSession(submission.GetEncapsulation(0))
	if session == nil {
		return nil
	}
	plaintext, err := session.OpenRequest(body.Counter, body.Ciphertext, body.Envelope)
	if err != nil {
		return nil
	}
	opened.format1 = &format1Request{session: session}
	count := len(opened.Transactions)
	var request wire.Request
	if contract.HasMoreFields(plaintext, ledger.MaxTransactionsPerSubmission+3) ||
		request.UnmarshalVTUnsafe(plaintext) != nil || len(request.Transactions) != count {
		opened.setFormat1Seed(plaintext)
		return opened
	}
	opened.encodedTransactions, opened.IsExpensive = request.Transactions, request.Expensive
	credentialDigest := computeCredentialDigest(request.Credential)
	if holder := o.credentials.loadCredential(credentialDigest, request.Credential); holder != nil {
		opened.setCredential(holder)
	}
	envelopeLength := binary.BigEndian.AppendUint32(nil, uint32(len(body.Envelope)))
	fields := slices.Concat(envelopeLength, body.Envelope, body.Encapsulation, credentialDigest[:])
	for index, encoded := range request.Transactions {
		opened.Transactions[index], _ = contract.ParseFormat1(encoded) // A malformed transaction stays nil.
		digest := opened.getDigest(index)
		fields = append(fields, digest[:]...)
	}
	digest := ledger.ComputeHash("request-fields", fields)
	opened.format1.signedMessage, opened.format1.signature = ledger.FrameMessage("request", digest[:]), request.Signature
	opened.setFormat1Seed(slices.Concat(opened.format1.signedMessage, request.Signature))
	return opened
}

func (o *Opened) setFormat1Seed(secret []byte) {
	o.format1.seed = ledger.ComputeHash("request-seed", secret)
}

// deriveSalts returns the salts of the reply at position.
func (r *format1Request) deriveSalts(position uint64) [partCount * saltSize]byte {
	return sha512.Sum512(binary.BigEndian.AppendUint64(r.seed[:], position))
}

// Authenticate verifies the signatures of the submissions of format 1 in one batch, and records the verdicts
// for Admit. It skips all other entries, nil ones too. No other call may use one of submissions concurrently.
func (o *Opener) Authenticate(submissions []*Opened) {
	var candidates []*Opened
	var items []crypto.SignedMessage
	for _, opened := range submissions {
		if opened == nil || opened.format1 == nil || opened.isAuthentic || opened.credential == nil || opened.credential.hasPermissions() {
			continue
		}
		candidates = append(candidates, opened)
		items = append(items, crypto.SignedMessage{
			Verifier: opened.credential.getVerifier(), Message: opened.format1.signedMessage, Signature: opened.format1.signature,
		})
	}
	if len(items) == 0 {
		return
	}
	for index, isValid := range o.directory.Suite.VerifyBatch(items) {
		candidates[index].isAuthentic = isValid
	}
}

// MaxFormat1ClientIDs bounds the earlier keys that a credential names.
const MaxFormat1ClientIDs = 8

// EncodeFormat1ClientIDs returns Credential.Format1ClientIds for at most MaxFormat1ClientIDs keys.
func EncodeFormat1ClientIDs(publicKeys [][]byte) (encoded []byte) {
	for _, publicKey := range publicKeys {
		id := computeClientID(publicKey)
		encoded = append(encoded, id[:]...)
	}
	return encoded
}

// ListFormat1ClientIDs returns the IDs under which blocks of format 1 may have stored outcomes of the client, for a
// submission that Admit accepts. In such a block, that is only the ID of the signing key. Format 1 also plans
// rejected submissions, and the ID is zero if the credential is malformed.
func (o *Opened) ListFormat1ClientIDs() []contract.ClientID {
	if o.format1 != nil {
		return []contract.ClientID{o.GetClientID()}
	}
	return o.credential.format1ClientIDs
}

func (c *credential) decodeFormat1ClientIDs() []contract.ClientID {
	ids := []contract.ClientID{computeClientID(c.PublicKey)}
	for index := range min(len(c.Format1ClientIds)/contract.ClientIDSize, MaxFormat1ClientIDs) {
		ids = append(ids, contract.ClientID(c.Format1ClientIds[index*contract.ClientIDSize:]))
	}
	return ids
}

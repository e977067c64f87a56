package ledgertest

import (
	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

var (
	signingSeed = make([]byte, crypto.SeedSize)
	signingKey  = require.Value(crypto.DerivePublicKey(signingSeed))
)

// BuildSubmission returns an encoded submission that orderers accept, with a ciphertext that does not decrypt.
func BuildSubmission(suite crypto.Suite, envelope *wire.Envelope, counter uint64, ciphertext []byte) []byte {
	return BuildSubmissionWithSteps(suite, envelope, 0, counter, ciphertext)
}

// BuildSubmissionWithSteps is BuildSubmission, with an envelope of format 3 if extraSteps is positive.
func BuildSubmissionWithSteps(suite crypto.Suite, envelope *wire.Envelope, extraSteps int, counter uint64, ciphertext []byte) []byte {
	format := ledger.Format2
	if extraSteps > 0 {
		format = ledger.Format3
	}
	envelope = proto.CloneOf(envelope)
	envelope.SigningKey = signingKey
	encapsulationCount := ledger.CountRequiredEncapsulations(len(ciphertext) + int(envelope.ResultBytes))
	return ledger.SignSubmission(require.Value(suite.NewSigner(signingSeed)), &wire.Submission{
		Envelope:      require.Value(ledger.EncodeEnvelope(envelope, format, extraSteps)),
		Encapsulation: make([]byte, encapsulationCount*ledger.EncapsulationSize),
		Counter:       counter,
		Ciphertext:    ciphertext,
	})
}

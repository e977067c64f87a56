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
	envelope = proto.CloneOf(envelope)
	envelope.SigningKey = signingKey
	encapsulationCount := ledger.CountRequiredEncapsulations(len(ciphertext) + int(envelope.ResultBytes))
	return ledger.SignSubmission(require.Value(suite.NewSigner(signingSeed)), &wire.Submission{
		Envelope:      wire.Encode(envelope),
		Encapsulation: make([]byte, encapsulationCount*ledger.EncapsulationSize),
		Counter:       counter,
		Ciphertext:    ciphertext,
	})
}

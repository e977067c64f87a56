package ledger

import (
	"fmt"
	"io"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

// KeyProbe is a submission of one transaction that no executor decrypts. It needs no credential, and changes no record.
type KeyProbe struct {
	Collection CollectionID
	Cluster    ClusterID
	Expiry     time.Time
	// Minimums make the probe's block read those dependencies.
	Minimums []*wire.MinimumPosition
	// PaddingBytes is the length of the ciphertext, which consists of zeros.
	PaddingBytes int
}

// Sign returns the encoded submission. Its key is random, so that an orderer cannot pass off the reply to an earlier probe.
func (p KeyProbe) Sign(random io.Reader, suite crypto.Suite) ([]byte, error) {
	seed, publicKey, err := crypto.GenerateSigningKey(random)
	if err != nil {
		return nil, fmt.Errorf("generate the key of a key probe: %w", err)
	}
	signer, err := suite.NewSigner(seed)
	if err != nil {
		return nil, fmt.Errorf("create the signer of a key probe: %w", err)
	}
	return SignSubmission(signer, &wire.Submission{
		Envelope: wire.Encode(&wire.Envelope{
			Collection: uint64(p.Collection), Company: uint32(p.Cluster.Company), Shard: uint32(p.Cluster.Shard),
			TransactionCount: 1, Expiry: p.Expiry.Unix(), KeyEpoch: ProbeKeyEpoch, SigningKey: publicKey, Minimums: p.Minimums,
		}),
		Encapsulation: make([]byte, CountRequiredEncapsulations(p.PaddingBytes)*EncapsulationSize),
		Ciphertext:    make([]byte, p.PaddingBytes),
	}), nil
}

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
	// The ciphertext consists of CheckpointTags, which are results of Checkpoint.ComputeTag, and then PaddingBytes zeros.
	CheckpointTags []Hash
	PaddingBytes   int
}

// ComputeTag returns a value that no node can compute before a cluster has executed the checkpoint's block.
// It tells another company neither the collection nor the height.
func (c Checkpoint) ComputeTag() Hash { return ComputeHash("checkpoint-tag", c.StateMAC) }

// ListCheckpointTags returns KeyProbe.CheckpointTags, or nil if s is no key probe.
func (s *Submission) ListCheckpointTags() (tags []Hash) {
	if s.Envelope.KeyEpoch != ProbeKeyEpoch {
		return nil
	}
	for rest := s.Body.Ciphertext; len(rest) >= len(Hash{}) && Hash(rest) != (Hash{}); rest = rest[len(Hash{}):] {
		tags = append(tags, Hash(rest))
	}
	return tags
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
	ciphertext := make([]byte, len(p.CheckpointTags)*len(Hash{})+p.PaddingBytes)
	for index, tag := range p.CheckpointTags {
		copy(ciphertext[index*len(tag):], tag[:])
	}
	return SignSubmission(signer, &wire.Submission{
		Envelope: wire.Encode(&wire.Envelope{
			Collection: uint64(p.Collection), Company: uint32(p.Cluster.Company), Shard: uint32(p.Cluster.Shard),
			TransactionCount: 1, Expiry: p.Expiry.Unix(), KeyEpoch: ProbeKeyEpoch, SigningKey: publicKey, Minimums: p.Minimums,
		}),
		Encapsulation: make([]byte, CountRequiredEncapsulations(len(ciphertext))*EncapsulationSize),
		Ciphertext:    ciphertext,
	}), nil
}

package ledger

import (
	"bytes"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/wire"
)

const maxStatementBytes = 256

// Statement is a well-formed statement. It is unverified until its signature is checked.
type Statement struct {
	wire.Statement
	Encoded []byte
}

// ParseStatement decodes a copy of a statement, which must be cluster's in collection.
func ParseStatement(collection CollectionID, cluster ClusterID, encoded []byte) (*Statement, error) {
	if len(encoded) > maxStatementBytes {
		return nil, fmt.Errorf("statement of %d bytes exceeds %d", len(encoded), maxStatementBytes)
	}
	statement := &Statement{Encoded: bytes.Clone(encoded)}
	if err := statement.UnmarshalVTUnsafe(statement.Encoded); err != nil {
		return nil, fmt.Errorf("decode statement: %w", err)
	}
	if CollectionID(statement.Collection) != collection || (ClusterID{CompanyID(statement.Company), int(statement.Shard)}) != cluster {
		return nil, errors.New("statement names another collection or cluster")
	}
	if statement.Sequence == 0 {
		return nil, errors.New("statement has sequence number 0")
	}
	return statement, nil
}

// IsCheckpoint tells a checkpoint from a reply bundle.
func (s *Statement) IsCheckpoint() bool { return s.ReplyCount == 0 }

// FrameStatement returns the message that executors sign for an encoded statement.
func FrameStatement(encoded []byte) []byte {
	var statement wire.Statement
	if statement.UnmarshalVTUnsafe(encoded) == nil && len(statement.MessageRoot) > 0 {
		return FrameMessageRoot(ComputeStatementDigest(encoded), statement.MessageRoot)
	}
	return FrameMessage("release", encoded)
}

// ComputeStatementDigest hides a statement from those who have not seen its bundle.
func ComputeStatementDigest(encoded []byte) Hash { return ComputeHash("statement", encoded) }

// FrameMessageRoot is FrameStatement for a statement with a message root. With it, another
// collection verifies the signature without learning the statement's other fields.
func FrameMessageRoot(statementDigest Hash, messageRoot []byte) []byte {
	return FrameMessage("release-with-messages", append(statementDigest[:], messageRoot...))
}

// ComputeBodyDigest returns Statement.BodyDigest for an encoded bundle.
func ComputeBodyDigest(body []byte) Hash { return ComputeHash("bundle", body) }

// CheckBody verifies that the statement covers every byte of body.
func (s *Statement) CheckBody(body []byte) error {
	if s.IsCheckpoint() {
		if len(body) > 0 {
			return fmt.Errorf("checkpoint %d has a body", s.Sequence)
		}
	} else if digest := ComputeBodyDigest(body); !bytes.Equal(digest[:], s.BodyDigest) {
		return fmt.Errorf("body of bundle %d does not match its statement", s.Sequence)
	}
	return nil
}

// Checkpoint is a verified stable checkpoint. The zero value is the genesis.
type Checkpoint struct {
	Height     uint64
	Sequence   uint64
	LogBytes   uint64
	Generation uint32
	StateMAC   []byte
	KeyEpoch   uint32
	// Proof is nil for the genesis.
	Proof *wire.StableCheckpoint
}

// FrameCheckpointAttestation returns the message by which an orderer attests
// that a checkpoint came out of the firewall with a valid signature.
func FrameCheckpointAttestation(encodedStatement []byte) []byte {
	return FrameMessage("checkpoint-attestation", encodedStatement)
}

// AdvanceCheckpoint returns the later of current and the checkpoint in encoded,
// which may be nil. It verifies encoded only if that is the later one.
func (d *Directory) AdvanceCheckpoint(collection CollectionID, cluster ClusterID, current Checkpoint, encoded *wire.StableCheckpoint) (Checkpoint, error) {
	if encoded == nil {
		return current, nil
	}
	statement, err := d.ParseCurrentStatement(collection, cluster, encoded.Statement)
	if err != nil || statement.Height <= current.Height {
		return current, err
	}
	if !statement.IsCheckpoint() {
		return current, fmt.Errorf("statement %d is a bundle, expected a checkpoint", statement.Sequence)
	}
	if statement.Generation < max(current.Generation, d.getFirstGeneration(collection, cluster.Company)) {
		return current, fmt.Errorf("checkpoint at block %d has the outdated generation %d", statement.Height, statement.Generation)
	}
	signed := FrameCheckpointAttestation(statement.Encoded)
	attestations, err := d.verifyAttestations(statement.Generation, signed, encoded.Attestations)
	if err != nil {
		if _, err := d.TrustRetiredKeys().verifyAttestations(statement.Generation, signed, encoded.Attestations); err == nil {
			return current, nil // An honest sender repeats it once it is renewed.
		}
		return current, fmt.Errorf("checkpoint at block %d: %w", statement.Height, err)
	}
	if attester := NodeID(attestations[0].Signer).Cluster(); attester != cluster {
		return current, fmt.Errorf("checkpoint at block %d is attested by another cluster", statement.Height)
	}
	return Checkpoint{
		Height:     statement.Height,
		Sequence:   statement.Sequence,
		LogBytes:   statement.LogBytes,
		Generation: statement.Generation,
		StateMAC:   statement.StateMac,
		KeyEpoch:   statement.KeyEpoch,
		Proof:      &wire.StableCheckpoint{Statement: statement.Encoded, Attestations: CopySignatures(attestations)},
	}, nil
}

func (d *Directory) getFirstGeneration(id CollectionID, company CompanyID) uint32 {
	if collection := d.FindCollection(id); collection != nil {
		return NewGenesisHeader(collection).GetGeneration(company)
	}
	return 0
}

// GetCheckpointHeight returns the height in a verified proof, or zero for nil.
func GetCheckpointHeight(proof *wire.StableCheckpoint) uint64 {
	var statement wire.Statement
	_ = statement.UnmarshalVTUnsafe(proof.GetStatement()) // The verification has decoded it.
	return statement.Height
}

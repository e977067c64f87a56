package ledger

import (
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

// Limits of a submission's encryption. See docs/internals/encryption.md.
const (
	// EncapsulationSize is the length of an HPKE encapsulation.
	EncapsulationSize = 32
	// BytesPerEncapsulation bounds the request ciphertext and the results that one encapsulation protects.
	BytesPerEncapsulation = 16 << 10
	// MaxReservedBytes bounds Envelope.ResultBytes. It exceeds the encoding of the largest result, which is a full
	// page of a feed that ends with the keys, the values and the events of the largest transaction.
	MaxReservedBytes = 5 << 20
	// MaxEncapsulationsPerSubmission follows from the other limits.
	MaxEncapsulationsPerSubmission = (MaxSubmissionBytes + MaxReservedBytes) / BytesPerEncapsulation
)

// CountRequiredEncapsulations returns how many encapsulations protect byteCount bytes of ciphertext and results.
func CountRequiredEncapsulations(byteCount int) int {
	return (byteCount + BytesPerEncapsulation - 1) / BytesPerEncapsulation
}

// SubmissionID routes replies. It is a prefix of the hash of the encoded submission.
type SubmissionID [16]byte

// ComputeSubmissionID returns the ID of an encoded submission.
func ComputeSubmissionID(encoded []byte) SubmissionID {
	digest := ComputeHash("submission", encoded)
	return SubmissionID(digest[:])
}

// Submission is a submission with a well-formed envelope and an opaque body.
type Submission struct {
	Encoded  []byte
	Body     wire.Submission
	Envelope wire.Envelope
	// ExtraSteps is what each transaction may use beyond FreeSteps.
	ExtraSteps uint32
}

// GetReplyingCluster returns the cluster that answers the submission.
func (s *Submission) GetReplyingCluster() ClusterID {
	return ClusterID{CompanyID(s.Envelope.Company), int(s.Envelope.Shard)}
}

// DecodeClientFormat returns the format for which the client built the submission. A malformed extension counts as absent.
func (s *Submission) DecodeClientFormat() Format {
	var extension wire.EnvelopeExtension
	if extension.UnmarshalVTUnsafe(s.Body.Envelope) != nil {
		return Format2
	}
	return max(Format(extension.FormatVersion), Format2)
}

// DecodeKnownPosition returns wire.EnvelopeExtension.KnownPosition. A malformed extension counts as absent.
func (s *Submission) DecodeKnownPosition() uint64 {
	var extension wire.EnvelopeExtension
	if extension.UnmarshalVTUnsafe(s.Body.Envelope) != nil {
		return 0
	}
	return extension.KnownPosition
}

// IsFeedQuery decodes wire.EnvelopeExtension.FeedQuery. A malformed extension counts as absent.
func (s *Submission) IsFeedQuery() bool {
	var extension wire.EnvelopeExtension
	return extension.UnmarshalVTUnsafe(s.Envelope.ProtoReflect().GetUnknown()) == nil && extension.FeedQuery
}

// AllowsStaleReads decodes wire.ReadExtension.AllowsStaleReads. A malformed extension counts as absent.
func (s *Submission) AllowsStaleReads() bool {
	var extension wire.ReadExtension
	return len(s.Envelope.Minimums) > 0 && extension.UnmarshalVTUnsafe(s.Envelope.ProtoReflect().GetUnknown()) == nil && extension.AllowsStaleReads
}

// EncodeEnvelope returns the encoding of envelope in a submission for format.
func EncodeEnvelope(envelope *wire.Envelope, format Format, extraSteps int) ([]byte, error) {
	var extension wire.EnvelopeExtension
	if format.GetRules().MinClientFormat != 0 {
		extension.FormatVersion = format.Encode()
	}
	if format.GetRules().DeclaresSteps {
		extension.ExtraSteps = uint32(extraSteps)
	}
	size := envelope.SizeVT()
	encoded := make([]byte, size+extension.SizeVT())
	_, envelopeErr := envelope.MarshalToSizedBufferVT(encoded[:size])
	_, extensionErr := extension.MarshalToSizedBufferVT(encoded[size:])
	return encoded, errors.Join(envelopeErr, extensionErr)
}

// CountEncapsulations returns the number of complete encapsulations in the submission.
func (s *Submission) CountEncapsulations() int { return len(s.Body.Encapsulation) / EncapsulationSize }

// GetEncapsulation returns the encapsulation at index, which must be below CountEncapsulations.
func (s *Submission) GetEncapsulation(index int) [EncapsulationSize]byte {
	return [EncapsulationSize]byte(s.Body.Encapsulation[index*EncapsulationSize:])
}

// HasValidSizes reports whether the key, the signature, the reservation and the encapsulations
// have the sizes that format 2 requires.
func (s *Submission) HasValidSizes() bool {
	envelope, body := &s.Envelope, &s.Body
	encapsulationCount := CountRequiredEncapsulations(len(body.Ciphertext) + int(envelope.ResultBytes))
	return len(envelope.SigningKey) == crypto.PublicKeySize && len(body.Signature) == crypto.SignatureSize &&
		envelope.ResultBytes <= MaxReservedBytes && len(body.Encapsulation) == encapsulationCount*EncapsulationSize
}

// ParseSubmission decodes a submission of either format to collection, and validates its envelope.
// SubmissionVerifier makes the checks that only format 2 has.
func ParseSubmission(collection *Collection, encoded []byte) (*Submission, error) {
	submission := &Submission{}
	if err := submission.decodeFields(collection, encoded); err != nil {
		return nil, err
	}
	submission.ExtraSteps = submission.decodeExtraSteps()
	return submission, nil
}

func (s *Submission) decodeFields(collection *Collection, encoded []byte) error {
	if len(encoded) > MaxSubmissionBytes {
		return fmt.Errorf("submission of %d bytes exceeds %d", len(encoded), MaxSubmissionBytes)
	}
	s.Encoded = encoded
	if err := s.Body.UnmarshalVTUnsafe(encoded); err != nil && !s.decodeFormat1Body() {
		return fmt.Errorf("decode submission: %w", err)
	}
	// The limit has room for one minimum per dependency.
	if limit := 64 + 24*collection.getMaxMinimumCount(); len(s.Body.Envelope) > limit {
		return fmt.Errorf("envelope of %d bytes exceeds %d", len(s.Body.Envelope), limit)
	}
	envelope := &s.Envelope
	if err := envelope.UnmarshalVTUnsafe(s.Body.Envelope); err != nil && !s.decodeFormat1Envelope() {
		return fmt.Errorf("decode envelope: %w", err)
	}
	if CollectionID(envelope.Collection) != collection.ID {
		return errors.New("envelope names another collection")
	}
	if envelope.TransactionCount < 1 || envelope.TransactionCount > MaxTransactionsPerSubmission {
		return fmt.Errorf("transaction count %d is outside 1..%d", envelope.TransactionCount, MaxTransactionsPerSubmission)
	}
	return nil
}

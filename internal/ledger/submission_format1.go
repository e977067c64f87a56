package ledger

import (
	"google.golang.org/protobuf/encoding/protowire"
)

// Format 1 ignored fields with higher numbers than these, whatever their wire type. A block
// that holds such a field must stay valid although format 2 gives its number a type.
const (
	lastFormat1SubmissionField = 4
	lastFormat1EnvelopeField   = 8
)

// decodeFormat1Body decodes only the fields of format 1. The result has no signature.
func (s *Submission) decodeFormat1Body() bool {
	s.Body.Reset()
	fields, isValid := selectFields(s.Encoded, lastFormat1SubmissionField)
	return isValid && s.Body.UnmarshalVTUnsafe(fields) == nil
}

// decodeFormat1Envelope decodes only the fields of format 1. The result has no signing key.
func (s *Submission) decodeFormat1Envelope() bool {
	s.Envelope.Reset()
	fields, isValid := selectFields(s.Body.Envelope, lastFormat1EnvelopeField)
	return isValid && s.Envelope.UnmarshalVTUnsafe(fields) == nil
}

// selectFields returns a copy of the fields of encoded whose number is at most lastNumber.
func selectFields(encoded []byte, lastNumber protowire.Number) (fields []byte, isValid bool) {
	for len(encoded) > 0 {
		number, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return nil, false
		}
		if number <= lastNumber {
			fields = append(fields, encoded[:length]...)
		}
		encoded = encoded[length:]
	}
	return fields, true
}

package ledger

import (
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/wire"
)

const (
	// MaxMessageFields bounds the memory of a decoded message.
	MaxMessageFields = 1 << 20
	// maxClientFieldCount exceeds the fields of a client's only message: a collection and a submission.
	maxClientFieldCount = 8
	// Only executors send each other lists of short keys. Other lists hold digests, signatures and encoded
	// messages, so beyond baseFieldCount a message has at least minBytesPerField for each field.
	baseFieldCount   = 1 << 14
	minBytesPerField = 8
)

// computeFieldLimit returns the most fields that a message of byteCount bytes can have between two roles.
func computeFieldLimit(sender, receiver Role, byteCount int) int {
	switch {
	case sender == RoleClient:
		return maxClientFieldCount
	case sender == RoleExecutor && receiver == RoleExecutor:
		return MaxMessageFields
	default:
		return min(baseFieldCount+byteCount/minBytesPerField, MaxMessageFields)
	}
}

// DecodeMessage decodes an untrusted message between two roles. The result references encoded.
func DecodeMessage(sender, receiver Role, encoded []byte) (*wire.Message, error) {
	message := &wire.Message{}
	if limit := computeFieldLimit(sender, receiver, len(encoded)); wire.ExceedsFieldLimit(message, encoded, limit) {
		return nil, fmt.Errorf("more than %d fields, or a malformed one", limit)
	}
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, err
	}
	if message.Body == nil {
		return nil, errors.New("no known body")
	}
	return message, nil
}

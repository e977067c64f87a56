package transport

import (
	"errors"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Each empty signature takes 2 bytes in the frame, and about 100 once it is decoded.
func TestListOfEmptyMessagesIsNotDecoded(t *testing.T) {
	for sender, count := range map[ledger.Role]int{ledger.RoleClient: 100, ledger.RoleOrderer: 100_000, ledger.RoleExecutor: 100_000} {
		votes := &wire.Votes{Signatures: slices.Repeat([]*wire.Signature{{}}, count)}
		_, err := decodeMessage(sender, ledger.RoleFilter, wire.Encode(&wire.Message{Body: &wire.Message_Votes{Votes: votes}}))
		if !errors.Is(err, errInvalidFrame) {
			t.Errorf("%d empty signatures from role %v: error = %v, expected %v", count, sender, err, errInvalidFrame)
		}
	}
}

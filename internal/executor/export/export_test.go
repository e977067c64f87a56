package export

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// The size of an outcome record counts towards a block's budgets, so it must be the same at an added member.
func TestExportedOutcomeHasTheOriginalSizeInABase(t *testing.T) {
	key := make([]byte, records.OutcomeKeyBytes)
	for _, statusBits := range []uint32{0, 4, 4 | records.StatusKeptWhole} {
		original := wire.AppendEncoded(records.AppendExpiry(nil, 1), &wire.Outcome{
			TransactionDigest: []byte("digest"), ClientKey: []byte("client"), StatusBits: statusBits, Result: &wire.Result{OperationIndex: 1},
		})
		expected, _ := records.PruneExpiring(key, original)
		if actual, _ := records.PruneExpiring(key, require.Value(removeResult(original))); len(actual) != len(expected) {
			t.Errorf("with the status bits %d, the added member's base has %d bytes, expected %d", statusBits, len(actual), len(expected))
		}
	}
}

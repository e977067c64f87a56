package submission_test

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestFormat2KnowsNoClaim(t *testing.T) {
	f := newFixture(t)
	encoded := wire.Encode(&wire.KeyClaim{IdempotencyKey: []byte("counter"), Digest: make([]byte, 32)})
	sealed := f.sealTransactions(require.Value(contract.Parse(encoded)))
	opened := f.Openers[f.private.ID].Open(require.Value(ledger.ParseSubmission(f.private, sealed.Encoded)))
	for format, expected := range map[ledger.Format]wire.Reason{ledger.Format2: wire.Reason_REASON_MALFORMED, ledger.Format3: 0} {
		header := newHeader()
		header.FormatVersion = format.Encode()
		if actual := opened.Admit(0, header); actual != expected {
			t.Errorf("a claim in format %d gets %v, expected %v", format, actual, expected)
		}
	}
	// Format 2 executes a transaction that has a claim's field numbers, with any wire type.
	for _, fields := range [][]byte{encoded, {6 << 3, 1}, {7<<3 | 2, 0}} {
		if parsed, err := contract.Parse(slices.Concat(buildIncrement("k").Encoded, fields)); err != nil || parsed.Claim != nil {
			t.Errorf("the fields %x change how a transaction parses: %v", fields, err)
		}
	}
}

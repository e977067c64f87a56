package submission_test

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestWriteMarkedAsFeedQueryIsMalformed(t *testing.T) {
	f := newFixture(t)
	for isMarked, expected := range map[bool]wire.Reason{false: admitted, true: wire.Reason_REASON_MALFORMED} {
		content := f.identity.Unseal(f.sealTransactions(buildIncrement("k")))
		content.Envelope.ProtoReflect().SetUnknown(wire.Encode(&wire.EnvelopeExtension{FeedQuery: isMarked}))
		opened := f.Openers[f.private.ID].Open(require.Value(ledger.ParseSubmission(f.private, f.session.Reseal(content))))
		for format, expected := range map[ledger.Format]wire.Reason{ledger.Format2: admitted, ledger.Format3: expected} {
			header := newHeader()
			header.FormatVersion = format.Encode()
			if actual := opened.Admit(0, header); actual != expected {
				t.Errorf("isMarked %t in format %d: got %s, expected %s", isMarked, format, actual, expected)
			}
		}
	}
}

package ledger

import (
	"math"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestDeclaredStepsCountAsReservedBytes(t *testing.T) {
	const resultBytes, transactionCount = 100, 4
	for _, c := range []struct {
		format                    Format
		extraSteps, expectedSteps int
	}{
		{Format3, 0, 0}, {Format3, 1000, 1000 * transactionCount}, {Format3, math.MaxInt32, MaxDeclaredSteps}, {Format2, 1000, 0},
	} {
		envelope := require.Value(EncodeEnvelope(&wire.Envelope{TransactionCount: transactionCount, ResultBytes: resultBytes}, Format3, c.extraSteps))
		batch := &Batch{}
		batch.addSubmission(require.Value(ParseSubmission(&Collection{}, wire.Encode(&wire.Submission{Envelope: envelope}))))
		actual := summarizeSection([]*Batch{batch}, c.format.GetRules()).ReservedBytes
		if expected := resultBytes + c.expectedSteps*reservedBytesPerStep; int(actual) != expected {
			t.Errorf("%+v: the section reserves %d bytes, expected %d", c, actual, expected)
		}
	}
}

package submission_test

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestSubmissionForFormat2IsNotAdmittedFromFormat3(t *testing.T) {
	f := newFixture(t)
	f.private.Format = ledger.Format2
	for _, clientFormat := range []ledger.Format{ledger.Format2, ledger.Format3} {
		draft := f.newDraft(buildIncrement("k"))
		draft.Format = clientFormat
		sealed := require.Value(f.identity.Seal(f.session, draft))
		opened := f.Openers[f.private.ID].Open(require.Value(ledger.ParseSubmission(f.private, sealed.Encoded)))
		for _, format := range []ledger.Format{ledger.Format3, ledger.Format4} {
			header := newHeader()
			header.FormatVersion = format.Encode()
			if reason := opened.Admit(0, header); (reason == wire.Reason_REASON_CLIENT_TOO_OLD) != (clientFormat == ledger.Format2) {
				t.Errorf("a submission for format %d gets %v in format %d", clientFormat, reason, format)
			}
		}
	}
}

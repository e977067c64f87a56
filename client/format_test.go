package client

import (
	"errors"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

func TestClientNamesFormatOnlyAfterReportsOrReplyShowIt(t *testing.T) {
	for name, test := range map[string]struct {
		reported ledger.Format
		expected []ledger.Format
	}{
		"reply": {ledger.Format2, []ledger.Format{2, 3, 3}}, "reports": {ledger.Format3, []ledger.Format{3, 3}},
		"reports of format 4": {ledger.Format4, []ledger.Format{4, 4}}, "reports of an unknown format": {99, []ledger.Format{ledger.CurrentFormat, ledger.CurrentFormat}},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
				cluster.client.engine.getCatalog().collections["maker"].Format, cluster.ReportedFormat = ledger.Format2, test.reported
				var formats []ledger.Format
				cluster.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
					formats = append(formats, received.DecodeClientFormat())
					return submissiontest.AnswerCorrectly(orderer, received)
				})
				for range 2 {
					if receipt, err := cluster.client.Submit(t.Context(), increment); err != nil || receipt.Status != StatusApplied {
						t.Fatalf("got receipt %+v and error %v, expected the transaction to apply", receipt, err)
					}
				}
				if !slices.Equal(formats, test.expected) {
					t.Errorf("the submissions have the formats %v, expected %v", formats, test.expected)
				}
			})
		})
	}
}

func TestClientReportsAtOnceThatItIsTooOld(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		cluster.Intercept = func(*submission.Opened) wire.Reason { return wire.Reason_REASON_CLIENT_TOO_OLD }
		_, err := cluster.client.Submit(t.Context(), increment)
		unknown, isUnknown := errors.AsType[*UnknownError](err)
		if count := cluster.SubmissionCount.Load(); !isUnknown || unknown.Reason != ReasonClientTooOld || count != 1 {
			t.Errorf("got the error %v after %d submissions, expected %s after 1", err, count, ReasonClientTooOld)
		}
	})
}

package clientcli

import (
	"strings"
	"testing"

	"pinegate.example/cordon/client"
)

func TestFailedQueryGetsNoAdviceForTransactions(t *testing.T) {
	for _, failure := range []*client.QueryError{
		{Reason: client.ReasonHistoryPruned, Cause: &client.PrunedError{}}, {Reason: client.ReasonPositionLost, Cause: client.ErrPositionLost},
	} {
		if message := explainQueryError(failure).Error(); message != failure.Error() {
			t.Errorf("the message is %q, expected %q", message, failure)
		}
	}
}

func TestUnknownOutcomeGetsNoAdviceToChooseNewKey(t *testing.T) {
	result := client.Result{Err: &client.UnknownError{Reason: client.ReasonIdempotencyKeyReused}}
	if message := explainOutcome(result, "key", nil).Error(); strings.Contains(message, "choose a new one") {
		t.Errorf("the message is %q, expected no advice that could apply the call twice", message)
	}
}

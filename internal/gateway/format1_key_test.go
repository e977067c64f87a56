package gateway

import (
	"net/http"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
)

func TestKeyUsedBeforeUpgradeHasStatusThatCallersDoNotRepeat(t *testing.T) {
	outcome := &transactionOutcome{Outcome: clientjson.Outcome{Status: client.StatusUnknown, Reason: client.ReasonKeyUsedBeforeUpgrade}}
	if failure := explainOutcome(client.Result{Err: &client.UnknownError{Reason: client.ReasonKeyUsedBeforeUpgrade}}, outcome, ""); failure.Status != http.StatusUnprocessableEntity || failure.Outcome != outcome {
		t.Errorf("the problem is %+v, expected status 422 with the outcome", failure)
	}
}

package gateway

import (
	"context"
	"net/http"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
)

func TestPermanentReasonHasStatusThatCallersDoNotRepeat(t *testing.T) {
	for _, reason := range []client.Reason{client.ReasonKeyUsedBeforeUpgrade, client.ReasonHistoryPruned, client.ReasonDependencyClosed} {
		outcome := &transactionOutcome{Outcome: clientjson.Outcome{Status: client.StatusUnknown, Reason: reason}}
		if failure := explainOutcome(client.Result{Err: &client.UnknownError{Reason: reason}}, outcome, ""); failure.Status != http.StatusUnprocessableEntity || failure.Outcome != outcome {
			t.Errorf("the problem for %s is %+v, expected status 422 with the outcome", reason, failure)
		}
	}
}

// Before the timeout, the SDK stops for a closed dependency only once f+1 orderers have reported it.
func TestClosedDependencyAtTimeoutIsTemporary(t *testing.T) {
	if failure := convertError(&client.UnknownError{Reason: client.ReasonDependencyClosed, Cause: context.DeadlineExceeded}); !failure.isTemporary() {
		t.Errorf("the problem is %+v, expected a temporary one", failure)
	}
}

func TestQueryBeforeEarliestPositionIsBadRequest(t *testing.T) {
	if failure := convertError(&client.QueryError{Reason: client.ReasonHistoryPruned, Cause: &client.PrunedError{}}); failure.Code != codeHistoryPruned.name {
		t.Errorf("the problem is %+v, expected the code %s", failure, codeHistoryPruned.name)
	}
}

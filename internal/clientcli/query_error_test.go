package clientcli

import (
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

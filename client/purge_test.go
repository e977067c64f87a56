package client

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func TestPurgeOfProtectedKeyIsNotSentInFormat3(t *testing.T) {
	runLedger(t, ledger.Format3, func(t *testing.T, l *simulatedLedger) {
		c := l.openClient()
		source := []byte(`PROTECTED_PREFIXES = ["recall/", "patient/"]` + "\n" + `PURGEABLE_PREFIXES = ["patient/"]`)
		require.Value(c.ApproveContract(t.Context(), "a", Contract{Name: "lots", Source: source}))
		for key, isProtected := range map[string]bool{"recall/42": true, "patient/17": false, "other": false} {
			transaction := Transaction{Collection: "a", Operations: []Operation{Purge(key)}}
			_, err := c.Submit(t.Context(), transaction)
			for _, err := range []error{err, l.submitPayment(c, transaction).Err} {
				// The executors answer a sent purge with ReasonUnauthorized, since the profile lacks the role.
				if _, isNotSent := errors.AsType[*NotSentError](err); isNotSent != isProtected {
					t.Errorf("the purge of %s has the error %v", key, err)
				}
			}
		}
	})
}

package client

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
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

func TestRetryOfAppliedPurgeGetsItsReceiptAfterTheKeyIsProtected(t *testing.T) {
	runLedger(t, ledger.Format3, func(_ *testing.T, l *simulatedLedger) {
		l.runLocked(func() {
			operator, retention := l.world.GetOperator(1), &wire.VersionRetention{Revision: 1, Seconds: 1 << 20, PurgingCompanies: []uint32{1}}
			operator.ApproveChanges(ledger.NewRetentionChange(l.world.FindCollection("a").ID, retention))
			operator.UpdateNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer })
		})
		time.Sleep(time.Minute)
		c := l.openProfile(provision.ClientSpec{Name: "purger", Roles: []string{"purger"}})
		purge := Transaction{Collection: "a", IdempotencyKey: "first", Operations: []Operation{Purge("recall/42")}}
		first := l.requireApplied(c, purge)
		l.installSource(`PROTECTED_PREFIXES = ["recall/"]`)
		l.requireOnlyExecution(c, purge, first)
		purge.IdempotencyKey = "second"
		l.requireStatus(l.submitPayment(c, purge), StatusNotSent)
	})
}

package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/filelayout"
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

func (l *simulatedLedger) openPurger() *Client {
	l.runLocked(func() {
		operator, retention := l.world.GetOperator(1), &wire.VersionRetention{Revision: 1, Seconds: 1 << 20, PurgingCompanies: []uint32{1}}
		operator.ApproveChanges(ledger.NewRetentionChange(l.world.FindCollection("a").ID, retention))
		operator.UpdateNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer })
	})
	time.Sleep(time.Minute)
	return l.openProfile(provision.ClientSpec{Name: "purger", Roles: []string{"purger"}})
}

func TestResolveCompletesThePurgeOfAFileAndKeepsALaterOne(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		const key = "report"
		c, earlier, later := l.openPurger(), filelayout.Upload{FileKey: key, ID: "A"}, filelayout.Upload{FileKey: key, ID: "B"}
		storeFile := func(u filelayout.Upload) {
			state := filelayout.State{Stage: filelayout.StageClosed, ChunkCount: 1}
			l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{Put(key, nil), Put(u.FormatChunkKey(0), nil), Put(u.FormatStateKey(), state.Encode())}})
		}
		storeFile(earlier)
		otherShard := (ledger.ComputeShard([]byte(key), ledgerShardCount) + 1) % ledgerShardCount
		l.setExecutorsPaused(otherShard, true)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := c.Submit(ctx, Transaction{Collection: "a", Operations: []Operation{Purge(key)}})
		unknown, _ := errors.AsType[*UnknownError](err)
		if unknown == nil || !strings.Contains(err.Error(), "the purge applied at a:") {
			t.Fatalf("the purge without shard %d returned %v", otherShard, err)
		}
		l.setExecutorsPaused(otherShard, false)
		storeFile(later)
		receipt := require.Value(c.Resolve(t.Context(), unknown))
		chunks := require.Value(c.GetAt(t.Context(), Query{Collection: "a"}, earlier.FormatChunkKey(0), later.FormatChunkKey(0))).Values
		if chunks[0].Exists || !chunks[1].Exists || receipt.FilesPurgedAt <= receipt.ID.Position {
			t.Errorf("the chunks are %v after a purge through position %d, expected only the later one", chunks, receipt.FilesPurgedAt)
		}
	})
}

func TestRetryOfAppliedPurgeGetsItsReceiptAfterTheKeyIsProtected(t *testing.T) {
	runLedger(t, ledger.Format3, func(_ *testing.T, l *simulatedLedger) {
		c := l.openPurger()
		purge := Transaction{Collection: "a", IdempotencyKey: "first", Operations: []Operation{Purge("recall/42")}}
		first := l.requireApplied(c, purge)
		l.installSource(`PROTECTED_PREFIXES = ["recall/"]`)
		l.requireOnlyExecution(c, purge, first)
		purge.IdempotencyKey = "second"
		l.requireStatus(l.submitPayment(c, purge), StatusNotSent)
	})
}

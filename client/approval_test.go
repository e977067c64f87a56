package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// Otherwise Resolve would return the receipt of a tentative approval as if the approval counted.
func TestResolveRunsTheRemainingSteps(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		client := cluster.client
		var copyCount atomic.Int64
		cluster.Intercept = func(*submission.Opened) wire.Reason {
			if copyCount.Add(1) <= 2 {
				return wire.Reason_REASON_UNAUTHORIZED
			}
			return wire.Reason_REASON_UNSPECIFIED
		}
		next := continuation(func(ctx context.Context, _ *Receipt) (*Receipt, error) { return client.Submit(ctx, increment) })
		receipt, err := client.Submit(t.Context(), increment)
		_, err = next.continueAfter(t.Context(), receipt, err)
		for range 2 {
			if unknown, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
				_, err = client.Resolve(t.Context(), unknown)
			}
		}
		require.NoError(t, err)
		requireCounter(t, client, 2)
	})
}

// The tentative approval has published the source, so neither the feed's error nor the confirmation's is "not sent".
func TestApprovalIsUnknownAfterItsTentativeStep(t *testing.T) {
	for _, reviewedPosition := range []uint64{0, 1} {
		confirmAndResolve := func(t *testing.T, cluster *simulatedCluster) {
			var isConfirmed atomic.Bool
			cluster.Intercept = func(opened *submission.Opened) wire.Reason {
				if opened.Transactions[0].Approval.GetReviewedPosition() == 1 {
					isConfirmed.Store(true)
				}
				return wire.Reason_REASON_UNSPECIFIED
			}
			cluster.SetQueryHandler(func(*wire.Query) *wire.QueryPage { return &wire.QueryPage{Horizon: 1, ResumePosition: 1} })
			entry := &wire.ContractEntry{Approvals: []*wire.PendingApproval{{Tentative: true, Position: 1, AddedPrefixes: [][]byte{{'p'}}}}}
			approval := reviewedApproval{
				client: openAdministrator(cluster), target: cluster.client.engine.getCatalog().collections["all"],
				approved: Contract{Name: "rules", Source: []byte("#"), ReviewedPosition: &reviewedPosition},
			}
			canceledCtx, cancel := context.WithCancel(t.Context())
			cancel()
			_, err := approval.confirmApproval(canceledCtx, &Receipt{ID: ID{Position: 1}, Values: []Value{{Data: wire.Encode(entry)}}})
			for _, ctx := range []context.Context{canceledCtx, t.Context()} {
				unknown, isUnknown := errors.AsType[*UnknownError](err)
				if !isUnknown || unknown.IsReadOnly() || (Result{Err: err}).GetStatus() != StatusUnknown {
					t.Fatalf("the error is %v, expected an unknown outcome", err)
				}
				_, err = approval.client.Resolve(ctx, unknown)
			}
			if err != nil || !isConfirmed.Load() {
				t.Errorf("Resolve has the error %v, and the confirmation was sent: %t", err, isConfirmed.Load())
			}
		}
		t.Run(fmt.Sprint(reviewedPosition), func(t *testing.T) { runSimulated(t, confirmAndResolve) })
	}
}

func TestMisspelledListOfPrefixesIsNotApproved(t *testing.T) {
	for source, expected := range map[string]string{
		`PROTECTED_PREFIX = ["x/"]`: "rename it to PROTECTED_PREFIXES", `protected_prefixes = ["x/"]`: "rename it to PROTECTED_PREFIXES",
		`PORTECTED_PREFIXES = ["x/"]`: "rename it to PROTECTED_PREFIXES", `PROTECTED_KEYS = ["x/"]`: "rename it to PROTECTED_PREFIXES",
		"PROTECTED_PREFIXES = ['x/']\nPURGABLE_PREFIXES = ['x/']":          "rename it to PURGEABLE_PREFIXES",
		"PROTECTED_PREFIX = 'x/'\nPROTECTED_PREFIXES = [PROTECTED_PREFIX]": "", "PROTECTED_STATES = ['held']\nSTATES = PROTECTED_STATES": "",
		"def protect(): pass": "", `PREFIXES = ["x/"]`: "",
	} {
		_, err := compileProposal(Contract{Name: "c", Source: []byte(source)}, func() bool { return false })
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("the source %q has the error %v, expected %q", source, err, expected)
		}
		// The approval of the installed source withdraws a proposal.
		require.Value(compileProposal(Contract{Name: "c", Source: []byte(source)}, func() bool { return true }))
	}
}

package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func TestRetryProbesReplacedVersionByLogTime(t *testing.T) {
	body := &wire.Transaction{Operations: []*wire.Operation{{Kind: &wire.Operation_Call{Call: &wire.Call{Contract: "pay"}}}}}
	for _, clockError := range []time.Duration{-48 * time.Hour, 0, 48 * time.Hour} {
		for age, expected := range map[time.Duration][]uint64{time.Minute: {8}, RetryWindow: {8}, 37 * time.Hour: nil} {
			upgrade := &wire.ContractVersion{
				Number: 2, Position: 9, TimestampNs: time.Now().Add(clockError).UnixNano(), LogTimeOffsetNs: int64(100 * time.Hour),
			}
			snapshot := &contractSnapshot{versions: map[string][]*contractVersion{
				"pay": {{ContractVersion: &wire.ContractVersion{Number: 1, Position: 1}}, {ContractVersion: upgrade}},
			}}
			snapshot.manifest.LogTimeNs = upgrade.TimestampNs + upgrade.LogTimeOffsetNs + int64(age)
			if positions := snapshot.listEarlierPositions(body); !slices.Equal(positions, expected) {
				t.Errorf("%s after an upgrade with a clock error of %s, a retry probes %v, expected %v", age, clockError, positions, expected)
			}
		}
	}
}

// A final refusal needs the contract versions at the outcome's position, which only the outcome query returns.
func TestKnownBugReusedKeyStaysUnknownWithoutOutcomeQuery(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		cluster.Intercept = func(opened *submission.Opened) wire.Reason {
			if opened.Transactions[0].Query.GetOutcome() != nil {
				return wire.Reason_REASON_UNAUTHORIZED
			}
			return wire.Reason_REASON_UNSPECIFIED
		}
		operation := &wire.Operation{Kind: &wire.Operation_Call{Call: &wire.Call{Contract: "pay", Function: "run"}}}
		body := &wire.Transaction{IdempotencyKey: []byte("payment-1"), Operations: []*wire.Operation{operation}}
		snapshot := &contractSnapshot{versions: map[string][]*contractVersion{"pay": {
			{ContractVersion: &wire.ContractVersion{Number: 1, Position: 1}}, {ContractVersion: &wire.ContractVersion{Number: 2, Position: 3}},
		}}}
		r := resolver{ctx: t.Context(), call: &call{
			ctx: t.Context(), owner: cluster.client, target: cluster.client.engine.collections["all"], transaction: require.Value(encodeBody(body)),
		}}
		_, err := r.resolveProvisionalRefusal(body, snapshot, ReasonIdempotencyKeyReused)
		if unknown, _ := errors.AsType[*UnknownError](err); err != nil && (unknown == nil || unknown.Reason != ReasonIdempotencyKeyReused) {
			t.Fatalf("the error is %v, expected the reason %q", err, ReasonIdempotencyKeyReused)
		}
		require.ExpectFailure(t, err, `outcome unknown \(idempotency_key_reused\)`)
	})
}

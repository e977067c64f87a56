package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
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

// Only an upgrade explains a later failure. A provisional reuse means that the call itself has an outcome.
func TestOnlyUpgradeBecomesReasonOfLaterFailure(t *testing.T) {
	for refusal, expected := range map[Reason]Reason{ReasonContractUpgraded: ReasonContractUpgraded, ReasonIdempotencyKeyReused: ReasonNoReply} {
		r := &resolver{call: &call{transaction: &contract.Transaction{}}, sentAt: time.Now(), reason: ReasonNoReply}
		r.noteResult(r.call.transaction, Result{Receipt: &Receipt{Reason: refusal, reply: &submission.Receipt{Result: wire.Result{Provisional: true}}}})
		if unknown, _ := errors.AsType[*UnknownError](r.convertError(context.DeadlineExceeded)); unknown.Reason != expected {
			t.Errorf("after a provisional %s, the reason is %s, expected %s", refusal, unknown.Reason, expected)
		}
	}
}

package executor

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
)

func TestKnownBugFaultyLeaderPausesRepayment(t *testing.T) {
	require.SkipIfShort(t)
	runInBothSections(t, getFixture(), func(t *testing.T, w *debtWorld) {
		const pause = ledger.MaxClockError - time.Second
		client := w.issueClient()
		w.exhaustSteps(client)
		// After pause, the leader advances the timestamp by 1 ns.
		parent, now := w.private.header, simnet.StartTime.Add(w.private.elapsedTime+pause)
		reason := w.commitCalls(w.newCall(client, mediumLoopCount, true))[0]
		var violation error
		if reason != reasonApplied && ledger.CheckTimestamp(w.private.header, parent, now) == nil {
			violation = fmt.Errorf("a call %v after the client's last one ends with %v", pause, reason)
		}
		require.ExpectFailure(t, violation, "ends with REASON_BLOCK_STEPS_EXHAUSTED")
	})
}

func TestKnownBugFreeStepsExceedTheRateLimit(t *testing.T) {
	require.SkipIfShort(t)
	// A call with loopCount takes between minCallSteps and apply.FreeSteps.
	const loopCount, minCallSteps, callsPerBlock = 40, 2_500, 200
	w := newWorld(t, getFixture(), 1, maker)
	w.commitBlock(w.private, w.private.newApproval(maker, 1))
	first, second, stepCount := formatKeyOnShard(w, 0, 0), formatKeyOnShard(w, 0, 1), 0
	const maxBurstSteps = apply.MaxDebtSteps + script.MaxSteps
	for range maxBurstSteps/(minCallSteps*callsPerBlock) + 1 {
		var calls []*contract.Transaction
		for range callsPerBlock {
			calls = append(calls, w.private.newTransaction(newSumCall(1, loopCount, first, second)))
		}
		r := w.private.sealDraft(w.private.newDraft(maker, calls...))
		w.commitBlock(w.private, r)
		w.waitUntilIdle()
		receipts := w.collectReceipts(w.private)[r]
		for index := range receipts {
			if receipts[index].Result.Reason == reasonApplied {
				stepCount += minCallSteps
			}
		}
	}
	var violation error
	if stepCount > maxBurstSteps {
		violation = fmt.Errorf("one key ran at least %d steps at the same log time, expected at most %d", stepCount, maxBurstSteps)
	}
	require.ExpectFailure(t, violation, `one key ran at least \d+ steps`)
}

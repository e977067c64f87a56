package executor

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
)

// setLeaderClock stamps the following blocks as an honest leader whose clock shows now.
func (l *testLog) setLeaderClock(now time.Time) {
	l.elapsedTime = time.Unix(0, ledger.ChooseTimestampNs(l.header, now)).Sub(simnet.StartTime)
	l.timestampLeadMs = ledger.ComputeTimestampLeadMs(l.header, now)
}

func TestFutureTimestampDoesNotPauseRepayment(t *testing.T) {
	require.SkipIfShort(t)
	runInBothSections(t, getFormat2Fixture(), func(_ *testing.T, w *debtWorld) {
		const repaymentDuration = 2 * apply.MaxDebtSteps * apply.StepDuration
		for _, clockError := range []time.Duration{0, ledger.MaxClockError - time.Second} {
			client, now := w.issueClient(), simnet.StartTime.Add(w.private.elapsedTime)
			w.private.elapsedTime += clockError
			for range 2 {
				w.exhaustSteps(client)
				w.requireReasons(w.commitCalls(w.newCall(client, mediumLoopCount, true)), reasonExhausted)
				now = now.Add(repaymentDuration)
				w.private.setLeaderClock(now)
				w.requireReasons(w.commitCalls(w.newCall(client, mediumLoopCount, true)), reasonApplied)
				now = now.Add(time.Second)
				w.private.setLeaderClock(now)
			}
		}
	})
}

// The leader time alternates between two values, so that each block repays the whole debt in it.
func TestForgedLeaderTimeGrantsBoundedSteps(t *testing.T) {
	require.SkipIfShort(t)
	w := &debtWorld{world: newWorld(t, getFormat2Fixture(), 1, maker), secondKeys: map[*request][]byte{}}
	w.commitBlock(w.private, w.private.newApproval(maker, 1))
	const maxCallCount = (apply.MaxDebtSteps + int(ledger.MaxClockError/apply.StepDuration) + endlessCharge - 1) / endlessCharge
	client := w.newClientIssuer()()
	for index := range maxCallCount + 2 {
		expected := reasonFailed
		if index >= maxCallCount {
			expected = reasonExhausted
		}
		w.private.timestampLeadMs = uint32(index%2) * 60_000
		w.requireReasons(w.commitCalls(w.newCall(client, endlessLoopCount, true)), expected)
	}
}

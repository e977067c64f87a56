package admission

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func TestKnownBugManyShortCallsCauseNoPause(t *testing.T) {
	const totalSteps, client = 2_000_000, ledger.NodeID(1)
	intake := &Intake{Config: Config{Directory: &ledger.Directory{}}}
	isPausedAfterSlowBlock := func(callCount uint32) bool {
		pauses := stepPauses{clients: map[ledger.NodeID]stepAccount{}}
		submission := &ledger.Submission{ExtraSteps: totalSteps / callCount}
		submission.Envelope.TransactionCount = callCount
		steps := intake.getDeclaredSteps(submission)
		pauses.addSteps(client, steps)
		pauses.removeSteps(client, steps, time.UnixMilli(int64(0)), time.UnixMilli(int64(200)))
		return pauses.isPaused(client, time.UnixMilli(int64(200)))
	}
	if !isPausedAfterSlowBlock(1) {
		t.Fatalf("one call of %d steps causes no pause", totalSteps)
	}
	var violation error
	if !isPausedAfterSlowBlock(20) {
		violation = errors.New("20 calls with the same total of steps cause no pause")
	}
	require.ExpectFailure(t, violation, "cause no pause")
}

package catchup

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
)

func TestRecoveringSourceCountsAfterTwoRoundsWithoutRestart(t *testing.T) {
	source := ledger.ClusterID{Company: 1}.Executor(0)
	// Each case holds the source's recovery nonce by round, and only its last round is confirmed.
	for _, recoveryNonces := range [][]uint64{{0}, {6, 6}, {6, 0}, {6, 10, 14, 14}} {
		tracker := NewRoundTracker([]ledger.NodeID{source}, RequireCount(1), 2)
		for round, recoveryNonce := range recoveryNonces {
			tracker.RecordRecoveryNonce(source, recoveryNonce)
			tracker.RecordAnswer(source, Answer{IsRecovering: recoveryNonce != 0})
			isLast := round == len(recoveryNonces)-1
			if isConfirmed, isNewRound := tracker.ConfirmReachedAll(0); isConfirmed != isLast || isNewRound == isLast {
				t.Fatalf("nonces %v, round %d: isConfirmed is %v, and isNewRound %v", recoveryNonces, round, isConfirmed, isNewRound)
			}
			if isConfirmed, _ := tracker.ConfirmReachedAll(0); isConfirmed != isLast {
				t.Fatalf("nonces %v, round %d: isConfirmed changed without an answer", recoveryNonces, round)
			}
		}
	}
}

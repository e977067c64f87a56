package orderer

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// A member ends at most maxSeatChangeCount epochs of a collection per seatChangeWindow. Each
// end invalidates the pending batches of all members, and every orderer keeps its proof.
const (
	maxSeatChangeCount = 32
	seatChangeWindow   = 10 * time.Minute
)

// exceedsEpochRate reports whether change, which may be nil, replaces a seat too early at the given block time.
func (l *collectionLog) exceedsEpochRate(change *ledger.Change, blockTime time.Time) bool {
	if change == nil || change.Seat == nil {
		return false
	}
	changeCount, end := 0, l.committee.Genesis
	for _, epoch := range slices.Backward(l.pastEpochs) {
		if end.Change.Seat.GetCompany() == change.Seat.Company {
			if changeCount++; changeCount == maxSeatChangeCount {
				return timing.GetRemaining(seatChangeWindow, time.Unix(0, end.TimestampNs), blockTime) > 0
			}
		}
		end = epoch.committee.Genesis
	}
	return false
}

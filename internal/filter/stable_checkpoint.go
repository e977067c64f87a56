package filter

import (
	"time"

	"pinegate.example/cordon/internal/filter/deadline"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/stream"
)

// A checkpoint becomes stable through the fastest filter of each row, which may be faulty and have withheld the
// bundles before it. A slower filter therefore still sends the releases that the checkpoint covers.
// See journal/bugs/coupled-progress/checkpoint-overtakes-replies.md.

// coveredReleaseTimeout is how long a filter waits for the next such release. Its inner neighbors may have dropped it.
const coveredReleaseTimeout = time.Second

// setCheckpoint must run while findBlockDeadline still has the blocks through checkpoint.
func (r *releaseRelay) setCheckpoint(checkpoint ledger.Checkpoint) {
	r.stable = checkpoint
	isPending := checkpoint.Sequence >= r.pending.first && checkpoint.Sequence-r.pending.first < stream.WindowEntries
	if !isPending || r.deliveredEnd <= checkpoint.Height {
		r.dropCoveredReleases()
		return
	}
	for r.coveredDeadlines.GetEnd() <= checkpoint.Height {
		found, _ := r.findBlockDeadline(r.coveredDeadlines.GetEnd())
		r.coveredDeadlines.Append(found)
	}
	r.cache.dropThrough(r.pending.first - 1)
	node.StartTimer(r.coveredTimer, coveredReleaseTimeout)
	r.requestTick()
}

// findDeadline returns the deadline of a block whose releases have not left.
func (r *releaseRelay) findDeadline(height uint64) (found deadline.Deadline, isDelivered bool) {
	if height >= r.coveredDeadlines.GetFirst() && height < r.coveredDeadlines.GetEnd() {
		return r.coveredDeadlines.Find(height), true
	}
	return r.findBlockDeadline(height)
}

// noteCoveredRelease runs after a release through the stable checkpoint has left.
func (r *releaseRelay) noteCoveredRelease(statement *ledger.Statement) {
	if statement.Sequence == r.stable.Sequence {
		r.dropCoveredReleases()
		return
	}
	r.coveredDeadlines.DropBefore(statement.Height, func(deadline.Deadline) {})
	r.coveredTimer.Reset(coveredReleaseTimeout)
}

func (r *releaseRelay) handleCoveredTimeout() {
	if entry, _ := r.planDeparture(); entry != nil {
		r.coveredTimer.Reset(coveredReleaseTimeout)
	} else {
		r.dropCoveredReleases()
	}
}

// dropCoveredReleases drops the releases through the stable checkpoint, whether or not they have left.
func (r *releaseRelay) dropCoveredReleases() {
	r.coveredTimer.Stop()
	r.coveredDeadlines.DropBefore(r.stable.Height+1, func(deadline.Deadline) {})
	r.cache.dropThrough(r.stable.Sequence)
	if r.pending.first < r.cache.GetEnd() {
		r.pending.advanceTo(r.cache.GetEnd())
		r.receiver.SendAcks()
	}
	r.requestTick()
	r.verifier.noteChange(r)
}

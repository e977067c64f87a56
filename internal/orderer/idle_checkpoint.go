package orderer

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

// A filter holds a collection's blocks until the next checkpoint, which an idle collection would never reach. Its
// leader therefore proposes an empty block, which causes one.
const (
	// idleTimeout exceeds ledger.MinIdleCheckpointGap, since the clocks of two leaders differ.
	idleTimeout = 2 * ledger.MinIdleCheckpointGap
	// minRetainedBytes of a filter's memory are worth a block and a checkpoint.
	minRetainedBytes = 256 << 10
)

// needsIdleCheckpoint reports whether this cluster's filters retain minRetainedBytes that no pending checkpoint covers.
func (l *collectionLog) needsIdleCheckpoint() bool {
	tip, stable, interval := l.history.committed, l.checkpoints.GetStable(), l.directory.CheckpointBytes
	if !tip.GetRules().HasIdleCheckpoints || stable.Height >= tip.Height || stable.LogBytes/interval != tip.LogBytes/interval {
		return false
	}
	fixedCharges := (tip.Height - stable.Height) * (interval / ledger.MaxBlocksPerCheckpoint)
	return tip.LogBytes-stable.LogBytes >= fixedCharges+minRetainedBytes
}

// isIdleCheckpointDue reports whether the leader must extend parent, even with an empty block.
func (v *voter) isIdleCheckpointDue(parent *ledger.Header) bool {
	return parent.Height == v.log.history.committed.Height &&
		timing.GetRemaining(idleTimeout, v.idleSince, v.log.env.Now()) == 0 && v.log.needsIdleCheckpoint()
}

// watchIdleCheckpoint starts the timer for the leader's proposal. Another voter complains after twice that time, and the
// first block of the next term then causes the checkpoint.
func (v *voter) watchIdleCheckpoint() {
	if v.log.voter != v || !v.log.needsIdleCheckpoint() {
		return
	}
	now := v.log.env.Now()
	remaining := timing.GetRemaining(2*idleTimeout, v.idleSince, now)
	if remaining == 0 {
		v.idleSince, remaining = now, 2*idleTimeout
		v.replica.Complain()
	}
	if remaining > idleTimeout {
		remaining -= idleTimeout
	}
	node.StartTimer(v.pacingTimer, remaining)
}

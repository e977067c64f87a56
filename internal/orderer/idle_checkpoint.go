package orderer

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

// A timed checkpoint needs a block. The leader of an idle collection therefore proposes an empty one after idleTimeout,
// which exceeds ledger.CheckpointTimeout because the clocks of two leaders differ.
const idleTimeout = ledger.CheckpointTimeout + time.Second

// needsIdleCheckpoint reports whether the last block has scheduled a timed checkpoint.
func (l *collectionLog) needsIdleCheckpoint() bool { return l.history.committed.CheckpointDueNs != 0 }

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

package ledger

import "pinegate.example/cordon/internal/wire"

// Filters hold a collection's blocks until its next checkpoint, which a slow collection would reach only after hours. With
// Rules.HasTimedCheckpoints, a checkpoint is also due Rules.CheckpointTimeout after those blocks have reached Rules.MinPinnedBytes.

// checkpointTimer is the part of a header that schedules timed checkpoints. It is zero without Rules.HasTimedCheckpoints.
type checkpointTimer struct {
	pinnedBytes uint64
	dueNs       int64
	isReached   bool
}

func (h *Header) getCheckpointTimer() checkpointTimer {
	return checkpointTimer{h.PinnedBytes, h.CheckpointDueNs, h.IsTimedCheckpoint}
}

func (t checkpointTimer) encodeTimer(fields *wire.Header) {
	fields.PinnedBytes, fields.CheckpointDueNs, fields.IsTimedCheckpoint = t.pinnedBytes, t.dueNs, t.isReached
}

// deriveCheckpointTimer takes a child of parent, whose LogBytes it ignores.
func (p Parameters) deriveCheckpointTimer(header *wire.Header, parent *Header) checkpointTimer {
	rules := getHeaderRules(header)
	if !rules.HasTimedCheckpoints {
		return checkpointTimer{}
	}
	logTimeNs := header.TimestampNs + header.LogTimeOffsetNs
	if parent.CheckpointDueNs != 0 && logTimeNs >= parent.CheckpointDueNs {
		return checkpointTimer{isReached: true}
	}
	if parent.LogBytes%p.CheckpointBytes+p.computeCharge(header, false) >= p.CheckpointBytes {
		return checkpointTimer{}
	}
	timer := checkpointTimer{dueNs: parent.CheckpointDueNs}
	timer.pinnedBytes = min(parent.PinnedBytes+rules.BlockOverheadBytes+countChargedBytes(header), rules.MinPinnedBytes)
	if timer.dueNs == 0 && timer.pinnedBytes == rules.MinPinnedBytes {
		timer.dueNs = logTimeNs + int64(rules.CheckpointTimeout)
	}
	return timer
}

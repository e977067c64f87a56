package ledger

import (
	"time"

	"pinegate.example/cordon/internal/wire"
)

// Filters hold a collection's blocks until its next checkpoint, which a slow collection would reach only after hours.
// With Rules.HasTimedCheckpoints, a checkpoint is also due CheckpointTimeout after those blocks have reached MinPinnedBytes.
const (
	CheckpointTimeout = 10 * time.Second
	MinPinnedBytes    = 128 << 10
	// BlockOverheadBytes is a filter's memory for a block's attestations, bookkeeping and release.
	BlockOverheadBytes = 1 << 10
)

// CheckpointTimer is the part of a header that schedules timed checkpoints. It is zero without Rules.HasTimedCheckpoints.
type CheckpointTimer struct {
	// PinnedBytes is the size of the blocks since the last checkpoint, up to MinPinnedBytes.
	PinnedBytes uint64
	// CheckpointDueNs is the log time from which a child of this block is a checkpoint, or zero.
	CheckpointDueNs int64
	// IsTimedCheckpoint means that this block has reached its parent's CheckpointDueNs.
	IsTimedCheckpoint bool
}

func decodeCheckpointTimer(extension *wire.HeaderExtension) CheckpointTimer {
	return CheckpointTimer{extension.PinnedBytes, extension.CheckpointDueNs, extension.TimedCheckpoint}
}

func (t CheckpointTimer) encodeTimer(extension *wire.HeaderExtension) {
	extension.PinnedBytes, extension.CheckpointDueNs, extension.TimedCheckpoint = t.PinnedBytes, t.CheckpointDueNs, t.IsTimedCheckpoint
}

// deriveCheckpointTimer takes a child of parent, whose LogBytes it ignores.
func (p Parameters) deriveCheckpointTimer(header *wire.Header, parent *Header) CheckpointTimer {
	if !DecodeFormat(header.FormatVersion).GetRules().HasTimedCheckpoints {
		return CheckpointTimer{}
	}
	logTimeNs := header.TimestampNs + header.LogTimeOffsetNs
	if parent.CheckpointDueNs != 0 && logTimeNs >= parent.CheckpointDueNs {
		return CheckpointTimer{IsTimedCheckpoint: true}
	}
	if parent.LogBytes%p.CheckpointBytes+p.computeCharge(header, false) >= p.CheckpointBytes {
		return CheckpointTimer{}
	}
	timer := CheckpointTimer{CheckpointDueNs: parent.CheckpointDueNs}
	timer.PinnedBytes = min(parent.PinnedBytes+BlockOverheadBytes+countSectionBytes(header), MinPinnedBytes)
	if timer.CheckpointDueNs == 0 && timer.PinnedBytes == MinPinnedBytes {
		timer.CheckpointDueNs = logTimeNs + int64(CheckpointTimeout)
	}
	return timer
}

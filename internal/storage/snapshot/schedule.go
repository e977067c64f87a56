package snapshot

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	// blockCost is added for each block, whose record a recovering executor fetches even if it has no writes.
	blockCost = 512
	// Two snapshots are separated by at least intervalFactor times the cost of the first, and by
	// minIntervalCheckpoints times the checkpoint interval.
	intervalFactor, minIntervalCheckpoints = 3, 4
	// ScanFactor is how many times as fast as the log grows an executor may have to compute a snapshot.
	ScanFactor = 2
	// chunksPerCheckpoint divides the checkpoint interval to give Snapshot.ChunkCost.
	chunksPerCheckpoint = 64
	// format1CostDivisor reduces the size of the batches of format 1 to their cost. The true cost is nearer to
	// the whole size, but with that a ledger of one year would get its first snapshot after six months.
	format1CostDivisor = 8
)

// ComputeChunkCost returns the wire.Snapshot.ChunkCost of every snapshot.
func ComputeChunkCost(parameters ledger.Parameters) uint64 {
	return parameters.CheckpointBytes / chunksPerCheckpoint
}

// AddBlockCost returns the cost of the log through the block of format 2 that has header. parentCost is 0 if no earlier
// block has that format, or after the join block of this company.
// encodedBytes is the size of the block's writes and events in its record.
func AddBlockCost(parameters ledger.Parameters, parentCost uint64, header *ledger.Header, writeCount, encodedBytes int) uint64 {
	if parentCost == 0 && header.Height > 1 && header.GetLastAddedMember() == nil {
		parentCost = estimateShardBatchBytes(parameters, &header.Header) / format1CostDivisor
	}
	return parentCost + uint64(blockCost+entryCost*writeCount+encodedBytes)
}

// estimateShardBatchBytes returns one shard's share of the batches through the block that has header.
func estimateShardBatchBytes(parameters ledger.Parameters, header *wire.Header) uint64 {
	fixedCharges := header.Height * (parameters.CheckpointBytes / ledger.DecodeFormat(header.FormatVersion).GetRules().MaxBlocksPerCheckpoint)
	return (header.LogBytes - fixedCharges) / uint64(parameters.ShardCount)
}

// ComputeMaxFormat1Discount returns an upper bound on what format1CostDivisor has removed from logCost, the cost of
// the log through the block that has header. The height of the upgrade is unknown, so any batch may have format 1.
func ComputeMaxFormat1Discount(parameters ledger.Parameters, header *wire.Header, logCost uint64) uint64 {
	return (format1CostDivisor - 1) * min(logCost, estimateShardBatchBytes(parameters, header)/format1CostDivisor)
}

// AdvanceSchedule returns the schedule after the checkpoint with header and logCost. previous is that of the
// checkpoint before, or nil. If the pending snapshot is due, loadComputed must return it with its root and cost.
func AdvanceSchedule(
	parameters ledger.Parameters, previous *wire.SnapshotSchedule, header *ledger.Header, logCost uint64,
	loadComputed func(height uint64) (*wire.Snapshot, error),
) (*wire.SnapshotSchedule, error) {
	next := &wire.SnapshotSchedule{LogCost: logCost, Certified: previous.GetCertified()}
	if pending := previous.GetPending(); pending != nil {
		if logCost < previous.DueLogCost && !isBaseOverdue(previous, header) {
			next.Pending, next.DueLogCost = pending, previous.DueLogCost
			return next, nil
		}
		computed, err := loadComputed(pending.Height)
		if err != nil {
			return nil, err
		}
		next.Certified = computed
	}
	lastCost, addedCost := next.Certified.GetCost(), logCost-next.Certified.GetLogCost()
	// With a retention, every later snapshot is a base.
	if header.VersionRetention == nil && addedCost >= max(intervalFactor*lastCost, minIntervalCheckpoints*parameters.CheckpointBytes) {
		next.Pending = &wire.Snapshot{
			Height: header.Height, Position: header.GetLastPosition(), LogSeconds: header.GetLogSeconds(),
			LogCost: logCost, ChunkCost: ComputeChunkCost(parameters),
		}
		next.DueLogCost = logCost + (lastCost+addedCost)/ScanFactor
	}
	return next, nil
}

// minBaseCostPerSecond is the rate at which an executor must compute a base, even if the log hardly grows.
const minBaseCostPerSecond = 2 << 20

// EstimateMaxPendingCost returns the cost of the pending snapshot of schedule if no write since the last one has replaced another.
func EstimateMaxPendingCost(schedule *wire.SnapshotSchedule) uint64 {
	return ScanFactor * (schedule.DueLogCost - schedule.Pending.LogCost)
}

// isBaseOverdue reports whether the pending snapshot of schedule is a base that has had its time by header.
func isBaseOverdue(schedule *wire.SnapshotSchedule, header *ledger.Header) bool {
	pending := schedule.Pending
	return pending.Base != nil && header.GetLogSeconds() > pending.LogSeconds+EstimateMaxPendingCost(schedule)/minBaseCostPerSecond
}

// NeedsBase reports whether a checkpoint with schedule must start a base at earliest, which may be nil.
func NeedsBase(schedule *wire.SnapshotSchedule, earliest *wire.HorizonPoint) bool {
	return earliest.GetHeight() > schedule.Certified.GetHeight() && schedule.Pending.GetBase() == nil
}

// ScheduleBase makes the base at the earliest position of horizon the pending snapshot of the checkpoint with header. genesisCost
// estimates the genesis, and is zero once a base includes that.
func ScheduleBase(parameters ledger.Parameters, schedule *wire.SnapshotSchedule, header *ledger.Header, horizon *wire.VersionHorizon, genesisCost uint64) {
	earliest := horizon.Earliest
	schedule.Pending = &wire.Snapshot{
		Height: earliest.Height, Position: earliest.Position, LogSeconds: header.GetLogSeconds(),
		LogCost: schedule.LogCost, ChunkCost: ComputeChunkCost(parameters),
		Base: &wire.BaseOrigin{Height: header.Height, Position: header.GetLastPosition(), TimestampNs: header.TimestampNs, TombstoneExpiry: horizon.TombstoneExpiry},
	}
	addedCost := schedule.LogCost - schedule.Certified.GetLogCost()
	schedule.DueLogCost = schedule.LogCost + (genesisCost+schedule.Certified.GetCost()+addedCost)/ScanFactor
}

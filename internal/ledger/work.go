package ledger

import (
	"time"

	"pinegate.example/cordon/internal/wire"
)

// The work of a block is the nominal time that one core of an executor needs for what its header declares.

func getMaxReservedBytes(section *wire.SectionSummary) int {
	if section.GetReservedBytes() >= maxCountedReservedBytes {
		return MaxSectionReservedBytes // A summary counts no further.
	}
	return int(section.GetReservedBytes())
}

func (r *Rules) computeSectionWork(section *wire.SectionSummary) time.Duration {
	sessionCount := CountRequiredEncapsulations(int(section.GetByteCount()) + getMaxReservedBytes(section))
	return time.Duration(section.GetTransactionCount())*r.TransactionWork + time.Duration(sessionCount)*r.SessionWork
}

// ComputeShardWork returns the work of the block for an executor of shard.
func (h *Header) ComputeShardWork(shard int) time.Duration {
	rules := h.GetRules()
	return rules.computeSectionWork(h.Sections[shard]) + rules.computeSectionWork(h.Sections[len(h.Sections)-1])
}

// ComputeWork returns the work of the block for the shard that has the most.
func (h *Header) ComputeWork() time.Duration { return h.GetRules().computeMaxShardWork(h.Sections) }

// ComputeByteWork returns the part of ComputeWork that the submitted bytes cause, for the shard that has the most.
func (h *Header) ComputeByteWork() time.Duration {
	var byteCount uint64
	for _, section := range h.Sections[:len(h.Sections)-1] {
		byteCount = max(byteCount, uint64(section.GetByteCount()))
	}
	byteCount += uint64(h.Sections[len(h.Sections)-1].GetByteCount())
	return time.Duration(byteCount) * h.GetRules().SessionWork / BytesPerEncapsulation
}

func (r *Rules) computeMaxShardWork(sections []*wire.SectionSummary) (work time.Duration) {
	for index, section := range sections {
		if isCross := index == len(sections)-1; isCross {
			work += r.computeSectionWork(section)
		} else {
			work = max(work, r.computeSectionWork(section))
		}
	}
	return work
}

// countWorkCharges returns how many fixed charges a block's work is worth, so that checkpoints show the executors' progress.
func countWorkCharges(header *wire.Header) uint64 {
	rules := getHeaderRules(header)
	if !rules.ChargesWork {
		return 0
	}
	return uint64(rules.computeMaxShardWork(header.Sections) * time.Duration(rules.MaxBlocksPerCheckpoint) / rules.CheckpointWork)
}

package ledger

import (
	"time"

	"pinegate.example/cordon/internal/wire"
)

// The work of a block is the nominal time that one core of an executor needs for what its header declares.
const (
	transactionWork = 30 * time.Microsecond
	// sessionWork is the key exchange for each BytesPerEncapsulation of submissions and of reserved results.
	// Declared steps count as reserved bytes, which makes each about 18 ns.
	sessionWork = 100 * time.Microsecond
	// checkpointWork is the work that fills a checkpoint interval.
	checkpointWork = 1500 * time.Millisecond
)

func getMaxReservedBytes(section *wire.SectionSummary) int {
	if section.GetReservedBytes() >= maxCountedReservedBytes {
		return MaxSectionReservedBytes // A summary counts no further.
	}
	return int(section.GetReservedBytes())
}

func computeSectionWork(section *wire.SectionSummary) time.Duration {
	sessionCount := CountRequiredEncapsulations(int(section.GetByteCount()) + getMaxReservedBytes(section))
	return time.Duration(section.GetTransactionCount())*transactionWork + time.Duration(sessionCount)*sessionWork
}

// ComputeShardWork returns the work of the block for an executor of shard.
func (h *Header) ComputeShardWork(shard int) time.Duration {
	return computeSectionWork(h.Sections[shard]) + computeSectionWork(h.Sections[len(h.Sections)-1])
}

// ComputeWork returns the work of the block for the shard that has the most.
func (h *Header) ComputeWork() time.Duration { return computeMaxShardWork(h.Sections) }

// ComputeByteWork returns the part of ComputeWork that the submitted bytes cause, for the shard that has the most.
func (h *Header) ComputeByteWork() time.Duration {
	var byteCount uint64
	for _, section := range h.Sections[:len(h.Sections)-1] {
		byteCount = max(byteCount, uint64(section.GetByteCount()))
	}
	byteCount += uint64(h.Sections[len(h.Sections)-1].GetByteCount())
	return time.Duration(byteCount) * sessionWork / BytesPerEncapsulation
}

func computeMaxShardWork(sections []*wire.SectionSummary) (work time.Duration) {
	for index, section := range sections {
		if isCross := index == len(sections)-1; isCross {
			work += computeSectionWork(section)
		} else {
			work = max(work, computeSectionWork(section))
		}
	}
	return work
}

// countWorkCharges returns how many fixed charges a block's work is worth, so that checkpoints show the executors' progress.
func countWorkCharges(header *wire.Header) uint64 {
	if !DecodeFormat(header.FormatVersion).GetRules().ChargesWork {
		return 0
	}
	return uint64(computeMaxShardWork(header.Sections) * MaxBlocksPerCheckpoint / checkpointWork)
}

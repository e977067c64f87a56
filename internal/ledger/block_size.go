package ledger

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// A cluster's filters and executors hold only its own section and the cross section. With Rules.CountsPerShard, the limits of
// a block and the checkpoint interval therefore count those two for the busiest shard, so that capacity grows with the shards.

// SectionSizes has the bytes or the transactions of each section of a block. The cross section is the last.
type SectionSizes []uint64

// CountAll returns the sum of all sections.
func (s SectionSizes) CountAll() (total uint64) {
	for _, size := range s {
		total += size
	}
	return total
}

// CountLimited returns the size to which the limits of rules apply.
func (s SectionSizes) CountLimited(rules *Rules) uint64 {
	if !rules.CountsPerShard || len(s) < 2 {
		return s.CountAll()
	}
	return slices.Max(s[:len(s)-1]) + s[len(s)-1]
}

// BlockSize is what the limits of a block count.
type BlockSize struct{ Bytes, Transactions SectionSizes }

// NewBlockSize returns the size of an empty block with shardCount shards.
func NewBlockSize(shardCount int) BlockSize {
	return BlockSize{make(SectionSizes, shardCount+1), make(SectionSizes, shardCount+1)}
}

func measureBlock(header *wire.Header) BlockSize {
	size := NewBlockSize(len(header.Sections) - 1)
	for index, section := range header.Sections {
		size.Bytes[index], size.Transactions[index] = uint64(section.GetByteCount()), uint64(section.GetTransactionCount())
	}
	return size
}

// AddBatch counts the batch with summary.
func (s BlockSize) AddBatch(summary *BatchSummary) {
	s.Bytes[summary.Section] += uint64(summary.ByteCount)
	s.Transactions[summary.Section] += uint64(summary.TransactionCount)
}

// RemoveBatch reverses AddBatch.
func (s BlockSize) RemoveBatch(summary *BatchSummary) {
	s.Bytes[summary.Section] -= uint64(summary.ByteCount)
	s.Transactions[summary.Section] -= uint64(summary.TransactionCount)
}

// RemoveBlock subtracts the batches of header. No section falls below zero.
func (s BlockSize) RemoveBlock(header *Header) {
	for index, section := range header.Sections {
		s.Bytes[index] -= min(s.Bytes[index], uint64(section.GetByteCount()))
		s.Transactions[index] -= min(s.Transactions[index], uint64(section.GetTransactionCount()))
	}
}

// IsWithinLimits reports whether a block of this size is valid under rules, which allow maxTransactionCount.
func (s BlockSize) IsWithinLimits(rules *Rules, maxTransactionCount int) bool {
	return s.Bytes.CountLimited(rules) <= rules.MaxBlockBytes && s.Bytes.CountAll() <= max(rules.MaxBlockBytes, rules.MaxTotalBlockBytes) &&
		s.Transactions.CountLimited(rules) <= uint64(maxTransactionCount)
}

func (h *Header) checkSize() error {
	if !measureBlock(&h.Header).IsWithinLimits(h.GetRules(), h.GetRules().MaxTransactionsPerBlock) {
		return fmt.Errorf("block of %d bytes and %d transactions exceeds a limit", h.CountBytes(), h.CountTransactions())
	}
	return nil
}

// countChargedBytes returns the bytes of a block's batches that count towards the checkpoint interval.
func countChargedBytes(header *wire.Header) uint64 {
	return measureBlock(header).Bytes.CountLimited(getHeaderRules(header))
}

package ledger

import "encoding/binary"

// maxBundleVectorEntries is the highest Rules.MaxBundleVectorEntries.
const maxBundleVectorEntries = 256 * MaxTransactionsPerBlock

// ComputeMaxTransactionCount returns the limit of a child of h. Any batch fits.
func (h *Header) ComputeMaxTransactionCount() int {
	rules := h.GetRules()
	if !rules.HasLongVectors {
		return rules.MaxTransactionsPerBlock
	}
	return min(max(rules.MaxBundleVectorEntries/(len(h.Dependencies)+1), MaxTransactionsPerBatch), rules.MaxTransactionsPerBlock)
}

// ComputeMaxVectorBytes bounds the dependency vectors in one bundle. Every reply has a vector, which no budget charges.
func (c *Collection) ComputeMaxVectorBytes() int {
	const collectionIDBytes, indexBytes = 8, 2
	// The executors may have had the update with further supersets first.
	length := min(max(len(c.Dependencies), len(c.Supersets)+c.countJoinDependencies())+MaxFormat2AddedDependencies, MaxVectorLength)
	entryCount := min(length*MaxTransactionsPerBlock, max(maxBundleVectorEntries, length*MaxTransactionsPerBatch))
	byteCount := entryCount * (binary.MaxVarintLen64 + indexBytes)
	if !c.Format.GetRules().HasLongVectors {
		vectorBytes := c.getMaxMinimumCount()*binary.MaxVarintLen64 + MaxFormat2AddedDependencies*collectionIDBytes
		byteCount = max(byteCount, MaxTransactionsPerBlock*vectorBytes)
	}
	// Padding and encryption add less than an eighth.
	return byteCount + byteCount/8
}

// ComputeMaxReleaseBytes replaces MaxMessageBytes for a message with one of the collection's releases.
func (c *Collection) ComputeMaxReleaseBytes() int { return MaxMessageBytes + c.ComputeMaxVectorBytes() }

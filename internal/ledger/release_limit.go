package ledger

import "encoding/binary"

// ComputeMaxVectorBytes bounds the dependency vectors in one bundle. Every reply has a vector, which no budget charges.
func (c *Collection) ComputeMaxVectorBytes() int {
	const collectionIDBytes = 8
	vectorBytes := c.getMaxVectorLength()*binary.MaxVarintLen64 + MaxAddedDependencies*collectionIDBytes
	// Padding and encryption add less than an eighth.
	return MaxTransactionsPerBlock * (vectorBytes + vectorBytes/8)
}

// ComputeMaxReleaseBytes replaces MaxMessageBytes for a message with one of the collection's releases.
func (c *Collection) ComputeMaxReleaseBytes() int { return MaxMessageBytes + c.ComputeMaxVectorBytes() }

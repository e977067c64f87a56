package ledger

// creditsPerTransaction is about twice the bytes that take an executor as long as a small transaction, whose cost varies more.
const creditsPerTransaction = 10 << 10

// ComputeCredits returns the declared work of transactions in the unit of flow control. byteCount includes their
// reservations for results and steps. Orderers and clients must agree on the result, but no block's validity depends on it.
func ComputeCredits(transactionCount, byteCount int) int {
	return transactionCount*creditsPerTransaction + byteCount
}

// ComputeStepBytes returns the reservation for stepCount declared steps.
func ComputeStepBytes(stepCount int) int { return stepCount * reservedBytesPerStep }

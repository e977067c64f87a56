package ledger

// creditsPerTransaction makes a small transaction count as much as the bytes that take an executor the same time.
const creditsPerTransaction = 5 << 10

// ComputeCredits returns the declared work of transactions in the unit of flow control. byteCount includes their
// reservations for results and steps. Orderers and clients must agree on the result, but no block's validity depends on it.
func ComputeCredits(transactionCount, byteCount int) int {
	return transactionCount*creditsPerTransaction + byteCount
}

// ComputeStepBytes returns the reservation for stepCount declared steps.
func ComputeStepBytes(stepCount int) int { return stepCount * reservedBytesPerStep }

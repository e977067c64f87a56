package admission

// usage is the size of a submission or a batch, or a limit on it.
type usage struct{ transactionCount, byteCount int }

func (u usage) add(other usage) usage {
	return usage{u.transactionCount + other.transactionCount, u.byteCount + other.byteCount}
}

func (u usage) isWithin(limit usage) bool {
	return u.transactionCount <= limit.transactionCount && u.byteCount <= limit.byteCount
}

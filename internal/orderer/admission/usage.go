package admission

// usage is an amount of unanswered work, or a limit on it.
type usage struct{ transactionCount, byteCount int }

func (u usage) add(other usage) usage {
	return usage{u.transactionCount + other.transactionCount, u.byteCount + other.byteCount}
}

func (u usage) subtract(other usage) usage {
	return usage{u.transactionCount - other.transactionCount, u.byteCount - other.byteCount}
}

func (u usage) divide(divisor int) usage {
	return usage{u.transactionCount / divisor, u.byteCount / divisor}
}

func (u usage) isWithin(limit usage) bool {
	return u.transactionCount <= limit.transactionCount && u.byteCount <= limit.byteCount
}

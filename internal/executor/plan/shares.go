package plan

import (
	"slices"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
)

// No shard executes a whole cross section, so no shard can keep a running total of what its transactions use. Each
// transaction instead gets shares that depend only on the section's encoding. See journal/fair-budgets.md.

// The steps of a block's contracts in formats 1 and 2. A transaction that needs more than it is given, but
// perhaps no more than script.MaxSteps, is not executed. See journal/contracts.md.
const (
	// SectionSteps is divided equally among the metered transactions of a section. In a
	// shard section, which one shard executes whole, as much again is taken in order.
	SectionSteps = 16_000_000
	// stepsPerByte is added for each byte of a transaction. It covers compiling an approval.
	stepsPerByte = 10
	// MaxSmallSectionCount is the most metered transactions of a cross section in which all declare their
	// debt. In a larger one only approvals and retries do, since a debt joins the slices of a client's calls.
	MaxSmallSectionCount = 64
)

// The bytes that the transactions of a cross section may write.
const (
	// crossWriteBytes is divided equally, and writeAmplification times a transaction's own size is added.
	crossWriteBytes    = 16 << 20
	writeAmplification = 4
	// retryWriteBytes is divided equally among the clients with a retry, and goes to the first retry of each.
	retryWriteBytes = 4 << 20
	// MaxWriteBytes exceeds the records and the outcome of any transaction. One of those retries gets it.
	MaxWriteBytes = 5 << 20
)

// assignDeclaredSteps gives each transaction its free steps and, if header counts them, its declared ones.
func (s *Section) assignDeclaredSteps(header *ledger.Header, sectionIndex int) {
	extraSteps := 0
	for _, entry := range s.submissions {
		extraSteps += int(entry.Source.ExtraSteps * entry.Source.Envelope.TransactionCount)
	}
	areCounted := header.CountsSteps(sectionIndex, extraSteps)
	for index := range s.Transactions {
		t := &s.Transactions[index]
		if t.Steps = ledger.FreeSteps; areCounted && extraSteps > 0 {
			t.Steps += int32(t.Opened.Submission.ExtraSteps)
		}
	}
}

// assignSteps gives each metered transaction its share of the steps, and returns their number.
func (s *Section) assignSteps(height uint64) (meteredCount int) {
	isMetered := func(t *Transaction) bool {
		return t.Body != nil && t.Body.IsMetered() && (!s.rules.PlansOnlyAdmitted || t.IsAdmitted())
	}
	for index := range s.Transactions {
		if isMetered(&s.Transactions[index]) {
			meteredCount++
		}
	}
	if meteredCount == 0 {
		return 0
	}
	var retries []*Transaction
	for index := range s.Transactions {
		t := &s.Transactions[index]
		if !isMetered(t) {
			continue
		}
		t.Steps = int32(SectionSteps/meteredCount + stepsPerByte*len(t.Body.Encoded))
		if s.IsCross && t.Opened.IsExpensive {
			retries = append(retries, t)
		}
	}
	if len(retries) > 0 && s.rules.RanksExpensiveRetries {
		retries = rankRetries(retries, height)
	}
	// The first retry gets the whole limit, and the sum grows with the logarithm of their number.
	for index, t := range retries {
		t.Steps += int32(script.MaxSteps / (index + 1))
	}
	return meteredCount
}

// rankRetries puts the first retry of each client before all others, starting with a client that height selects.
func rankRetries(retries []*Transaction, height uint64) []*Transaction {
	var first, others []*Transaction
	hasRetry := map[ledger.Hash]bool{}
	for _, t := range retries {
		if hasRetry[t.Opened.ClientHash] {
			others = append(others, t)
		} else {
			first, hasRetry[t.Opened.ClientHash] = append(first, t), true
		}
	}
	start := SelectByHeight(height, len(first))
	return slices.Concat(first[start:], first[:start], others)
}

// declaresDebt reports whether a transaction of a cross section reads and may write its client's step debt.
func declaresDebt(t *Transaction, meteredCount int) bool {
	return t.Body.IsMetered() && !t.Body.HasUnboundCall() &&
		(t.Opened.IsExpensive || t.Body.Approval != nil || meteredCount <= MaxSmallSectionCount)
}

// assignWriteAllowances takes the cross section of the block at height, which has positionCount positions.
func (s *Section) assignWriteAllowances(height uint64, positionCount int) {
	var retries []*Transaction
	hasRetry := map[ledger.Hash]bool{}
	for index := range s.Transactions {
		t := &s.Transactions[index]
		if !t.IsAdmitted() {
			continue
		}
		t.WriteAllowance = int32(crossWriteBytes/positionCount + writeAmplification*len(t.Body.Encoded))
		if s.rules.RanksExpensiveRetries && t.Opened.IsExpensive && !t.Body.IsReadOnly() && !hasRetry[t.Opened.ClientHash] {
			hasRetry[t.Opened.ClientHash] = true
			retries = append(retries, t)
		}
	}
	for index, t := range retries {
		t.WriteAllowance += int32(retryWriteBytes / len(retries))
		if index == SelectByHeight(height, len(retries)) {
			t.WriteAllowance = max(t.WriteAllowance, MaxWriteBytes)
		}
	}
}

// SelectByHeight returns which of count clients has priority in the block at height. It rotates, so
// that a client whose batches always come first does not always win.
func SelectByHeight(height uint64, count int) int { return int(height % uint64(count)) }

package apply

import (
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The budgets bound the memory, the messages and the record of any block. A transaction over a budget is
// answered NOT_EXECUTED with RESULT_TOO_LARGE, and its client retries in a later block. See journal/fair-budgets.md.
const (
	// WriteBudgetBytes bounds the writes of a shard section without retries. Package plan divides those of a cross section.
	WriteBudgetBytes = 16 << 20
	// ReplyBudgetBytes bounds the result values in a bundle. It replaces the reply
	// only: the transaction executes, and a retry finds its outcome record.
	ReplyBudgetBytes = 16 << 20
	// reserveBytes is the part of each budget that is divided equally among the block's clients.
	reserveBytes = 4 << 20
	// format1BudgetBytes is each budget in format 1, where all of it is used in order.
	format1BudgetBytes = 16 << 20
	// valueChargeBytes is the fixed charge per written or returned value.
	valueChargeBytes = 20

	// MaxRecordBytes exceeds the sum of the budgets, a second copy of the events, the authors and the fixed part of the replies.
	MaxRecordBytes = 192 << 20
)

// Budget has a pool that transactions use in order, a reserve of which each client has an equal
// share, and room for the largest transaction, which goes to one of the clients that are retrying.
type Budget struct {
	block                                  *plan.Block
	poolBytes, reserveBytes, priorityBytes int
	// shares is by client. It is set once a charge exceeds the pool.
	shares map[ledger.Hash]*share
}

// share is one client's part of a Budget. What remains after its last transaction goes to the pool.
type share struct {
	remainingBytes int
	lastPosition   uint64
	isRetrying     bool
}

func newBudget(b *plan.Block, totalBytes, priorityBytes int) Budget {
	if !b.Header.GetRules().ExemptsSubmittedBytes {
		return Budget{block: b, poolBytes: format1BudgetBytes}
	}
	return Budget{b, totalBytes - reserveBytes - priorityBytes, reserveBytes, priorityBytes, nil}
}

func newWriteBudget(b *plan.Block) Budget {
	return newBudget(b, WriteBudgetBytes+plan.MaxWriteBytes, plan.MaxWriteBytes)
}

// NewReplyBudget returns the unused reply budget of b.
func NewReplyBudget(b *plan.Block) Budget {
	return newBudget(b, ReplyBudgetBytes, ledger.MaxReservedBytes)
}

// takeBytes charges byteCount to the client of t, and reports whether it fits.
func (b *Budget) takeBytes(t *plan.Transaction, byteCount int) bool {
	if b.shares == nil && byteCount > b.poolBytes {
		b.assignShares(t.Position)
	}
	fits, own := true, b.shares[t.Opened.ClientHash]
	switch {
	case own != nil && byteCount <= own.remainingBytes:
		own.remainingBytes -= byteCount
	case byteCount <= b.poolBytes:
		b.poolBytes -= byteCount
	default:
		fits = false
	}
	if own != nil && t.Position == own.lastPosition {
		b.poolBytes, own.remainingBytes = b.poolBytes+own.remainingBytes, 0
	}
	return fits
}

// assignShares divides the reserve among the clients of the transactions from firstPosition on.
func (b *Budget) assignShares(firstPosition uint64) {
	b.shares = map[ledger.Hash]*share{}
	var retrying []*share
	for _, transactions := range [...][]plan.Transaction{b.block.Local.Transactions, b.block.Cross.Transactions} {
		for index := range transactions {
			t := &transactions[index]
			if t.Position < firstPosition || !t.IsAdmitted() || t.IsOutsideCommonSlice {
				continue
			}
			own := b.shares[t.Opened.ClientHash]
			if own == nil {
				own = &share{}
				b.shares[t.Opened.ClientHash] = own
			}
			own.lastPosition = t.Position
			if t.Opened.IsExpensive && !own.isRetrying {
				own.isRetrying, retrying = true, append(retrying, own)
			}
		}
	}
	for _, own := range b.shares {
		own.remainingBytes = b.reserveBytes / len(b.shares)
	}
	if len(retrying) == 0 {
		b.poolBytes += b.priorityBytes
	} else {
		retrying[plan.SelectByHeight(b.block.Header.Height, len(retrying))].remainingBytes += b.priorityBytes
	}
}

// ChargeReply replaces an answer that exceeds the budget.
func (b *Budget) ChargeReply(answer *Answer) {
	byteCount := len(answer.Result.Message)
	for _, value := range answer.Result.Values {
		byteCount += valueChargeBytes + len(value.GetData())
	}
	for _, event := range answer.Result.Events {
		byteCount += contract.ComputeEventCharge(event)
	}
	// A reply that exceeds its reservation carries only the required size.
	if t := answer.Transaction; byteCount > 0 {
		if replacement := t.Opened.FindReplacement(t.Index, answer.Result); replacement != nil {
			*answer, byteCount = Answer{Transaction: t, Result: replacement}, 0
		}
	}
	if !b.takeBytes(answer.Transaction, byteCount) {
		*answer = buildNotExecuted(answer.Transaction, wire.Reason_REASON_RESULT_TOO_LARGE)
	}
}

// takeWriteBytes reports whether the section lets t write byteCount bytes.
func (r *Run) takeWriteBytes(s *sectionRun, t *plan.Transaction, byteCount int) bool {
	switch {
	case s.IsCross:
		return byteCount <= int(t.WriteAllowance)
	case !r.environment.Rules.ExemptsSubmittedBytes:
		return s.writeBudget.takeBytes(t, byteCount)
	default:
		// The size of the block already bounds the bytes that the transaction brings.
		return s.writeBudget.takeBytes(t, max(byteCount-len(t.Body.Encoded), 0))
	}
}

package plan

import (
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// NoSlot stands for a record that a transaction does not declare.
const NoSlot = -1

// Submission is a submission of a section.
type Submission struct {
	Source *ledger.Submission
	// Opened is nil if Source does not decrypt. Such a submission only consumes positions.
	Opened *submission.Opened
	// repeatKeys is aligned with Opened.Transactions. SetOpened sets both.
	repeatKeys []repeatKey
}

// Transaction is one entry of a section. A slot is an index into Section.Keys.
type Transaction struct {
	// Opened is the transaction's submission, and Index its index there.
	Opened *submission.Opened
	Index  int
	// Body is nil if the transaction is malformed.
	Body     *contract.Transaction
	Position uint64
	// Slots is aligned with Body.Keys. It is empty if the transaction is not admitted, HasInvalidRead or has an unbound call.
	Slots []int32
	// Format1OutcomeSlots are the outcome records that the transaction only reads.
	Format1OutcomeSlots []int32
	// OutcomeCopySlots are the copies of the outcome record in RepeatSlot that the transaction writes on other
	// shards, unless they exist. Its result depends only on CheckedCopySlots, which are some of them.
	OutcomeCopySlots, CheckedCopySlots []int32
	// StagedParts is set for an admitted staged transaction.
	StagedParts []StagedPart
	// RefundPosition is set by the execution of a query that asks for the attestation of a refund.
	// Its company has not attested the message if that was sent after this position.
	RefundPosition *uint64
	// MarkerPositions is set by the execution of a query whose attestations need earlier markers. It is aligned with the query's keys.
	MarkerPositions []uint64
	// Rejection is the reason why the transaction is not admitted, if any.
	Rejection wire.Reason
	// RepeatSlot is the outcome record or the read marker that the transaction reads and writes.
	RepeatSlot int32
	// DebtSlot is its client's step debt. Only a transaction of a cross section may have one.
	DebtSlot int32
	// ChargeMarkerSlot accompanies DebtSlot from format 2, on the same shard.
	ChargeMarkerSlot int32
	// FirstMarkerSlot is the first of an approval's write markers, which have one consecutive slot per shard.
	FirstMarkerSlot int32
	// Steps is a metered transaction's share of the section's steps.
	Steps int32
	// WriteAllowance is the most bytes that a transaction of a cross section may write.
	WriteAllowance int32
	// HasInvalidRead is true if a key's collection is not a dependency.
	HasInvalidRead bool
	// IsOutsideSlice is true if this shard does not execute the transaction.
	IsOutsideSlice bool
	// IsOutsideCommonSlice is also true if only this company's reply to an unbound call needs the transaction.
	// Unlike IsOutsideSlice, it is the same at every company.
	IsOutsideCommonSlice bool

	repeatKey *repeatKey
	// storedShards and checkedShards are the result of contract.Transaction.ComputeOutcomeShards, with the shards that the request names.
	storedShards, checkedShards ShardSet
}

// IsAdmitted reports whether t has no Rejection.
func (t *Transaction) IsAdmitted() bool { return t.Rejection == wire.Reason_REASON_UNSPECIFIED }

// ChecksKeyShard reports whether an admitted transaction that is not read-only checks the shard of its idempotency key.
func (t *Transaction) ChecksKeyShard(shardCount int) bool {
	return t.checkedShards.HasShard(t.repeatKey.shardHash.GetShard(shardCount))
}

// GetUncheckedShards returns the shards whose outcome records an admitted transaction does not check.
func (t *Transaction) GetUncheckedShards(shardCount int) ShardSet {
	return (1<<shardCount - 1) &^ t.checkedShards
}

// getHomeShard returns the shard that replies. Admission requires that it has all keys of a single-shard transaction.
func (t *Transaction) getHomeShard() int { return int(t.Opened.Submission.Envelope.Shard) }

// admitTransactions lists the transactions of a section that starts at position. isRevoked may be nil.
func admitTransactions(header *ledger.Header, submissions []Submission, position uint64, isRevoked RevokedFunc) []Transaction {
	count := 0
	for _, entry := range submissions {
		if entry.Opened != nil {
			count += len(entry.Opened.Transactions)
		}
	}
	transactions := make([]Transaction, 0, count)
	for _, entry := range submissions {
		if opened := entry.Opened; opened != nil {
			isExcluded := isRevoked != nil && isRevoked(opened)
			for index, body := range opened.Transactions {
				t := Transaction{
					Opened:           opened,
					Index:            index,
					Body:             body,
					Position:         position + uint64(index),
					Rejection:        opened.Admit(index, header),
					RepeatSlot:       NoSlot,
					DebtSlot:         NoSlot,
					ChargeMarkerSlot: NoSlot,
					FirstMarkerSlot:  NoSlot,
					repeatKey:        &entry.repeatKeys[index],
				}
				if t.Rejection == wire.Reason_REASON_MALFORMED {
					t.Body = nil // A later format may parse it.
				}
				if isExcluded && t.IsAdmitted() {
					t.Rejection = wire.Reason_REASON_UNAUTHORIZED
				}
				transactions = append(transactions, t)
			}
		}
		position += uint64(entry.Source.Envelope.TransactionCount)
	}
	return transactions
}

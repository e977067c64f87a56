package client

import (
	"bytes"
	"crypto/rand"

	"pinegate.example/cordon/internal/ledger"
)

// Orderers admit no submission that reads a closed dependency, so executors cannot repeat the receipt of such a
// transaction. The client takes its outcome from a query instead.

// findStoredOutcome returns the transaction's recorded outcome as a receipt without a proof, or as an error with
// ReasonHistoryPruned if a retention has reduced it. Without an outcome it returns the error unknown.
func (r *resolver) findStoredOutcome(unknown error) (*Receipt, error) {
	c := r.call
	if c.owner.getIdentity().IsLimitedToPrefixes(c.target.Collection) || !c.target.getFormat().GetRules().OwnsIdempotencyKeys {
		return nil, unknown // The query would omit the values, or no claim could identify the outcome.
	}
	use, err := r.searchShards(c.target.getAllShards())
	if err != nil {
		return nil, err
	}
	for shard := range c.target.routes {
		execution, found := use.executions[shard]
		pruned := use.prunedOutcomes[shard]
		if pruned == nil && (!found || c.transaction.HasCall() && precedesVersionCheck(execution.Reason)) {
			continue
		}
		// A query does not show whose outcome it has found. The refusal of a claim for no transaction does.
		var unusedDigest ledger.Hash
		_, _ = rand.Read(unusedDigest[:]) // crypto/rand.Read never fails.
		result, err := r.copyClaim(unusedDigest[:], shard)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(result.KeyHolder.GetDigest(), c.transaction.GetClaimDigest()) {
			continue
		}
		if pruned != nil {
			withoutReceipt := c.buildUnknownError(ReasonHistoryPruned, nil, r.sentAt)
			withoutReceipt.Execution = pruned.Execution
			return nil, withoutReceipt
		}
		receipt := execution.BuildReceipt()
		receipt.idempotencyKey = string(c.transaction.IdempotencyKey)
		return receipt, nil
	}
	return nil, unknown
}

package client

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/wire"
)

// Before format 4, executors record some refusals without checking the versions of a call. Such a refusal is stale if those
// versions were not installed at its position. An encoding under later versions may apply on other shards, before or after it.
// The outcome of the latest versions is the call's. A client therefore returns a stale refusal only after it has fenced
// all other shards, and has found no other outcome.

// encodingRefusal is a final refusal of one encoding of a transaction with calls.
type encodingRefusal struct {
	encoding *contract.Transaction
	receipt  *Receipt
}

// precedesVersionCheck reports whether a refusal with reason may be stale.
func precedesVersionCheck(reason Reason) bool {
	return slices.Contains([]Reason{ReasonCollectionClosed, ReasonPurgeNotApproved, ReasonNotADependency, ReasonResultTooLarge}, reason)
}

// isStale takes a snapshot that is later than the refusal.
func (e *encodingRefusal) isStale(snapshot *contractSnapshot) bool {
	var body wire.Transaction
	_ = body.UnmarshalVTUnsafe(e.encoding.Encoded) // contract.Parse has decoded it.
	for call := range listCalls(&body) {
		if version := snapshot.findVersion(call.Contract, e.receipt.ID.Position); version == nil || version.Number != call.Version {
			return true
		}
	}
	return false
}

// checkRefusal takes r.uncheckedRefusal, and returns the call's final result. It returns neither a receipt nor an
// error if there is no such refusal, or if a stale one has left no record.
func (r *resolver) checkRefusal(body *wire.Transaction, snapshot *contractSnapshot) (*Receipt, error) {
	refusal := r.uncheckedRefusal
	switch r.uncheckedRefusal = nil; {
	case refusal == nil:
		return nil, nil
	case !refusal.isStale(snapshot):
		return refusal.receipt, nil
	case refusal.encoding.IsReadOnly():
		return nil, nil
	default:
		return r.settleStaleRefusal(body, snapshot, refusal.receipt)
	}
}

func (r *resolver) settleStaleRefusal(body *wire.Transaction, snapshot *contractSnapshot, stale *Receipt) (*Receipt, error) {
	target := r.call.target
	// The fences make the replying shard wait for all others. These queries wait instead while a shard is down.
	if _, err := r.searchShards(target.getAllShards()); err != nil {
		return nil, err
	}
	unbound, err := target.encodeRejectedCall(body, snapshot)
	if err != nil {
		return nil, r.convertError(fmt.Errorf("%w: %w", ErrInvalid, err))
	}
	if result := r.submitEncoding(unbound, keyUse{}); result.Err != nil {
		return nil, result.Err
	}
	use, err := r.searchShards(target.getAllShards())
	if err != nil {
		return nil, err
	}
	clear(r.results)
	// The snapshot must have every version that executed before the fences.
	if snapshot, err = r.call.owner.loadContracts(r.ctx, target, r.answeredAt); err != nil {
		return nil, r.convertError(err)
	}
	receipt, err := r.findRecordedReceipt(body, snapshot, use, append(snapshot.listEarlierPositions(body), latestPosition))
	if receipt == nil && err == nil {
		receipt = stale // Its versions were replaced too long ago, or are lost.
	}
	return receipt, err
}

// removeSupersededRefusals removes the refusals that may be stale, if the idempotency key has an outcome with another reason.
func removeSupersededRefusals(executions []Execution) []Execution {
	mayBeStale := func(execution Execution) bool { return precedesVersionCheck(execution.Reason) }
	if remaining := slices.DeleteFunc(slices.Clone(executions), mayBeStale); len(remaining) > 0 {
		return remaining
	}
	return executions
}

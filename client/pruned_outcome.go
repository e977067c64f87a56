package client

import (
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A retention deletes an outcome's values, events and dependency positions, so no receipt can be built.
// From format 4 on, the refusal of an outcome query still has its status.

// buildPrunedError takes the receipt of a query with ReasonHistoryPruned.
func (r *queryRun) buildPrunedError(receipt *Receipt) *PrunedError {
	pruned, outcome := &PrunedError{EarliestPosition: receipt.reply.Result.EarliestPosition}, &wire.Outcome{}
	if len(receipt.Values) == 1 && outcome.UnmarshalVT(receipt.Values[0].Data) == nil && outcome.Result != nil {
		pruned.Execution = &Execution{
			Status: convertVerdict(outcome.Result.Verdict), Reason: convertReason(outcome.Result.Reason), ID: r.buildID(outcome.Position, ledger.Vector{}),
		}
	}
	return pruned
}

// addPrunedExecution returns err, in which it sets UnknownError.Execution if executors have answered with ReasonHistoryPruned.
// They give that answer only to the transaction of the outcome.
func (r *resolver) addPrunedExecution(err error) error {
	c := r.call
	if !hasUnknownReason(err, ReasonHistoryPruned) || !c.target.getFormat().GetRules().KeepsPrunedStatus {
		return err
	}
	unknown, _ := errors.AsType[*UnknownError](err)
	homeShard, _ := unknown.transaction.Locate(len(c.target.routes))
	_, queryErr := c.owner.queryOutcome(r.ctx, c.target.Name, c.transaction.IdempotencyKey, []int{homeShard})
	if pruned, isPruned := errors.AsType[*PrunedError](queryErr); isPruned {
		unknown.Execution = pruned.Execution
	}
	return err
}

func (e *Execution) describePruned() string {
	description := fmt.Sprintf("the transaction was %s at %s:%d", e.Status, e.ID.Collection, e.ID.Position)
	if e.Reason != "" {
		description += fmt.Sprintf(" with %s", e.Reason)
	}
	return description
}

package client

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// Every record is unchanged since a position that the transaction's state has not reached. Executors refuse such a condition
// only since format 3. They would also refuse a valid position of a dependency, if their block reads an earlier one.
// The client therefore confirms a position that it has not observed with a query, whose receipt also raises its minimum.

// listPositionChecks returns one query for each collection of which a condition names an unconfirmed position.
func (c *Client) listPositionChecks(target *collectionState, operations []Operation) (checks []Query) {
	for index := range operations {
		operation, source := &operations[index], target
		if operation.condition != wire.Condition_CONDITION_UNCHANGED_SINCE {
			continue
		}
		if operation.collection != "" {
			source = c.engine.getCatalog().collections[operation.collection] // buildBody has validated the name.
		}
		if operation.position <= c.getAccount(source).position.Load() || source == target && target.Format.GetRules().RefusesUnreachedPositions {
			continue
		}
		if checkIndex := slices.IndexFunc(checks, func(q Query) bool { return q.Collection == source.Name }); checkIndex >= 0 {
			checks[checkIndex].At = new(max(*checks[checkIndex].At, operation.position))
		} else {
			checks = append(checks, Query{Collection: source.Name, Via: target.Name, At: new(operation.position)})
		}
	}
	return checks
}

// confirmPositions returns a *NotSentError unless each of checks succeeds.
func (c *call) confirmPositions(checks []Query) error {
	for _, check := range checks {
		// A credential that may not run the query may not run the transaction either, whose own outcome then reports that.
		// So does a read of a closed dependency. Only a position that was reached can be pruned.
		_, err := c.owner.GetAt(c.ctx, check)
		if err != nil && !slices.Contains([]Reason{ReasonUnauthorized, ReasonDependencyClosed, ReasonHistoryPruned}, getQueryReason(err)) {
			return &NotSentError{Cause: fmt.Errorf("confirm the position %s:%d of a condition: %w", check.Collection, *check.At, err)}
		}
	}
	return nil
}

// startAfterChecks is start after runChecks, without blocking.
func (c *call) startAfterChecks(checks []Query) {
	if len(checks) == 0 && !c.needsPurgeCheck() {
		c.start()
		return
	}
	c.owner.engine.resolvers.addResolvers(1)
	go func() {
		defer c.owner.engine.resolvers.addResolvers(-1)
		if err := c.runChecks(checks); err != nil {
			c.done(Result{Err: err})
		} else {
			c.start()
		}
	}()
}

// explainUnreachedPosition sets the Message of such a refusal. A message from the executors would exceed the usual
// reservation, and the retry with a larger one would show the refusal to the orderers.
func (c *call) explainUnreachedPosition(receipt *Receipt) *Receipt {
	if receipt.Reason != ReasonPositionNotReached {
		return receipt
	}
	var body wire.Transaction
	if body.UnmarshalVTUnsafe(c.transaction.Encoded) == nil && receipt.OperationIndex < len(body.Operations) {
		position := body.Operations[receipt.OperationIndex].GetRequire().GetPosition()
		receipt.Message = fmt.Sprintf("the collection has not reached position %d; read the record again", position)
	}
	return receipt
}

package client

import (
	"context"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/ledger"
)

// AdvanceRetention lets the nodes delete what the retention of collection, or of one of its dependencies, has passed.
// It reads each dependency, and then causes a checkpoint within 10 s. It changes no record.
func (c *Client) AdvanceRetention(ctx context.Context, collection string) error {
	target, err := c.findTarget(ctx, collection)
	if err != nil {
		return err
	}
	var readErr error
	for _, dependency := range target.listSupersets() {
		_, err := c.GetAt(ctx, Query{Collection: dependency.Name, Via: collection})
		if failure, found := errors.AsType[*QueryError](err); !found || failure.Reason != ReasonDependencyClosed && failure.Reason != ReasonDependencyPending {
			readErr = errors.Join(readErr, err)
		}
	}
	// Blocks of this size start the timer of a checkpoint. Small checkpoint intervals need several submissions.
	const keysPerRead = 8
	for read := range ledger.MinPinnedBytes / (keysPerRead * ledger.MaxKeyBytes) {
		padding := Transaction{Collection: collection}
		for index := range keysPerRead {
			padding.Operations = append(padding.Operations, Get(fmt.Sprintf("{retention}%0*d", ledger.MaxKeyBytes-len("{retention}"), read*keysPerRead+index)))
		}
		if _, err := c.Submit(ctx, padding); err != nil {
			return errors.Join(readErr, err)
		}
	}
	return readErr
}

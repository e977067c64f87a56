package client

import (
	"context"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/contract"
)

// maxStagingTime bounds the wait for all shards to store a transaction's values. The complete transaction may need fewer of them.
const maxStagingTime = 10 * time.Second

// getEncoding returns what the next submission of c carries.
func (c *call) getEncoding() *contract.Transaction {
	if staged := c.staged.Load(); staged != nil {
		return staged
	}
	return c.transaction
}

// stageValues sends each shard its own large values of a cross-shard transaction, and then queues the call. If any of
// them fails, the call carries the complete transaction. It returns false if the transaction has no staged form.
func (c *call) stageValues() bool {
	if !c.target.getFormat().GetRules().StagesValues {
		return false
	}
	staged := c.transaction.Stage()
	if staged == nil {
		return false
	}
	timeout := maxStagingTime
	if deadline, hasDeadline := c.ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(context.WithValue(c.ctx, resolverKey{}, true), timeout)
	parts := staged.BuildStagedValues(len(c.target.routes))
	var remainingCount atomic.Int32
	remainingCount.Store(int32(len(parts)))
	c.staged.Store(staged)
	finishPart := func(result Result) {
		if result.Err != nil {
			c.staged.Store(nil)
			cancel()
		}
		if remainingCount.Add(-1) == 0 {
			cancel()
			c.route.addCall(c, c.buildBatchKey(true))
		}
	}
	for _, values := range parts {
		part := &call{ctx: ctx, owner: c.owner, target: c.target, transaction: values, done: finishPart, firstCredentialIndex: c.firstCredentialIndex}
		part.start()
	}
	return true
}

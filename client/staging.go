package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/contract"
)

// A call stops waiting for its values to be staged once one of their shards has answered nothing for maxStagingSilence.
// The complete transaction may not need that shard. It would only add to the load of one that is slow.
const maxStagingSilence = 3 * time.Second

// A staged transaction may wait behind a window's bytes with its first part, with its other parts, and with itself.
const stagedRoundCount = 3

// getEncoding returns what the next submission of c carries.
func (c *call) getEncoding() *contract.Transaction {
	if staged := c.staged.Load(); staged != nil {
		return staged
	}
	return c.transaction
}

// stageValues sends each shard its own large values of a cross-shard transaction, and then queues the call. If any of
// them fails, the call carries the complete transaction. It returns false if the transaction has no staged form.
//
// Only the first part competes with other calls. If each shard's window chose among the parts itself, few transactions
// would get all of theirs sent during an overload.
func (c *call) stageValues() bool {
	if !c.target.getFormat().GetRules().StagesValues {
		return false
	}
	staged := c.transaction.Stage()
	if staged == nil {
		return false
	}
	timeout := maxStagingSilence
	if deadline, hasDeadline := c.ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithCancel(context.WithValue(c.ctx, resolverKey{}, true))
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
			c.isFollowUp = c.staged.Load() != nil
			c.route.addCall(c, c.buildBatchKey(true))
		}
	}
	startPart := func(part *call) {
		part.ctx, part.owner, part.target, part.firstCredentialIndex = ctx, c.owner, c.target, c.firstCredentialIndex
		part.start()
		part.cancelAfterSilence(timeout, cancel)
	}
	startOtherParts := sync.OnceFunc(func() {
		for _, values := range parts[1:] {
			startPart(&call{transaction: values, done: finishPart, isFollowUp: true})
		}
	})
	startPart(&call{transaction: parts[0], onAdmitted: startOtherParts, done: func(result Result) {
		finishPart(result)
		startOtherParts() // If this part was never admitted, they end with ctx.
	}})
	return true
}

// cancelAfterSilence calls cancel if the route of the started call c answers nothing for timeout before c ends.
func (c *call) cancelAfterSilence(timeout time.Duration, cancel context.CancelFunc) {
	timer := time.AfterFunc(timeout, func() {
		c.route.mutex.Lock()
		isSilent := time.Since(c.route.retries.answeredAt) >= timeout
		c.route.mutex.Unlock()
		switch {
		case c.hasEnded():
		case isSilent:
			cancel()
		default:
			c.cancelAfterSilence(timeout, cancel)
		}
	})
	context.AfterFunc(c.ctx, func() { timer.Stop() })
}

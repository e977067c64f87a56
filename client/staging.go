package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/contract"
)

// A call may stop waiting for its values to be staged once one of their shards has answered nothing for maxStagingSilence.
// Every shard then receives all of its values, so only maxUnstagedBytes may do that in each such period.
const (
	maxStagingSilence = 3 * time.Second
	maxUnstagedBytes  = 1 << 20
)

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
	staged := c.transaction.StageForRules(c.target.getFormat().GetRules(), len(c.target.routes))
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
		if !c.needsShard(part.route) {
			part.cancelAfterSilence(len(c.transaction.Encoded), timeout, cancel)
		}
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

// needsShard reports whether the complete transaction of c would also wait for the shard of other.
func (c *call) needsShard(other *route) bool {
	return other == c.route || slices.ContainsFunc(c.transaction.Keys, func(key contract.Key) bool {
		return !key.IsOverwritten && key.ShardHash.GetShard(len(c.target.routes)) == other.cluster.id.Shard
	})
}

// cancelAfterSilence calls cancel if the route of the started call c answers nothing for timeout before c ends, and allows
// a complete transaction of byteCount bytes.
func (c *call) cancelAfterSilence(byteCount int, timeout time.Duration, cancel context.CancelFunc) {
	timer := time.AfterFunc(timeout, func() {
		switch {
		case c.hasEnded():
		case c.route.claimUnstagedBytes(byteCount, timeout):
			cancel()
		default:
			c.cancelAfterSilence(byteCount, timeout, cancel)
		}
	})
	context.AfterFunc(c.ctx, func() { timer.Stop() })
}

func (t *route) claimUnstagedBytes(byteCount int, timeout time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if now.Sub(t.unstagedSince) >= maxStagingSilence {
		t.unstagedSince, t.unstagedBytes = now, 0
	}
	if now.Sub(t.retries.GetAnsweredAt()) < timeout || t.unstagedBytes >= maxUnstagedBytes {
		return false
	}
	t.unstagedBytes += byteCount
	return true
}

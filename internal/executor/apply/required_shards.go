package apply

import (
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/wire"
)

// checkOtherEncodings takes a transaction that writes, and whose result is about to be recorded. It returns the result that
// replaces that one if another encoding of t may have an outcome on a shard that t has not checked, and otherwise nil.
func (r *Run) checkOtherEncodings(t *plan.Transaction) *wire.Result {
	env, uncheckedShards := &r.environment, uint64(t.GetUncheckedShards(r.Block.ShardCount))
	if !env.Rules.ChecksOtherEncodings || !t.Body.HasCall() || uncheckedShards == 0 {
		return nil
	}
	requiredShards, hasEnoughSteps := t.Body.FindRequiredShards(env, r.Block.ShardCount)
	switch {
	case !hasEnoughSteps:
		return buildNotExecuted(t, wire.Reason_REASON_BLOCK_STEPS_EXHAUSTED).Result
	case requiredShards&uncheckedShards == 0:
		return nil
	}
	// A client of v0.3.0 cannot name further shards, and reports this reason with the advice to upgrade.
	return &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: wire.Reason_REASON_CLIENT_TOO_OLD, RequiredShards: requiredShards}
}

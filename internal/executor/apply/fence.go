package apply

import (
	"bytes"
	"slices"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/wire"
)

// A fence takes the place of an outcome record, so that nothing executes under its idempotency key on its shard. Each
// shard writes its own without waiting for another. One fence therefore proves no refusal: another shard may have an outcome.

// writeFences puts a fence into each outcome slot of t that is known to be empty, or to have only its claim.
// That of the home shard holds result.
func (r *Run) writeFences(s *sectionRun, t *plan.Transaction, result *wire.Result) {
	fence := &wire.Outcome{IsFence: true, Result: result}
	r.setDigests(fence, t)
	if result != nil && r.environment.Rules.RecordsClientKey {
		fence.ClientKey = t.Opened.ClientKey
	}
	for _, slot := range append([]int32{t.RepeatSlot}, t.OutcomeCopySlots...) {
		if stored := s.values[slot]; stored != nil && (!stored.Exists || isOwnClaim(t, stored)) {
			data := bytes.Clone(r.encodeExpiringOutcome(t, fence))
			r.setValue(s, slot, &wire.Value{Exists: true, Data: data, Position: t.Position})
		}
		fence.Result, fence.ClientKey = nil, nil
	}
}

// answerFencedCall answers a transaction with calls that has found only fences. An unbound one has those of all shards.
func (r *Run) answerFencedCall(t *plan.Transaction, fences []*wire.Outcome) Answer {
	reuse := Answer{t, buildRefusal(wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED), t.Position}
	if !t.Body.HasUnboundCall() {
		// A fence without calls stands for an outcome on another shard, which only another version could have given t.
		hasNoCalls := func(fence *wire.Outcome) bool { return len(fence.UnboundDigest) == 0 }
		if slices.ContainsFunc(fences, hasNoCalls) && t.Body.HasSettledVersions(r.environment.Registry, r.Block.Header.GetLogTimeNs()) {
			return reuse
		}
		// The client then sends the unbound encoding.
		refusal := buildRefusal(wire.Reason_REASON_CONTRACT_UPGRADED)
		refusal.Provisional = true
		return Answer{t, refusal, t.Position}
	}
	answer := reuse
	for _, fence := range fences {
		if !r.hasSameCalls(fence, t) {
			return reuse
		}
		if fence.Result != nil {
			if r.environment.Rules.RecordsClientKey {
				fence.Result.ClientKey = findExecutingKey(fence, t)
			}
			answer = r.buildRepeatedAnswer(t, fence)
		}
	}
	return answer
}

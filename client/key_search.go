package client

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/wire"
)

// undisclosedPosition stands for the position of an outcome record that any contract version may have written: one
// that the profile may not query, one that a retention has reduced, or a refusal that may be stale.
const undisclosedPosition = math.MaxUint64

// keySearch is the concurrent outcome queries of one idempotency key.
type keySearch struct {
	resolver *resolver
	ctx      context.Context
	answers  chan shardAnswer
	// pendingShards has a bit for each shard whose answer the search needs.
	pendingShards uint64
	use           keyUse
}

type shardAnswer struct {
	shard   int
	outcome *Outcome
	err     error
}

func (r *resolver) startSearch(shards uint64) (*keySearch, context.CancelFunc) {
	ctx, cancel := context.WithCancel(r.ctx)
	search := &keySearch{resolver: r, ctx: ctx, answers: make(chan shardAnswer, len(r.call.target.routes)), pendingShards: shards}
	search.queryShards(shards)
	return search, cancel
}

func (s *keySearch) queryShards(shards uint64) {
	c, key := s.resolver.call, s.resolver.call.transaction.IdempotencyKey
	for shard := range c.target.routes {
		if shards>>shard&1 != 0 {
			go func() {
				outcome, err := c.owner.queryOutcome(s.ctx, c.target.Name, key, []int{shard})
				s.answers <- shardAnswer{shard, outcome, err}
			}()
		}
	}
}

func (s *keySearch) addAnswer(answer shardAnswer) error {
	s.pendingShards &^= 1 << answer.shard
	switch failure, _ := errors.AsType[*QueryError](answer.err); {
	case failure != nil && failure.provesOutcome():
		s.use.addUndisclosedOutcome(answer.shard, failure)
	case answer.err != nil:
		return s.resolver.convertLookupError(answer.shard, answer.err)
	case answer.outcome.hasFence:
		s.use.recordShards, s.use.hasFence = s.use.recordShards|1<<answer.shard, true
	case len(answer.outcome.Executions) > 0:
		s.use.addExecution(answer.shard, answer.outcome.Executions[0])
	}
	return nil
}

// provesOutcome reports whether an outcome query has failed because it found an outcome that it cannot disclose.
func (e *QueryError) provesOutcome() bool {
	return e.isRefusal && (e.Reason == ReasonUnauthorized || e.Reason == ReasonHistoryPruned)
}

func (u *keyUse) addUndisclosedOutcome(shard int, failure *QueryError) {
	if pruned, isPruned := errors.AsType[*PrunedError](failure); isPruned {
		if u.prunedOutcomes == nil {
			u.prunedOutcomes = make(map[int]*PrunedError)
		}
		u.prunedOutcomes[shard] = pruned
	}
	u.addOutcome(shard, undisclosedPosition)
}

func (u *keyUse) addExecution(shard int, execution Execution) {
	if u.executions == nil {
		u.executions = make(map[int]Execution)
	}
	if u.executions[shard] = execution; precedesVersionCheck(execution.Reason) {
		u.addOutcome(shard, undisclosedPosition)
	} else {
		u.addOutcome(shard, execution.ID.Position)
	}
}

func (u *keyUse) addOutcome(shard int, position uint64) {
	if u.outcomePositions == nil {
		u.outcomePositions = make(map[int]uint64)
	}
	u.recordShards, u.outcomePositions[shard] = u.recordShards|1<<shard, position
}

// mayHaveOutcome reports whether one of shards has an outcome that is undisclosed, or at most at maxPosition.
func (u *keyUse) mayHaveOutcome(shards, maxPosition uint64) bool {
	for shard, position := range u.outcomePositions {
		if shards>>shard&1 != 0 && (position == undisclosedPosition || position <= maxPosition) {
			return true
		}
	}
	return false
}

// orderPositions takes the ascending last positions of contract versions, and returns them latest first.
// If all outcomes have one disclosed position, the versions that were installed there come before all others.
func (u *keyUse) orderPositions(positions []uint64) []uint64 {
	ordered, outcomePositions := slices.Clone(positions), slices.Compact(slices.Sorted(maps.Values(u.outcomePositions)))
	if len(outcomePositions) == 1 && outcomePositions[0] != undisclosedPosition {
		if index, _ := slices.BinarySearch(positions, outcomePositions[0]); index < len(positions) {
			ordered = append(slices.Delete(ordered, index, index+1), positions[index])
		}
	}
	slices.Reverse(ordered)
	return ordered
}

// searchShards returns the records that shards have under the idempotency key.
func (r *resolver) searchShards(shards uint64) (_ keyUse, err error) {
	if shards == 0 {
		return keyUse{}, nil
	}
	search, cancel := r.startSearch(shards)
	defer cancel()
	for search.pendingShards != 0 && err == nil {
		err = search.addAnswer(<-search.answers)
	}
	return search.use, err
}

// searchEarlierFormats looks on all shards for a record from before format 3, which the key's shard does not know.
// It stops early if a record decides the result of encoding, or if the collection has advanced from ownership.
func (r *resolver) searchEarlierFormats(encoding *contract.Transaction, ownership wire.KeyOwnership) (_ keyUse, err error) {
	target := r.call.target
	var skippedShards uint64 // The claim of a call must follow the answers of all shards.
	if ownership == ownershipNone {
		skippedShards = r.getSkippedShards(encoding)
	}
	decisiveShards := target.getAllShards()
	if encoding.HasCall() {
		decisiveShards = r.getSkippedShards(encoding)
	}
	search, cancel := r.startSearch(target.getAllShards() &^ skippedShards)
	defer cancel()
	timeout := time.After(initialTimeout)
	for search.pendingShards != 0 && search.use.recordShards&decisiveShards == 0 && target.getOwnershipOf(encoding) == ownership && err == nil {
		select {
		case answer := <-search.answers:
			err = search.addAnswer(answer)
		case <-timeout:
			search.queryShards(skippedShards) // Their answers may make that of a silent shard unnecessary.
		}
	}
	return search.use, err
}

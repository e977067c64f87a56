package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Since format 3, the shard to which an idempotency key hashes decides which transaction has that key. A transaction
// that checks this shard anyway gets the decision when it executes. For any other one, the client first obtains a claim
// from that shard, so that no executor waits for another. See journal/key-ownership.md.

const (
	ownershipNone     = wire.KeyOwnership_KEY_OWNERSHIP_UNSPECIFIED
	ownershipPartial  = wire.KeyOwnership_KEY_OWNERSHIP_PARTIAL
	ownershipComplete = wire.KeyOwnership_KEY_OWNERSHIP_COMPLETE
)

// maxUnclaimedCount bounds the lookups that follow ReasonKeyNotClaimed. One suffices unless records expire meanwhile.
const maxUnclaimedCount = 4

var errClaimExpired = errors.New("the claim of the idempotency key needs renewal")

// keyUse is what a lookup has found under an idempotency key. The zero value is a key without a known use or a claim.
type keyUse struct {
	// claimedAt precedes the granted claim. It is zero unless the transaction may execute under that claim.
	claimedAt time.Time
	// holderDigest is set if the key's shard has given the key to another transaction.
	holderDigest []byte
	// recordShards has a bit for each shard that has shown an outcome or a fence.
	recordShards uint64
	// outcomePositions holds, by shard, the position of its outcome or undisclosedPosition.
	outcomePositions map[int]uint64
	// executions holds, by shard, the outcomes that a query has disclosed.
	executions map[int]Execution
	// prunedOutcomes holds, by shard, the refusals of the queries whose outcome a retention has reduced.
	prunedOutcomes map[int]*PrunedError
	hasFence       bool
	// isLockedByOther is set if another transaction has the key's lock of format 2, but no outcome.
	isLockedByOther bool
}

func (c *collectionState) getKeyOwnership() wire.KeyOwnership {
	return wire.KeyOwnership(c.keyOwnership.Load())
}

// getOwnershipOf is getKeyOwnership, but never complete if encoding may have an outcome of format 1 on any shard.
func (c *collectionState) getOwnershipOf(encoding *contract.Transaction) wire.KeyOwnership {
	if c.mayHaveFormat1Outcome(encoding) {
		return min(c.getKeyOwnership(), ownershipPartial)
	}
	return c.getKeyOwnership()
}

// mayHaveFormat1Outcome reports whether another encoding of the same calls may have an outcome that never expires.
func (c *collectionState) mayHaveFormat1Outcome(encoding *contract.Transaction) bool {
	return c.hasPermanentOutcomes && encoding.HasUpgradedCall()
}

func (c *collectionState) observeKeyOwnership(ownership wire.KeyOwnership) {
	for {
		if current := c.keyOwnership.Load(); int32(ownership) <= current || c.keyOwnership.CompareAndSwap(current, int32(ownership)) {
			return
		}
	}
}

func (c *collectionState) getAllShards() uint64 { return 1<<len(c.routes) - 1 }

// getCheckedShards returns the shards on which a record of the idempotency key keeps encoding from executing.
func (c *collectionState) getCheckedShards(encoding *contract.Transaction) uint64 {
	_, checked := encoding.ComputeOutcomeShards(len(c.routes))
	return checked
}

func (c *collectionState) checksKeyShard(encoding *contract.Transaction) bool {
	return c.getCheckedShards(encoding)>>ledger.ComputeShard(encoding.IdempotencyKey, len(c.routes))&1 != 0
}

// moveKeyToHomeShard redraws the end of the generated key of an unsent encoding until the replying shard owns that key.
func (c *collectionState) moveKeyToHomeShard(encoding *contract.Transaction) {
	if len(c.routes) == 1 || encoding.IsReadOnly() {
		return
	}
	const redrawnCount = 4
	homeShard, _ := encoding.Locate(len(c.routes))
	key := bytes.Clone(encoding.IdempotencyKey)
	for ledger.ComputeShard(key, len(c.routes)) != homeShard {
		key[len(key)-1-rand.N(redrawnCount)] = sortableAlphabet[rand.N(len(sortableAlphabet))]
	}
	encoding.ReplaceIdempotencyKey(key)
}

// needsKeyLookup reports whether a use of the idempotency key may be recorded only where encoding does not check.
func (c *call) needsKeyLookup(encoding *contract.Transaction) bool {
	if c.hasFreshKey || encoding.IsReadOnly() || encoding.Approval != nil {
		return false // An approval always has a generated key, whose shard replies.
	}
	if c.target.getOwnershipOf(encoding) == ownershipComplete {
		return !c.target.checksKeyShard(encoding)
	}
	return c.target.getCheckedShards(encoding) != c.target.getAllShards()
}

// lacksClaim reports whether the executors have asked for a claim.
func lacksClaim(result Result) bool {
	return hasUnknownReason(result.Err, ReasonKeyNotClaimed)
}

// shouldRepeatLookup reports whether the transaction that ended with result may succeed under a new claim.
func (r *resolver) shouldRepeatLookup(result Result) bool {
	return errors.Is(result.Err, errClaimExpired) || lacksClaim(result) && r.unclaimedCount <= maxUnclaimedCount
}

// acquireKey returns the earlier uses of the idempotency key of encoding, which writes. If there are none, it returns
// the claim that encoding needs. It waits for every shard that it asks.
func (r *resolver) acquireKey(encoding *contract.Transaction) (keyUse, error) {
	if err := r.moveToQueue(r.call.target.getHomeQueue(encoding)); err != nil {
		return keyUse{}, err
	}
	if !r.mayHaveExecuted && r.unclaimedCount == 0 && !r.call.needsKeyLookup(encoding) {
		return keyUse{}, nil
	}
	needsClaim := r.mayHaveExecuted || r.unclaimedCount > 0 || !r.call.target.checksKeyShard(encoding)
	var claim awaitedCall
	startedAt := time.Now()
	for ownership := r.call.target.getOwnershipOf(encoding); ownership != ownershipComplete; {
		// A call claims only an unused key, since no fence could stop a later version of it on the key's shard.
		if needsClaim && claim.call == nil && ownership == ownershipPartial && !encoding.HasCall() {
			claim = r.startClaim(encoding)
			defer claim.call.abandon(context.Canceled)
		}
		use, err := r.searchEarlierFormats(encoding, ownership)
		if latest := r.call.target.getOwnershipOf(encoding); err == nil && latest != ownership {
			// Some shards may have answered before the last block of format 2.
			ownership = latest
			continue
		}
		if err != nil || use.recordShards != 0 {
			return use, err
		}
		if ownership == ownershipNone {
			return r.lockKey(encoding)
		}
		break
	}
	if !needsClaim {
		return keyUse{}, nil
	}
	if claim.call == nil {
		claim = r.startClaim(encoding)
	}
	return r.completeClaim(encoding, claim, startedAt)
}

func (r *resolver) completeClaim(encoding *contract.Transaction, claim awaitedCall, startedAt time.Time) (use keyUse, err error) {
	result, err := r.waitForKeyRecord(claim)
	if err != nil {
		return use, err
	}
	if result.Verdict != wire.Verdict_VERDICT_APPLIED {
		return keyUse{holderDigest: result.KeyHolder.GetDigest()}, nil
	}
	// Only another encoding can have its outcome where this one does not check.
	if encoding.HasCall() {
		use, err = r.searchShards(result.KeyHolder.GetShards() &^ r.getSkippedShards(encoding))
	}
	if use.recordShards == 0 {
		use.claimedAt = startedAt
	}
	return use, err
}

// getSkippedShards returns the shards that a lookup need not ask, since the result of encoding will show their records.
func (r *resolver) getSkippedShards(encoding *contract.Transaction) uint64 {
	if r.mayHaveExecuted {
		return 0
	}
	return r.call.target.getCheckedShards(encoding)
}

func (r *resolver) startClaim(encoding *contract.Transaction) awaitedCall {
	homeShard, _ := encoding.Locate(len(r.call.target.routes))
	claim := &wire.KeyClaim{IdempotencyKey: encoding.IdempotencyKey, Digest: encoding.GetClaimDigest(), HomeShard: uint32(homeShard)}
	return r.startKeyRecord(wire.Encode(claim))
}

// copyClaim makes shard refuse all transactions but the key's holder. A fence would also stop the holder, which may not
// have executed yet.
func (r *resolver) copyClaim(holderDigest []byte, shard int) (*wire.Result, error) {
	claim := &wire.KeyClaim{IdempotencyKey: r.call.transaction.IdempotencyKey, Digest: holderDigest, HomeShard: uint32(shard), IsCopy: true}
	return r.waitForKeyRecord(r.startKeyRecord(wire.Encode(claim)))
}

// protectKeyHolder claims the key for unbound, which fences every empty shard. If another transaction has the key, it
// leaves no shard empty.
func (r *resolver) protectKeyHolder(unbound *contract.Transaction) error {
	result, err := r.waitForKeyRecord(r.startClaim(unbound))
	for shard := range r.call.target.routes {
		if err == nil && result.Verdict != wire.Verdict_VERDICT_APPLIED {
			_, err = r.copyClaim(result.KeyHolder.GetDigest(), shard)
		}
	}
	return err
}

// blockUsedKey records an earlier use of the key on the shard that replies to encoding. That shard then signs the
// refusal of encoding itself, which stays true whatever a client sends later.
func (r *resolver) blockUsedKey(encoding *contract.Transaction, use keyUse) (err error) {
	target, fenceShards := r.call.target, uint64(0)
	homeShard, _ := encoding.Locate(len(target.routes))
	switch {
	case use.holderDigest != nil:
		_, err = r.copyClaim(use.holderDigest, homeShard)
		return err
	case use.recordShards == 0 && !use.isLockedByOther:
		return nil
	case use.recordShards&target.getCheckedShards(encoding) == 0:
		fenceShards = 1 << homeShard
	}
	if encoding.HasCall() && target.getKeyOwnership() == ownershipPartial {
		// Once the search has ended, the retry under a later version asks only the key's shard.
		fenceShards |= 1 << ledger.ComputeShard(encoding.IdempotencyKey, len(target.routes)) &^ use.recordShards
	}
	for shard := range uint32(len(target.routes)) {
		if err == nil && fenceShards>>shard&1 != 0 {
			fence := &wire.Transaction{IdempotencyKey: encoding.IdempotencyKey, FenceShard: &shard}
			_, err = r.waitForKeyRecord(r.startKeyRecord(wire.Encode(fence)))
		}
	}
	return err
}

// startKeyRecord submits an encoded claim, lock or fence.
func (r *resolver) startKeyRecord(encoded []byte) awaitedCall {
	transaction, _ := contract.Parse(encoded) // The key has been validated, and the digest is certified or computed here.
	step := r.newStep(transaction)
	r.keyRecordSteps = append(r.keyRecordSteps, step)
	return step.startAwaited()
}

// waitForKeyRecord returns the result of a claim, a lock or a fence. Its error describes the resolver's transaction.
func (r *resolver) waitForKeyRecord(step awaitedCall) (*wire.Result, error) {
	receipt, err := step.waitForResult(r.ctx)
	if err == nil {
		return &receipt.reply.Result, nil
	}
	failure := &QueryError{Cause: errors.Unwrap(err)}
	if unknown, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
		failure.Reason = unknown.Reason
	}
	shard, _ := step.call.transaction.Locate(len(r.call.target.routes))
	return nil, r.convertLookupError(shard, failure)
}

func (r *resolver) convertLookupError(shard int, cause error) error {
	return r.convertError(fmt.Errorf("check the idempotency key on shard %d: %w", shard, cause))
}

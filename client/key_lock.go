package client

import (
	"crypto/sha256"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/wire"
)

// Format 2 has no claims, so the client takes a lock instead. That is a write which is always refused, under an idempotency
// key that is derived from the transaction's, and which has the transaction's digest. It changes no record, but leaves an
// outcome. The lock of any other transaction with the same key is therefore refused as a reuse.

// lockHolderTimeout is how long a refused transaction waits for the outcome of the lock's holder. The fence
// that refuses it afterwards may also refuse the holder, unless that has executed.
const lockHolderTimeout = 3 * time.Second

// lockKey returns an unused key if encoding has the lock, or needs none because it checks every shard.
func (r *resolver) lockKey(encoding *contract.Transaction) (keyUse, error) {
	allShards := r.call.target.getAllShards()
	if r.call.target.getCheckedShards(encoding) == allShards {
		return keyUse{}, nil
	}
	result, err := r.waitForKeyRecord(r.startKeyRecord(encodeLock(encoding)))
	if err != nil || result.Reason != wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED {
		return keyUse{}, err
	}
	for deadline, retryCount := time.Now().Add(lockHolderTimeout), 0; time.Now().Before(deadline); retryCount++ {
		if use, err := r.searchShards(allShards); err != nil || use.recordShards != 0 {
			return use, err
		}
		select {
		case <-time.After(min(computeBackoff(retryCount), time.Until(deadline))):
		case <-r.ctx.Done():
			return keyUse{}, r.convertError(r.ctx.Err())
		}
	}
	return keyUse{isLockedByOther: true}, nil
}

// encodeLock names the record like the idempotency key, so that the lock needs no claim if the format changes first.
func encodeLock(encoding *contract.Transaction) []byte {
	keyHash := sha256.Sum256(encoding.IdempotencyKey)
	name := fmt.Appendf(nil, "cordon-lock-%x", keyHash[:20])
	return wire.Encode(&wire.Transaction{IdempotencyKey: name, Operations: []*wire.Operation{
		{Kind: &wire.Operation_Require{Require: &wire.Require{Key: name, Condition: wire.Condition_CONDITION_EXISTS}}},
		{Kind: &wire.Operation_Require{Require: &wire.Require{Key: name, Condition: wire.Condition_CONDITION_ABSENT}}},
		{Kind: &wire.Operation_Put{Put: &wire.Put{Key: name, Value: encoding.GetClaimDigest()}}},
	}})
}

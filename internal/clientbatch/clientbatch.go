// Package clientbatch has what the SDK's operations of many transactions share: packages bulk and attachment.
package clientbatch

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/ledger"
)

// Submitter submits transactions to one collection.
type Submitter struct {
	Client     *client.Client
	Collection string
	// Timeout, if positive, bounds the wait for each transaction.
	Timeout time.Duration
}

// LimitContext applies s.Timeout to ctx.
func (s Submitter) LimitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if s.Timeout <= 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, s.Timeout)
}

// Submit returns a refusal as a *client.RefusedError. idempotencyKey may be empty.
func (s Submitter) Submit(ctx context.Context, idempotencyKey string, operations ...client.Operation) (*client.Receipt, error) {
	ctx, cancel := s.LimitContext(ctx)
	defer cancel()
	receipt, err := s.Client.Submit(ctx, client.Transaction{Collection: s.Collection, Operations: operations, IdempotencyKey: idempotencyKey})
	if err == nil && receipt.Status != client.StatusApplied {
		return nil, &client.RefusedError{Receipt: receipt}
	}
	return receipt, err
}

// ComputeShard returns the shard of key.
func (s Submitter) ComputeShard(key []byte) int {
	return ledger.ComputeShard(key, s.Client.GetShardCount())
}

// DeriveIdempotencyKey returns a key that depends only on callerKey, subject and shard. It lies on shard, so a transaction
// whose first write is there needs no round trip for it.
func (s Submitter) DeriveIdempotencyKey(callerKey string, subject []byte, shard int) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q%s", callerKey, subject))
	for suffix := 0; ; suffix++ {
		if key := fmt.Appendf(nil, "%x-%d", digest[:20], suffix); s.ComputeShard(key) == shard {
			return string(key)
		}
	}
}

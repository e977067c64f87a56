package client

import (
	"context"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/channel"
)

// A message may leave a collection only from a block that more than half of its members share. Executors enforce that in
// a collection that closes in format 5. For one that closes in an earlier format, the client that carries the message does.

// checkMajorityRule returns an error if the attested message sent may not leave source. It must follow the attestation.
func (c *Client) checkMajorityRule(ctx context.Context, source installedEnd, sent attestedRecord) error {
	target := source.target
	if channel.IsFollowUpNonce(sent.record.Nonce) {
		return fmt.Errorf("collection %q: %w", target.Name, ErrSentAfterClosure)
	}
	if len(target.Committee) == 1 || target.Format.GetRules().SendsOnlyFromMajority {
		return nil
	}
	key := messageBatchKey{target: target, shard: sent.attestation.GetShard()}
	_, err := c.messages.majorityChecks.do(ctx, key, struct{}{}, func(ctx context.Context, requests []struct{}) ([]struct{}, error) {
		return requests, target.routes[key.shard].ruleOutClosureByHalf(ctx)
	})
	if err != nil {
		return fmt.Errorf("collection %q: %w", target.Name, err)
	}
	return nil
}

// ruleOutClosureByHalf returns ErrMinorityClosure if the company had approved a closure by half of the members before the call.
// A log orders that closure once 2f+1 orderers of each cluster have the approval, so no 2f+1 can deny it afterwards.
func (t *route) ruleOutClosureByHalf(ctx context.Context) error {
	startedAt := time.Now()
	for maxAge := time.Duration(0); ; maxAge = keyCheckInterval {
		confirmationCount, denialCount, answered := t.countClosureReports(startedAt, maxAge)
		if confirmationCount > t.cluster.faultBound {
			return ErrMinorityClosure
		}
		if denialCount > 2*t.cluster.faultBound {
			return nil
		}
		select {
		case <-answered:
		case <-time.After(keyCheckInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// countClosureReports counts the answers to requests from startedAt on, and asks each orderer that was not asked within maxAge.
func (t *route) countClosureReports(startedAt time.Time, maxAge time.Duration) (confirmationCount, denialCount int, answered <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.renewKeyReports(maxAge, time.Now())
	check := t.getKeyCheck()
	for _, report := range check.reports {
		switch {
		case report.askedAt.Before(startedAt):
		case report.hasClosureByHalf:
			confirmationCount++
		default:
			denialCount++
		}
	}
	if check.answered == nil {
		check.answered = make(chan struct{})
	}
	return confirmationCount, denialCount, check.answered
}

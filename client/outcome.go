package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Outcome is what a collection has recorded for one idempotency key of one client.
type Outcome struct {
	// Executions is in position order. It is empty if no transaction with the key was applied
	// or refused between Since and Position, and has several entries only if, before format 3,
	// the key was used for transactions that write none of the same shards.
	Executions []Execution
	Position   uint64
	// Since is 24 hours before the query. Outcomes expire, so Executions may lack a transaction that was first sent earlier.
	Since time.Time
	// Time is a lower bound on the timestamp of any block that executes a copy later.
	// That covers the copies signed so far: if the timestamp steps back, all of them expire.
	// A copy also expires one minute after it was signed.
	Time time.Time
	// hasFence means that a queried shard has a fence under the key.
	hasFence bool
}

// Execution is how a transaction ended, as in its Receipt.
type Execution struct {
	Status         Status
	Reason         Reason
	OperationIndex int
	Message        string
	ID             ID
	Values         []Value
	Events         []Event
}

// BuildReceipt returns the receipt that the transaction's submitter got, without its proof and its idempotency key.
func (e Execution) BuildReceipt() *Receipt {
	return &Receipt{
		Status: e.Status, Reason: e.Reason, OperationIndex: e.OperationIndex, Message: e.Message, ID: e.ID, Values: e.Values, Events: e.Events,
	}
}

// GetOutcome looks up the transaction that a profile of c's name sent with idempotencyKey. Unlike
// Resolve it executes nothing. A read-only transaction is not recorded.
func (c *Client) GetOutcome(ctx context.Context, collection, idempotencyKey string) (*Outcome, error) {
	// The key does not determine the shards of its outcome record.
	shards := make([]int, c.engine.directory.ShardCount)
	for shard := range shards {
		shards[shard] = shard
	}
	return c.queryOutcome(ctx, collection, []byte(idempotencyKey), shards)
}

func (c *Client) queryOutcome(ctx context.Context, collection string, idempotencyKey []byte, shards []int) (*Outcome, error) {
	run, err := c.startQuery(ctx, Query{Collection: collection}, "outcome", "")
	if err != nil {
		return nil, err
	}
	queries := make([]*wire.Query, len(shards))
	for index, shard := range shards {
		queries[index] = &wire.Query{Shard: uint32(shard), Kind: &wire.Query_Outcome{Outcome: &wire.OutcomeQuery{IdempotencyKey: idempotencyKey}}}
	}
	answers, err := run.fetchAnswers(ctx, queries)
	if err != nil {
		return nil, err
	}
	outcome, timestampNs := &Outcome{Position: math.MaxUint64}, int64(math.MaxInt64)
	for _, answer := range answers {
		outcome.Position = min(outcome.Position, answer.Page.Horizon)
		run.target.observeKeyOwnership(answer.Page.KeyOwnership)
	}
	latestNs := time.Now().UnixNano()
	var fencedRefusal []Execution
	fenceCounts := make(map[string]int) // By unbound digest.
	for _, answer := range answers {
		page := answer.Page
		latestNs = max(latestNs, page.TimestampNs)
		timestampNs = min(timestampNs, page.TimestampNs)
		if len(page.Outcome) == 0 {
			continue
		}
		var stored wire.Outcome
		decodeErr := stored.UnmarshalVT(page.Outcome)
		vector, err := run.source.NewVector(stored.AddedDependencies, stored.DependencyPositions)
		if decodeErr != nil || err != nil || stored.Result == nil && !stored.IsFence {
			return nil, &QueryError{Reason: ReasonMalformed, Cause: errors.New("the page has an invalid outcome")}
		}
		// Each shard answers at its own horizon. A record replaces no other, so this shard had none at outcome.Position.
		if stored.Position > outcome.Position {
			continue
		}
		result, executions := stored.Result, &outcome.Executions
		if stored.IsFence {
			fenceCounts[string(stored.UnboundDigest)]++
			executions, outcome.hasFence = &fencedRefusal, true
		}
		if result == nil {
			continue
		}
		*executions = append(*executions, Execution{
			Status: convertVerdict(result.Verdict), Reason: convertReason(result.Reason), OperationIndex: int(result.OperationIndex), Message: result.Message,
			ID: run.buildID(stored.Position, vector), Values: convertValues(result.Values), Events: convertEvents(result.Events),
		})
	}
	// The refusal in a fence is an outcome only if every shard has a fence of the same calls.
	for _, count := range fenceCounts {
		if count == c.engine.directory.ShardCount {
			outcome.Executions = fencedRefusal
		}
	}
	slices.SortFunc(outcome.Executions, func(a, b Execution) int { return cmp.Compare(a.ID.Position, b.ID.Position) })
	outcome.Executions = slices.CompactFunc(outcome.Executions, func(a, b Execution) bool { return a.ID.Position == b.ID.Position })
	outcome.Executions = removeSupersededRefusals(outcome.Executions)
	outcome.Time = time.Unix(0, timestampNs).UTC()
	// The later of the two clocks keeps the bound true if either of them is behind.
	outcome.Since = time.Unix(0, latestNs).Add(-ledger.RetryPeriod).UTC()
	return outcome, nil
}

package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"pinegate.example/cordon/internal/contract/evaluation"
	"pinegate.example/cordon/internal/contract/script"
)

// EvaluationQuery selects the state on which Evaluate runs a call.
type EvaluationQuery struct {
	// Collection has the contract. Via and At are as in Query: the call runs as if it followed the position At.
	Collection, Via string
	At              *uint64
	// DependencyPositions holds, by name, the positions at which the call reads other collections, such as those of a transaction's ID.
	// With At it must have each collection that the call reads. Without At, the others are read at their latest position.
	DependencyPositions map[string]uint64
	// Time is the call's ctx.time. It defaults to this machine's clock or, with At, to the time of the collection's last change up to At.
	// A profile that is limited to prefixes cannot read that, and must set Time if the call uses it.
	Time time.Time
}

// Evaluation is what a call would do. This process has computed it from verified reads, so it has no receipt, and a later call may end differently.
type Evaluation struct {
	// Reason is empty if the call would apply, and otherwise that of its refusal. Unlike a receipt's, Message has the interpreter's full error.
	Reason  Reason
	Message string
	// Position is that of the records and of the contract. DependencyPositions has the other collections that the call declares.
	Position            uint64
	DependencyPositions map[string]uint64
	// Version and Digest identify the source that ran, as in Contract.
	Version uint64
	Digest  string
	// Value, Writes, Events and Messages are empty if Reason is set. A deleted record does not exist in Writes.
	Value    json.RawMessage
	Writes   []Record
	Events   []Event
	Messages []EvaluatedMessage
	// Output holds the texts of print.
	Output    []string
	StepCount int
}

// EvaluatedMessage is a message that a call would send to another collection.
type EvaluatedMessage struct {
	Channel string          `json:"channel"`
	Name    string          `json:"name"`
	Data    json.RawMessage `json:"data"`
}

// Evaluate runs operation, which must be a Call, in this process, and changes nothing. With selection.Via it needs no other company.
// The collection that orders its queries, Via or else Collection, must be in format 5.
//
// It checks neither c's right to write, nor whether the collection or a channel is closed, nor whether a message's name is in use.
// A refusal is an Evaluation, and not an error.
func (c *Client) Evaluate(ctx context.Context, selection EvaluationQuery, operation Operation) (*Evaluation, error) {
	if operation.kind != kindCall || operation.collection != "" || operation.err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, cmp.Or(operation.err, errors.New("only a Call can be evaluated")))
	}
	run, err := c.startQuery(ctx, Query{Collection: selection.Collection, Via: selection.Via}, "evaluate", "")
	if err != nil {
		return nil, err
	}
	reader := &evaluationReader{owner: c, selection: selection, source: run.source, contractName: operation.key}
	reader.call = script.Call{Collection: selection.Collection, Function: operation.function, Arguments: operation.value}
	state, err := reader.readState(ctx)
	if err != nil {
		return nil, err
	}
	call := reader.call
	call.Position, call.TimestampNs, call.Caller = state.position+1, cmp.Or(selection.Time, time.Now()).UnixNano(), c.describeCaller(run.source, run.target)
	// Each prefix is also a static key, so state has the position of every collection that a discovered key can be in.
	positions := &sync.Map{}
	positions.Store(selection.Collection, state.position)
	for collection, position := range state.dependencyPositions {
		positions.Store(collection, position)
	}
	cache := evaluation.NewCache(queryReader{ctx, c, selection.Collection, run.target.Name, positions})
	if state.keyFailure != nil {
		return state.buildEvaluation(operation.key, evaluation.ConvertFailure(state.keyFailure)), nil
	}
	result := evaluation.Run(state.programs, operation.key, &call, state.records, cache)
	if cache.Err == nil && call.HasReadTime && selection.At != nil && selection.Time.IsZero() {
		changedAt, err := c.findLastChangeTime(ctx, Query{Collection: selection.Collection, Via: selection.Via}, state.position)
		if err != nil {
			return nil, err
		}
		call.TimestampNs = changedAt.UnixNano()
		result = evaluation.Run(state.programs, operation.key, &call, state.records, cache)
	}
	if cache.Err != nil {
		return nil, cache.Err
	}
	return state.buildEvaluation(operation.key, result), nil
}

// findLastChangeTime returns the block time of the last change at or before position. It reads the feed backwards, in growing ranges.
func (c *Client) findLastChangeTime(ctx context.Context, selection Query, position uint64) (changedAt time.Time, _ error) {
	const growthFactor = 8
	var earliest uint64
	for length := uint64(1); changedAt.IsZero() && position > earliest; length *= growthFactor {
		after := position - min(length, position-earliest)
		selection.At = new(position)
		for change, err := range c.Watch(ctx, selection, "", after) {
			switch pruned, isPruned := errors.AsType[*PrunedError](err); {
			case isPruned && pruned.EarliestPosition > earliest:
				earliest, after = pruned.EarliestPosition, position
			case getQueryReason(err) == ReasonUnauthorized:
				earliest = position
			case err != nil:
				return changedAt, err
			default:
				changedAt = change.Time
			}
		}
		position = after
	}
	if changedAt.IsZero() {
		return changedAt, newInvalidQueryError(errors.New("the call reads ctx.time, and this profile can read no change up to the position, so the evaluation also needs a time"))
	}
	return changedAt, nil
}

func (s *evaluationState) buildEvaluation(contractName string, result evaluation.Result) *Evaluation {
	converted := &Evaluation{
		Reason: convertReason(result.Reason), Message: result.Message, Position: s.position, DependencyPositions: s.dependencyPositions,
		Version: s.version.Number, Digest: hex.EncodeToString(s.version.SourceDigest), Value: result.Value, Output: result.Output, StepCount: result.StepCount,
	}
	for _, event := range result.Events {
		converted.Events = append(converted.Events, Event{Contract: contractName, Name: event.Name, Data: event.Data})
	}
	for _, record := range result.Changed {
		if record.Channel != "" {
			converted.Messages = append(converted.Messages, EvaluatedMessage{record.Channel, record.Name, record.Data})
		} else {
			converted.Writes = append(converted.Writes, Record{record.Name, Value{Exists: record.Exists, Data: record.Data}})
		}
	}
	return converted
}

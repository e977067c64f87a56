package eventstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/epcis"
)

const (
	// maxDigestsPerCall keeps a call under the 256 keys of format 2.
	maxDigestsPerCall = 200
	// maxPendingBytes bounds the estimated size of the calls in flight.
	maxPendingBytes = 16 << 20
	// keyBytes estimates a key's share of a call.
	keyBytes = 256
)

// arguments are those of the contract's functions capture and index.
type arguments struct {
	Name    string   `json:"name"`
	Digests []string `json:"digests"`
	Record  string   `json:"record,omitempty"`
	// Base is Name with the event's BaseID.
	Base string `json:"base,omitempty"`
}

func buildArguments(company string, event *epcis.Event) arguments {
	result := arguments{Name: company + "/" + event.ID, Base: company + "/" + event.BaseID, Digests: []string{}}
	result.Record, _ = encodeRecord(event.Original)
	for _, identifier := range event.ListIdentifiers() {
		result.Digests = append(result.Digests, computeDigest(identifier))
	}
	return result
}

// BuildCall returns the operation that captures event as company, for a transaction
// that does more. It takes at most 40 KiB of text, and one key per identifier, with two more if event has
// link attributes or an error declaration.
func BuildCall(company string, event *epcis.Event) (client.Operation, error) {
	if hasParts(event.Original) {
		return client.Operation{}, fmt.Errorf("event exceeds %d bytes; use Capture", maxInlineBytes)
	}
	callArguments := buildArguments(company, event)
	if event.ID == event.BaseID {
		callArguments.Base = "" // It would only affect the result.
	}
	return client.Call(contractName, "capture", callArguments), nil
}

// Capture stores events of any size in collection, and returns how many were new.
// It also stores the copies that [RemoveCopies] omits, but does not count them.
// It is not atomic: after an error, call it again.
func Capture(ctx context.Context, ledger *client.Client, collection string, events []epcis.Event) (newCount int, err error) {
	// Parts go first, so that a stored record never refers to a missing one.
	if _, _, err := submitCalls(ctx, ledger, collection, listPartCalls(events)); err != nil {
		return 0, err
	}
	var possibleCopies []epcis.Event
	// Concurrent calls apply in any order, so the first text of an event is stored before the others.
	for _, group := range splitByFirstOccurrence(events) {
		count, names, err := submitCalls(ctx, ledger, collection, listEventCalls(ledger.GetCompany(), group))
		if newCount += count; err != nil {
			return newCount, err
		}
		for _, event := range group {
			if name := ledger.GetCompany() + "/" + event.ID; names[name] {
				possibleCopies = append(possibleCopies, event)
				delete(names, name)
			}
		}
	}
	if newCount+len(possibleCopies) < len(events) {
		collisions, err := storeLegacyCollisions(ctx, ledger, collection, events)
		if err != nil {
			return newCount, err
		}
		possibleCopies = append(possibleCopies, collisions...)
	}
	distinctCount, err := countDistinctEvents(ctx, ledger, collection, possibleCopies)
	return newCount + distinctCount, err
}

// splitByFirstOccurrence returns the first event with each result of getCopyKey, and the remaining events.
func splitByFirstOccurrence(events []epcis.Event) (groups [2][]epcis.Event) {
	groupIndexes := map[string]int{}
	for _, event := range events {
		key := getCopyKey(&event)
		groups[groupIndexes[key]] = append(groups[groupIndexes[key]], event)
		groupIndexes[key] = 1
	}
	return groups
}

// callSequence yields calls with their estimated size in bytes.
type callSequence = iter.Seq2[client.Operation, int]

func listPartCalls(events []epcis.Event) callSequence {
	return func(yield func(client.Operation, int) bool) {
		for index := range events {
			if !hasParts(events[index].Original) {
				continue
			}
			_, parts := encodeRecord(events[index].Original)
			for _, part := range parts {
				if !yield(client.Call(contractName, "put_part", part), len(part)) {
					return
				}
			}
		}
	}
}

// listEventCalls yields one capture per event, and an index call for each further maxDigestsPerCall identifiers.
func listEventCalls(company string, events []epcis.Event) callSequence {
	return func(yield func(client.Operation, int) bool) {
		for index := range events {
			next := buildArguments(company, &events[index])
			remaining := next.Digests
			for function := "capture"; function == "capture" || len(remaining) > 0; function, next.Record = "index", "" {
				digestCount := min(len(remaining), maxDigestsPerCall)
				next.Digests, remaining = remaining[:digestCount], remaining[digestCount:]
				if !yield(client.Call(contractName, function, next), len(next.Record)+keyBytes*(1+digestCount)) {
					return
				}
			}
		}
	}
}

type submitter interface {
	SubmitAsync(ctx context.Context, transaction client.Transaction, done func(client.Result))
}

// submitCalls submits each call as a transaction, thousands at a time, and counts those that
// return true. It also returns the set of results that are names.
// The SDK batches whatever is pending, so this takes few round trips and signatures.
func submitCalls(ctx context.Context, ledger submitter, collection string, calls callSequence) (int, map[string]bool, error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	var trueCount, receiptCount atomic.Int64
	var pending sync.WaitGroup
	var namesMutex sync.Mutex
	names := map[string]bool{}
	pendingBytes := semaphore.NewWeighted(maxPendingBytes)
	for call, size := range calls {
		if pendingBytes.Acquire(ctx, int64(size)) != nil {
			break
		}
		pending.Add(1)
		transaction := client.Transaction{Collection: collection, Operations: []client.Operation{call}}
		submitWithRetries(ctx, ledger, transaction, &receiptCount, func(result client.Result) {
			var name string
			switch receipt := result.Receipt; {
			case result.Err != nil:
				abort(result.Err)
			case receipt.Status != client.StatusApplied:
				abort(&client.RefusedError{Receipt: receipt})
			case string(receipt.Values[0].Data) == "true":
				trueCount.Add(1)
			case json.Unmarshal(receipt.Values[0].Data, &name) == nil && name != "":
				namesMutex.Lock()
				names[name] = true
				namesMutex.Unlock()
			}
			pendingBytes.Release(int64(size))
			pending.Done()
		})
	}
	pending.Wait()
	return int(trueCount.Load()), names, context.Cause(ctx)
}

// submitWithRetries submits transaction again after a timeout if receiptCount has increased during the attempt.
// A backlog drains at the client's rate of steps, which other processes may share, so one call can wait for minutes.
func submitWithRetries(
	ctx context.Context, ledger submitter, transaction client.Transaction, receiptCount *atomic.Int64, done func(client.Result),
) {
	initialCount := receiptCount.Load()
	attemptCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	ledger.SubmitAsync(attemptCtx, transaction, func(result client.Result) {
		cancel()
		retry, isTimeout := transaction, errors.Is(result.Err, context.DeadlineExceeded)
		if unknown, isUnknown := errors.AsType[*client.UnknownError](result.Err); isUnknown {
			retry.IdempotencyKey = unknown.IdempotencyKey
			isTimeout = isTimeout || unknown.Reason == client.ReasonBlockStepsExhausted
		}
		if isTimeout && ctx.Err() == nil && receiptCount.Load() > initialCount {
			go submitWithRetries(ctx, ledger, retry, receiptCount, done)
			return
		}
		if result.Err == nil {
			receiptCount.Add(1)
		}
		done(result)
	})
}

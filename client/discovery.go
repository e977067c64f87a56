package client

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/evaluation"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The keys of a call that permits prefixes depend on records. The client discovers them before each attempt, and the executors
// do not execute an attempt that lacks one. All attempts share the outcome record of the static encoding.

const (
	// maxDiscoveryCount bounds the attempts of one call, whose keys may change faster than a round trip.
	maxDiscoveryCount = 32
	// Each miss doubles the limits of a discovery's scans and its lookahead, up to maxWideningCount times.
	maxWideningCount = 9
)

var errTooManyDiscovered = errors.New("the discovered keys do not fit in the transaction")

// sendWithDiscovery sends encoding, whose calls permit prefixes and have the versions that snapshot has installed.
func (r *resolver) sendWithDiscovery(encoding *contract.Transaction, snapshot *contractSnapshot, use keyUse) (result Result) {
	for missCount := range maxDiscoveryCount {
		complete, err := r.discoverKeys(encoding, snapshot, 1<<min(missCount, maxWideningCount), missCount > 0)
		// The keys of a discovery function may be spare ones, so only a run shows that the calls exceed a limit.
		if errors.Is(err, errTooManyDiscovered) && missCount == 0 {
			complete, err = r.discoverKeys(encoding, snapshot, 1, true)
		}
		if errors.Is(err, errTooManyDiscovered) {
			complete, err = encoding.AddDiscovery(nil, contract.DiscoveryOptions{Failure: wire.DiscoveryFailure_DISCOVERY_FAILURE_LIMIT_EXCEEDED})
		}
		// Executors answer the static encoding if an earlier attempt has executed, or if they deny the client its keys.
		if err != nil && r.ctx.Err() == nil {
			complete = encoding
		} else if err != nil {
			return Result{Err: r.convertError(err)}
		}
		// A denied key may stem from a wrong hint, or from the records that an earlier attempt has left. The static
		// encoding then gets that attempt's receipt, or a miss, after which the discovery assumes nothing.
		if result = r.sendEncoding(complete, use); missCount == 0 && complete != encoding && hasUnknownReason(result.Err, ReasonUnauthorized) {
			result = r.sendEncoding(encoding, use)
		}
		if result.Receipt != nil {
			result.Receipt.MissCount = missCount
		}
		if unknown, isUnknown := errors.AsType[*UnknownError](result.Err); isUnknown {
			unknown.transaction = encoding
			if unknown.Reason == ReasonKeysNotDiscovered && unknown.Cause == nil && err != nil {
				unknown.Cause = errors.New(err.Error())
			}
		}
		if !hasUnknownReason(result.Err, ReasonKeysNotDiscovered) {
			break
		}
		r.reason = ReasonKeysNotDiscovered
	}
	return result
}

// discoverKeys returns encoding with the keys of its discovery functions. For a call without a working discovery function, it
// runs the call here, and adds the keys that it touches. isThorough makes it run every call, and read every record that it lists.
func (r *resolver) discoverKeys(encoding *contract.Transaction, snapshot *contractSnapshot, wideningFactor int, isThorough bool) (*contract.Transaction, error) {
	owner, target := r.call.owner, r.call.target
	var body wire.Transaction
	_ = body.UnmarshalVTUnsafe(encoding.Encoded) // contract.Parse has decoded it.
	reader := queryReader{r.ctx, owner, target.Name, target.Name, &sync.Map{}}
	cache := evaluation.NewCache(shardReader{reader, &sync.Map{}})
	if isThorough {
		cache = evaluation.NewCache(reader)
	}
	cache.WideningFactor, cache.IsLazy, cache.Hints = wideningFactor, !isThorough, &target.contracts.hints
	var calls []evaluation.PlannedCall
	for call := range listCalls(&body) {
		input := script.Call{Collection: target.Name, Function: call.Function, Arguments: call.Arguments, TimestampNs: time.Now().UnixNano(), Caller: owner.describeCaller(target)}
		calls = append(calls, evaluation.PlannedCall{Contract: call.Contract, Program: snapshot.findVersion(call.Contract, latestPosition).program.Load(), Call: input})
	}
	cache.PrefetchCalls(calls, isThorough)
	var found evaluation.Discovery
	appliedCount := 0
	for index, operation := range body.Operations {
		if operation.GetCall() != nil {
			cache.ApplyOperations(body.Operations[appliedCount:index], target.getSupersetName)
			calls[0].Position = reader.getNextPosition()
			cache.DiscoverKeys(&found, calls[0], isThorough)
			calls, appliedCount = calls[1:], index+1
		}
	}
	switch isTooLarge := errors.Is(cache.Err, evaluation.ErrTooManyBytes); {
	case isTooLarge && wideningFactor > 1:
		return r.discoverKeys(encoding, snapshot, 1, isThorough)
	case isTooLarge, cache.Err == nil && found.Failure == wire.DiscoveryFailure_DISCOVERY_FAILURE_LIMIT_EXCEEDED:
		return nil, errTooManyDiscovered
	case cache.Err != nil:
		return nil, fmt.Errorf("discover the keys: %w", cache.Err)
	}
	identity := owner.getIdentity()
	keys, requiredCount := cache.SelectKeys(&found, len(encoding.Keys), func(key script.Key) bool {
		return !key.IsWritten || identity.CanWriteKey(target.Collection, []byte(key.Name))
	})
	options := contract.DiscoveryOptions{Failure: found.Failure, HasSpareKeys: len(keys) > requiredCount || len(found.ListedKeys) > 0}
	complete, err := target.addDiscoveredKeys(encoding, keys, options)
	if errors.Is(err, errTooManyDiscovered) && len(keys) > requiredCount {
		options.HasSpareKeys = len(found.ListedKeys) > 0
		complete, err = target.addDiscoveredKeys(encoding, keys[:requiredCount], options)
	}
	if err == nil && complete != encoding { // Other goroutines may read encoding.
		complete.EstimatedSteps = found.StepCount
	}
	return complete, err
}

// getSupersetName returns a name that no query accepts if the collection with id has ceased to be a superset.
func (c *collectionState) getSupersetName(id ledger.CollectionID) string {
	if superset := c.findSuperset(id); superset != nil {
		return superset.Name
	}
	return fmt.Sprintf("#%d", id)
}

func (c *collectionState) addDiscoveredKeys(encoding *contract.Transaction, keys []script.Key, options contract.DiscoveryOptions) (*contract.Transaction, error) {
	discovered := make([]contract.DiscoveredKey, len(keys))
	for index, key := range keys {
		collection, err := c.resolveSource(key.Collection)
		if err != nil {
			return nil, err
		}
		discovered[index] = contract.DiscoveredKey{Collection: collection, Name: key.Name, IsWritten: key.IsWritten}
	}
	complete, err := encoding.AddDiscovery(discovered, options)
	if err == nil {
		err = checkPayloadSize(len(complete.Encoded))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errTooManyDiscovered, err)
	}
	return complete, nil
}

// describeCaller returns what a contract sees of c, by its credential for the first of collections that has one.
func (c *Client) describeCaller(collections ...*collectionState) (caller script.Caller) {
	caller.Company = c.GetCompany()
	for _, collection := range collections {
		if caller.Client == "" {
			caller.Client, caller.Roles = c.getIdentity().DescribeCaller(collection.Collection, time.Now())
		}
	}
	return caller
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/evaluation"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/wire"
)

// The keys of a call that permits prefixes depend on records. The client discovers them before each attempt, and the executors
// do not execute an attempt that lacks one. All attempts share the outcome record of the static encoding.

const (
	// maxDiscoveryCount bounds the attempts of one call, whose keys may change faster than a round trip, or depend on its position.
	maxDiscoveryCount = 32
	// Each miss doubles the limits of a discovery's scans and its lookahead, up to maxWideningCount times.
	maxWideningCount = 9
)

var errTooManyDiscovered = errors.New("the discovered keys do not fit in the transaction")

// queryReader is a script.RecordReader on the queries of one client. It reads each collection at one position, since the
// records of a sorted set, or of any linked structure, do not fit together otherwise.
type queryReader struct {
	ctx   context.Context
	owner *Client
	// ownName is the contract's collection, and via that which orders the queries.
	ownName, via string
	// positions holds a uint64 by collection. The first get of a collection adds it.
	positions *sync.Map
}

func (r queryReader) buildQuery(collection string) Query {
	selection := Query{Collection: cmp.Or(collection, r.ownName), Via: r.via}
	if position, isKnown := r.positions.Load(selection.Collection); isKnown {
		selection.At = new(position.(uint64))
	}
	return selection
}

func (r queryReader) GetRecords(collection string, names []string) (entries []script.Entry, _ error) {
	selection := r.buildQuery(collection)
	snapshot, err := r.owner.GetAt(r.ctx, selection, names...)
	if err != nil {
		return nil, err
	}
	r.positions.Store(selection.Collection, snapshot.Position)
	for index, value := range snapshot.Values {
		entries = append(entries, script.Entry{Name: names[index], Data: value.Data, Exists: value.Exists})
	}
	return entries, nil
}

func (r queryReader) ScanRecords(collection, prefix string, limit int) (entries []script.Entry, _ error) {
	selection, byteCount := r.buildQuery(collection), 0
	selection.Limit = limit
	for record, err := range r.owner.Scan(r.ctx, selection, prefix) {
		if err != nil {
			return nil, err
		}
		// No transaction could load the further records.
		if byteCount += len(record.Data); byteCount > contract.MaxLoadedBytes {
			break
		}
		entries = append(entries, script.Entry{Name: record.Key, Data: record.Data, Exists: true})
	}
	return entries, nil
}

// sendWithDiscovery sends encoding, whose calls permit prefixes and have the versions that snapshot has installed.
func (r *resolver) sendWithDiscovery(encoding *contract.Transaction, snapshot *contractSnapshot, use keyUse) (result Result) {
	for missCount := range maxDiscoveryCount {
		wideningFactor := 1 << min(missCount, maxWideningCount)
		complete, err := r.discoverKeys(encoding, snapshot, wideningFactor, missCount > 0)
		for errors.Is(err, errTooManyDiscovered) && wideningFactor > 1 {
			wideningFactor /= 2
			complete, err = r.discoverKeys(encoding, snapshot, wideningFactor, true)
		}
		// Executors answer the static encoding if an earlier attempt has executed, or if they deny the client its keys.
		if err != nil && r.ctx.Err() == nil {
			complete = encoding
		} else if err != nil {
			return Result{Err: r.convertError(err)}
		}
		if result = r.sendEncoding(complete, use); result.Receipt != nil {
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

// discoverKeys returns encoding with the keys of its discovery functions. After a miss, and for a call without a working
// discovery function, it also runs the calls here, and adds the keys that they touch.
func (r *resolver) discoverKeys(encoding *contract.Transaction, snapshot *contractSnapshot, wideningFactor int, hasMissed bool) (*contract.Transaction, error) {
	owner, target := r.call.owner, r.call.target
	var body wire.Transaction
	_ = body.UnmarshalVTUnsafe(encoding.Encoded) // contract.Parse has decoded it.
	cache := evaluation.NewCache(queryReader{r.ctx, owner, target.Name, target.Name, &sync.Map{}})
	cache.WideningFactor = wideningFactor
	var keys, spareKeys []script.Key
	var calls []evaluation.PlannedCall
	for call := range listCalls(&body) {
		input := script.Call{Collection: target.Name, Function: call.Function, Arguments: call.Arguments, TimestampNs: time.Now().UnixNano(), Caller: owner.describeCaller(target)}
		calls = append(calls, evaluation.PlannedCall{Contract: call.Contract, Program: snapshot.findVersion(call.Contract, latestPosition).program.Load(), Call: input})
	}
	cache.PrefetchCalls(calls, hasMissed)
	stepCount := 0
	for _, operation := range body.Operations {
		if put := operation.GetPut(); put != nil {
			cache.SetRecord("", script.Entry{Name: string(put.Key), Data: put.Value, Exists: true})
		} else if deletion := operation.GetDelete(); deletion != nil {
			cache.SetRecord("", script.Entry{Name: string(deletion.Key)})
		}
		if operation.GetCall() != nil {
			found := cache.DiscoverKeys(calls[0], hasMissed)
			keys, spareKeys, stepCount, calls = append(keys, found.Keys...), append(spareKeys, found.SpareKeys...), stepCount+found.StepCount, calls[1:]
		}
	}
	if cache.Err != nil {
		return nil, fmt.Errorf("discover the keys: %w", cache.Err)
	}
	complete, err := target.addDiscoveredKeys(encoding, cache.AddSpareKeys(keys, spareKeys, len(encoding.Keys)))
	if errors.Is(err, errTooManyDiscovered) && len(spareKeys) > 0 {
		complete, err = target.addDiscoveredKeys(encoding, keys)
	}
	if err == nil && complete != encoding { // Other goroutines may read encoding.
		complete.EstimatedSteps = stepCount
	}
	return complete, err
}

func (c *collectionState) addDiscoveredKeys(encoding *contract.Transaction, keys []script.Key) (*contract.Transaction, error) {
	discovered := make([]contract.DiscoveredKey, len(keys))
	for index, key := range keys {
		collection, err := c.resolveSource(key.Collection)
		if err != nil {
			return nil, err
		}
		discovered[index] = contract.DiscoveredKey{Collection: collection, Name: key.Name, IsWritten: key.IsWritten}
	}
	complete, err := encoding.AddDiscoveredKeys(discovered)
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

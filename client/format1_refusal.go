package client

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// An outcome of format 1 has only the digest of one encoding. Executors therefore refuse a call finally only if it checks
// that outcome's shard and names the versions that were installed at the outcome's position.

// resolveFormat1Outcome follows a provisional refusal of body for a reused key. It sends only replaced versions, which
// cannot execute. It returns the call's final receipt, or nil if the versions of the key's outcome are no longer known.
func (r *resolver) resolveFormat1Outcome(body *wire.Transaction, snapshot *contractSnapshot) (*Receipt, error) {
	c := r.call
	outcome, err := c.owner.GetOutcome(r.ctx, c.target.Name, string(body.IdempotencyKey))
	if err != nil && getQueryReason(err) != ReasonUnauthorized {
		return nil, r.convertError(err)
	}
	if outcome == nil || len(outcome.Executions) == 0 {
		return nil, nil
	}
	position := outcome.Executions[0].ID.Position - 1
	if err := r.loadPrograms(body, snapshot, position); err != nil {
		return nil, err
	}
	earlier, invalid := c.target.bindCalls(body, snapshot, position)
	if _, isRejected := errors.AsType[*script.Error](invalid); earlier == nil && !isRejected {
		return nil, nil
	}
	if earlier != nil && !earlier.IsReadOnly() {
		// This encoding gets the receipt if the outcome is the call's own.
		if result := r.submitEncoding(earlier, keyUse{}); result.Err != nil || !mayConcernUpgrade(result) {
			return result.Receipt, result.Err
		}
	}
	check := c.target.encodeOutcomeCheck(body, snapshot, position)
	if check == nil {
		return nil, nil
	}
	result := r.submitEncoding(check, keyUse{})
	if result.Err != nil || result.Receipt.reply.Result.Provisional {
		return nil, result.Err
	}
	return result.Receipt, nil
}

// encodeOutcomeCheck returns body with the versions at position, or nil. Its calls declare one written key on each shard in
// place of their own, so it checks the outcomes of all shards and cannot execute.
func (c *collectionState) encodeOutcomeCheck(body *wire.Transaction, snapshot *contractSnapshot, position uint64) *contract.Transaction {
	var keys [][]byte
	for number := 0; len(keys) < len(c.routes); number++ {
		if key := fmt.Appendf(nil, "outcome-check/%d", number); ledger.ComputeShard(key, len(c.routes)) == len(keys) {
			keys = append(keys, key)
		}
	}
	for call := range listCalls(body) {
		version := snapshot.findVersion(call.Contract, position)
		if version == nil {
			return nil
		}
		call.Version, call.Keys, call.Written, call.Collections = version.Number, keys, slices.Repeat([]bool{true}, len(keys)), nil
	}
	check, _ := encodeBody(body) // The keys may exceed a limit.
	return check
}

package contract

import (
	"slices"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The encodings of one transaction can have different home shards, and executors cannot verify that a client has looked for an
// earlier outcome. With Rules.ChecksOtherEncodings, a result is therefore recorded only if the transaction has checked the home
// shard of every encoding that may have an outcome from the retry period. If that shard is unknown, it must check all.

const (
	// maxReplacedProgramCount bounds the replaced versions of one contract whose programs a Registry keeps.
	maxReplacedProgramCount = 8
	// Rebuilding an encoding costs a step for each encodingBytesPerStep bytes, besides its key functions.
	encodingBytesPerStep = 8
)

// replacedVersion is a version of a contract that executed after firstPosition and before endPosition.
type replacedVersion struct {
	// program is nil beyond maxReplacedProgramCount, and at an added member that lacks the source.
	program                    *script.Program
	firstPosition, endPosition uint64
	endLogTimeNs               int64
}

// listReplacedVersions returns the latest replaced versions of entry, latest first. findProgram takes an index in that list.
func listReplacedVersions(entry *wire.ContractEntry, findProgram func(int, *wire.ContractVersion) *script.Program) (replaced []replacedVersion) {
	for index := len(entry.Versions) - 2; index >= 0 && len(replaced) <= maxReplacedProgramCount; index-- {
		version, successor := entry.Versions[index], entry.Versions[index+1]
		next := replacedVersion{firstPosition: version.Position, endPosition: successor.Position, endLogTimeNs: getLogTimeNs(successor)}
		if len(replaced) < maxReplacedProgramCount {
			next.program = findProgram(len(replaced), version)
		}
		replaced = append(replaced, next)
	}
	return replaced
}

// findLatestProgram returns the program of the version that precedes the installed one by distance, which may be zero.
func (c *installedContract) findLatestProgram(distance int) *script.Program {
	if distance == 0 {
		return c.program
	}
	return c.replaced[distance-1].program
}

// findProgramAt returns the program that executed at position, or nil if the contract had no version yet.
func (c *installedContract) findProgramAt(position uint64) *script.Program {
	if c.position < position {
		return c.program
	}
	for _, version := range c.replaced {
		if version.firstPosition < position {
			return version.program
		}
	}
	return nil
}

// FindRequiredShards returns, with one bit per shard, where t must have checked for an outcome before its result is recorded.
// It follows the execution of t in env, and continues with its steps. hasEnoughSteps is false if a retry can declare more.
func (t *Transaction) FindRequiredShards(env *Environment, shardCount int) (shards uint64, hasEnoughSteps bool) {
	allShards := uint64(1)<<shardCount - 1
	isDeliveryCall := func(operation *wire.Operation) bool { return isDelivery(operation.GetCall(), env.Rules) }
	switch {
	case !slices.ContainsFunc(t.operations, func(operation *wire.Operation) bool { return !isDeliveryCall(operation) }):
		return 0, true // The records of its messages decide the result of a repetition.
	case env.hasUnconfirmedKeys, slices.ContainsFunc(t.operations, isDeliveryCall): // A delivery confirms its keys only if its handler runs.
		return allShards, true
	}
	positions, hasAllPrograms := t.listUpgradePositions(env)
	if !hasAllPrograms {
		return allShards, true
	}
	for _, position := range positions {
		budget := env.getBudget()
		earlier, isOverBudget := t.rebuildEncoding(env.Registry, position, &budget)
		if env.setBudget(budget); isOverBudget {
			return allShards, env.Steps >= script.MaxSteps
		}
		if earlier != nil && !earlier.IsReadOnly() {
			homeShard, _ := earlier.Locate(shardCount)
			shards |= 1 << homeShard
		}
	}
	return shards, true
}

// listUpgradePositions returns the positions of the upgrades of t's contracts within ledger.OutcomeRetention.
// hasAllPrograms is false if the executors of some member lack a version that one of them has replaced.
func (t *Transaction) listUpgradePositions(env *Environment) (positions []uint64, hasAllPrograms bool) {
	var visitedContracts []string
	for _, operation := range t.operations {
		call := operation.GetCall()
		if call.GetVersion() < 2 || slices.Contains(visitedContracts, call.Contract) {
			continue
		}
		visitedContracts = append(visitedContracts, call.Contract)
		for _, version := range env.Registry.installed[call.Contract].replaced {
			if env.TimestampNs+env.LogTimeOffsetNs-version.endLogTimeNs > int64(ledger.OutcomeRetention) {
				break
			}
			if version.program == nil || version.endPosition <= env.JoinPosition {
				return nil, false
			}
			positions = append(positions, version.endPosition)
		}
	}
	return positions, true
}

// rebuildEncoding returns the keys of t under the versions that executed at position, or nil if those could not execute it.
func (t *Transaction) rebuildEncoding(registry *Registry, position uint64, budget *script.Budget) (earlier *Transaction, isOverBudget bool) {
	if !budget.Consume(len(t.Encoded) / encodingBytesPerStep) {
		return nil, true
	}
	operations := slices.Clone(t.operations)
	for index, operation := range operations {
		call := operation.GetCall()
		if call == nil {
			continue
		}
		installed := registry.installed[call.Contract]
		program := installed.findProgramAt(position)
		if program == nil {
			return nil, false
		}
		keys, failure := program.DeclareKeys(&script.Call{Collection: registry.collection.Name, Function: call.Function, Arguments: call.Arguments}, budget)
		if failure != nil {
			return nil, failure.Kind == script.KindStepLimit
		}
		rebuilt := &wire.Call{Contract: call.Contract, Function: call.Function}
		// A dependency's key is never written, so only the fact that its collection is another one matters.
		if setCallKeys(rebuilt, program, keys, nil, func(string) (ledger.CollectionID, error) { return 1, nil }) != nil {
			return nil, false
		}
		operations[index] = &wire.Operation{Kind: &wire.Operation_Call{Call: rebuilt}}
	}
	earlier = &Transaction{}
	if earlier.declareOperations(operations) != nil {
		return nil, false
	}
	return earlier, false
}

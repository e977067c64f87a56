package contract

import (
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/wire"
)

// The client binds each call to a version and to keys, and the keys select the shards that look for an earlier outcome.
// With Rules.ConfirmsBindings, a refusal is therefore final only if the contracts declare the same keys.

// ConfirmRefusal returns the result of t, which was refused before any of its operations ran.
// Every call must name an installed version, and every key's collection must be in the block's vector.
func (t *Transaction) ConfirmRefusal(env *Environment, refusal *wire.Result) *wire.Result {
	env.hasUnconfirmedKeys = false
	return env.confirmBindings(t.operations, refusal)
}

// confirmBindings runs the key functions of the calls in unconfirmed, and makes refusal provisional if one declares other keys.
func (env *Environment) confirmBindings(unconfirmed []*wire.Operation, refusal *wire.Result) *wire.Result {
	if !env.Rules.ConfirmsBindings || refusal.Verdict != wire.Verdict_VERDICT_REFUSED {
		return refusal
	}
	for _, operation := range unconfirmed {
		call := operation.GetCall()
		if call == nil || isDelivery(call, env.Rules) {
			continue // The record of its message decides the result of a repeated delivery.
		}
		program, budget := env.Registry.installed[call.Contract].program, env.getBudget()
		keys, failure := program.DeclareKeys(&script.Call{Collection: env.Registry.collection.Name, Function: call.Function, Arguments: call.Arguments}, &budget)
		env.setBudget(budget)
		if failure != nil && failure.Kind == script.KindStepLimit {
			if env.Steps < script.MaxSteps {
				return buildStepShortage()
			}
			// No submission has more steps, and an unmodified client needs its final refusal.
			env.hasUnconfirmedKeys = true
			return refusal
		}
		records := callRecords{call: call, registry: env.Registry, program: program, values: make([]*wire.Value, len(call.Keys))}
		if failure != nil || records.BindKeys(keys) != nil {
			refusal.Provisional = true
			break
		}
	}
	return refusal
}

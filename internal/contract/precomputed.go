package contract

import (
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// Precomputed is an execution that ran before its transaction's turn. An execution is a function of its block, its
// transaction, the registry and the values, so it can replace the serial one if the last two have not changed since.
type Precomputed struct {
	registry           *Registry
	values             []*wire.Value
	effect             Effect
	usedSteps          int
	hasUnconfirmedKeys bool
}

// Fork returns an Environment of the same block, which another goroutine may use.
func (env *Environment) Fork() *Environment {
	forked := *env
	forked.callRecords, forked.records, forked.writes = callRecords{}, nil, nil
	return &forked
}

// Precompute is ComputeEffect for a result that outlives the next use of env. It retains values.
func (t *Transaction) Precompute(env *Environment, values []*wire.Value) Precomputed {
	effect := t.ComputeEffect(env, values)
	effect.Writes = slices.Clone(effect.Writes)
	return Precomputed{env.Registry, values, effect, env.UsedSteps, env.hasUnconfirmedKeys}
}

// AdoptEffect returns the result of ComputeEffect(env, values), and sets the same outputs in env, unless p is nil, is zero or had other inputs.
// Values are immutable, so equal pointers mean equal inputs.
func (p *Precomputed) AdoptEffect(env *Environment, values []*wire.Value) (_ Effect, isValid bool) {
	if p == nil || p.registry != env.Registry || !slices.Equal(p.values, values) {
		return Effect{}, false
	}
	env.UsedSteps, env.hasUnconfirmedKeys = p.usedSteps, p.hasUnconfirmedKeys
	return p.effect, true
}

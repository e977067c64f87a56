package contract

import (
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// eventChargeBytes is the fixed part of an event in the size of a result.
const eventChargeBytes = 20

// ResolveFunc returns the ID of the named dependency.
type ResolveFunc func(name string) (ledger.CollectionID, error)

// DeclareCallKeys sets the keys of call, in the named collection, by running the key function of program.
func DeclareCallKeys(call *wire.Call, program *script.Program, collection string, resolve ResolveFunc) error {
	keys, failure := program.DeclareKeys(
		&script.Call{Collection: collection, Function: call.Function, Arguments: call.Arguments}, &script.Budget{Steps: script.MaxSteps})
	if failure != nil {
		return failure
	}
	call.Keys, call.Written, call.Collections = make([][]byte, len(keys)), make([]bool, len(keys)), nil
	for index, key := range keys {
		call.Keys[index], call.Written[index] = []byte(key.Name), key.IsWritten
		if key.Collection == "" {
			continue
		}
		id, err := resolve(key.Collection)
		if err != nil {
			return err
		}
		if call.Collections == nil {
			call.Collections = make([]uint64, len(keys))
		}
		call.Collections[index] = uint64(id)
	}
	return nil
}

func getKeyCollection(call *wire.Call, index int) ledger.CollectionID {
	if len(call.Collections) == 0 {
		return 0
	}
	return ledger.CollectionID(call.Collections[index])
}

func (t *Transaction) declareCall(call *wire.Call) error {
	if err := CheckName(call.GetContract()); err != nil {
		return err
	}
	if size := len(call.Function); size < 1 || size > script.MaxNameBytes {
		return fmt.Errorf("function name of %d bytes is outside 1..%d", size, script.MaxNameBytes)
	}
	if len(call.Written) != len(call.Keys) || len(call.Collections) != 0 && len(call.Collections) != len(call.Keys) {
		return errors.New("the key lists of the call are not aligned")
	}
	t.hasCall = true
	for index, name := range call.Keys {
		key := Key{Collection: getKeyCollection(call, index), Name: name, IsWritten: call.Written[index], NeedsData: true}
		if key.IsWritten && key.Collection != 0 {
			return errors.New("call writes a key of another collection")
		}
		if err := t.declareKey(key); err != nil {
			return err
		}
	}
	return nil
}

// checkVersions returns a refusal unless every call names its contract's installed version.
func (t *Transaction) checkVersions(env *Environment) (refusal *wire.Result) {
	for index, operation := range t.operations {
		call := operation.GetCall()
		if call == nil {
			continue
		}
		switch version := env.Registry.installed[call.Contract].version; {
		case call.Version == 0 && version > 0 && env.Rules.MarksProvisionalRefusals:
			message := fmt.Sprintf("the call is for a version of contract %s that has been replaced", call.Contract)
			refusal = buildRefusal(wire.Reason_REASON_CONTRACT_UPGRADED, message)
		case call.Version == 0 || call.Version > version:
			refusal = buildRefusal(wire.Reason_REASON_CONTRACT_NOT_FOUND, fmt.Sprintf("contract %s has no version %d", call.Contract, call.Version))
		case call.Version < version:
			refusal = buildRefusal(wire.Reason_REASON_CONTRACT_UPGRADED, fmt.Sprintf("version %d of contract %s has been replaced", call.Version, call.Contract))
			refusal.Provisional = env.Rules.MarksProvisionalRefusals
		default:
			continue
		}
		refusal.OperationIndex = uint32(index)
		return refusal
	}
	return nil
}

func buildProtectionRefusal(protector string) *wire.Result {
	return buildRefusal(wire.Reason_REASON_KEY_PROTECTED, "only contract "+protector+" can write a key of this operation")
}

// executeCall is runOperation for a call.
func (e *execution) executeCall(call *wire.Call, result *wire.Result) *wire.Result {
	references := e.consumeKeys(len(call.Keys))
	records := &e.callRecords
	records.call, records.registry, records.values = call, e.Registry, records.values[:0]
	for index, reference := range references {
		if call.Written[index] {
			if protector := e.Registry.findProtector(call.Keys[index]); protector != "" && protector != call.Contract {
				return buildProtectionRefusal(protector)
			}
		}
		records.values = append(records.values, e.records[reference])
	}
	records.input = script.Call{
		Collection: e.Registry.collection.Name, Function: call.Function, Arguments: call.Arguments,
		Caller:      script.Caller{Company: e.Registry.directory.FindCompany(ledger.CompanyID(e.Caller.Company)).Name, Client: e.Caller.ClientName, Role: e.Caller.Role},
		TimestampNs: e.TimestampNs, Position: e.Position, Records: records,
	}
	budget := e.getBudget()
	value, events, failure := e.Registry.installed[call.Contract].program.Run(&records.input, &budget)
	if e.setBudget(budget); failure != nil {
		return e.convertFailure(failure, wire.Reason_REASON_CONTRACT_FAILED)
	}
	for index, reference := range references {
		e.records[reference] = records.values[index]
	}
	result.Values = append(result.Values, &wire.Value{Exists: true, Data: value})
	e.returnedBytes += len(value)
	for _, emitted := range events {
		event := &wire.Event{Contract: call.Contract, Name: emitted.Name, Data: emitted.Data}
		result.Events = append(result.Events, event)
		e.returnedBytes += ComputeEventCharge(event)
	}
	return nil
}

// ComputeEventCharge returns an upper bound of the encoded size of event.
func ComputeEventCharge(event *wire.Event) int {
	return eventChargeBytes + len(event.Contract) + len(event.Name) + len(event.Data)
}

func (env *Environment) getBudget() script.Budget {
	return script.Budget{
		Steps: env.Steps - env.UsedSteps, AllowsLossyJSON: !env.Rules.RejectsLossyJSON, HasFormat2KeyLimit: !env.Rules.AllowsWideTransactions,
	}
}

func (env *Environment) setBudget(remaining script.Budget) {
	env.UsedSteps = env.Steps - remaining.Steps
}

// convertFailure returns the result of failure. reason applies unless it is a refusal or the block's fault.
func (env *Environment) convertFailure(failure *script.Error, reason wire.Reason) *wire.Result {
	if failure.Kind == script.KindStepLimit && env.Steps < script.MaxSteps {
		return buildStepShortage()
	}
	if failure.Kind == script.KindRefusal && reason == wire.Reason_REASON_CONTRACT_FAILED {
		reason = wire.Reason_REASON_CONTRACT_REFUSED
	}
	if !env.Rules.HasStableMessages {
		return buildRefusal(reason, failure.Message)
	}
	return buildRefusal(reason, failure.StableMessage)
}

func buildStepShortage() *wire.Result {
	return &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: wire.Reason_REASON_BLOCK_STEPS_EXHAUSTED}
}

// callRecords implements script.Records. values is aligned with the keys of call.
type callRecords struct {
	call     *wire.Call
	registry *Registry
	values   []*wire.Value
	input    script.Call
}

var errKeyMismatch = errors.New("the keys of the call are not those that the contract declares for its arguments")

// BindKeys compares names only with those of supersets, so an error says nothing about another collection.
// The caller of Execute has checked that each key's collection is in the block's vector.
func (r *callRecords) BindKeys(keys []script.Key) error {
	if len(keys) != len(r.call.Keys) {
		return errKeyMismatch
	}
	for index, key := range keys {
		id := getKeyCollection(r.call, index)
		isSameCollection := id == 0 && key.Collection == "" ||
			r.registry.collection.HasSuperset(id) && key.Collection == r.registry.directory.FindCollection(id).Name
		if !isSameCollection || key.Name != string(r.call.Keys[index]) || key.IsWritten != r.call.Written[index] {
			return errKeyMismatch
		}
	}
	return nil
}

func (r *callRecords) GetRecord(index int) (data []byte, exists bool) {
	return r.values[index].GetData(), r.values[index].GetExists()
}

func (r *callRecords) PutRecord(index int, data []byte) {
	r.values[index] = &wire.Value{Exists: true, Data: data, Position: r.input.Position}
}

func (r *callRecords) DeleteRecord(index int) {
	r.values[index] = &wire.Value{Position: r.input.Position}
}

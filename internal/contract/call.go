package contract

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// eventChargeBytes is the fixed part of an event in the size of a result.
const eventChargeBytes = 20

// ResolveFunc returns the ID of the named dependency.
type ResolveFunc func(name string) (ledger.CollectionID, error)

// DeclareCallKeys sets the keys of call, in the named collection, by running the key function of program.
// hasPrefixes is set if the call may need discovered keys too.
func DeclareCallKeys(call *wire.Call, program *script.Program, collection string, resolve ResolveFunc) (hasPrefixes bool, _ error) {
	if call.Function == DeliveryFunction || call.Function == DepartureFunction {
		return false, declareDeliveryKeys(call, program, collection, resolve)
	}
	input := &script.Call{Collection: collection, Function: call.Function, Arguments: call.Arguments}
	keys, failure := program.DeclareKeys(input, &script.Budget{Steps: script.MaxSteps})
	if failure != nil {
		return false, failure
	}
	return input.HasPrefixes, setCallKeys(call, program, keys, nil, resolve)
}

// setCallKeys gives call the keys of its function, and then messageKeys.
func setCallKeys(call *wire.Call, program *script.Program, keys []script.Key, messageKeys [][]byte, resolve ResolveFunc) error {
	count := len(keys) + len(messageKeys)
	call.Keys, call.Written, call.Collections = make([][]byte, 0, count), make([]bool, 0, count), nil
	addKey := func(id ledger.CollectionID, name []byte, isWritten bool) {
		if id != 0 {
			if call.Collections == nil {
				call.Collections = make([]uint64, count)
			}
			call.Collections[len(call.Keys)] = uint64(id)
		}
		call.Keys, call.Written = append(call.Keys, name), append(call.Written, isWritten)
	}
	for _, key := range keys {
		switch {
		case key.Channel != "":
			end, err := program.FindChannel(key.Channel)
			if err != nil {
				return err
			}
			addKey(messageCollection, end.BuildOutboxKey(key.Name), true)
		case key.Collection != "":
			id, err := resolve(key.Collection)
			if err != nil {
				return err
			}
			addKey(id, []byte(key.Name), key.IsWritten)
		default:
			addKey(0, []byte(key.Name), key.IsWritten)
		}
	}
	for _, name := range messageKeys {
		addKey(messageCollection, name, true)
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
		if key.IsWritten && key.Collection == messageCollection && channel.IsRecordKey(name) {
			key.Collection, key.IsMessage, t.UsesMessages = 0, true, true
		}
		if key.IsWritten && key.Collection != 0 {
			return errors.New("call writes a key of another collection")
		}
		if err := t.declareKey(key); err != nil {
			return err
		}
	}
	return nil
}

// CheckVersions returns a refusal unless every call names its contract's installed version.
func (t *Transaction) CheckVersions(env *Environment) (refusal *wire.Result) {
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
			refusal.Provisional = call.Version > 0 && env.Rules.ConfirmsBindings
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
	if refusal := e.checkChannelsAreUsable(call); refusal != nil {
		return refusal
	}
	if call.Function == DeliveryFunction && e.Rules.HasMessages {
		return e.executeDelivery(call, result)
	}
	if call.Function == DepartureFunction && e.Rules.RefundsAfterDeparture {
		return e.executeDeparture(call, result)
	}
	references := e.consumeKeys(len(call.Keys))
	if refusal := e.checkProtection(call, references); refusal != nil {
		return refusal
	}
	value, failure := e.runCall(call, script.Call{
		Function: call.Function, Arguments: call.Arguments,
		Caller: script.Caller{Company: e.Registry.directory.FindCompany(ledger.CompanyID(e.Caller.Company)).Name, Client: e.Caller.ClientName, Roles: e.CallerRoles},
	}, references, script.MaxSteps, result)
	if failure != nil && failure.Kind == script.KindKeyNotListed && e.discovery != nil && e.discovery.Failure != 0 {
		return buildRefusal(wire.Reason_REASON_KEYS_NOT_DISCOVERED, DescribeDiscoveryFailure(e.discovery.Failure))
	}
	if failure != nil && e.Rules.RecommendsDryRuns {
		failure.RecommendDryRun()
	}
	if failure != nil {
		return e.convertFailure(failure, wire.Reason_REASON_CONTRACT_FAILED)
	}
	result.Values = append(result.Values, &wire.Value{Exists: true, Data: value})
	e.returnedBytes += len(value)
	return nil
}

// checkProtection takes the references of the first keys of call.
func (e *execution) checkProtection(call *wire.Call, references []uint16) *wire.Result {
	for index, reference := range references {
		if call.Written[index] && !e.keys[reference].IsMessage {
			if protector := e.Registry.findProtector(call.Keys[index]); protector != "" && protector != call.Contract {
				return buildProtectionRefusal(protector)
			}
		}
	}
	return nil
}

// runCall runs input with at most maxSteps on the first keys of call, which have references.
// Unless it fails, it applies the writes and adds the events to result.
func (e *execution) runCall(call *wire.Call, input script.Call, references []uint16, maxSteps int, result *wire.Result) ([]byte, *script.Error) {
	records := &e.callRecords
	input.Collection, input.TimestampNs, input.Position, input.Records = e.Registry.collection.Name, e.TimestampNs, e.Position, records
	*records = callRecords{
		call: call, registry: e.Registry, program: e.Registry.installed[call.Contract].program, values: records.values[:0], input: input,
		rules: e.Rules, settledNonce: e.settledNonce, callingCompany: e.Caller.GetCompany(),
		discovery: e.discovery, keys: e.keys, records: e.records, references: slices.Clip(references),
	}
	for _, reference := range references {
		records.values = append(records.values, e.records[reference])
	}
	budget := e.getBudget()
	withheldSteps := max(budget.Steps-maxSteps, 0)
	budget.Steps -= withheldSteps
	value, events, failure := records.program.Run(&records.input, &budget)
	budget.Steps += withheldSteps
	if e.setBudget(budget); failure != nil {
		return nil, failure
	}
	for index, reference := range records.references {
		e.records[reference] = records.values[index]
	}
	for _, emitted := range events {
		event := &wire.Event{Contract: call.Contract, Name: emitted.Name, Data: emitted.Data}
		result.Events = append(result.Events, event)
		e.returnedBytes += ComputeEventCharge(event)
	}
	return value, nil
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
	if failure.Kind == script.KindKeyNotListed {
		return &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: wire.Reason_REASON_KEYS_NOT_DISCOVERED}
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

// callRecords implements script.Records. values is aligned with the first keys of call.
type callRecords struct {
	call     *wire.Call
	registry *Registry
	program  *script.Program
	values   []*wire.Value
	input    script.Call
	// discovery, keys and records are those of the execution. references is aligned with values, and both grow with each discovered key.
	discovery  *discovery
	keys       []Key
	records    []*wire.Value
	references []uint16
	// indexByReference is the inverse of references. It is nil until the call uses a discovered key.
	indexByReference map[uint16]int
	// rules, settledNonce and callingCompany are those of the Environment.
	rules          *ledger.Rules
	settledNonce   []byte
	callingCompany uint32
	// hasFalseKeys is set if the call failed because its client declared other keys than the contract.
	hasFalseKeys bool
	// hasBoundKeys is set once the contract has declared the same keys as the client.
	hasBoundKeys bool
	// hasReadRecord is set once the contract has read a record that is no message's.
	hasReadRecord bool
}

var errKeyMismatch = errors.New("the keys of the call are not those that the contract declares for its arguments")

// BindKeys compares names only with those of supersets, so an error says nothing about another collection.
// The caller of Execute has checked that each key's collection is in the block's vector.
func (r *callRecords) BindKeys(keys []script.Key) error {
	if err := r.program.CheckChannels(keys); err != nil {
		return err
	}
	if r.hasFalseKeys = !r.hasKeys(keys); r.hasFalseKeys {
		return errKeyMismatch
	}
	r.hasBoundKeys = true
	return nil
}

func (r *callRecords) hasKeys(keys []script.Key) bool {
	if len(keys) != len(r.values) {
		return false
	}
	for index, key := range keys {
		id := getKeyCollection(r.call, index)
		isSameCollection := id == 0 && key.Collection == "" ||
			r.registry.collection.HasSuperset(id) && key.Collection == r.registry.directory.FindCollection(id).Name ||
			r.registry.collection.IsForeignDependency(id) && r.registry.directory.ComputeCollectionID(key.Collection) == id
		if key.Channel != "" {
			end, _ := r.program.FindChannel(key.Channel)
			isSameCollection, key.Name = id == messageCollection, string(end.BuildOutboxKey(key.Name))
		}
		if !isSameCollection || key.Name != string(r.call.Keys[index]) || key.IsWritten != r.call.Written[index] {
			return false
		}
	}
	return true
}

func (r *callRecords) GetRecord(index int) (data []byte, exists bool) {
	r.hasReadRecord = r.hasReadRecord || index >= len(r.call.Keys) || getKeyCollection(r.call, index) != messageCollection
	return r.values[index].GetData(), r.values[index].GetExists()
}

func (r *callRecords) PutRecord(index int, data []byte) {
	r.values[index] = &wire.Value{Exists: true, Data: data, Position: r.input.Position}
}

func (r *callRecords) DeleteRecord(index int) {
	r.values[index] = &wire.Value{Position: r.input.Position}
}

package contract

import (
	"bytes"
	"math"
	"strconv"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// maxIntegerBytes is the length of math.MinInt64 in decimal.
const maxIntegerBytes = 20

// noRefusal is the reason of an operation that succeeded.
const noRefusal = wire.Reason_REASON_UNSPECIFIED

// Write is the state in which a transaction leaves one record.
type Write struct {
	KeyIndex int
	// Value does not exist if the record is deleted. Its position is the transaction's.
	Value *wire.Value
}

// Environment is what a transaction sees besides its records.
type Environment struct {
	// Rules are those of the transaction's block.
	Rules       *ledger.Rules
	Position    uint64
	TimestampNs int64
	// Vector holds the positions at which the transaction reads its dependencies.
	Vector ledger.Vector
	// RejectsMessages is set once the collection is closed for all members. No handler runs then.
	RejectsMessages bool
	// Restarts are those of the transaction's block. A dependency is shared, and so has none.
	Restarts ledger.Restarts
	// AuthorityEpochs are those of the transaction's block.
	AuthorityEpochs ledger.AuthorityEpochs
	// LogTimeOffsetNs is the block's log time minus TimestampNs.
	LogTimeOffsetNs int64
	// RemovedMembers are the companies whose approvals no longer count, ascending.
	RemovedMembers []uint32
	// AddedMembers are the members that the descriptor lacks.
	AddedMembers []*wire.NamedMember
	// JoinPosition is that of the last join block, or zero.
	JoinPosition uint64
	// Caller is the credential that signed. Only a metered transaction uses it.
	Caller      *wire.Credential
	CallerRoles []string
	Registry    *Registry
	// Steps is the most that a metered transaction may use, up to script.MaxSteps. If
	// that is too little only because it is below script.MaxSteps, it is not executed.
	Steps int
	// UsedSteps is an output.
	UsedSteps int

	// The other fields are scratch space.
	// nextRegistry is nil unless the transaction has recorded a departure.
	nextRegistry *Registry
	// hasUnconfirmedKeys is set if the transaction was refused, and had no steps left for the key function of a call.
	hasUnconfirmedKeys bool
	// settledNonce is the nonce of the message whose verdict a handler is applying to a closed copy, or nil.
	settledNonce []byte
	callRecords  callRecords
	records      []*wire.Value
	writes       []Write
}

// ComputeEffect is Execute, and also returns the registry after a departure.
func (t *Transaction) ComputeEffect(env *Environment, values []*wire.Value) (effect Effect) {
	if effect.Result, effect.Writes = t.Execute(env, values); env.nextRegistry != nil && effect.Result.Verdict == wire.Verdict_VERDICT_APPLIED {
		effect.Registry, effect.SystemRecords = env.nextRegistry, []SystemRecord{{[]byte{manifestTag}, env.nextRegistry.encodedManifest}}
	}
	return effect
}

// Execute runs the operations. values holds the record of each of Keys, where nil
// means never written. An applied transaction returns one Write per key that it
// wrote, in the order of Keys. The outputs may alias each other, values and
// Encoded, and must not be modified. The list of writes is valid until the next use of env.
func (t *Transaction) Execute(env *Environment, values []*wire.Value) (*wire.Result, []Write) {
	env.UsedSteps, env.nextRegistry, env.hasUnconfirmedKeys = 0, nil, false
	if t.hasCall {
		if refusal := t.CheckVersions(env); refusal != nil {
			return refusal, nil
		}
	}
	env.records = append(env.records[:0], values...)
	state := execution{Environment: env, discovery: t.discovery, keys: t.Keys, records: env.records, references: t.references}
	result := &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}
	for index, operation := range t.operations {
		env.callRecords.hasBoundKeys = false
		refusal := state.runOperation(operation, result)
		if refusal == nil && state.returnedBytes > ledger.MaxResultBytes {
			refusal = buildRefusal(wire.Reason_REASON_RESULT_TOO_LARGE, "")
		}
		if refusal != nil {
			refusal.OperationIndex = uint32(index)
			if env.callRecords.hasBoundKeys {
				index++
			}
			return env.confirmBindings(t.operations[index:], refusal), nil
		}
	}
	if env.collectWrites(values) > MaxWrittenBytes {
		refusal := buildRefusal(wire.Reason_REASON_RESULT_TOO_LARGE, "")
		refusal.OperationIndex = uint32(len(t.operations) - 1)
		return refusal, nil
	}
	return result, env.writes
}

func buildRefusal(reason wire.Reason, message string) *wire.Result {
	return &wire.Result{Verdict: wire.Verdict_VERDICT_REFUSED, Reason: reason, Message: message}
}

// IsRecorded reports whether a transaction that may write stores result for its retries.
func IsRecorded(result *wire.Result, rules *ledger.Rules) bool {
	isProvisional := result.Provisional || !rules.MarksProvisionalRefusals && result.Reason == wire.Reason_REASON_CONTRACT_UPGRADED
	return result.Verdict != wire.Verdict_VERDICT_NOT_EXECUTED && !isProvisional
}

// collectWrites sets e.writes to the records that differ from before, and returns their size.
func (e *Environment) collectWrites(before []*wire.Value) (byteCount int) {
	e.writes = e.writes[:0]
	for index, record := range e.records {
		if record != before[index] {
			e.writes = append(e.writes, Write{KeyIndex: index, Value: record})
			byteCount += len(record.Data)
		}
	}
	return byteCount
}

// execution is the private copy of the records that the operations modify.
type execution struct {
	*Environment
	discovery *discovery
	keys      []Key
	records   []*wire.Value
	// references holds the key indexes of the operations that have not run.
	references    []uint16
	returnedBytes int
	freeIntegers  []integerRecord
	// protector names the contract that protects a key that a built-in operation wrote.
	protector string
	// verifiedChecks holds the signatures for which the transaction's deliveries have been charged.
	verifiedChecks []channel.SignatureCheck
}

// runOperation adds what operation returns to result, or returns the result that ends the transaction.
func (e *execution) runOperation(operation *wire.Operation, result *wire.Result) *wire.Result {
	if call := operation.GetCall(); call != nil {
		return e.executeCall(call, result)
	}
	returned, reason := e.executeOperation(operation)
	if e.protector != "" {
		return buildProtectionRefusal(e.protector)
	}
	if reason != noRefusal {
		return buildRefusal(reason, "")
	}
	if len(returned) > 0 && result.Values == nil {
		result.Values = make([]*wire.Value, 0, len(returned)+len(e.references))
	}
	for _, keyIndex := range returned {
		value := e.records[keyIndex]
		if value == nil {
			value = &wire.Value{}
		}
		result.Values = append(result.Values, value)
		e.returnedBytes += len(value.Data)
	}
	return nil
}

func (e *execution) consumeKeys(count int) []uint16 {
	keys := e.references[:count]
	e.references = e.references[count:]
	return keys
}

func (e *execution) writeRecord(key uint16, data []byte) {
	e.setRecord(key, &wire.Value{Exists: true, Data: data, Position: e.Position})
}

func (e *execution) setRecord(key uint16, value *wire.Value) {
	if e.records[key] = value; e.protector == "" {
		e.protector = e.Registry.findProtector(e.keys[key].Name)
	}
}

// executeOperation returns the indexes of the keys whose new values the operation returns.
func (e *execution) executeOperation(operation *wire.Operation) (returned []uint16, reason wire.Reason) {
	switch kind := operation.Kind.(type) {
	case *wire.Operation_Get:
		return e.consumeKeys(1), noRefusal
	case *wire.Operation_Put:
		e.writeRecord(e.consumeKeys(1)[0], kind.Put.Value)
	case *wire.Operation_Delete:
		if key := e.consumeKeys(1)[0]; e.keys[key].IsPurged {
			e.purgeRecord(key)
		} else {
			e.setRecord(key, &wire.Value{Position: e.Position})
		}
	case *wire.Operation_Add:
		keys := e.consumeKeys(1)
		minimum, maximum := getBounds(kind.Add)
		return keys, e.addInteger(keys[0], kind.Add.Amount, minimum, maximum)
	case *wire.Operation_Transfer:
		keys := e.consumeKeys(1 + len(kind.Transfer.Destinations))
		return keys, e.transferAmount(keys[0], keys[1:], kind.Transfer.Amount)
	case *wire.Operation_Require:
		if e.Rules.RefusesUnreachedPositions && e.namesUnreachedPosition(kind.Require) {
			return nil, wire.Reason_REASON_POSITION_NOT_REACHED
		}
		if e.namesLostPosition(kind.Require) {
			return nil, wire.Reason_REASON_POSITION_LOST
		}
		if !isConditionMet(kind.Require, e.records[e.consumeKeys(1)[0]]) {
			return nil, wire.Reason_REASON_CONDITION_FAILED
		}
	case *wire.Operation_Copy:
		keys := e.consumeKeys(1 + len(kind.Copy.Destinations))
		source := e.records[keys[0]]
		if !source.GetExists() {
			return nil, wire.Reason_REASON_SOURCE_ABSENT
		}
		for _, destination := range keys[1:] {
			e.writeRecord(destination, source.Data)
		}
		return keys[:1], noRefusal
	}
	return nil, noRefusal
}

// namesUnreachedPosition reports whether require would hold for every record, because no write can have followed its position.
func (e *Environment) namesUnreachedPosition(require *wire.Require) bool {
	lastPosition := e.Position - 1
	if require.Collection != 0 {
		lastPosition, _ = e.Vector.FindPosition(ledger.CollectionID(require.Collection))
	}
	return require.Condition == wire.Condition_CONDITION_UNCHANGED_SINCE && require.Position > lastPosition
}

func (e *Environment) namesLostPosition(require *wire.Require) bool {
	return require.Condition == wire.Condition_CONDITION_UNCHANGED_SINCE && require.Collection == 0 && e.Restarts.IsLost(require.Position)
}

func isConditionMet(require *wire.Require, record *wire.Value) bool {
	switch require.Condition {
	case wire.Condition_CONDITION_EXISTS:
		return record.GetExists()
	case wire.Condition_CONDITION_ABSENT:
		return !record.GetExists()
	case wire.Condition_CONDITION_EQUALS:
		return record.GetExists() && bytes.Equal(record.Data, require.Value)
	default:
		return record.GetPosition() <= require.Position
	}
}

func getBounds(add *wire.Add) (minimum, maximum int64) {
	minimum, maximum = math.MinInt64, math.MaxInt64
	if add != nil && add.Minimum != nil {
		minimum = *add.Minimum
	}
	if add != nil && add.Maximum != nil {
		maximum = *add.Maximum
	}
	return minimum, maximum
}

func (e *execution) readInteger(key uint16) (value int64, isInteger bool) {
	record := e.records[key]
	if !record.GetExists() {
		return 0, true
	}
	if len(record.Data) > maxIntegerBytes {
		return 0, false
	}
	value, err := strconv.ParseInt(string(record.Data), 10, 64)
	return value, err == nil
}

// integerRecord is a written integer with the memory of its data.
type integerRecord struct {
	wire.Value
	digits [maxIntegerBytes]byte
}

const maxIntegersPerAllocation = 32

func (e *execution) writeInteger(key uint16, value int64) {
	if len(e.freeIntegers) == 0 {
		e.freeIntegers = make([]integerRecord, min(len(e.keys), maxIntegersPerAllocation))
	}
	record := &e.freeIntegers[0]
	e.freeIntegers = e.freeIntegers[1:]
	record.Exists, record.Data, record.Position = true, strconv.AppendInt(record.digits[:0], value, 10), e.Position
	e.setRecord(key, &record.Value)
}

func (e *execution) addInteger(key uint16, amount, minimum, maximum int64) wire.Reason {
	value, isInteger := e.readInteger(key)
	if !isInteger {
		return wire.Reason_REASON_NOT_AN_INTEGER
	}
	sum := value + amount
	if hasOverflowed := sum < value != (amount < 0); hasOverflowed || sum < minimum || sum > maximum {
		return wire.Reason_REASON_OUT_OF_BOUNDS
	}
	e.writeInteger(key, sum)
	return noRefusal
}

func (e *execution) transferAmount(source uint16, destinations []uint16, amount int64) wire.Reason {
	balance, isInteger := e.readInteger(source)
	if !isInteger {
		return wire.Reason_REASON_NOT_AN_INTEGER
	}
	// Dividing avoids the overflow of amount times the destination count.
	if balance/int64(len(destinations)) < amount {
		return wire.Reason_REASON_INSUFFICIENT_BALANCE
	}
	e.writeInteger(source, balance-amount*int64(len(destinations)))
	for _, destination := range destinations {
		if reason := e.addInteger(destination, amount, math.MinInt64, math.MaxInt64); reason != noRefusal {
			return reason
		}
	}
	return noRefusal
}

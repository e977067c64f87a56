package script

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"go.starlark.net/starlark"

	"pinegate.example/cordon/internal/ledger"
)

// invocationSteps is the fixed charge of a call.
const invocationSteps = 64

// Key is a record that a call declares.
type Key struct {
	// Collection is a name, or empty for the contract's own collection.
	Collection string
	// Channel is set if the record is that of a message, which has Name.
	Channel   string
	Name      string
	IsWritten bool
}

func (k *Key) getID() [3]string { return [3]string{k.Collection, k.Channel, k.Name} }

// Records holds the records of one call. An index refers to the keys given to BindKeys.
type Records interface {
	// BindKeys is called once, first, and must not retain keys. An error fails the call.
	BindKeys(keys []Key) error
	// BindDiscoveredKey returns the index of a key under the permitted prefix that is the key at prefixIndex. One record has one index.
	// An error other than ErrKeyNotListed fails the call.
	BindDiscoveredKey(key Key, prefixIndex int) (index int, _ error)
	GetRecord(index int) (data []byte, exists bool)
	PutRecord(index int, data []byte)
	DeleteRecord(index int)
	// SendMessage writes the record of the message that key declares.
	SendMessage(index int, key Key, data []byte) SentEvent
}

// Caller is what a credential says about its holder.
type Caller struct {
	Company, Client string
	Roles           []string
}

// Call is the input of one call. DeclareKeys uses only its first four fields.
type Call struct {
	// Collection is the name of the contract's own collection.
	Collection string
	Function   string
	// Handler, if set, selects the function instead. The call then sets Function.
	Handler Handler
	// Arguments is one JSON value.
	Arguments []byte

	Caller      Caller
	TimestampNs int64
	Position    uint64
	Records     Records
	// Print receives the text of print, if it is set.
	Print func(text string)
	// Lookahead is set only by clients.
	Lookahead *SetLookahead
	// HasReadBlock is an output: the call has read its position or its time.
	HasReadBlock bool
	// HasPrefixes is an output: the key function has permitted a prefix.
	HasPrefixes bool
	// Prefixes is an output of DeclareKeys: the permitted prefixes.
	Prefixes []Key
	// HasReadInstant is an output: the call has read its position or its time in nanoseconds.
	HasReadInstant bool
	// HasReadTime is an output: the call has read its time.
	HasReadTime bool
}

// Event is one call of ctx.emit. Data is JSON.
type Event struct {
	Name string
	Data []byte
}

// DeclareKeys returns the distinct keys of call, in the order of their first declaration.
func (p *Program) DeclareKeys(call *Call, budget *Budget) (keys []Key, failure *Error) {
	failure = runMachine(budget, MaxMemoryBytes, func(m *machine) {
		p.startCall(m, call)
		keys, call.Prefixes = slices.Clone(m.keys), nil
		for _, prefix := range m.prefixes {
			call.Prefixes = append(call.Prefixes, prefix.Key)
		}
	})
	return keys, failure
}

// Run declares the keys of call and runs it. value is JSON. After an error, the
// caller must discard what was written to call.Records.
func (p *Program) Run(call *Call, budget *Budget) (value []byte, events []Event, failure *Error) {
	failure = runMachine(budget, MaxMemoryBytes, func(m *machine) {
		run, arguments := p.startCall(m, call)
		if err := call.Records.BindKeys(m.keys); err != nil {
			failf("%v", err)
		}
		result := m.callEntryPoint(run, (*contextValue)(m), arguments)
		defer locateResultError(run)
		value, events = m.encodeJSON(result), m.events
		for _, set := range m.sets {
			set.storeChangedPages()
		}
	})
	return value, events, failure
}

func (m *machine) callEntryPoint(callee *starlark.Function, parameters ...starlark.Value) starlark.Value {
	result, err := starlark.Call(&m.thread, callee, append(m.parameters[:0], parameters...), nil)
	failOnError(err)
	return result
}

// locateResultError attributes an error in the result of callee to its definition.
func locateResultError(callee *starlark.Function) {
	switch cause := recover().(type) {
	case nil:
	case *Error:
		panic(cause.addPrefix(formatPosition(callee.Position()) + ": result of " + callee.Name() + ": "))
	default:
		panic(cause)
	}
}

// startCall decodes the arguments and sets m.keys.
func (p *Program) startCall(m *machine, call *Call) (run *starlark.Function, arguments starlark.Value) {
	m.call, m.program = call, p
	m.chargeSteps(invocationSteps)
	entry, found := p.entryPoints[call.Function]
	if call.Handler != "" {
		if entry, found = p.handlers[call.Handler]; !found {
			failf("%s does not call %s", p.fileName, call.Handler)
		}
		call.Function = entry.run.Name()
	}
	if !found {
		failf("%s has no entry point %s, which needs the functions %[2]s and %[2]s%s; it has: %s",
			p.fileName, call.Function, keysSuffix, strings.Join(p.Functions[:min(len(p.Functions), MaxNameBytes)], ", "))
	}
	if len(call.Arguments) > MaxArgumentBytes {
		failf("arguments of %d bytes exceed %d", len(call.Arguments), MaxArgumentBytes)
	}
	arguments = m.decodeJSON(call.Arguments)
	declared := m.callEntryPoint(entry.declareKeys, arguments)
	defer locateResultError(entry.declareKeys)
	list := convertValue[*starlark.List](declared, "a list of read(key) and write(key)")
	for index := range list.Len() {
		if prefix, isPrefix := list.Index(index).(*permittedPrefix); isPrefix {
			m.addPrefix(*prefix)
		} else {
			m.addKey(convertValue[*keyValue](list.Index(index), "read(key) or write(key)").Key)
		}
	}
	m.checkPrefixes()
	return entry.run, arguments
}

func (m *machine) addKey(key Key) {
	if key.Collection == m.call.Collection {
		key.Collection = ""
	}
	if index := m.findKey(key); index >= 0 {
		m.keys[index].IsWritten = m.keys[index].IsWritten || key.IsWritten
		return
	}
	maxKeyCount := ledger.MaxKeysPerTransaction
	if m.budget.HasFormat2KeyLimit {
		maxKeyCount = ledger.MaxFormat2Keys
	} else if m.call.Handler != "" {
		maxKeyCount -= DeliveryKeyCount
	}
	if m.keys = append(m.keys, key); len(m.keys) > maxKeyCount {
		failf("more than %d distinct keys", maxKeyCount)
	}
	if len(m.keys) == maxSearchedKeys+1 {
		m.keyIndexes = map[[3]string]int{}
	}
	for index := len(m.keyIndexes); m.keyIndexes != nil && index < len(m.keys); index++ {
		m.keyIndexes[m.keys[index].getID()] = index
	}
}

// maxSearchedKeys is the number of keys up to which a linear search is faster than a map.
const maxSearchedKeys = 32

func (m *machine) findKey(target Key) int {
	chargedCount := len(m.keys)
	if !m.budget.HasFormat2KeyLimit {
		chargedCount = min(chargedCount, maxSearchedKeys)
	}
	m.chargeSteps(1 + chargedCount*(1+(len(target.Collection)+len(target.Channel)+len(target.Name))/128)/2)
	if m.keyIndexes != nil {
		if index, found := m.keyIndexes[target.getID()]; found {
			return index
		}
		return -1
	}
	for index := range m.keys {
		if key := &m.keys[index]; key.Name == target.Name && key.Collection == target.Collection && key.Channel == target.Channel {
			return index
		}
	}
	return -1
}

// keyValue is the result of read or write.
type keyValue struct {
	opaqueValue
	Key
}

func (*keyValue) Type() string { return "key" }

// contextValue is the ctx parameter.
type contextValue machine

var (
	format2ContextFields = []string{"client", "collection", "company", "position", "role", "time", "time_ns", "timestamp"}
	contextFields        = append(slices.Clip(format2ContextFields), "roles")
)

func (b *Budget) getContextFields() []string {
	if b.UsesFormat1Dialect || b.UsesFormat2Dialect {
		return format2ContextFields
	}
	return contextFields
}

func (*contextValue) Type() string        { return "ctx" }
func (*contextValue) AttrNames() []string { return contextFields }

// Attr implements starlark.HasAttrs.
func (c *contextValue) Attr(name string) (starlark.Value, error) {
	c.call.HasReadTime = c.call.HasReadTime || strings.HasPrefix(name, "time")
	c.call.HasReadInstant = c.call.HasReadInstant || name == "position" || name == "time_ns"
	c.call.HasReadBlock = c.call.HasReadInstant || c.call.HasReadTime
	switch call := c.call; name {
	case "client":
		return starlark.String(call.Caller.Client), nil
	case "collection":
		return starlark.String(call.Collection), nil
	case "company":
		return starlark.String(call.Caller.Company), nil
	case "position":
		return starlark.MakeUint64(call.Position), nil
	case "role":
		return starlark.String(cmp.Or(call.Caller.Roles...)), nil
	case "roles":
		// One tuple serves the whole call, since a field's charge is fixed.
		for index := len(c.roles); index < len(call.Caller.Roles); index++ {
			c.roles = append(c.roles, starlark.String(call.Caller.Roles[index]))
		}
		return c.roles, nil
	case "time":
		return starlark.MakeInt64(call.TimestampNs / int64(time.Second)), nil
	case "time_ns":
		return starlark.MakeInt64(call.TimestampNs), nil
	default:
		return starlark.String(time.Unix(0, call.TimestampNs).UTC().Format(time.RFC3339)), nil
	}
}

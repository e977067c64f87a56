package script

import (
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"pinegate.example/cordon/internal/ledger"
)

// listLedgerFunctions returns the functions through which a contract reaches the ledger and its caller.
func listLedgerFunctions() []*function {
	return []*function{
		newFunction("read(key, collection?)", func(m *machine, a arguments) starlark.Value { return m.buildKey(a, false) }),
		newFunction("write(key)", func(m *machine, a arguments) starlark.Value { return m.buildKey(a, true) }),
		newFunction("refuse(message)", func(_ *machine, a arguments) starlark.Value { panic(newError(KindRefusal, a.getString(0))) }),
		newFunction("fail(...)", func(m *machine, a arguments) starlark.Value { panic(newError(KindFailure, m.joinValues(a))) }),
		newFunction("print(...)", func(m *machine, a arguments) starlark.Value {
			if text := m.joinValues(a); m.call != nil && m.call.Print != nil {
				m.call.Print(text)
			}
			return starlark.None
		}),
		newFunction("ctx.get(key, collection?)", func(m *machine, a arguments) starlark.Value {
			data, exists := m.readRecord(a)
			if !exists {
				return starlark.None
			}
			m.chargeString(len(data))
			return starlark.String(data)
		}),
		newFunction("ctx.get_json(key, collection?)", func(m *machine, a arguments) starlark.Value {
			data, exists := m.readRecord(a)
			if !exists {
				return starlark.None
			}
			return m.decodeJSON(data)
		}),
		newFunction("ctx.put(key, value)", func(m *machine, a arguments) starlark.Value {
			m.chargeString(len(a.getString(2)))
			return m.writeRecord(a.getString(1), []byte(a.getString(2)))
		}),
		newFunction("ctx.put_json(key, value)", func(m *machine, a arguments) starlark.Value {
			return m.writeRecord(a.getString(1), m.encodeJSON(a[2]))
		}),
		newFunction("ctx.delete(key)", func(m *machine, a arguments) starlark.Value {
			m.call.Records.DeleteRecord(m.findWrittenKey(a.getString(1), nil))
			return starlark.None
		}),
		newFunction("ctx.emit(name, data?)", emitEvent),
		newFunction("json.encode(value)", func(m *machine, a arguments) starlark.Value {
			m.appendJSON(a[1], 0)
			return m.takeString()
		}),
		newFunction("json.decode(text)", func(m *machine, a arguments) starlark.Value {
			m.chargeString(len(a.getString(1)))
			return m.decodeJSON([]byte(a.getString(1)))
		}),
	}
}

func (m *machine) buildKey(a arguments, isWritten bool) starlark.Value {
	key := Key{Name: a.getString(0), IsWritten: isWritten}
	if a.has(1) {
		key.Collection = a.getString(1)
	}
	if len(key.Name) < 1 || len(key.Name) > ledger.MaxKeyBytes {
		failf("key of %d bytes is outside 1..%d", len(key.Name), ledger.MaxKeyBytes)
	}
	m.chargeMemory(headerBytes)
	return &keyValue{Key: key}
}

func (m *machine) readRecord(a arguments) (data []byte, exists bool) {
	name := a.getString(1)
	index := m.findPermittedKey(Key{Collection: m.getCollectionArgument(a, 2), Name: name})
	if index < 0 {
		failf("%s%s does not declare the key %s in that collection", m.call.Function, keysSuffix, quoteText(name))
	}
	return m.call.Records.GetRecord(index)
}

func (m *machine) findWrittenKey(name string, data []byte) int {
	m.checkOutsideOpenSets(name)
	index := m.findPermittedKey(Key{Name: name, IsWritten: true})
	if index < 0 {
		failf("%s%s does not declare write(%s)", m.call.Function, keysSuffix, quoteText(name))
	}
	m.checkOutsideStoredSets(name, index, data)
	return index
}

func checkValueSize(data []byte) []byte {
	if len(data) > ledger.MaxValueBytes {
		failf("value of %d bytes exceeds %d", len(data), ledger.MaxValueBytes)
	}
	return data
}

func (m *machine) writeRecord(name string, data []byte) starlark.Value {
	checkValueSize(data)
	m.chargeSteps(callSteps)
	m.call.Records.PutRecord(m.findWrittenKey(name, data), data)
	return starlark.None
}

func emitEvent(m *machine, a arguments) starlark.Value {
	name := checkName("name", a.getString(1), MaxNameBytes)
	if name == SentEventName && len(m.program.Channels) > 0 {
		failf("only ctx.send emits %s", SentEventName)
	}
	m.addEvent(name, func() []byte { return m.encodeJSON(a.getOptional(2)) })
	return starlark.None
}

func (m *machine) addEvent(name string, encodeData func() []byte) {
	if len(m.events) == MaxEventCount {
		failf("more than %d events", MaxEventCount)
	}
	// A transaction without a write is not recorded, and a retry runs it again.
	if !slices.ContainsFunc(m.keys, func(key Key) bool { return key.IsWritten }) {
		failf("%s%s declares no write, so the call cannot emit events", m.call.Function, keysSuffix)
	}
	m.chargeMemory(entryBytes)
	// The copy does not retain a larger string of which name is a slice.
	m.events = append(m.events, Event{Name: strings.Clone(name), Data: encodeData()})
}

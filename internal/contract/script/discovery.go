package script

import (
	"errors"
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"pinegate.example/cordon/internal/ledger"
)

// A key function may also permit prefixes. The call can then use a record under one of them if its transaction lists that key, and
// otherwise does not execute. It cannot observe which other keys are listed, so its result and its charges depend only on the records.
//
// Each prefix also counts as the read of the key with that name. The rights, the scope and the dependencies that a transaction needs
// for its static keys therefore cover every record that its result can depend on.

const (
	// MaxPrefixCount bounds the permitted prefixes of a call.
	MaxPrefixCount = 32
	// discoverySuffix makes the name of the optional function that finds an entry point's keys. Only clients run it.
	discoverySuffix = "_discover"
	// discoveredKeySteps is the fixed charge for finding a key among those that the transaction lists.
	discoveredKeySteps = 32
)

// ErrKeyNotListed is the error of Records.BindDiscoveredKey that gives a failure of KindKeyNotListed.
var ErrKeyNotListed = errors.New("the transaction does not list the key")

// permittedPrefix is the result of read_under or write_under.
type permittedPrefix struct {
	opaqueValue
	// Key has the prefix as its name.
	Key
	// keyIndex is the index of the prefix among the static keys. Only the copies in machineState have it.
	keyIndex int
}

func (*permittedPrefix) Type() string { return "prefix" }

func (m *machine) addPrefix(prefix permittedPrefix) {
	if m.call.Handler != "" {
		failf("the handler of a message cannot use read_under or write_under")
	}
	if prefix.Collection == m.call.Collection {
		prefix.Collection = ""
	}
	static := Key{Collection: prefix.Collection, Name: prefix.Name}
	m.addKey(static)
	prefix.keyIndex = m.findKey(static)
	if m.prefixes = append(m.prefixes, prefix); len(m.prefixes) > MaxPrefixCount {
		failf("more than %d prefixes", MaxPrefixCount)
	}
}

// checkPrefixes follows the declaration of all static keys.
func (m *machine) checkPrefixes() {
	m.call.HasPrefixes = len(m.prefixes) > 0
	permitsWrites := slices.ContainsFunc(m.prefixes, func(prefix permittedPrefix) bool { return prefix.IsWritten })
	if permitsWrites && !slices.ContainsFunc(m.keys, func(key Key) bool { return key.IsWritten }) {
		failf("write_under also needs a write(key), whose shard records that the call has executed; the key need not exist")
	}
}

// findPrefix returns the first prefix that permits key, or nil.
func (m *machine) findPrefix(key Key) *permittedPrefix {
	m.chargeSteps(len(m.prefixes) * (1 + len(key.Name)/128))
	for index := range m.prefixes {
		prefix := &m.prefixes[index]
		if prefix.Collection == key.Collection && (prefix.IsWritten || !key.IsWritten) && len(key.Name) <= ledger.MaxKeyBytes && strings.HasPrefix(key.Name, prefix.Name) {
			return prefix
		}
	}
	return nil
}

// findDiscoveredKey returns the index of key in m.call.Records, or -1 if no prefix permits it.
func (m *machine) findDiscoveredKey(key Key) int {
	prefix := m.findPrefix(key)
	if prefix == nil {
		return -1
	}
	m.chargeSteps(discoveredKeySteps + len(key.Name)/bytesPerStep)
	index, err := m.call.Records.BindDiscoveredKey(key, prefix.keyIndex)
	if errors.Is(err, ErrKeyNotListed) {
		panic(newError(KindKeyNotListed, "the key "+quoteText(key.Name)+" was not discovered"))
	} else if err != nil {
		failf("%v", err)
	}
	return index
}

// findPermittedKey returns the index in m.call.Records of key, which is static or discovered, or -1 if the call may not use it so.
func (m *machine) findPermittedKey(key Key) int {
	if index := m.findKey(key); index >= 0 && (m.keys[index].IsWritten || !key.IsWritten) {
		return index
	}
	return m.findDiscoveredKey(key)
}

// Entry is a record that a RecordReader has read.
type Entry struct {
	Name   string
	Data   []byte
	Exists bool
}

// RecordReader serves a discovery function. An empty collection is the contract's own.
type RecordReader interface {
	// GetRecords returns an entry for each of names.
	GetRecords(collection string, names []string) ([]Entry, error)
	// ScanRecords returns the first existing records with prefix. It may return more than limit.
	ScanRecords(collection, prefix string, limit int) ([]Entry, error)
}

// recordsValue is the first parameter of a discovery function.
type recordsValue struct {
	opaqueValue
	reader RecordReader
}

func (*recordsValue) Type() string { return "records" }

// HasDiscovery reports whether the entry point with name has a discovery function.
func (p *Program) HasDiscovery(name string) bool { return p.entryPoints[name].discover != nil }

// DiscoverKeys runs the discovery function of call, which must have one. Each returned key is under a permitted prefix.
func (p *Program) DiscoverKeys(call *Call, reader RecordReader) (keys []Key, failure *Error) {
	failure = runMachine(&Budget{Steps: MaxSteps}, MaxMemoryBytes, func(m *machine) {
		_, arguments := p.startCall(m, call)
		discover := p.entryPoints[call.Function].discover
		declared := m.callEntryPoint(discover, &recordsValue{reader: reader}, arguments)
		defer locateResultError(discover)
		for element := range convertValue[*starlark.List](declared, "a list of read(key) and write(key)").Elements() {
			key := convertValue[*keyValue](element, "read(key) or write(key)").Key
			if key.Collection == call.Collection {
				key.Collection = ""
			}
			if key.Channel != "" || m.findPrefix(key) == nil {
				failf("%s%s permits no prefix for this use of the key %s", call.Function, keysSuffix, quoteText(key.Name))
			}
			keys = append(keys, key)
		}
	})
	return keys, failure
}

// getCollectionArgument returns the optional collection argument at index.
func (m *machine) getCollectionArgument(a arguments, index int) string {
	if a.has(index) && a.getString(index) != m.call.Collection {
		return a.getString(index)
	}
	return ""
}

// readEntries reads only what the call itself could, so that discovery needs no further rights.
func (m *machine) readEntries(a arguments, names []string) []Entry {
	collection := m.getCollectionArgument(a, 2)
	for _, name := range names {
		if key := (Key{Collection: collection, Name: name}); m.findKey(key) < 0 && m.findPrefix(key) == nil {
			failf("%s%s does not declare the key %s in that collection", m.call.Function, keysSuffix, quoteText(name))
		}
	}
	entries, err := a[0].(*recordsValue).reader.GetRecords(collection, names)
	if err != nil {
		failf("%v", err)
	}
	return entries
}

func (m *machine) convertEntry(entry Entry) starlark.Value {
	if !entry.Exists {
		return starlark.None
	}
	m.chargeString(len(entry.Data))
	return starlark.String(entry.Data)
}

func scanEntries(m *machine, a arguments) starlark.Value {
	prefix, limit := Key{Collection: m.getCollectionArgument(a, 3), Name: a.getString(1)}, a.getInteger(2)
	if limit < 1 || limit > ledger.MaxKeysPerTransaction {
		failf("limit %d is outside 1..%d", limit, ledger.MaxKeysPerTransaction)
	}
	if m.findPrefix(prefix) == nil {
		failf("%s%s does not permit the prefix %s in that collection", m.call.Function, keysSuffix, quoteText(prefix.Name))
	}
	entries, err := a[0].(*recordsValue).reader.ScanRecords(prefix.Collection, prefix.Name, limit)
	if err != nil {
		failf("%v", err)
	}
	m.chargeList(3 * len(entries))
	pairs := make([]starlark.Value, len(entries))
	for index, entry := range entries {
		pairs[index] = starlark.Tuple{starlark.String(entry.Name), m.convertEntry(entry)}
	}
	return starlark.NewList(pairs)
}

func listDiscoveryFunctions() []*function {
	buildPrefix := func(isWritten bool) implementation {
		return func(m *machine, a arguments) starlark.Value {
			return &permittedPrefix{Key: m.buildKey(a, isWritten).(*keyValue).Key}
		}
	}
	return []*function{
		newFunction("read_under(prefix, collection?)", buildPrefix(false)),
		newFunction("write_under(prefix)", buildPrefix(true)),
		newFunction("records.get(key, collection?)", func(m *machine, a arguments) starlark.Value {
			return m.convertEntry(m.readEntries(a, []string{a.getString(1)})[0])
		}),
		newFunction("records.get_json(key, collection?)", func(m *machine, a arguments) starlark.Value {
			if entry := m.readEntries(a, []string{a.getString(1)})[0]; entry.Exists {
				return m.decodeJSON(entry.Data)
			}
			return starlark.None
		}),
		newFunction("records.get_many(keys, collection?)", func(m *machine, a arguments) starlark.Value {
			keys := m.listElements(a[1])
			names, values := make([]string, len(keys)), make([]starlark.Value, len(keys))
			for index := range keys {
				names[index] = arguments(keys).getString(index)
			}
			m.chargeList(len(keys))
			for index, entry := range m.readEntries(a, names) {
				values[index] = m.convertEntry(entry)
			}
			return starlark.NewList(values)
		}),
		newFunction("records.scan(prefix, limit, collection?)", scanEntries),
	}
}

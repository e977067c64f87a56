package script

import (
	"slices"

	"go.starlark.net/starlark"

	"pinegate.example/cordon/internal/ledger"
)

const (
	// maxDictKeyBytes bounds the time of a lookup, so that indexing has a fixed charge.
	maxDictKeyBytes = ledger.MaxKeyBytes
	// maxUnindexedEntries is the largest dict that is searched linearly.
	maxUnindexedEntries = 8
)

// dict replaces the interpreter's dict, whose hashes of integers and short strings have no
// seed: arguments with colliding keys would make it quadratic. It keeps insertion order.
type dict struct {
	opaqueValue
	entries []dictEntry
	// index maps the result of normalizeKey to an index in entries. It is nil in a small dict.
	index         map[any]int
	iteratorCount int
	isFrozen      bool
	// firstEntries saves a small dict an allocation.
	firstEntries [4]dictEntry
}

type dictEntry struct{ key, value starlark.Value }

// normalizeKey returns a comparable value that identifies key.
func normalizeKey(key starlark.Value) (any, error) {
	switch k := key.(type) {
	case starlark.String:
		if len(k) <= maxDictKeyBytes {
			return key, nil
		}
	case starlark.Int:
		if value, fits := k.Int64(); fits {
			return value, nil
		}
	}
	return nil, newStableError("a dict key must be a string of at most %d bytes or a 64-bit int, not this %s", maxDictKeyBytes, key.Type())
}

func (d *dict) Type() string         { return "dict" }
func (d *dict) Len() int             { return len(d.entries) }
func (d *dict) Truth() starlark.Bool { return len(d.entries) > 0 }

// Freeze implements starlark.Value.
func (d *dict) Freeze() {
	if !d.isFrozen {
		d.isFrozen = true
		for _, entry := range d.entries {
			entry.value.Freeze()
		}
	}
}

func (d *dict) findKey(key starlark.Value) (int, error) {
	normalized, err := normalizeKey(key)
	if err != nil {
		return -1, err
	}
	if d.index != nil {
		if index, found := d.index[normalized]; found {
			return index, nil
		}
		return -1, nil
	}
	// A dict without an index has only strings as keys.
	if text, isString := key.(starlark.String); isString {
		for index := range d.entries {
			if d.entries[index].key.(starlark.String) == text {
				return index, nil
			}
		}
	}
	return -1, nil
}

// Get implements d[key], for which a missing key is an error.
func (d *dict) Get(key starlark.Value) (starlark.Value, bool, error) {
	index, err := d.findKey(key)
	if err != nil {
		return nil, false, err
	}
	if index < 0 {
		return nil, false, newStableError("key %s not in dict", describeKey(key))
	}
	return d.entries[index].value, true, nil
}

func describeKey(key starlark.Value) string {
	if text, isString := key.(starlark.String); isString {
		return quoteText(string(text))
	}
	return key.String()
}

func (d *dict) checkMutable() error {
	if d.isFrozen {
		return stableError("cannot modify a frozen dict; globals are constants")
	}
	if d.iteratorCount > 0 {
		return stableError("cannot modify a dict during iteration")
	}
	return nil
}

// SetKey implements d[key] = value. Its caller charges entryBytes.
func (d *dict) SetKey(key, value starlark.Value) error {
	if err := d.checkMutable(); err != nil {
		return err
	}
	index, err := d.findKey(key)
	if err != nil {
		return err
	}
	if index >= 0 {
		d.entries[index].value = value
		return nil
	}
	d.entries = append(d.entries, dictEntry{key, value})
	if _, isString := key.(starlark.String); d.index != nil {
		d.indexEntries(len(d.entries) - 1)
	} else if !isString || len(d.entries) > maxUnindexedEntries {
		d.index = make(map[any]int)
		d.indexEntries(0)
	}
	return nil
}

func (d *dict) indexEntries(first int) {
	for index := first; index < len(d.entries); index++ {
		normalized, _ := normalizeKey(d.entries[index].key)
		d.index[normalized] = index
	}
}

// Iterate implements starlark.Iterable. It does not modify a frozen dict, which calls share.
func (d *dict) Iterate() starlark.Iterator {
	if !d.isFrozen {
		d.iteratorCount++
	}
	return &dictIterator{dict: d}
}

type dictIterator struct {
	dict  *dict
	index int
}

func (i *dictIterator) Next(key *starlark.Value) bool {
	if i.index == len(i.dict.entries) {
		return false
	}
	*key = i.dict.entries[i.index].key
	i.index++
	return true
}

func (i *dictIterator) Done() {
	if !i.dict.isFrozen {
		i.dict.iteratorCount--
	}
}

func (m *machine) newDict() *dict {
	m.chargeMemory(entryBytes)
	d := new(dict)
	d.entries = d.firstEntries[:0]
	return d
}

func (m *machine) findEntry(d *dict, key starlark.Value) int {
	m.chargeSteps(callSteps)
	index, err := d.findKey(key)
	failOnError(err)
	return index
}

func (m *machine) setEntry(d *dict, key, value starlark.Value) {
	m.chargeMemory(entryBytes)
	failOnError(d.SetKey(key, value))
}

func (m *machine) addDistinctEntry(d *dict, key, value starlark.Value) {
	entryCount := d.Len()
	if m.setEntry(d, key, value); d.Len() == entryCount {
		failf("duplicate key %s", describeKey(key))
	}
}

// updateDict adds source, a dict or a sequence of pairs, to target.
func (m *machine) updateDict(target *dict, source starlark.Value) *dict {
	if other, isDict := source.(*dict); isDict {
		for _, entry := range other.entries {
			m.setEntry(target, entry.key, entry.value)
		}
		return target
	}
	for _, element := range m.listElements(source) {
		pair := m.listElements(element)
		if len(pair) != 2 {
			failf("expected pairs of a key and a value, got an element of length %d", len(pair))
		}
		m.setEntry(target, pair[0], pair[1])
	}
	return target
}

func buildDict(m *machine, a arguments) starlark.Value {
	if !a.has(0) {
		return m.newDict()
	}
	return m.updateDict(m.newDict(), a[0])
}

// buildDictLiteral takes a list in which keys and values alternate.
func buildDictLiteral(m *machine, a arguments) starlark.Value {
	list := a[0].(*starlark.List)
	d := m.newDict()
	for index := 0; index < list.Len(); index += 2 {
		m.addDistinctEntry(d, list.Index(index), list.Index(index+1))
	}
	return d
}

func popEntry(m *machine, a arguments) starlark.Value {
	d := a[0].(*dict)
	failOnError(d.checkMutable())
	index := m.findEntry(d, a[1])
	if index < 0 {
		if len(a) < 3 || a[2] == nil {
			failf("key %s not in dict", describeKey(a[1]))
		}
		return a[2]
	}
	m.chargeSteps(callSteps * (d.Len() - index))
	value := d.entries[index].value
	if d.entries = slices.Delete(d.entries, index, index+1); d.index != nil {
		normalized, _ := normalizeKey(a[1])
		delete(d.index, normalized)
		d.indexEntries(index)
	}
	return value
}

func defineDictView(signature string, extraBytes int, convertEntry func(dictEntry) starlark.Value) *function {
	return newFunction(signature, func(m *machine, a arguments) starlark.Value {
		entries := a[0].(*dict).entries
		m.chargeMemory(headerBytes + len(entries)*(elementBytes+extraBytes))
		elements := make([]starlark.Value, len(entries))
		for index, entry := range entries {
			elements[index] = convertEntry(entry)
		}
		return starlark.NewList(elements)
	})
}

func listDictFunctions() []*function {
	return []*function{
		newFunction("dict(source?)", buildDict),
		defineDictView("dict.keys()", 0, func(entry dictEntry) starlark.Value { return entry.key }),
		defineDictView("dict.values()", 0, func(entry dictEntry) starlark.Value { return entry.value }),
		defineDictView("dict.items()", pairBytes, func(entry dictEntry) starlark.Value { return starlark.Tuple{entry.key, entry.value} }),
		newFunction("dict.get(key, default?)", func(m *machine, a arguments) starlark.Value {
			if index := m.findEntry(a[0].(*dict), a[1]); index >= 0 {
				return a[0].(*dict).entries[index].value
			}
			return a.getOptional(2)
		}),
		newFunction("dict.setdefault(key, default?)", func(m *machine, a arguments) starlark.Value {
			if index := m.findEntry(a[0].(*dict), a[1]); index >= 0 {
				return a[0].(*dict).entries[index].value
			}
			m.setEntry(a[0].(*dict), a[1], a.getOptional(2))
			return a.getOptional(2)
		}),
		newFunction("dict.update(source)", func(m *machine, a arguments) starlark.Value {
			m.updateDict(a[0].(*dict), a[1])
			return starlark.None
		}),
		newFunction("dict.pop(key, default?)", popEntry),
	}
}

package script

import (
	"slices"

	"go.starlark.net/starlark"
)

// pairBytes is a tuple of two elements.
const pairBytes = 64

// listElements returns a copy of the elements of a list or a tuple, of the keys of a dict, or of the members of a sorted set.
func (m *machine) listElements(value starlark.Value) []starlark.Value {
	switch value.(type) {
	case *sortedSet, *setRange:
		return m.listMembers(value.(starlark.Iterable))
	}
	sequence := convertValue[starlark.Sequence](value, "list, tuple or dict")
	m.chargeList(sequence.Len())
	elements := make([]starlark.Value, sequence.Len())
	if list, isList := value.(*starlark.List); isList {
		for index := range elements {
			elements[index] = list.Index(index)
		}
		return elements
	}
	iterator := sequence.Iterate()
	defer iterator.Done()
	for index := range elements {
		iterator.Next(&elements[index])
	}
	return elements
}

func listSequenceFunctions() []*function {
	return []*function{
		newFunction("len(value)", func(_ *machine, a arguments) starlark.Value {
			length := starlark.Len(a[0])
			if length < 0 {
				failf("%s has no length", a[0].Type())
			}
			return starlark.MakeInt(length)
		}),
		newFunction("list(sequence?)", func(m *machine, a arguments) starlark.Value {
			if !a.has(0) {
				a = arguments{starlark.Tuple{}}
			}
			return starlark.NewList(m.listElements(a[0]))
		}),
		newFunction("tuple(sequence)", func(m *machine, a arguments) starlark.Value { return starlark.Tuple(m.listElements(a[0])) }),
		newFunction("reversed(sequence)", func(m *machine, a arguments) starlark.Value {
			elements := m.listElements(a[0])
			slices.Reverse(elements)
			return starlark.NewList(elements)
		}),
		newFunction("enumerate(sequence)", func(m *machine, a arguments) starlark.Value {
			elements := m.listElements(a[0])
			m.chargeMemory(len(elements) * pairBytes)
			pairs := make(starlark.Tuple, 0, 2*len(elements))
			for index, element := range elements {
				pairs = append(pairs, starlark.MakeInt(index), element)
				elements[index] = slices.Clip(pairs[2*index:])
			}
			return starlark.NewList(elements)
		}),
		newFunction("zip(first, second)", func(m *machine, a arguments) starlark.Value {
			first, second := m.listElements(a[0]), m.listElements(a[1])
			first = first[:min(len(first), len(second))]
			m.chargeMemory(len(first) * pairBytes)
			for index := range first {
				first[index] = starlark.Tuple{first[index], second[index]}
			}
			return starlark.NewList(first)
		}),
		newFunction("any(sequence)", func(m *machine, a arguments) starlark.Value {
			return starlark.Bool(slices.ContainsFunc(m.listElements(a[0]), func(v starlark.Value) bool { return bool(v.Truth()) }))
		}),
		newFunction("all(sequence)", func(m *machine, a arguments) starlark.Value {
			return starlark.Bool(!slices.ContainsFunc(m.listElements(a[0]), func(v starlark.Value) bool { return !bool(v.Truth()) }))
		}),
		newFunction("sum(sequence)", func(m *machine, a arguments) starlark.Value {
			var total starlark.Value = starlark.MakeInt(0)
			for _, element := range m.listElements(a[0]) {
				m.chargeSteps(2)
				total = addValues(m, arguments{total, element})
			}
			return total
		}),
		newFunction("min(first, ...)", func(m *machine, a arguments) starlark.Value { return m.findExtreme(a, -1) }),
		newFunction("max(first, ...)", func(m *machine, a arguments) starlark.Value { return m.findExtreme(a, 1) }),
		newFunction("range(start, stop?, step?)", buildRange),
		newFunction("sorted(sequence, key?, reverse?)", sortSequence),
		newFunction("list.append(value)", func(m *machine, a arguments) starlark.Value {
			m.chargeMemory(2 * elementBytes)
			failOnError(a[0].(*starlark.List).Append(a[1]))
			return starlark.None
		}),
		newFunction("list.extend(sequence)", extendList),
		newFunction("list.index(value)", func(m *machine, a arguments) starlark.Value { return m.requireElement(a) }),
		newFunction("list.insert(index, value)", func(m *machine, a arguments) starlark.Value {
			m.chargeMemory(2 * elementBytes)
			return m.shiftElements(a[0], "insert", a[1], a[2])
		}),
		newFunction("list.pop(index?)", func(m *machine, a arguments) starlark.Value {
			if !a.has(1) {
				return m.callListMethod(a[0], "pop")
			}
			return m.shiftElements(a[0], "pop", a[1])
		}),
		newFunction("list.remove(value)", func(m *machine, a arguments) starlark.Value {
			m.shiftElements(a[0], "pop", m.requireElement(a))
			return starlark.None
		}),
	}
}

func (m *machine) requireElement(a arguments) starlark.Value {
	index := m.findElement(a[0].(*starlark.List), a[1])
	if index < 0 {
		failf("value is not in the list")
	}
	return starlark.MakeInt(index)
}

// shiftElements calls a method of the interpreter that can move every element of list once.
func (m *machine) shiftElements(list starlark.Value, name string, operands ...starlark.Value) starlark.Value {
	m.chargeSteps(starlark.Len(list) / 2)
	return m.callListMethod(list, name, operands...)
}

func (m *machine) callListMethod(list starlark.Value, name string, operands ...starlark.Value) starlark.Value {
	m.chargeSteps(2 * callSteps)
	bound, err := list.(*starlark.List).Attr(name)
	failOnError(err)
	result, err := bound.(*starlark.Builtin).CallInternal(&m.thread, operands, nil)
	failOnError(err)
	return result
}

func extendList(m *machine, a arguments) starlark.Value {
	elements := m.listElements(a[1])
	m.chargeMemory(len(elements) * elementBytes)
	for _, element := range elements {
		failOnError(a[0].(*starlark.List).Append(element))
	}
	return starlark.None
}

// findExtreme returns the first minimum if sign is -1, and the first maximum if it is 1.
func (m *machine) findExtreme(candidates []starlark.Value, sign int) starlark.Value {
	if len(candidates) == 1 {
		if candidates = m.listElements(candidates[0]); len(candidates) == 0 {
			failf("sequence is empty")
		}
	}
	extreme := candidates[0]
	for _, candidate := range candidates[1:] {
		if m.compareValues(candidate, extreme, 0)*sign > 0 {
			extreme = candidate
		}
	}
	return extreme
}

// buildRange returns a list, so that no sequence is longer than its memory charge.
func buildRange(m *machine, a arguments) starlark.Value {
	start, stop, step := 0, a.getInteger(0), 1
	if a.has(1) {
		start, stop = stop, a.getInteger(1)
	}
	if a.has(2) {
		if step = a.getInteger(2); step == 0 {
			failf("step is zero")
		}
	}
	length := computeRangeLength(start, stop, step)
	m.chargeList(length)
	elements := make([]starlark.Value, length)
	for index := range elements {
		elements[index] = starlark.MakeInt(start + index*step)
	}
	return starlark.NewList(elements)
}

// sortSequence is a stable merge sort. The standard library's sequence of
// comparisons, and with it the charge, could change between Go versions.
func sortSequence(m *machine, a arguments) starlark.Value {
	elements, getKey, sign := m.listElements(a[0]), a.getOptional(1), 1
	if a.getOptional(2).Truth() {
		sign = -1
	}
	m.chargeList(2 * len(elements))
	sorted, merged := make([]dictEntry, len(elements)), make([]dictEntry, len(elements))
	for index, element := range elements {
		if sorted[index] = (dictEntry{element, element}); getKey != starlark.None {
			sorted[index].key = m.callBack(getKey, element)
		}
	}
	for width := 1; width < len(sorted); width *= 2 {
		merged = merged[:0]
		for run := range slices.Chunk(sorted, 2*width) {
			left, right := run[:min(width, len(run))], run[min(width, len(run)):]
			for len(left) > 0 && len(right) > 0 {
				if m.compareValues(right[0].key, left[0].key, 0)*sign < 0 {
					merged, right = append(merged, right[0]), right[1:]
				} else {
					merged, left = append(merged, left[0]), left[1:]
				}
			}
			merged = append(append(merged, left...), right...)
		}
		sorted, merged = merged, sorted
	}
	for index, entry := range sorted {
		elements[index] = entry.value
	}
	return starlark.NewList(elements)
}

package script

import (
	"strings"

	"go.starlark.net/starlark"
)

// The classes of characters are ASCII, because Unicode's change between Go versions.
const (
	whitespace   = " \t\n\v\f\r"
	digits       = "0123456789"
	lowerLetters = "abcdefghijklmnopqrstuvwxyz"
	upperLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
)

// chargeSearch covers the worst case, in which part is compared at every offset of text.
func (m *machine) chargeSearch(text, part string) {
	m.chargeSteps(1 + len(text)*(1+len(part)/64)/2)
}

// defineSearch defines a method that searches its receiver for its first argument.
func defineSearch(signature string, search func(m *machine, text, part string, a arguments) starlark.Value) *function {
	return newFunction(signature, func(m *machine, a arguments) starlark.Value {
		m.chargeSearch(a.getString(0), a.getString(1))
		return search(m, a.getString(0), a.getString(1), a)
	})
}

func defineIndex(signature string, find func(text, part string) int) *function {
	return defineSearch(signature, func(_ *machine, text, part string, _ arguments) starlark.Value {
		return starlark.MakeInt(find(text, part))
	})
}

func defineAffixTest(signature string, hasAffix func(text, affix string) bool) *function {
	return newFunction(signature, func(m *machine, a arguments) starlark.Value {
		affixes := a[1:]
		if tuple, isTuple := a[1].(starlark.Tuple); isTuple {
			affixes = arguments(tuple)
		}
		for index := range affixes {
			m.chargeSteps(1 + len(affixes.getString(index))/bytesPerStep)
			if hasAffix(a.getString(0), affixes.getString(index)) {
				return starlark.True
			}
		}
		return starlark.False
	})
}

func defineAffixRemoval(signature string, remove func(text, affix string) string) *function {
	return newFunction(signature, func(m *machine, a arguments) starlark.Value {
		m.chargeString(len(a.getString(1)))
		return starlark.String(remove(a.getString(0), a.getString(1)))
	})
}

func defineStrip(signature string, trim func(text, characters string) string) *function {
	return newFunction(signature, func(m *machine, a arguments) starlark.Value {
		text, characters := a.getString(0), whitespace
		if a.has(1) {
			characters = a.getString(1)
		}
		m.chargeSteps((len(text) + callSteps) * (1 + len(characters)/8))
		m.chargeString(0)
		return starlark.String(trim(text, characters))
	})
}

func defineClassTest(signature, characters string) *function {
	return newFunction(signature, func(m *machine, a arguments) starlark.Value {
		text := a.getString(0)
		m.chargeSteps(callSteps + len(text)/4)
		return starlark.Bool(text != "" && strings.TrimLeft(text, characters) == "")
	})
}

func defineCaseMapping(signature string, from, to byte) *function {
	return newFunction(signature, func(m *machine, a arguments) starlark.Value {
		m.chargeSteps(len(a.getString(0)) / 4)
		m.appendString(a.getString(0))
		for index, character := range m.buffer {
			if offset := character - from; int(offset) < len(lowerLetters) {
				m.buffer[index] = to + offset
			}
		}
		return m.takeString()
	})
}

func definePartition(signature string, find func(text, part string) int, isReversed bool) *function {
	return defineSearch(signature, func(m *machine, text, separator string, _ arguments) starlark.Value {
		m.chargeList(4)
		start := find(text, separator)
		end := start + len(separator)
		if start < 0 && isReversed {
			start, end = 0, 0
		} else if start < 0 {
			start, end = len(text), len(text)
		}
		return starlark.Tuple{starlark.String(text[:start]), starlark.String(text[start:end]), starlark.String(text[end:])}
	})
}

func listStringMethods() []*function {
	return []*function{
		defineIndex("string.find(part)", strings.Index),
		defineIndex("string.rfind(part)", strings.LastIndex),
		defineIndex("string.count(part)", strings.Count),
		defineAffixTest("string.startswith(prefix)", strings.HasPrefix),
		defineAffixTest("string.endswith(suffix)", strings.HasSuffix),
		defineAffixRemoval("string.removeprefix(prefix)", strings.TrimPrefix),
		defineAffixRemoval("string.removesuffix(suffix)", strings.TrimSuffix),
		defineStrip("string.strip(characters?)", strings.Trim),
		defineStrip("string.lstrip(characters?)", strings.TrimLeft),
		defineStrip("string.rstrip(characters?)", strings.TrimRight),
		defineClassTest("string.isdigit()", digits),
		defineClassTest("string.isalpha()", lowerLetters+upperLetters),
		defineClassTest("string.isalnum()", digits+lowerLetters+upperLetters),
		defineCaseMapping("string.lower()", 'A', 'a'),
		defineCaseMapping("string.upper()", 'a', 'A'),
		definePartition("string.partition(separator)", strings.Index, false),
		definePartition("string.rpartition(separator)", strings.LastIndex, true),
		defineSearch("string.split(separator, limit?)", splitString),
		defineSearch("string.replace(old, new)", func(m *machine, text, old string, a arguments) starlark.Value {
			return m.replaceText(text, old, a[2], strings.Count(text, old))
		}),
		newFunction("string.format(...)", formatString),
		newFunction("string.join(sequence)", func(m *machine, a arguments) starlark.Value {
			parts := arguments(m.listElements(a[1]))
			for index := range parts {
				if index > 0 {
					m.appendString(a.getString(0))
				}
				m.appendString(parts.getString(index))
			}
			return m.takeString()
		}),
		newFunction("string.elems()", func(m *machine, a arguments) starlark.Value {
			text := a.getString(0)
			m.chargeList(2 * len(text))
			elements := make([]starlark.Value, len(text))
			for index := range elements {
				elements[index] = byteStrings[text[index]]
			}
			return starlark.NewList(elements)
		}),
	}
}

// byteStrings saves elems an allocation for each byte.
var byteStrings = func() (values [256]starlark.Value) {
	for index := range values {
		values[index] = starlark.String([]byte{byte(index)})
	}
	return values
}()

// replaceText requires that text has at least count occurrences of old.
func (m *machine) replaceText(text, old string, value starlark.Value, count int) starlark.Value {
	m.chargeSteps(2 * count)
	// The step counts of format 1 include that charge even if this conversion fails.
	replacement := arguments{value}.getString(0)
	m.chargeString(len(text) + count*len(replacement))
	return starlark.String(strings.Replace(text, old, replacement, count))
}

func splitString(m *machine, text, separator string, a arguments) starlark.Value {
	if separator == "" {
		failf("separator is empty")
	}
	count := strings.Count(text, separator) + 1
	if a.has(2) && a.getInteger(2) >= 0 {
		count = min(count, a.getInteger(2)+1)
	}
	m.chargeList(2 * count)
	elements := make([]starlark.Value, count)
	for index, part := range strings.SplitN(text, separator, count) {
		elements[index] = starlark.String(part)
	}
	return starlark.NewList(elements)
}

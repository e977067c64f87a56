package script

import (
	"encoding/json"
	"math"
	"strings"
	"unicode/utf8"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// correction makes a function of format 1's dialect agree with standard Starlark.
type correction struct {
	parameters string
	run        func(m *machine, a arguments, original implementation) starlark.Value
}

// correctFunctions replaces the elements of functions that have a correction.
func correctFunctions(functions []*function) []*function {
	corrections := map[string]correction{
		"abs":               {"value", correctAbs},
		"bool":              {"value?", defineDefault(starlark.False)},
		"dict":              {"source?", rejectNone},
		"enumerate":         {"sequence, start?", correctEnumerate},
		"float":             {"value?", correctFloat},
		"int":               {"value, base?", correctInt},
		"json.decode":       {"text, default?", correctDecode},
		"list":              {"sequence?", rejectNone},
		"list.pop":          {"index?", rejectNone},
		"range":             {"start, stop?, step?", correctRange},
		"string.lstrip":     {"characters?", correctStrip},
		"string.partition":  {"separator", rejectEmptySeparator},
		"string.replace":    {"old, new, count?", correctReplace},
		"string.rpartition": {"separator", rejectEmptySeparator},
		"string.rstrip":     {"characters?", correctStrip},
		"string.split":      {"separator, limit?", rejectNone},
		"string.strip":      {"characters?", correctStrip},
		"tuple":             {"sequence?", defineDefault(starlark.Tuple{})},
	}
	for index, f := range functions {
		if c, found := corrections[f.name]; found {
			run := func(m *machine, a arguments) starlark.Value { return c.run(m, a, f.run) }
			functions[index] = newFunction(f.name+"("+c.parameters+")", run)
		}
	}
	return functions
}

func defineDefault(value starlark.Value) func(*machine, arguments, implementation) starlark.Value {
	return func(m *machine, a arguments, original implementation) starlark.Value {
		if !a.isGiven(0) {
			a = arguments{value}
		}
		return original(m, a)
	}
}

// rejectNone keeps original from taking None for an omitted argument.
func rejectNone(m *machine, a arguments, original implementation) starlark.Value {
	for index := range a {
		if a.isGiven(index) && !a.has(index) {
			failf("an argument is None")
		}
	}
	return original(m, a)
}

func rejectEmptySeparator(m *machine, a arguments, original implementation) starlark.Value {
	if a.getString(1) == "" {
		failf("separator is empty")
	}
	return original(m, a)
}

func correctStrip(m *machine, a arguments, original implementation) starlark.Value {
	if a.isGiven(1) && a.getString(1) == "" {
		a = a[:1]
	}
	return original(m, a)
}

func correctReplace(m *machine, a arguments, original implementation) starlark.Value {
	if !a.isGiven(3) || a.getInteger(3) < 0 {
		return original(m, a)
	}
	text, old := a.getString(0), a.getString(1)
	m.chargeSearch(text, old)
	return m.replaceText(text, old, a[2], min(strings.Count(text, old), a.getInteger(3)))
}

func correctAbs(m *machine, a arguments, original implementation) starlark.Value {
	if value, isFloat := a[0].(starlark.Float); isFloat && value == 0 {
		a = arguments{starlark.Float(0)}
	}
	return original(m, a)
}

func correctFloat(m *machine, a arguments, original implementation) starlark.Value {
	if !a.isGiven(0) {
		a = arguments{starlark.False}
	}
	if _, isBool := a[0].(starlark.Bool); isBool {
		a = arguments{convertToInteger(m, a)}
	}
	return original(m, a)
}

var prefixBases = map[string]int{"0b": 2, "0B": 2, "0o": 8, "0O": 8, "0x": 16, "0X": 16}

func correctInt(m *machine, a arguments, original implementation) starlark.Value {
	if !a.isGiven(1) {
		return original(m, a)
	}
	text, base := a.getString(0), a.getInteger(1)
	checkNumberLength(text)
	magnitude := strings.TrimLeft(text, "+-")
	switch prefixBase := prefixBases[magnitude[:min(2, len(magnitude))]]; {
	case prefixBase != 0 && (base == 0 || base == prefixBase) && !strings.ContainsAny(magnitude, "+-"):
		text, base = strings.TrimSuffix(text, magnitude)+magnitude[2:], prefixBase
	case base == 0 && strings.HasPrefix(magnitude, "0") && strings.Trim(magnitude, "0") != "":
		failf("%s is not an integer", quoteText(text))
	case base == 0:
		base = 10
	}
	m.chargeString(len(text))
	return original(m, arguments{starlark.String(text), starlark.MakeInt(base)})
}

func correctEnumerate(m *machine, a arguments, original implementation) starlark.Value {
	pairs := original(m, a).(*starlark.List)
	if a.isGiven(1) {
		start := convertValue[starlark.Int](a[1], "int")
		m.chargeSteps(2 * pairs.Len())
		for index := range pairs.Len() {
			pair := pairs.Index(index).(starlark.Tuple)
			pair[0] = m.computeNumber(syntax.PLUS, start, pair[0])
		}
	}
	return pairs
}

// correctRange shifts bounds of more than 32 bits to zero, and the elements back.
func correctRange(m *machine, a arguments, original implementation) starlark.Value {
	if !a.isGiven(1) || isSmallInteger(a[0]) && isSmallInteger(a[1]) {
		return rejectNone(m, a, original)
	}
	start, step := convertValue[starlark.Int](a[0], "int"), 1
	distance, fits := convertValue[starlark.Int](a[1], "int").Sub(start).Int64()
	if a.isGiven(2) {
		step = a.getInteger(2)
	}
	if !fits || distance < math.MinInt32 || distance > math.MaxInt32 {
		failf("stop - start is outside the 32-bit range")
	}
	m.chargeSteps(bigIntegerSteps)
	list := original(m, arguments{starlark.MakeInt(0), starlark.MakeInt64(distance), starlark.MakeInt(step)}).(*starlark.List)
	for index := range list.Len() {
		failOnError(list.SetIndex(index, m.computeNumber(syntax.PLUS, start, list.Index(index))))
	}
	return list
}

// correctDecode returns the default only for a syntax error, and not for a limit or a lossy value.
func correctDecode(m *machine, a arguments, original implementation) starlark.Value {
	if text := a.getString(1); a.isGiven(2) {
		m.chargeSteps(callSteps + len(text)/2)
		m.chargeString(len(text))
		if !utf8.ValidString(text) || !json.Valid([]byte(text)) {
			// The scanner has built an error, and a stack of the open brackets.
			m.chargeSteps(escapedStringSteps)
			m.chargeList(strings.Count(text, "[") + strings.Count(text, "{"))
			return a[2]
		}
	}
	return original(m, a)
}

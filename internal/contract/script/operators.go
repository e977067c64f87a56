package script

import (
	"math"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// listOperators returns the functions whose calls the rewriter inserts, by name.
func listOperators() map[string]implementation {
	operators := map[string]implementation{
		"slice": chargeSlice,
		"dict":  buildDictLiteral,
		"pairs": buildDict,
		"+":     addValues,
		"*":     multiplyValues,
		"==":    func(m *machine, a arguments) starlark.Value { return starlark.Bool(m.areEqual(a[0], a[1], 0)) },
		"!=":    func(m *machine, a arguments) starlark.Value { return starlark.Bool(!m.areEqual(a[0], a[1], 0)) },
		"<":     func(m *machine, a arguments) starlark.Value { return starlark.Bool(m.compareValues(a[0], a[1], 0) < 0) },
		"<=": func(m *machine, a arguments) starlark.Value {
			return starlark.Bool(m.compareValues(a[0], a[1], 0) <= 0)
		},
		">": func(m *machine, a arguments) starlark.Value { return starlark.Bool(m.compareValues(a[0], a[1], 0) > 0) },
		">=": func(m *machine, a arguments) starlark.Value {
			return starlark.Bool(m.compareValues(a[0], a[1], 0) >= 0)
		},
		"in":     func(m *machine, a arguments) starlark.Value { return starlark.Bool(m.containsValue(a[1], a[0])) },
		"not in": func(m *machine, a arguments) starlark.Value { return starlark.Bool(!m.containsValue(a[1], a[0])) },
		"%": func(m *machine, a arguments) starlark.Value {
			if format, isString := a[0].(starlark.String); isString {
				return m.interpolateString(string(format), a[1])
			}
			// The remainder of floats takes time in proportion to the difference of their exponents.
			return m.computeNumber(syntax.PERCENT, convertValue[starlark.Int](a[0], "int"), convertValue[starlark.Int](a[1], "int"))
		},
		"+=": func(m *machine, a arguments) starlark.Value {
			if _, isList := a[0].(*starlark.List); !isList {
				return addValues(m, a)
			}
			extendList(m, a)
			return a[0]
		},
		"|": func(m *machine, a arguments) starlark.Value {
			if _, isDict := a[0].(*dict); !isDict {
				return m.computeNumber(syntax.PIPE, a[0], a[1])
			}
			return m.updateDict(buildDict(m, a[:1]).(*dict), convertValue[*dict](a[1], "dict"))
		},
		"|=": func(m *machine, a arguments) starlark.Value {
			if target, isDict := a[0].(*dict); isDict {
				return m.updateDict(target, convertValue[*dict](a[1], "dict"))
			}
			return m.computeNumber(syntax.PIPE, a[0], a[1])
		},
	}
	for _, token := range []syntax.Token{syntax.MINUS, syntax.SLASH, syntax.SLASHSLASH, syntax.AMP, syntax.CIRCUMFLEX, syntax.LTLT, syntax.GTGT} {
		operators[token.String()] = func(m *machine, a arguments) starlark.Value { return m.computeNumber(token, a[0], a[1]) }
	}
	for _, token := range []syntax.Token{syntax.MINUS, syntax.PLUS, syntax.TILDE} {
		operators["unary"+token.String()] = func(m *machine, a arguments) starlark.Value { return m.checkNumber(starlark.Unary(token, a[0])) }
	}
	return operators
}

// newBodyCharge returns the function that starts a function body or a loop iteration.
func newBodyCharge(body cost) *function {
	return &function{run: func(m *machine, _ arguments) starlark.Value {
		// The stack also holds this function.
		if m.thread.CallStackDepth() > MaxCallDepth+1 {
			failf("calls are nested more than %d levels deep", MaxCallDepth)
		}
		m.chargeSteps(body.steps)
		m.chargeMemory(body.bytes)
		return (*callSelector)(m)
	}}
}

func getSmallInteger(value starlark.Int) (small int64, isSmall bool) {
	small, fits := value.Int64()
	return small, fits && small == int64(int32(small))
}

func isNumber(value starlark.Value) bool {
	switch value.(type) {
	case starlark.Int, starlark.Float:
		return true
	default:
		return false
	}
}

func isSmallInteger(value starlark.Value) bool {
	integer, isInteger := value.(starlark.Int)
	if isInteger {
		_, isInteger = getSmallInteger(integer)
	}
	return isInteger
}

// computeSmallInteger serves the commonest operations, which have no charge of their own: operands and result have 32 bits.
func computeSmallInteger(operator syntax.Token, x, y starlark.Value) (result int64, isComputed bool) {
	left, isLeftInteger := x.(starlark.Int)
	right, isRightInteger := y.(starlark.Int)
	if !isLeftInteger || !isRightInteger {
		return 0, false
	}
	a, isLeftSmall := getSmallInteger(left)
	b, isRightSmall := getSmallInteger(right)
	switch {
	case operator == syntax.PLUS:
		result = a + b
	case operator == syntax.MINUS:
		result = a - b
	case operator == syntax.STAR:
		result = a * b
	case operator == syntax.PERCENT && a >= 0 && b > 0:
		result = a % b
	default:
		return 0, false
	}
	return result, isLeftSmall && isRightSmall && result == int64(int32(result))
}

// computeNumber takes bounded time, because every integer is bounded and the interpreter bounds a shift.
func (m *machine) computeNumber(operator syntax.Token, x, y starlark.Value) starlark.Value {
	if result, isComputed := computeSmallInteger(operator, x, y); isComputed {
		return starlark.MakeInt64(result)
	}
	if !isNumber(x) || !isNumber(y) {
		failf("unknown binary op: %s %s %s", x.Type(), operator, y.Type())
	}
	if !isSmallInteger(x) || !isSmallInteger(y) || operator == syntax.LTLT || operator == syntax.GTGT {
		m.chargeSteps(bigIntegerSteps)
	}
	value, err := starlark.Binary(operator, x, y)
	if err != nil && !y.Truth() && zeroDivisorMessages[operator] != "" {
		panic(&Error{Kind: KindFailure, Message: err.Error(), StableMessage: zeroDivisorMessages[operator]})
	}
	return m.checkNumber(value, err)
}

var zeroDivisorMessages = map[syntax.Token]string{
	syntax.SLASH: "division by zero", syntax.SLASHSLASH: "floored division by zero", syntax.PERCENT: "modulo by zero",
}

// checkNumber charges for a new number, and keeps integers bounded and floats finite.
func (m *machine) checkNumber(value starlark.Value, err error) starlark.Value {
	failOnError(err)
	switch number := value.(type) {
	case starlark.Float:
		if math.IsInf(float64(number), 0) || math.IsNaN(float64(number)) {
			failf("float is not finite")
		}
	case starlark.Int:
		if _, isSmall := getSmallInteger(number); isSmall {
			break
		}
		m.chargeMemory(bigIntegerBytes)
		if _, fits := number.Int64(); !fits && number.BigInt().BitLen() > MaxIntegerBits {
			failf("integer has more than %d bits", MaxIntegerBits)
		}
	}
	return value
}

func addValues(m *machine, a arguments) starlark.Value {
	switch x := a[0].(type) {
	case starlark.String:
		if y, isString := a[1].(starlark.String); isString {
			m.chargeString(len(x) + len(y))
			return x + y
		}
	case *starlark.List, starlark.Tuple:
		if x.Type() == a[1].Type() {
			m.chargeList(starlark.Len(x) + starlark.Len(a[1]))
			sum, err := starlark.Binary(syntax.PLUS, x, a[1])
			failOnError(err)
			return sum
		}
	}
	return m.computeNumber(syntax.PLUS, a[0], a[1])
}

func multiplyValues(m *machine, a arguments) starlark.Value {
	if isNumber(a[0]) {
		a[0], a[1] = a[1], a[0]
	}
	switch repeated := a[0].(type) {
	case starlark.String:
		m.chargeString(len(repeated) * max(a.getInteger(1), 0))
	case *starlark.List, starlark.Tuple:
		m.chargeList(starlark.Len(repeated) * max(a.getInteger(1), 0))
	default:
		return m.computeNumber(syntax.STAR, a[0], a[1])
	}
	product, err := starlark.Binary(syntax.STAR, a[0], a[1])
	failOnError(err)
	return product
}

func (m *machine) containsValue(container, value starlark.Value) bool {
	switch c := container.(type) {
	case starlark.String:
		part := arguments{value}.getString(0)
		m.chargeSearch(string(c), part)
		return strings.Contains(string(c), part)
	case *dict:
		return m.findEntry(c, value) >= 0
	case *sortedSet:
		return c.containsValue(value)
	default:
		return m.findElement(convertValue[starlark.Indexable](container, "string, list, tuple or dict"), value) >= 0
	}
}

func (m *machine) findElement(sequence starlark.Indexable, value starlark.Value) int {
	for index := range sequence.Len() {
		if m.areEqual(sequence.Index(index), value, 0) {
			return index
		}
	}
	return -1
}

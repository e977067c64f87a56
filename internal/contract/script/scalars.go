package script

import (
	"crypto/sha256"
	"encoding/hex"
	"math/big"
	"strconv"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

const (
	// maxNumberBytes bounds the text of a number.
	maxNumberBytes = 100
	// slowFloatSteps is the parsing of a float that may need arbitrary precision.
	slowFloatSteps = 2048
	// maxExactFloatBytes is the longest float without an exponent that never does.
	maxExactFloatBytes = 16
)

func listScalarFunctions() []*function {
	return []*function{
		newFunction("type(value)", func(_ *machine, a arguments) starlark.Value { return starlark.String(a[0].Type()) }),
		newFunction("bool(value)", func(_ *machine, a arguments) starlark.Value { return a[0].Truth() }),
		newFunction("str(value)", func(m *machine, a arguments) starlark.Value {
			m.appendText(a[0])
			return m.takeString()
		}),
		newFunction("int(value, base?)", convertToInteger),
		newFunction("float(value)", func(m *machine, a arguments) starlark.Value {
			if text, isString := a[0].(starlark.String); isString {
				return m.parseFloat(string(text))
			}
			return m.computeNumber(syntax.STAR, a[0], starlark.Float(1))
		}),
		newFunction("abs(value)", func(m *machine, a arguments) starlark.Value {
			if m.compareValues(a[0], starlark.MakeInt(0), 0) < 0 {
				return m.checkNumber(starlark.Unary(syntax.MINUS, a[0]))
			}
			return a[0]
		}),
		newFunction("sha256(text)", func(m *machine, a arguments) starlark.Value {
			text := a.getString(0)
			m.chargeSteps(2*callSteps + len(text)/4)
			m.chargeString(2 * sha256.Size)
			digest := sha256.Sum256([]byte(text))
			return starlark.String(hex.EncodeToString(digest[:]))
		}),
	}
}

func convertToInteger(m *machine, a arguments) starlark.Value {
	switch value := a[0].(type) {
	case starlark.Int:
		return value
	case starlark.String:
		base := 10
		if a.has(1) {
			if base = a.getInteger(1); base < 2 || base > 36 {
				failf("base %d is outside 2..36", base)
			}
		}
		return m.parseInteger(string(value), base)
	case starlark.Bool:
		if value {
			return starlark.MakeInt(1)
		}
		return starlark.MakeInt(0)
	default:
		m.chargeSteps(mixedComparisonSteps)
		return m.checkNumber(starlark.NumberToInt(convertValue[starlark.Float](value, "a string or a number")))
	}
}

func checkNumberLength(text string) {
	if len(text) > maxNumberBytes {
		failf("number of %d characters exceeds %d", len(text), maxNumberBytes)
	}
}

func (m *machine) parseInteger(text string, base int) starlark.Value {
	checkNumberLength(text)
	m.chargeSteps(len(text) / 2)
	if len(text) == 1 && text[0] >= '0' && text[0] <= '9' && base == 10 {
		return starlark.MakeInt(int(text[0] - '0'))
	}
	if value, err := strconv.ParseInt(text, base, 64); err == nil {
		return m.checkNumber(starlark.MakeInt64(value), nil)
	}
	m.chargeSteps(mixedComparisonSteps)
	value, isValid := new(big.Int).SetString(text, base)
	if !isValid {
		failf("%s is not an integer", quoteText(text))
	}
	return m.checkNumber(starlark.MakeBigInt(value), nil)
}

func (m *machine) parseFloat(text string) starlark.Value {
	checkNumberLength(text)
	if m.chargeSteps(2 * callSteps); len(text) > maxExactFloatBytes || strings.ContainsAny(text, "eE") {
		m.chargeSteps(slowFloatSteps)
	}
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		failf("%s is not a finite float", quoteText(text))
	}
	return m.checkNumber(starlark.Float(value), nil)
}

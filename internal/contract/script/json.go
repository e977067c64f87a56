package script

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/go-json-experiment/json/jsontext"
	"go.starlark.net/starlark"
)

// jsonModule is the predeclared name json. The interpreter's own module is unmetered.
type jsonModule struct{ opaqueValue }

func (jsonModule) Type() string { return "json" }

const (
	hexDigits = "0123456789abcdef"
	// escapedStringSteps is the fixed cost of json.Unmarshal.
	escapedStringSteps = 48
)

// encodeJSON returns the compact encoding of value. Keys keep their insertion order.
func (m *machine) encodeJSON(value starlark.Value) []byte {
	m.appendJSON(value, 0)
	encoded := bytes.Clone(m.buffer)
	m.buffer = m.buffer[:0]
	return encoded
}

func (m *machine) appendJSON(value starlark.Value, depth int) {
	checkValueDepth(depth)
	m.chargeSteps(2)
	switch v := value.(type) {
	case starlark.NoneType:
		m.appendString("null")
	case starlark.Bool:
		m.appendString(strconv.FormatBool(bool(v)))
	case starlark.Int:
		if small, fits := v.Int64(); fits {
			var digits [20]byte
			m.appendString(string(strconv.AppendInt(digits[:0], small, 10)))
		} else {
			m.chargeSteps(2 * bigIntegerSteps)
			m.appendString(v.String())
		}
	case starlark.Float:
		m.chargeSteps(2 * bigIntegerSteps)
		m.appendString(v.String())
	case starlark.String:
		m.appendQuoted(string(v))
	case starlark.Indexable:
		m.appendString("[")
		for index := range v.Len() {
			if index > 0 {
				m.appendString(",")
			}
			m.appendJSON(v.Index(index), depth+1)
		}
		m.appendString("]")
	case *dict:
		m.appendString("{")
		for index, entry := range v.entries {
			if index > 0 {
				m.appendString(",")
			}
			m.appendQuoted(string(convertValue[starlark.String](entry.key, "string as the key of a JSON object")))
			m.appendString(":")
			m.appendJSON(entry.value, depth+1)
		}
		m.appendString("}")
	default:
		failf("a %s has no JSON encoding", value.Type())
	}
}

// appendQuoted escapes only what JSON requires. The choices of encoding/json vary between Go versions.
func (m *machine) appendQuoted(text string) {
	if m.chargeSteps(len(text) / 4); !utf8.ValidString(text) {
		failf("string is not valid UTF-8")
	}
	WriteQuoted(text, m.appendString)
}

// WriteQuoted passes the parts of the JSON string for text to write.
func WriteQuoted(text string, write func(part string)) {
	write(`"`)
	start := 0
	for index := range len(text) {
		character := text[index]
		if character >= ' ' && character != '"' && character != '\\' {
			continue
		}
		write(text[start:index])
		if start = index + 1; character >= ' ' {
			write(string([]byte{'\\', character}))
		} else {
			write(string([]byte{'\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&15]}))
		}
	}
	write(text[start:])
	write(`"`)
}

// decodeJSON leaves validation to encoding/json, and charges for each value as it builds it.
// The strings of the result alias encoded, which must not change during the call.
func (m *machine) decodeJSON(encoded []byte) starlark.Value {
	m.chargeSteps(callSteps + len(encoded)/2)
	if value, isCounter := parseCounter(encoded); isCounter {
		return starlark.MakeInt(value)
	}
	m.chargeString(len(encoded))
	if !json.Valid(encoded) || !utf8.Valid(encoded) {
		failf("text of %d bytes is not valid JSON in UTF-8", len(encoded))
	}
	d := jsonDecoder{machine: m, rest: unsafe.String(&encoded[0], len(encoded))}
	return d.decodeValue(0)
}

// parseCounter decodes the commonest record without allocating: a positive integer of at most 9 digits.
func parseCounter(encoded []byte) (value int, isCounter bool) {
	if len(encoded) < 1 || len(encoded) > 9 || encoded[0] < '1' || encoded[0] > '9' {
		return 0, false
	}
	value, err := strconv.Atoi(string(encoded))
	return value, err == nil
}

// jsonDecoder reads valid JSON.
type jsonDecoder struct {
	*machine
	rest string
}

// peekToken skips whitespace and separators, and returns the next byte.
func (d *jsonDecoder) peekToken() byte {
	for d.rest[0] <= ' ' || d.rest[0] == ',' || d.rest[0] == ':' {
		d.rest = d.rest[1:]
	}
	return d.rest[0]
}

func (d *jsonDecoder) takeBytes(count int) (token string) {
	token, d.rest = d.rest[:count], d.rest[count:]
	return token
}

func (d *jsonDecoder) decodeValue(depth int) starlark.Value {
	checkValueDepth(depth)
	d.chargeSteps(2)
	switch d.peekToken() {
	case '"':
		return d.decodeString()
	case '[':
		d.chargeList(0)
		var elements []starlark.Value
		for d.takeBytes(1); d.peekToken() != ']'; {
			d.chargeMemory(elementBytes)
			elements = append(elements, d.decodeValue(depth+1))
		}
		d.takeBytes(1)
		return starlark.NewList(elements)
	case '{':
		object := d.newDict()
		for d.takeBytes(1); d.peekToken() != '}'; {
			key := d.decodeString()
			d.addDistinctEntry(object, key, d.decodeValue(depth+1))
		}
		d.takeBytes(1)
		return object
	case 'n':
		d.takeBytes(len("null"))
		return starlark.None
	case 't':
		d.takeBytes(len("true"))
		return starlark.True
	case 'f':
		d.takeBytes(len("false"))
		return starlark.False
	}
	length, isFloat := 0, false
	for ; length < len(d.rest) && d.rest[length] > ' ' && d.rest[length] != ',' && d.rest[length] != ']' && d.rest[length] != '}'; length++ {
		isFloat = isFloat || d.rest[length] == '.' || d.rest[length] > '9'
	}
	if isFloat {
		token := d.takeBytes(length)
		value := d.parseFloat(token)
		if !d.budget.AllowsLossyJSON && !isExactDecimal(token) {
			failf("a float cannot hold a decimal number of %d characters without rounding; use a string", length)
		}
		return value
	}
	return d.parseInteger(d.takeBytes(length), 10)
}

func (d *jsonDecoder) decodeString() starlark.Value {
	end, isEscaped := 1, false
	for ; d.rest[end] != '"'; end++ {
		if d.rest[end] == '\\' {
			end, isEscaped = end+1, true
		}
	}
	quoted := d.takeBytes(end + 1)
	if d.chargeString(0); !isEscaped {
		return starlark.String(quoted[1:end])
	}
	d.chargeSteps(escapedStringSteps + len(quoted))
	d.chargeMemory(3 * len(quoted))
	if !d.budget.AllowsLossyJSON && strings.Contains(quoted, `\u`) && !jsontext.Value(quoted).IsValid() {
		failf("a JSON string has an escape of an unpaired surrogate")
	}
	var text string
	failOnError(json.Unmarshal([]byte(quoted), &text))
	return starlark.String(text)
}

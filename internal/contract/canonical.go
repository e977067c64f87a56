package contract

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Serializers spell one JSON value in several ways, so a retry need not have the bytes of the first attempt. The canonical
// form removes what a contract cannot observe: whitespace, string escapes and the notation of a float. Unlike RFC 8785, it
// keeps the order of members, every digit of an integer, and the difference between 1 and 1.0, which a contract observes.
// Executors store digests of this form, so it must never change.

// maxCanonicalDepth exceeds the nesting depth that a contract accepts. It makes the decoder's own limit irrelevant.
const maxCanonicalDepth = 1000

// Digests holds a transaction's Digest and UnboundDigest.
type Digests struct {
	Digest        ledger.Hash
	UnboundDigest []byte
}

// computeCanonicalDigests returns the digests that t would have if the arguments of its calls were canonical.
func (t *Transaction) computeCanonicalDigests() Digests {
	isNoncanonical := func(operation *wire.Operation) bool {
		call := operation.GetCall()
		return call != nil && !bytes.Equal(call.Arguments, canonicalizeArguments(call.Arguments))
	}
	if !t.hasCall || !slices.ContainsFunc(t.operations, isNoncanonical) {
		return Digests{t.Digest, t.UnboundDigest}
	}
	var body wire.Transaction
	_ = body.UnmarshalVTUnsafe(t.Encoded) // Parse has decoded the same bytes.
	CanonicalizeCalls(&body)
	return Digests{ComputeDigest(wire.Encode(&body)), new(computeUnboundDigest(body.IdempotencyKey, body.Operations))[:]}
}

// CanonicalizeCalls replaces the arguments of each call of body with their canonical form.
func CanonicalizeCalls(body *wire.Transaction) {
	for _, operation := range body.Operations {
		if call := operation.GetCall(); call != nil {
			call.Arguments = canonicalizeArguments(call.Arguments)
		}
	}
}

// canonicalizeArguments returns the canonical form of one JSON value, and any other text unchanged.
func canonicalizeArguments(arguments []byte) []byte {
	if !hasVariableSpelling(arguments) {
		return arguments
	}
	return rewriteArguments(arguments)
}

// hasVariableSpelling reports whether JSON text has an escape or, outside its strings, whitespace or a float.
func hasVariableSpelling(text []byte) bool {
	isInString, previous := false, byte(0)
	for _, character := range text {
		switch {
		case character == '\\':
			return true
		case character == '"':
			isInString = !isInString
		case isInString:
		case character <= ' ', '0' <= previous && previous <= '9' && (character == '.' || character == 'e' || character == 'E'):
			return true
		}
		previous = character
	}
	return false
}

func rewriteArguments(arguments []byte) []byte {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(arguments), jsontext.AllowDuplicateNames(true))
	canonical := make([]byte, 0, len(arguments))
	for len(canonical) == 0 || decoder.StackDepth() > 0 {
		startOffset := decoder.InputOffset()
		token, err := decoder.ReadToken()
		if err != nil || decoder.StackDepth() > maxCanonicalDepth {
			return arguments
		}
		text := bytes.TrimSpace(arguments[startOffset:decoder.InputOffset()])
		if text[0] == ',' || text[0] == ':' {
			canonical, text = append(canonical, text[0]), bytes.TrimSpace(text[1:])
		}
		switch {
		case token.Kind() == '"' && bytes.ContainsRune(text, '\\'):
			canonical, _ = jsontext.AppendQuote(canonical, token.String()) // The decoder has validated the string.
		case token.Kind() == '0' && bytes.ContainsAny(text, ".eE"):
			canonical = appendCanonicalFloat(canonical, text)
		default:
			canonical = append(canonical, text...)
		}
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return arguments
	}
	return canonical
}

// appendCanonicalFloat appends the sign, the significant digits and the exponent of a JSON number: 1.50 becomes 15e-1.
func appendCanonicalFloat(output, number []byte) []byte {
	mantissa, exponent := number, int64(0)
	if index := bytes.IndexAny(number, "eE"); index >= 0 {
		var err error
		if exponent, err = strconv.ParseInt(string(number[index+1:]), 10, 32); err != nil {
			return append(output, number...)
		}
		mantissa = number[:index]
	}
	if mantissa[0] == '-' {
		output, mantissa = append(output, '-'), mantissa[1:]
	}
	integer, fraction, _ := bytes.Cut(mantissa, []byte("."))
	digits := bytes.TrimLeft(slices.Concat(integer, fraction), "0")
	significant := bytes.TrimRight(digits, "0")
	if len(significant) == 0 {
		return append(output, "0e0"...)
	}
	return fmt.Appendf(output, "%se%d", significant, exponent+int64(len(digits)-len(significant)-len(fraction)))
}

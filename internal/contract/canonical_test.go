package contract

import (
	"bytes"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestCanonicalDigestsAreEqualOnlyForEqualArguments(t *testing.T) {
	computeDigests := func(arguments string) Digests {
		call := &wire.Call{Contract: "c", Version: 1, Function: "f", Arguments: []byte(arguments)}
		body := &wire.Transaction{IdempotencyKey: []byte("k"), Operations: []*wire.Operation{{Kind: &wire.Operation_Call{Call: call}}}}
		return require.Value(Parse(wire.Encode(body))).Canonical
	}
	deepArray := strings.Repeat("[", maxCanonicalDepth+1) + strings.Repeat("]", maxCanonicalDepth+1)
	equivalenceClasses := [][]string{
		{`"a/b"`, `"a\/b"`, ` "\u0061/b"` + "\n"},
		{`{"Zürich":["😀","<\n"]}`, `{ "Z\u00fcrich" : [ "\ud83d\uDE00" , "\u003c\u000A" ] }`},
		{`"a b"`}, {`"ab"`}, {`" ab"`}, {`"1.5"`}, {`"1.50"`}, {`"\\u0061"`}, {`"a"`},
		{`1.5`, `1.50`, `15e-1`, `0.015E+02`}, {`-1.5`}, {`15.0`, `1.5e1`}, {`15`}, {`150.0`},
		{`0.0`, `0e5`, `0.000`}, {`-0.0`}, {`0`}, {`1e99999999999`}, {`1e99999999998`},
		{`9007199254740993`}, {`9007199254740992`},
		{`{"a":1,"b":2}`}, {`{"b":2,"a":1}`}, {`{"a":1,"a":2}`}, {`{"a":2}`}, {`[1,2]`, `[1, 2]`}, {`[12]`},
		// Invalid JSON equals no other text.
		{`[1 2]`}, {`1 5`}, {`1`}, {`[1,2,]`}, {`[1,2`}, {`"\ud83d"`}, {"\"\xff\""}, {`"\ufffd"`}, {` `}, {deepArray}, {deepArray + " "},
	}
	for classIndex, class := range equivalenceClasses {
		for _, arguments := range class {
			for otherIndex, other := range equivalenceClasses {
				a, b, isExpectedEqual := computeDigests(arguments), computeDigests(other[0]), classIndex == otherIndex
				if (a.Digest == b.Digest) != isExpectedEqual || bytes.Equal(a.UnboundDigest, b.UnboundDigest) != isExpectedEqual {
					t.Errorf("the equality of the digests of %.50q and %.50q is not %t", arguments, other[0], isExpectedEqual)
				}
			}
		}
	}
}

func TestArgumentsWithoutVariableSpellingAreCanonical(t *testing.T) {
	tokens := []string{`{"a":`, `}`, `[`, `]`, `,`, `"`, `"a b"`, `"1e5"`, `\u0041`, ` `, "\n", `1`, `-0`, `.50`, `e1`, `E+1`, `true`}
	texts := []string{""}
	for range 4 {
		for _, prefix := range texts {
			for _, token := range tokens {
				text := prefix + token
				if !hasVariableSpelling([]byte(text)) && string(rewriteArguments([]byte(text))) != text {
					t.Fatalf("%q is taken for canonical, but is not", text)
				}
				texts = append(texts, text)
			}
		}
	}
}

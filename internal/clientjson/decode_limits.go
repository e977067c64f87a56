package clientjson

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
)

// maxFieldNameBytes holds the longest field name of an Operation, even if every character is escaped.
const maxFieldNameBytes = 128

// checkDecodedSize rejects operations that exceed the ledger's limits, without storing any part of them. Decoding
// takes tens of bytes for each array element and member name, and copies a name into its errors several times.
// A syntax error ends the check, because it ends the decoding too.
func checkDecodedSize(text []byte) error {
	// The depth of an operation's members is 2, within the array and the operation.
	const memberDepth = 2
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	var fieldName []byte
	for elementCount, argumentBytes := 0, 0; ; {
		depth := decoder.StackDepth()
		containerKind, index := decoder.StackIndex(depth)
		scalar, isValid := readScalarOrDelimiter(decoder)
		switch {
		case !isValid:
			return nil
		case depth == memberDepth && containerKind == '{' && index%2 == 0:
			if len(scalar) > maxFieldNameBytes {
				return fmt.Errorf("unknown field %.64q", scalar[1:])
			}
			fieldName, _ = jsontext.AppendUnquote(fieldName[:0], scalar) // It is empty at the end of the operation.
		case depth <= memberDepth:
		case string(fieldName) == "arguments":
			// This is a lower bound on the compact JSON that the SDK sends.
			argumentBytes += max(len(scalar), 1)
		case decoder.StackDepth() > memberDepth:
			elementCount++
		}
		if elementCount > contract.MaxKeyReferences {
			return fmt.Errorf("the operations name more than %d keys", contract.MaxKeyReferences)
		}
		if argumentBytes > ledger.MaxSubmissionBytes {
			return fmt.Errorf("the arguments exceed a transaction's limit of %d bytes", ledger.MaxSubmissionBytes)
		}
	}
}

// readScalarOrDelimiter consumes one token, and returns its JSON text unless it is a bracket or a brace.
func readScalarOrDelimiter(decoder *jsontext.Decoder) (scalar []byte, isValid bool) {
	switch decoder.PeekKind() {
	case '[', ']', '{', '}':
		_, err := decoder.ReadToken()
		return nil, err == nil
	default:
		scalar, err := decoder.ReadValue()
		return scalar, err == nil
	}
}

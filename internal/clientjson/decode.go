package clientjson

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/strictjson"
)

const (
	// MaxOperationsBytes leaves room for the escapes of the largest transaction.
	MaxOperationsBytes = 8 * ledger.MaxSubmissionBytes
	// maxOperationCount is the ledger's limit, which bounds the memory of a decoded array too.
	maxOperationCount = contract.MaxKeyReferences
	// maxUncheckedBytes is the longest text that is decoded without checkDecodedSize, which takes a second pass.
	maxUncheckedBytes = 4 << 10
)

var errEmptySource = errors.New("from is empty; name a collection, or omit it")

// SourceName is the collection that an operation reads, or empty for the transaction's own.
type SourceName string

// UnmarshalText rejects an empty text, as from an unset variable, which would make a condition check the wrong collection.
func (n *SourceName) UnmarshalText(text []byte) error {
	if *n = SourceName(text); *n == "" {
		return errEmptySource
	}
	return nil
}

// DecodeOperations decodes a JSON array of operations. It rejects what it could not
// keep intact: an unknown, repeated or null field, invalid UTF-8 and an unpaired surrogate.
func DecodeOperations(text []byte) (operations []Operation, err error) {
	if !utf8.Valid(text) {
		return nil, errors.New(`the text is not UTF-8; give binary data as "value_base64"`)
	}
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	if len(text) > maxUncheckedBytes {
		if err := checkDecodedSize(text); err != nil {
			return nil, err
		}
	}
	decoder, decodeOptions := jsontext.NewDecoder(bytes.NewBuffer(text)), strictjson.SelectOptions(text)
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '[' {
		return nil, errors.New(`the text is not a JSON array such as [{"op":"get","key":"k"}]`)
	}
	for decoder.PeekKind() != ']' {
		if len(operations) == maxOperationCount {
			return nil, fmt.Errorf("the array has more than %d operations", maxOperationCount)
		}
		operations = append(operations, Operation{})
		if err := json.UnmarshalDecode(decoder, &operations[len(operations)-1], decodeOptions); err != nil {
			return nil, fmt.Errorf("operation %d: %w", len(operations)-1, explainDecodeError(err))
		}
	}
	if _, err := decoder.ReadToken(); err != nil {
		return nil, explainDecodeError(err)
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, errors.New("the text has data after the array of operations")
	}
	return operations, nil
}

func explainDecodeError(err error) error {
	if errors.Is(err, errEmptySource) {
		return errEmptySource
	}
	return strictjson.ExplainError(err)
}

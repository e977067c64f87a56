package client

import (
	"bytes"
	"errors"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var errInvalidUnicode = errors.New("the arguments have text that is not UTF-8, or an unpaired surrogate; " +
	"pass binary data as hexadecimal digits or base64")

// checkUnicode returns an error if a contract would receive U+FFFD in place of other text of arguments.
// encoded is their JSON, in which encoding/json has replaced each invalid byte with an escape.
func checkUnicode(arguments any, encoded []byte) error {
	if utf8.Valid(encoded) && !bytes.Contains(encoded, []byte(`\u`)) {
		return nil
	}
	_, err := json.Marshal(arguments, jsonv1.DefaultOptionsV1(), jsontext.AllowInvalidUTF8(false))
	if err != nil {
		return errInvalidUnicode // The encoder's error may quote the arguments.
	}
	return nil
}

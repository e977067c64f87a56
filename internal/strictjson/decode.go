package strictjson

import (
	"bytes"
	jsonv1 "encoding/json"
	"errors"
	"fmt"
	"reflect"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

var errNull = errors.New("null value")

var (
	baseOptions      = json.RejectUnknownMembers(true)
	nullCheckOptions = json.JoinOptions(baseOptions, json.WithUnmarshalers(json.UnmarshalFromFunc(rejectNull)))
)

// rejectNull runs before the decoding of each value. The decoder would take null, as from an unset variable or
// JavaScript's NaN, for an omitted field.
func rejectNull(decoder *jsontext.Decoder, target any) error {
	if _, isRaw := target.(*jsonv1.RawMessage); !isRaw && decoder.PeekKind() == 'n' {
		return errNull
	}
	return errors.ErrUnsupported // This selects the default decoding.
}

// SelectOptions returns the options with which to decode text, or a part of it. Only a json.RawMessage accepts null.
func SelectOptions(text []byte) json.Options {
	if bytes.Contains(text, []byte("null")) {
		return nullCheckOptions
	}
	return baseOptions
}

// Unmarshal decodes text into target. An error starts with its line number.
func Unmarshal(text []byte, target any) error {
	err := json.Unmarshal(text, target, SelectOptions(text))
	if err == nil {
		return nil
	}
	var offset int64
	if syntactic, isSyntactic := errors.AsType[*jsontext.SyntacticError](err); isSyntactic {
		offset = syntactic.ByteOffset
	} else if semantic, isSemantic := errors.AsType[*json.SemanticError](err); isSemantic {
		offset = semantic.ByteOffset
	}
	return fmt.Errorf("line %d: %w", 1+bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n")), ExplainError(err))
}

// ExplainError replaces the decoder's message, which can quote a value.
func ExplainError(err error) error {
	if syntactic, isSyntactic := errors.AsType[*jsontext.SyntacticError](err); isSyntactic {
		if errors.Is(err, jsontext.ErrDuplicateName) {
			return fmt.Errorf("repeated field at byte %d", syntactic.ByteOffset)
		}
		return fmt.Errorf("invalid or incomplete JSON at byte %d", syntactic.ByteOffset)
	}
	semantic, isSemantic := errors.AsType[*json.SemanticError](err)
	switch {
	case !isSemantic:
		return errors.New("invalid or incomplete JSON")
	case errors.Is(err, errNull):
		return fmt.Errorf("%s is null; give a value, or omit it", semantic.JSONPointer)
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("unknown field %.64q; names are case-sensitive", semantic.JSONPointer.LastToken())
	case semantic.JSONKind == '0' && semantic.GoType.Kind() >= reflect.Int && semantic.GoType.Kind() <= reflect.Uint64:
		return fmt.Errorf("%s has the wrong type or range, expected %s without a decimal point or an exponent", semantic.JSONPointer, semantic.GoType)
	default:
		return fmt.Errorf("%s has the wrong type or range, expected %s", semantic.JSONPointer, semantic.GoType)
	}
}

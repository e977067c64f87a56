package importer

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// base64Suffix marks the field in which an export has a key or value that is not UTF-8.
const base64Suffix = "_base64"

var errNotObject = errors.New("it is not one complete JSON object in UTF-8, without repeated names; JSON Lines has one object per line, as \"jq -c '.[]'\" makes of an array")

// jsonRow is the members of one object. Its slices alias the line.
type jsonRow struct {
	Options
	decoder jsontext.Decoder
	input   bytes.Buffer
	fields  []jsonField
	// hasFieldValues and hasObjectValues record whether an earlier line's value was one field, or the whole object.
	hasFieldValues, hasObjectValues bool
}

type jsonField struct {
	name  []byte
	value jsontext.Value
}

func (o Options) readJSONLines(text *textReader, visit visitFunc) error {
	row := &jsonRow{Options: o}
	var key, value []byte
	return text.scanRows(1, splitLine, func(line int, content []byte) (err error) {
		content = trimLine(content)
		if len(content) == 0 {
			return nil
		}
		key, value, err = row.convertLine(content, key[:0], value[:0])
		if err != nil {
			return err
		}
		return visit(line, key, value)
	})
}

// parseLine fills fields. It drops the decoder's errors, which quote the input.
func (r *jsonRow) parseLine(content []byte) error {
	r.input, r.fields = *bytes.NewBuffer(content), r.fields[:0]
	r.decoder.Reset(&r.input)
	if token, err := r.decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return errNotObject
	}
	readValue := func() jsontext.Value {
		value, _ := r.decoder.ReadValue()
		end := int(r.decoder.InputOffset())
		return content[end-len(value) : end]
	}
	for r.decoder.PeekKind() == '"' {
		name, value := readValue(), readValue()
		if len(name) == 0 || len(value) == 0 {
			return errNotObject
		}
		r.fields = append(r.fields, jsonField{unquoteValue(name), value})
	}
	if token, err := r.decoder.ReadToken(); err != nil || token.Kind() != '}' || int(r.decoder.InputOffset()) != len(content) {
		return errNotObject
	}
	return nil
}

// unquoteValue returns the text of a valid string, and the JSON of any other value.
func unquoteValue(value jsontext.Value) []byte {
	if value.Kind() != '"' {
		return value
	}
	if !bytes.Contains(value, []byte{'\\'}) {
		return value[1 : len(value)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, value)
	return text
}

// findIndex prefers the exact name to one in another letter case. It returns -1 if there is neither.
func (r *jsonRow) findIndex(name string) int {
	index := slices.IndexFunc(r.fields, func(field jsonField) bool { return string(field.name) == name })
	if index < 0 {
		index = slices.IndexFunc(r.fields, func(field jsonField) bool { return bytes.EqualFold(field.name, []byte(name)) })
	}
	return index
}

// findField returns nil for a field that is absent or null.
func (r *jsonRow) findField(name string) jsontext.Value {
	index := r.findIndex(name)
	if index < 0 || r.fields[index].value.Kind() == 'n' {
		return nil
	}
	return r.fields[index].value
}

// readField returns the content of the field name, or else of its base64 form.
func (r *jsonRow) readField(name string) (content []byte, found bool, err error) {
	if value := r.findField(name); value != nil {
		return unquoteValue(value), true, nil
	}
	value := r.findField(name + base64Suffix)
	if value == nil {
		return nil, false, nil
	}
	if content, err = base64.StdEncoding.AppendDecode(nil, unquoteValue(value)); err != nil {
		return nil, true, fmt.Errorf("field %q is not base64", name+base64Suffix)
	}
	return content, true, nil
}

// hasOnlyKeyAndValue reports whether exactly one field is outside the key, and that field is valueColumn.
func (r *jsonRow) hasOnlyKeyAndValue(keyColumns []string) bool {
	isValueName := func(name string) bool {
		return strings.EqualFold(name, valueColumn) || strings.EqualFold(name, valueColumn+base64Suffix)
	}
	return len(r.fields) == len(keyColumns)+1 && !slices.ContainsFunc(keyColumns, isValueName) &&
		(r.findIndex(valueColumn) >= 0 || r.findIndex(valueColumn+base64Suffix) >= 0)
}

func (r *jsonRow) convertLine(content, key, value []byte) (_, _ []byte, err error) {
	if err := r.parseLine(content); err != nil {
		return nil, nil, err
	}
	keyColumns := r.listKeyColumns()
	for index, name := range keyColumns {
		part, _, err := r.readField(name)
		if err == nil {
			key, err = r.appendKeyPart(key, index, part)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	name := cmp.Or(r.ValueColumn, valueColumn)
	isFieldValue := r.ValueColumn != "" || r.hasOnlyKeyAndValue(keyColumns)
	r.hasFieldValues, r.hasObjectValues = r.hasFieldValues || isFieldValue, r.hasObjectValues || !isFieldValue
	if r.hasFieldValues && r.hasObjectValues {
		return nil, nil, fmt.Errorf("some lines have only the key and the field %q, and others do not, so the value "+
			"could be that field or the whole object; give all lines the same fields, or pass --value", name)
	}
	if isFieldValue {
		field, found, err := r.readField(name)
		if !found {
			return nil, nil, fmt.Errorf(`field %q is missing or null; write "" for an empty value, or delete the line`, name)
		}
		return key, append(value, field...), err
	}
	// Compacting keeps the spelling of strings and numbers.
	row := jsontext.Value(append(value, content...))
	err = row.Compact()
	return key, row, err
}

package clientjson

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pinegate.example/cordon/client"
)

// Operation is the command-line and JSON form of a client.Operation.
type Operation struct {
	Name         string     `json:"op"`
	Key          string     `json:"key"`
	From         SourceName `json:"from"`
	Value        *string    `json:"value"`
	ValueBase64  *string    `json:"value_base64"`
	Amount       *int64     `json:"amount"`
	Minimum      *int64     `json:"min"`
	Maximum      *int64     `json:"max"`
	Position     *uint64    `json:"position"`
	Destinations []string   `json:"to"`
	// A call has its contract in Key.
	Function  *string         `json:"function"`
	Arguments json.RawMessage `json:"arguments"`
}

type operationSyntax struct {
	required, optional []string
	build              func(*Operation, []byte) client.Operation
}

var operationSyntaxes = map[string]operationSyntax{
	"get":    {nil, []string{"from"}, func(o *Operation, _ []byte) client.Operation { return client.Get(o.Key) }},
	"put":    {[]string{"value"}, nil, func(o *Operation, value []byte) client.Operation { return client.Put(o.Key, value) }},
	"delete": {nil, nil, func(o *Operation, _ []byte) client.Operation { return client.Delete(o.Key) }},
	"purge":  {nil, nil, func(o *Operation, _ []byte) client.Operation { return client.Purge(o.Key) }},
	"add":    {[]string{"amount"}, []string{"min", "max"}, func(o *Operation, _ []byte) client.Operation { return client.Add(o.Key, *o.Amount) }},
	"transfer": {[]string{"amount", "to"}, nil, func(o *Operation, _ []byte) client.Operation {
		return client.Transfer(o.Key, *o.Amount, o.Destinations...)
	}},
	"copy": {[]string{"to"}, []string{"from"}, func(o *Operation, _ []byte) client.Operation {
		return client.Copy(string(o.From), o.Key, o.Destinations...)
	}},
	"call": {[]string{"function", "arguments"}, nil, func(o *Operation, _ []byte) client.Operation {
		return client.Call(o.Key, *o.Function, o.Arguments)
	}},
	"require-exists": {nil, []string{"from"}, func(o *Operation, _ []byte) client.Operation { return client.RequireExists(o.Key) }},
	"require-absent": {nil, []string{"from"}, func(o *Operation, _ []byte) client.Operation { return client.RequireAbsent(o.Key) }},
	"require-equals": {[]string{"value"}, []string{"from"}, func(o *Operation, value []byte) client.Operation {
		return client.RequireEquals(o.Key, value)
	}},
	"require-unchanged-since": {[]string{"position"}, []string{"from"}, func(o *Operation, _ []byte) client.Operation {
		return client.RequireUnchangedSince(o.Key, *o.Position)
	}},
}

// GetOperationFields returns the fields of the named operation after its key, by JSON name.
// required is in the order of the command line, where "to" takes the remaining arguments.
func GetOperationFields(name string) (required, optional []string, err error) {
	syntax, err := findSyntax(name)
	return syntax.required, syntax.optional, err
}

func findSyntax(name string) (operationSyntax, error) {
	syntax, found := operationSyntaxes[name]
	if !found {
		return syntax, fmt.Errorf("unknown operation; use one of %s", strings.Join(slices.Sorted(maps.Keys(operationSyntaxes)), ", "))
	}
	return syntax, nil
}

// ConvertOperations returns the SDK's form of operations.
func ConvertOperations(operations []Operation) (converted []client.Operation, err error) {
	converted = make([]client.Operation, len(operations))
	for index := range operations {
		if converted[index], err = operations[index].convert(); err != nil {
			return nil, fmt.Errorf("operation %d: %w", index, err)
		}
	}
	return converted, nil
}

// convert checks that o has exactly the fields of its operation.
func (o *Operation) convert() (client.Operation, error) {
	syntax, err := findSyntax(o.Name)
	if err != nil {
		return client.Operation{}, err
	}
	if o.Key == "" {
		return client.Operation{}, fmt.Errorf(`%s needs a nonempty "key"`, o.Name)
	}
	presence := map[string]bool{
		"from": o.From != "", "value": o.Value != nil || o.ValueBase64 != nil, "amount": o.Amount != nil,
		"min": o.Minimum != nil, "max": o.Maximum != nil, "position": o.Position != nil, "to": o.Destinations != nil,
		"function": o.Function != nil, "arguments": o.Arguments != nil,
	}
	for _, field := range slices.Sorted(maps.Keys(presence)) {
		isRequired := slices.Contains(syntax.required, field)
		if isRequired && !presence[field] {
			return client.Operation{}, fmt.Errorf("%s needs %q", o.Name, field)
		}
		if !isRequired && presence[field] && !slices.Contains(syntax.optional, field) {
			return client.Operation{}, fmt.Errorf("%s does not take %q", o.Name, field)
		}
	}
	value, err := o.decodeValue()
	if err != nil {
		return client.Operation{}, err
	}
	operation := syntax.build(o, value).From(string(o.From))
	if o.Minimum != nil {
		operation = operation.WithMinimum(*o.Minimum)
	}
	if o.Maximum != nil {
		operation = operation.WithMaximum(*o.Maximum)
	}
	return operation, nil
}

func (o *Operation) decodeValue() ([]byte, error) {
	switch {
	case o.Value != nil && o.ValueBase64 != nil:
		return nil, errors.New(`"value" and "value_base64" exclude each other`)
	case o.Value != nil:
		return []byte(*o.Value), nil
	case o.ValueBase64 != nil:
		value, err := base64.StdEncoding.DecodeString(*o.ValueBase64)
		if err != nil {
			return nil, fmt.Errorf(`"value_base64": %w`, err)
		}
		return value, nil
	}
	return nil, nil
}

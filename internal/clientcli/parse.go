package clientcli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/ledger"
)

const (
	// separator is the argument between two operations.
	separator = ","
)

// ParseOperations parses arguments such as "add stock -5 min=0 , put order shipped".
func ParseOperations(arguments []string) ([]clientjson.Operation, error) {
	var operations []clientjson.Operation
	for len(arguments) > 0 {
		operation, rest, err := parseFirstOperation(arguments)
		if err != nil {
			return nil, fmt.Errorf("operation %d: %w", len(operations), err)
		}
		operations, arguments = append(operations, operation), rest
	}
	return operations, nil
}

func parseFirstOperation(arguments []string) (operation clientjson.Operation, rest []string, err error) {
	required, optional, err := clientjson.GetOperationFields(arguments[0])
	if err != nil {
		return operation, nil, err
	}
	// A key or a value in a required position may itself be the separator.
	end := min(2+len(required), len(arguments))
	for end < len(arguments) && arguments[end] != separator {
		end++
	}
	operands, rest := arguments[1:end], arguments[min(end+1, len(arguments)):]
	var options []string
	for len(operands) > 1+len(required) {
		name, _, hasValue := strings.Cut(operands[len(operands)-1], "=")
		if !hasValue || !slices.Contains(optional, name) {
			break
		}
		if slices.ContainsFunc(options, func(option string) bool { return strings.HasPrefix(option, name+"=") }) {
			return operation, nil, fmt.Errorf("the option %s is repeated", name)
		}
		operands, options = operands[:len(operands)-1], append(options, operands[len(operands)-1])
	}
	if operation, err = ParseOperation(arguments[0], operands); err != nil {
		return operation, nil, err
	}
	for _, option := range options {
		name, text, _ := strings.Cut(option, "=")
		err = errors.Join(err, setField(&operation, name, text))
	}
	return operation, rest, err
}

// ParseOperation parses the key and the required fields of the named operation.
func ParseOperation(name string, operands []string) (clientjson.Operation, error) {
	required, _, err := clientjson.GetOperationFields(name)
	if err != nil {
		return clientjson.Operation{}, err
	}
	if extraCount := len(operands) - 1 - len(required); extraCount < 0 || extraCount > 0 && !slices.Contains(required, "to") {
		return clientjson.Operation{}, fmt.Errorf("%s has %d arguments, expected %s", name, len(operands),
			strings.ToUpper(strings.Join(append([]string{"key"}, required...), " ")))
	}
	operation := clientjson.Operation{Name: name, Key: operands[0]}
	for index, text := range operands[1:] {
		if err := setField(&operation, required[min(index, len(required)-1)], text); err != nil {
			return clientjson.Operation{}, err
		}
	}
	return operation, nil
}

func setField(o *clientjson.Operation, field, text string) (err error) {
	switch field {
	case "from":
		return o.From.UnmarshalText([]byte(text))
	case "value":
		o.Value = &text
	case "to":
		o.Destinations = append(o.Destinations, text)
		return checkDestination(text)
	case "function":
		o.Function = &text
	case "arguments":
		o.Arguments, err = parseCallArguments(text)
		return err
	case "amount":
		o.Amount, err = parseInteger(text)
	case "min":
		o.Minimum, err = parseInteger(text)
	case "max":
		o.Maximum, err = parseInteger(text)
	case "position":
		o.Position = new(uint64)
		*o.Position, err = strconv.ParseUint(text, 10, 64)
	}
	if err != nil {
		return fmt.Errorf("%s is not a decimal 64-bit integer", field)
	}
	return nil
}

// checkDestination rejects a misplaced option or separator, which a list of destinations would take for a key.
func checkDestination(text string) error {
	const remedy = `if it is a key, use "cordon tx --file"`
	if name, _, hasValue := strings.Cut(text, "="); hasValue && slices.Contains([]string{"from", "min", "max"}, name) {
		return fmt.Errorf("destination %q looks like an option that is misplaced or does not apply; %s", text, remedy)
	}
	if index := strings.LastIndex(text, separator); index >= 0 {
		suffix := text[index+len(separator):]
		if _, _, err := clientjson.GetOperationFields(suffix); err == nil || suffix == "" {
			return fmt.Errorf("the comma in destination %q looks like a separator, which needs a space on each side; %s", text, remedy)
		}
	}
	return nil
}

func parseInteger(text string) (*int64, error) {
	value, err := strconv.ParseInt(text, 10, 64)
	return &value, err
}

// ReadOperations reads a JSON array of operations from path, or from stdin if path is "-".
func ReadOperations(path string, stdin io.Reader) ([]clientjson.Operation, error) {
	text, err := readInput(path, stdin, clientjson.MaxOperationsBytes)
	if err != nil {
		return nil, err
	}
	operations, err := clientjson.DecodeOperations(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return operations, nil
}

// ReadValue reads a record's bytes from path, or from stdin if path is "-".
func ReadValue(path string, stdin io.Reader) (string, error) {
	value, err := readInput(path, stdin, ledger.MaxValueBytes)
	return string(value), err
}

func readInput(path string, input io.Reader, maxBytes int) ([]byte, error) {
	if path == "-" {
		return boundedfile.ReadStream(input, "standard input", maxBytes)
	}
	return boundedfile.Read(path, maxBytes)
}

func trimByteOrderMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\ufeff")) }

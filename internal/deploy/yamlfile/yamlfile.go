package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Limits of a file.
const (
	MaxFileBytes = 1 << 20
	MaxItemCount = 4096
	MaxNameBytes = 512
)

// FieldParser consumes the value of one field.
type FieldParser func(field string, value *yaml.Node) error

// Read returns enough of the file at path for Decode to accept or refuse it.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	return content, errors.Join(err, file.Close())
}

// Decode returns the root of the only document in content. expectedContent
// completes the error for an empty file.
func Decode(content []byte, expectedContent string) (*yaml.Node, error) {
	if len(content) > MaxFileBytes {
		return nil, fmt.Errorf("file exceeds %d bytes", MaxFileBytes)
	}
	var root *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, fmt.Errorf("line 1: file is empty, expected %s", expectedContent)
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, fmt.Errorf("%s (invalid YAML)", strings.TrimPrefix(err.Error(), "yaml: "))
		case isNull(document.Content[0]):
		case root != nil:
			return nil, NewLineError(&document, "a second YAML document starts, expected one")
		default:
			root = document.Content[0]
		}
	}
}

// ParseFields passes each field of mapping to its parser.
func ParseFields(mapping *yaml.Node, parsers map[string]FieldParser) error {
	listFields := func() string { return strings.Join(slices.Sorted(maps.Keys(parsers)), ", ") }
	if mapping.Kind != yaml.MappingNode {
		return NewLineError(mapping, `expected "field: value" pairs; the fields are %s`, listFields())
	}
	return ParseMap("field", mapping, func(key, value *yaml.Node) error {
		parse := parsers[key.Value]
		if parse == nil {
			return NewLineError(key, "unknown field %q; the fields are %s", key.Value, listFields())
		}
		return parse(key.Value, value)
	})
}

// ParseMap calls parseEntry for each entry of mapping. keyKind says what its keys are.
func ParseMap(keyKind string, mapping *yaml.Node, parseEntry func(key, value *yaml.Node) error) error {
	if mapping.Kind != yaml.MappingNode && !isNull(mapping) {
		return NewLineError(mapping, `expected "%s: value" pairs`, keyKind)
	}
	lineByKey := map[string]int{}
	for pair := range slices.Chunk(mapping.Content, 2) {
		key, value := resolveAlias(pair[0]), resolveAlias(pair[1])
		if err := rejectExplicitNull(key.Value, value); err != nil {
			return err
		}
		if line, isDuplicate := lineByKey[key.Value]; isDuplicate {
			return NewLineError(key, "%s %q is already set on line %d", keyKind, key.Value, line)
		}
		lineByKey[key.Value] = key.Line
		if err := parseEntry(key, value); err != nil {
			return err
		}
	}
	return nil
}

// ParseList calls parseItem for each item of list.
func ParseList(field string, list *yaml.Node, parseItem func(*yaml.Node) error) error {
	if list.Kind != yaml.SequenceNode && !isNull(list) {
		return NewLineError(list, `%s must be a list: [a, b], or one "- item" per line`, field)
	}
	if len(list.Content) > MaxItemCount {
		return NewLineError(list, "%s has %d items, expected at most %d", field, len(list.Content), MaxItemCount)
	}
	for _, item := range list.Content {
		if err := rejectExplicitNull("an item of "+field, resolveAlias(item)); err != nil {
			return err
		}
		if err := parseItem(resolveAlias(item)); err != nil {
			return err
		}
	}
	return nil
}

// ParseNamesInto returns a parser of a list of names.
func ParseNamesInto(names *[]string) FieldParser {
	return func(field string, list *yaml.Node) error {
		return ParseList(field, list, func(item *yaml.Node) error {
			*names = append(*names, "")
			return ParseNameInto(&(*names)[len(*names)-1])(field, item)
		})
	}
}

// ParseNameInto returns a parser of one scalar.
func ParseNameInto(name *string) FieldParser {
	return func(field string, node *yaml.Node) error {
		if node.Kind != yaml.ScalarNode || node.Value == "" || len(node.Value) > MaxNameBytes {
			return NewLineError(node, "%s: expected a plain name of at most %d characters", field, MaxNameBytes)
		}
		*name = node.Value
		return nil
	}
}

// ParseCountInto returns a parser of a non-negative integer.
func ParseCountInto(count *int) FieldParser {
	return func(field string, node *yaml.Node) error {
		value, err := strconv.ParseUint(node.Value, 10, 31)
		if err != nil {
			return NewLineError(node, "%s is %q, expected a whole number from 0 to %d", field, node.Value, math.MaxInt32)
		}
		*count = int(value)
		return nil
	}
}

// NewLineError returns an error that starts with the line of node.
func NewLineError(node *yaml.Node, format string, arguments ...any) error {
	return fmt.Errorf("line %d: %w", node.Line, fmt.Errorf(format, arguments...))
}

// rejectExplicitNull keeps a parser from taking null or ~ for a name. A field without any value is an empty list or map.
func rejectExplicitNull(subject string, node *yaml.Node) error {
	if isNull(node) && node.Value != "" {
		return NewLineError(node, "%.80s is null; give a value, or omit it", subject)
	}
	return nil
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

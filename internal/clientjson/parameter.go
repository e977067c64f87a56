package clientjson

import (
	"fmt"
	"strconv"
	"strings"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/ledger"
)

// ParsePosition takes a number, or a transaction ID that has a position of collection.
func ParsePosition(text, collection string) (uint64, error) {
	if position, err := strconv.ParseUint(text, 10, 64); err == nil {
		return position, nil
	}
	for entry := range strings.FieldsFuncSeq(text, func(character rune) bool { return strings.ContainsRune("[], ", character) }) {
		if number, isMatch := strings.CutPrefix(entry, collection+":"); isMatch {
			if position, err := strconv.ParseUint(number, 10, 64); err == nil {
				return position, nil
			}
		}
	}
	return 0, fmt.Errorf("%q is neither a position such as 42, nor a transaction ID with an entry such as %s:42", text, collection)
}

// ParseMinimumPosition parses COLLECTION:POSITION. Of a whole transaction ID, it returns the first position.
func ParseMinimumPosition(entry string) (collection string, position uint64, err error) {
	collection, text, _ := strings.Cut(entry, ":")
	text, _, _ = strings.Cut(text, "[")
	if position, err = strconv.ParseUint(text, 10, 64); err != nil {
		return "", 0, fmt.Errorf("%q is not COLLECTION:POSITION", entry)
	}
	return collection, position, nil
}

// ParseDependencyPositions returns, by collection, the entries in the brackets of a transaction ID, which may have none.
func ParseDependencyPositions(id string) (map[string]uint64, error) {
	_, entries, isOpened := strings.Cut(id, "[")
	entries, isClosed := strings.CutSuffix(entries, "]")
	if isOpened != isClosed || strings.ContainsAny(entries, "[]") {
		return nil, fmt.Errorf("%q is not a transaction ID such as region:1[all:2]", id)
	}
	positions := make(map[string]uint64)
	for entry := range strings.FieldsFuncSeq(entries, func(character rune) bool { return character == ',' || character == ' ' }) {
		collection, position, err := ParseMinimumPosition(entry)
		if err != nil {
			return nil, err
		}
		positions[collection] = max(positions[collection], position)
	}
	return positions, nil
}

// ParseDisclosure parses the names of a receipt's parts. Nil selects all but the dependencies.
func ParseDisclosure(parts []string) (disclosure client.Disclosure, err error) {
	if parts == nil {
		return client.Disclosure{Request: true, Result: true, Position: true}, nil
	}
	for _, part := range parts {
		switch name, isDependency := strings.CutPrefix(strings.TrimSpace(part), "dependency:"); {
		case isDependency:
			disclosure.Dependencies = append(disclosure.Dependencies, name)
		case name == "request":
			disclosure.Request = true
		case name == "result":
			disclosure.Result = true
		case name == "position":
			disclosure.Position = true
		default:
			return disclosure, fmt.Errorf("disclose has %q, expected request, result, position or dependency:COLLECTION", part)
		}
	}
	return disclosure, nil
}

// CheckDisclosedDependencies requires that collection depends on each of names.
func CheckDisclosedDependencies(directory *ledger.Directory, collection string, names []string) error {
	for _, name := range names {
		target := directory.FindCollection(directory.ComputeCollectionID(collection))
		if target == nil || !target.HasSuperset(directory.ComputeCollectionID(name)) {
			return fmt.Errorf("disclose names %q, on which %q does not depend", name, collection)
		}
	}
	return nil
}

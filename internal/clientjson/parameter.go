package clientjson

import (
	"fmt"
	"strconv"
	"strings"

	"pinegate.example/cordon/client"
)

// CollectionPosition is one entry of a transaction ID.
type CollectionPosition struct {
	Collection string
	Position   uint64
}

// ParsePosition takes a number, or a transaction ID that has a position of collection.
func ParsePosition(text, collection string) (uint64, error) {
	if position, err := strconv.ParseUint(text, 10, 64); err == nil {
		return position, nil
	}
	entries, _ := ParseTransactionID(text) // An invalid ID has no entries.
	for _, entry := range entries {
		if entry.Collection == collection {
			return entry.Position, nil
		}
	}
	return 0, fmt.Errorf("%q is neither a position such as 42, nor a transaction ID with an entry such as %s:42", text, collection)
}

// ParseTransactionID parses COLLECTION:POSITION, which its dependencies' entries may follow in brackets.
func ParseTransactionID(id string) ([]CollectionPosition, error) {
	first, dependencies, isOpened := strings.Cut(id, "[")
	dependencies, isClosed := strings.CutSuffix(dependencies, "]")
	if isOpened != isClosed || strings.ContainsAny(dependencies, "[]") {
		return nil, fmt.Errorf("%q is not a transaction ID such as region:1[all:2]", id)
	}
	var entries []CollectionPosition
	isListed := map[string]bool{}
	isSeparator := func(character rune) bool { return character == ',' || character == ' ' }
	for _, text := range append([]string{first}, strings.FieldsFunc(dependencies, isSeparator)...) {
		collection, number, _ := strings.Cut(text, ":")
		position, err := strconv.ParseUint(number, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%q is not COLLECTION:POSITION", text)
		}
		if isListed[collection] {
			return nil, fmt.Errorf("%q has two positions of %q", id, collection)
		}
		entries, isListed[collection] = append(entries, CollectionPosition{collection, position}), true
	}
	return entries, nil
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
func CheckDisclosedDependencies(ledger *client.Client, collection string, names []string) error {
	for _, name := range names {
		if !ledger.DependsOn(collection, name) {
			return fmt.Errorf("disclose names %q, on which %q does not depend", name, collection)
		}
	}
	return nil
}

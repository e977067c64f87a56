package wire

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestFieldLimitCountsPackedElements(t *testing.T) {
	const elementCount = 1000
	for name, message := range map[string]interface {
		proto.Message
		Marshaler
	}{
		"varint":  &BlockStamp{DependencyPositions: make([]uint64, elementCount)},
		"fixed64": &BlockStamp{AddedDependencies: make([]uint64, elementCount)},
		"bool":    &Call{Written: make([]bool, elementCount)},
	} {
		encoded := Encode(message)
		if !ExceedsFieldLimit(message, encoded, elementCount-1) || ExceedsFieldLimit(message, encoded, elementCount) {
			t.Errorf("%s: %d packed elements do not count as %d fields", name, elementCount, elementCount)
		}
	}
}

// The generated decoder reads an unterminated last element past the end of its field. It would
// then decode fields that the count took for the content of a bytes field.
func TestFieldLimitRefusesUnterminatedPackedElement(t *testing.T) {
	const keysTag, writtenTag, collectionsTag, argumentsTag = 5<<3 | 2, 6<<3 | 2, 7<<3 | 2, 4<<3 | 2
	arguments := append([]byte{argumentsTag, 100}, slices.Repeat([]byte{keysTag, 0}, 50)...)
	for name, packed := range map[string][]byte{"varint": {writtenTag, 1, 0x80}, "fixed64": {collectionsTag, 2, 0, 0}} {
		if !ExceedsFieldLimit(&Call{}, slices.Concat(packed, arguments), 10) {
			t.Errorf("%s: an unterminated element is within the limit", name)
		}
	}
}

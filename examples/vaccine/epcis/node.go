package epcis

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"
)

// node is a field of an event, independent of the format. The tree has the shape
// of the JSON binding, with an array represented as siblings of one name.
type node struct {
	namespace string // empty for the fields that EPCIS defines
	name      string
	text      string
	children  []*node
	offset    int // in parser.text
	// isUnordered is set on siblings of one name whose order has no meaning, besides the items of listItemNames.
	isUnordered bool
}

func (n *node) isField(name string) bool { return n.namespace == "" && n.name == name }

// listItemNames maps each standard list to the XML name of its items.
// All of these lists are unordered.
var listItemNames = map[string]string{
	"epcList":            "epc",
	"childEPCs":          "epc",
	"inputEPCList":       "epc",
	"outputEPCList":      "epc",
	"quantityList":       "quantityElement",
	"childQuantityList":  "quantityElement",
	"inputQuantityList":  "quantityElement",
	"outputQuantityList": "quantityElement",
	"bizTransactionList": "bizTransaction",
	"sourceList":         "source",
	"destinationList":    "destination",
	"sensorElementList":  "sensorElement",
	"correctiveEventIDs": "correctiveEventID",
}

// computeID returns [Event.ID] for the event without the named fields.
// Applications store the result, so a change to it defeats their deduplication.
func computeID(event *node, excludedFields ...string) string {
	content := *event
	content.children = slices.DeleteFunc(slices.Clone(event.children), func(child *node) bool {
		return slices.ContainsFunc(excludedFields, child.isField)
	})
	digest := computeDigest(&content)
	return hex.EncodeToString(digest[:])
}

// computeDigest hashes the length-prefixed strings of n and its children's digests.
// Siblings of one name keep their order unless they are items of a standard list.
func computeDigest(n *node) [sha256.Size]byte {
	type entry struct {
		*node
		digest [sha256.Size]byte
	}
	entries := make([]entry, len(n.children))
	for index, child := range n.children {
		entries[index] = entry{child, computeDigest(child)}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if order := cmp.Or(strings.Compare(a.namespace, b.namespace), strings.Compare(a.name, b.name)); order != 0 {
			return order
		}
		if a.isUnordered || a.namespace == "" && listItemNames[a.name] != "" {
			return bytes.Compare(a.digest[:], b.digest[:])
		}
		return cmp.Compare(a.offset, b.offset)
	})
	encoded := make([]byte, 0, 256)
	for _, part := range [...]string{n.namespace, n.name, n.text} {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(part))), part...)
	}
	for index := range entries {
		encoded = append(encoded, entries[index].digest[:]...)
	}
	return sha256.Sum256(encoded)
}

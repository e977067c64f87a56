package channel

import (
	"bytes"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func TestPathShowsNothingOfOtherLeaves(t *testing.T) {
	var leaves []ledger.Hash
	indexes := map[byte]bool{}
	for count := range LeafCount + 1 {
		leaves = append(leaves, ComputeLeaf([]byte{byte(count), byte(count >> 8)}, 0))
		tree := NewTree(leaves, ledger.Hash{byte(count)})
		path := tree.FindPath(leaves[0])
		if len(path) != 1+8*len(ledger.Hash{}) || (tree.FindPath(leaves[count]) == nil) != (count == LeafCount) {
			t.Fatalf("%d leaves: the first has a path of %d bytes, and the last %x", len(leaves), len(path), tree.FindPath(leaves[count]))
		}
		indexes[path[0]] = true
	}
	if len(indexes) < 8 {
		t.Errorf("the first leaf had only the indexes %v", indexes)
	}
	// A recognizable sibling would show that its subtree has no message.
	first, second := NewTree(leaves[:1], ledger.Hash{1}).FindPath(leaves[0]), NewTree(leaves[:1], ledger.Hash{2}).FindPath(leaves[0])
	for offset := 1; offset < len(first); offset += len(ledger.Hash{}) {
		if bytes.Contains(second, first[offset:][:len(ledger.Hash{})]) {
			t.Errorf("the sibling at offset %d does not depend on the seed", offset)
		}
	}
}

func TestUndecidedMessageHasNoLeafAtItsDestination(t *testing.T) {
	// Its leaf would be that of the sent message, so one signer's claim would obtain another's attestation.
	id := []byte("id")
	if _, found := FindLeaf(BuildInboxKey(id), wire.Encode(&wire.MessageRecord{Id: id, Signers: 1})); found {
		t.Error("an inbox record without a verdict has a leaf")
	}
}

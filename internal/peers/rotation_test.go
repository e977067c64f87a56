package peers

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/ledger"
)

func TestRotationSkipsPeersUnlessAllAreSkipped(t *testing.T) {
	for _, test := range []struct{ candidates, skipped, expected []ledger.NodeID }{
		{[]ledger.NodeID{1, 2, 3}, nil, []ledger.NodeID{1, 2, 3, 1}},
		{[]ledger.NodeID{1, 2, 3}, []ledger.NodeID{1}, []ledger.NodeID{2, 3, 2, 3}},
		{[]ledger.NodeID{1, 2, 3}, []ledger.NodeID{1, 2, 3}, []ledger.NodeID{1, 2, 3, 1}},
		{nil, nil, []ledger.NodeID{0}},
	} {
		var rotation Rotation
		var selected []ledger.NodeID
		isSkipped := func(peer ledger.NodeID) bool { return slices.Contains(test.skipped, peer) }
		for range test.expected {
			selected = append(selected, rotation.SelectNext(test.candidates, isSkipped))
		}
		if !slices.Equal(selected, test.expected) {
			t.Errorf("selected %d with %d skipped, expected %d", selected, test.skipped, test.expected)
		}
	}
}

package contract

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/wire"
)

func TestHasVersionsOfUsesTheVersionAtPosition(t *testing.T) {
	versions := []*wire.ContractVersion{{Number: 1, Position: 10}, {Number: 2, Position: 20}, {Number: 3, Position: 30}}
	for _, test := range []struct {
		expiredCount int
		position     uint64
		expected     []uint64
	}{
		{0, 5, []uint64{0, 1, 2, 3}}, {0, 15, []uint64{1}}, {0, 25, []uint64{2}}, {0, 35, []uint64{3}},
		{1, 15, nil}, {1, 25, []uint64{2}},
	} {
		entry := &wire.ContractEntry{Name: "pay", Versions: versions[test.expiredCount:]}
		registry := &Registry{manifest: &wire.ContractManifest{Contracts: []*wire.ContractEntry{entry}}}
		var accepted []uint64
		for number := range uint64(4) {
			call := &wire.Operation{Kind: &wire.Operation_Call{Call: &wire.Call{Contract: "pay", Version: number}}}
			if (&Transaction{operations: []*wire.Operation{call}}).HasVersionsOf(registry, test.position) {
				accepted = append(accepted, number)
			}
		}
		if !slices.Equal(accepted, test.expected) {
			t.Errorf("%+v: HasVersionsOf accepts the versions %v", test, accepted)
		}
	}
}

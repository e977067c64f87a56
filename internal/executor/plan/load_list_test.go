package plan

import (
	"reflect"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func TestDecodeLoadList(t *testing.T) {
	keys := []Key{{Name: []byte("a"), Need: NeedData}, {Name: []byte("b"), Space: SpaceFirstDependency, Need: NeedMetadata}}
	encodeList := func(clients [][]KeyUse) []byte {
		list := LoadList{Keys: keys, ListClientKeys: func() [][]KeyUse { return clients }}
		return list.Encode(func(index int) bool { return index == 1 })
	}
	clients := [][]KeyUse{{{1, NeedMetadata}, {0, NeedData}}, nil, {{0, NeedMetadata}}}
	list, isRequested, err := DecodeLoadList(encodeList(clients), 1)
	require.NoError(t, err)
	actual, expected := []any{list.Keys, list.ListClientKeys(), isRequested}, []any{keys, clients, []bool{false, true}}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %v, expected %v", actual, expected)
	}
	if _, _, err := DecodeLoadList(encodeList(nil), 0); err == nil {
		t.Error("a key of a dependency that the block lacks was accepted")
	}
	for name, encoded := range map[string][]byte{
		"no bytes":                   nil,
		"a truncated key":            encodeList(nil)[:3],
		"an index past the keys":     encodeList([][]KeyUse{{{2, NeedData}}}),
		"an index before any client": append(encodeList(nil), 2),
		"too many clients":           encodeList(make([][]KeyUse, 2*ledger.MaxTransactionsPerBlock)),
	} {
		if _, _, err := DecodeLoadList(encoded, 1); err == nil {
			t.Errorf("a list with %s was accepted", name)
		}
	}
}

package contract

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/wire"
)

func TestNoOperationWritesKeyAfterItsPurge(t *testing.T) {
	key := []byte("patient")
	purge, get := NewPurge(key), &wire.Operation{Kind: &wire.Operation_Get{Get: &wire.Get{Key: key}}}
	for name, write := range map[string]*wire.Operation{
		"put":      {Kind: &wire.Operation_Put{Put: &wire.Put{Key: key}}},
		"add":      {Kind: &wire.Operation_Add{Add: &wire.Add{Key: key, Amount: 1}}},
		"transfer": {Kind: &wire.Operation_Transfer{Transfer: &wire.Transfer{Source: []byte("other"), Destinations: [][]byte{key}, Amount: 1}}},
		"copy":     {Kind: &wire.Operation_Copy{Copy: &wire.Copy{Source: []byte("other"), Destinations: [][]byte{key}}}},
		"call": {Kind: &wire.Operation_Call{Call: &wire.Call{
			Contract: "c", Function: "f", Version: 1, Arguments: []byte("1"), Keys: [][]byte{key}, Written: []bool{true},
		}}},
	} {
		if _, err := Parse(encodeOperations(operations{get, purge, write})); !errors.Is(err, errWriteAfterPurge) {
			t.Errorf("a %s after the purge has the error %v, expected %v", name, err, errWriteAfterPurge)
		}
		if _, err := Parse(encodeOperations(operations{NewPurge([]byte("another")), write, purge, purge, get})); err != nil {
			t.Errorf("a %s before the purge has the error %v", name, err)
		}
	}
}

func TestOnlyMinimalEncodingOfPurgeIsNormal(t *testing.T) {
	if !IsNormalEncoding(encodeOperations(operations{NewPurge([]byte("patient"))})) {
		t.Error("the encoding of a purge is not normal")
	}
	purgeFields := wire.Encode(&wire.Purge{Key: []byte("patient")})
	for name, test := range map[string]struct{ key, unknownFields string }{
		"a repeated key":  {"", string(purgeFields) + string(purgeFields)},
		"a further field": {"", string(purgeFields) + "\x78\x01"},
		"a delete's key":  {"other", string(purgeFields)},
	} {
		deletion := &wire.Delete{Key: []byte(test.key)}
		deletion.ProtoReflect().SetUnknown([]byte(test.unknownFields))
		if IsNormalEncoding(encodeOperations(operations{{Kind: &wire.Operation_Delete{Delete: deletion}}})) {
			t.Errorf("a purge with %s has a normal encoding", name)
		}
	}
}

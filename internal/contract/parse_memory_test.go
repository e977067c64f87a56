package contract

import (
	"runtime"
	"testing"

	"pinegate.example/cordon/internal/wire"
)

func TestParseRefusesLongNestedListsWithoutDecodingThem(t *testing.T) {
	const elementCount, maxAllocatedBytes = 1_000_000, 256 << 10
	emptyKeys := make([][]byte, elementCount)
	wrapOperation := func(operation *wire.Operation) *wire.Transaction {
		return &wire.Transaction{Operations: []*wire.Operation{operation}}
	}
	for name, body := range map[string]*wire.Transaction{
		"copy":  wrapOperation(&wire.Operation{Kind: &wire.Operation_Copy{Copy: &wire.Copy{Destinations: emptyKeys}}}),
		"call":  wrapOperation(&wire.Operation{Kind: &wire.Operation_Call{Call: &wire.Call{Written: make([]bool, elementCount)}}}),
		"query": {Query: &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Keys: emptyKeys}}}},
	} {
		body.IdempotencyKey = []byte("k")
		encoded := wire.Encode(body)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Parse(encoded)
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil || allocatedBytes > maxAllocatedBytes {
			t.Errorf("%s: Parse allocated %d bytes and returned the error %v", name, allocatedBytes, err)
		}
	}
}

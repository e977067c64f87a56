package contract

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

type operations = []*wire.Operation

func splitKeys(keys string) (names [][]byte) {
	for name := range strings.FieldsSeq(keys) {
		names = append(names, []byte(name))
	}
	return names
}

func buildGet(collection uint64, key string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Get{Get: &wire.Get{Collection: collection, Key: []byte(key)}}}
}

func buildPut(key, value string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: []byte(key), Value: []byte(value)}}}
}

func buildDelete(key string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Delete{Delete: &wire.Delete{Key: []byte(key)}}}
}

func buildAdd(key string, amount int64, minimum, maximum *int64) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Add{Add: &wire.Add{Key: []byte(key), Amount: amount, Minimum: minimum, Maximum: maximum}}}
}

func buildTransfer(source string, amount int64, destinations string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Transfer{Transfer: &wire.Transfer{Source: []byte(source), Amount: amount, Destinations: splitKeys(destinations)}}}
}

func buildCopy(collection uint64, source, destinations string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Copy{Copy: &wire.Copy{Collection: collection, Source: []byte(source), Destinations: splitKeys(destinations)}}}
}

func buildRequire(key string, condition wire.Condition, value string, position uint64) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Require{Require: &wire.Require{Key: []byte(key), Condition: condition, Value: []byte(value), Position: position}}}
}

func encodeOperations(list operations) []byte {
	return wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Operations: list})
}

func parseOperations(t testing.TB, list operations) *Transaction {
	t.Helper()
	transaction, err := Parse(encodeOperations(list))
	if err != nil {
		t.Fatal(err)
	}
	return transaction
}

var initialRecords = map[string]string{
	"ten": "10", "text": "abc", "max": strconv.Itoa(math.MaxInt64), "min": strconv.Itoa(math.MinInt64),
	"large": strings.Repeat("x", ledger.MaxValueBytes),
}

func newEnvironment() *Environment {
	return &Environment{Rules: ledger.CurrentFormat.GetRules(), Position: 9, Registry: &Registry{}}
}

func loadValues(transaction *Transaction) []*wire.Value {
	values := make([]*wire.Value, len(transaction.Keys))
	for index, key := range transaction.Keys {
		if data, exists := initialRecords[string(key.Name)]; exists {
			values[index] = &wire.Value{Exists: true, Data: []byte(data), Position: 5}
		}
	}
	return values
}

func formatValue(value *wire.Value) string {
	if !value.Exists {
		return fmt.Sprintf("absent@%d", value.Position)
	}
	return fmt.Sprintf("%s@%d", value.Data, value.Position)
}

var executionCases = []struct {
	operations operations
	expected   string
}{
	{operations{buildGet(0, "ten"), buildGet(0, "none")}, "10@5 absent@0"},
	{operations{buildPut("a", "1"), buildGet(0, "a"), buildPut("a", "2")}, "1@9 a=2@9"},
	{operations{buildDelete("ten"), buildGet(0, "ten"), buildGet(7, "ten")}, "absent@9 10@5 ten=absent@9"},
	{operations{buildAdd("none", -3, nil, nil)}, "-3@9 none=-3@9"},
	{operations{buildAdd("ten", -10, new(int64(0)), new(int64(0)))}, "0@9 ten=0@9"},
	{operations{buildPut("b", "1"), buildAdd("ten", -11, new(int64(0)), nil)}, "REASON_OUT_OF_BOUNDS 1"},
	{operations{buildAdd("ten", 1, nil, new(int64(10)))}, "REASON_OUT_OF_BOUNDS 0"},
	{operations{buildAdd("max", 1, nil, nil)}, "REASON_OUT_OF_BOUNDS 0"},
	{operations{buildAdd("min", -1, nil, nil)}, "REASON_OUT_OF_BOUNDS 0"},
	{operations{buildAdd("text", 1, nil, nil)}, "REASON_NOT_AN_INTEGER 0"},
	{operations{buildTransfer("ten", 5, "a b")}, "0@9 5@9 5@9 ten=0@9 a=5@9 b=5@9"},
	{operations{buildTransfer("ten", 3, "ten a a")}, "4@9 4@9 6@9 6@9 ten=4@9 a=6@9"},
	{operations{buildTransfer("ten", 6, "a b")}, "REASON_INSUFFICIENT_BALANCE 0"},
	{operations{buildTransfer("max", 1<<62, "a b c d")}, "REASON_INSUFFICIENT_BALANCE 0"},
	{operations{buildTransfer("ten", 1, "max")}, "REASON_OUT_OF_BOUNDS 0"},
	{operations{buildTransfer("ten", 1, "a text")}, "REASON_NOT_AN_INTEGER 0"},
	{operations{buildCopy(7, "text", "text b")}, "abc@5 text=abc@9 b=abc@9"},
	{operations{buildCopy(0, "none", "a")}, "REASON_SOURCE_ABSENT 0"},
	{operations{buildCopy(0, "large", "a b c d e f g h i")}, "REASON_RESULT_TOO_LARGE 0"},
	{slices.Repeat(operations{buildGet(0, "large")}, 10), "REASON_RESULT_TOO_LARGE 8"},
	{operations{
		buildRequire("ten", wire.Condition_CONDITION_EXISTS, "", 0), buildRequire("none", wire.Condition_CONDITION_ABSENT, "", 0),
		buildRequire("ten", wire.Condition_CONDITION_EQUALS, "10", 0), buildRequire("ten", wire.Condition_CONDITION_UNCHANGED_SINCE, "", 5),
	}, ""},
	{operations{buildRequire("none", wire.Condition_CONDITION_EXISTS, "", 0)}, "REASON_CONDITION_FAILED 0"},
	{operations{buildRequire("ten", wire.Condition_CONDITION_ABSENT, "", 0)}, "REASON_CONDITION_FAILED 0"},
	{operations{buildRequire("none", wire.Condition_CONDITION_EQUALS, "", 0)}, "REASON_CONDITION_FAILED 0"},
	{operations{buildRequire("ten", wire.Condition_CONDITION_UNCHANGED_SINCE, "", 4)}, "REASON_CONDITION_FAILED 0"},
}

func TestExecute(t *testing.T) {
	for index, test := range executionCases {
		transaction := parseOperations(t, test.operations)
		result, writes := transaction.Execute(newEnvironment(), loadValues(transaction))
		var fields []string
		if result.Verdict != wire.Verdict_VERDICT_APPLIED {
			fields = append(fields, fmt.Sprint(result.Reason, " ", result.OperationIndex))
		}
		for _, value := range result.Values {
			fields = append(fields, formatValue(value))
		}
		for _, write := range writes {
			fields = append(fields, string(transaction.Keys[write.KeyIndex].Name)+"="+formatValue(write.Value))
		}
		if actual := strings.Join(fields, " "); actual != test.expected {
			t.Errorf("case %d: got %.100q, expected %q", index, actual, test.expected)
		}
	}
}

func TestParseRejectsInvalidInput(t *testing.T) {
	var manyKeys, longKeys operations
	for index := range ledger.MaxKeysPerTransaction + 1 {
		manyKeys = append(manyKeys, buildGet(0, strconv.Itoa(index)))
		longKeys = append(longKeys, buildGet(0, fmt.Sprintf("%0257d", index)))
	}
	parseOperations(t, manyKeys[1:])
	parseOperations(t, slices.Repeat(manyKeys[:1], MaxKeyReferences))
	for expected, encoded := range map[string][]byte{
		"not a valid":           {0xff},
		"idempotency key of 0":  wire.Encode(&wire.Transaction{Operations: manyKeys[:1]}),
		"idempotency key of 65": wire.Encode(&wire.Transaction{IdempotencyKey: make([]byte, 65), Operations: manyKeys[:1]}),
		"no operations":         encodeOperations(nil),
		"unknown operation":     encodeOperations(operations{{}}),
		"unknown condition":     encodeOperations(operations{buildRequire("a", 9, "", 0)}),
		"key of 0 bytes":        encodeOperations(operations{buildGet(0, "")}),
		"key of 1025 bytes":     encodeOperations(operations{buildDelete(strings.Repeat("k", 1025))}),
		"value of 262145 bytes": encodeOperations(operations{buildPut("a", initialRecords["large"]+"x")}),
		"must be positive":      encodeOperations(operations{buildTransfer("a", -1, "b")}),
		"no destination":        encodeOperations(operations{buildTransfer("a", 1, "")}),
		"greater than maximum":  encodeOperations(operations{buildAdd("a", 1, new(int64(2)), new(int64(1)))}),
		"2048 distinct keys":    encodeOperations(manyKeys),
		"bytes together":        encodeOperations(longKeys[1:]),
		"repeats included":      encodeOperations(operations{buildCopy(0, "a", strings.Repeat("b ", MaxKeyReferences))}),
		"8192 operations":       encodeOperations(slices.Repeat(operations{{}}, 100_000)),
	} {
		if _, err := Parse(encoded); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

func TestLocate(t *testing.T) {
	const shardCount = 61
	shardA, shardB := ledger.ComputeShard([]byte("a"), shardCount), ledger.ComputeShard([]byte("b"), shardCount)
	for index, test := range []struct {
		operations               operations
		shard                    int
		isCrossShard, isReadOnly bool
	}{
		{operations{buildGet(0, "a"), buildGet(0, "b")}, shardA, true, true},
		{operations{buildCopy(7, "a", "b")}, shardB, true, false},
		{operations{buildCopy(7, "x{a}", "a y{a}")}, shardA, false, false},
	} {
		transaction := parseOperations(t, test.operations)
		if shard, isCrossShard := transaction.Locate(shardCount); shard != test.shard || isCrossShard != test.isCrossShard || transaction.IsReadOnly() != test.isReadOnly {
			t.Errorf("case %d: got shard %d, isCrossShard %t, isReadOnly %t", index, shard, isCrossShard, transaction.IsReadOnly())
		}
	}
}

func FuzzParseAndExecute(f *testing.F) {
	for _, test := range executionCases {
		f.Add(encodeOperations(test.operations))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		transaction, err := Parse(encoded)
		if err != nil {
			return
		}
		transaction.Locate(4)
		values := loadValues(transaction)
		result, writes := transaction.Execute(newEnvironment(), values)
		if !slices.EqualFunc(values, loadValues(transaction), func(a, b *wire.Value) bool { return proto.Equal(a, b) }) {
			t.Fatal("Execute modified its input")
		}
		for _, write := range writes {
			key := transaction.Keys[write.KeyIndex]
			if result.Verdict != wire.Verdict_VERDICT_APPLIED || !key.IsWritten || key.Collection != 0 || write.Value.Position != 9 {
				t.Fatalf("invalid write of key %d", write.KeyIndex)
			}
		}
	})
}

func BenchmarkParseAndExecuteTransfer(b *testing.B) {
	transaction := parseOperations(b, operations{buildTransfer("ten", 1, "a")})
	values := loadValues(transaction)
	b.ReportAllocs()
	env := newEnvironment()
	for b.Loop() {
		parsed, _ := Parse(transaction.Encoded)
		parsed.Execute(env, values)
	}
}

package script

import (
	"strings"
	"testing"
)

// memoryRecords implements Records on a map from "collection:name".
type memoryRecords struct {
	stored map[string]string
	names  []string
}

func (r *memoryRecords) BindKeys(keys []Key) error {
	r.names = r.names[:0]
	for _, key := range keys {
		r.names = append(r.names, key.Collection+":"+key.Name)
	}
	return nil
}

func (r *memoryRecords) GetRecord(index int) ([]byte, bool) {
	text, exists := r.stored[r.names[index]]
	return []byte(text), exists
}

func (r *memoryRecords) PutRecord(index int, data []byte) { r.stored[r.names[index]] = string(data) }
func (r *memoryRecords) DeleteRecord(index int)           { delete(r.stored, r.names[index]) }

// wrapBody returns a contract whose entry point run has body, which begins on line 3.
func wrapBody(body string) string {
	return "def run_keys(args): return [write('w'), read('r'), read('d', 'all')]\ndef run(ctx, args):\n    " +
		strings.ReplaceAll(body, "\n", "\n    ") + "\n"
}

func newCall(arguments string) *Call {
	return &Call{
		Collection: "maker", Function: "run", Arguments: []byte(arguments),
		Caller: Caller{Company: "maker", Client: "app", Roles: []string{"clerk"}}, TimestampNs: 1893456000_000000007, Position: 9,
		Records: &memoryRecords{stored: map[string]string{":r": `{"a":[1,2]}`, "all:d": "dependency"}},
	}
}

func compileProgram(t testing.TB, source string) *Program {
	t.Helper()
	program, failure := Compile("c.star", []byte(source), &Budget{Steps: MaxSteps})
	if failure != nil {
		t.Fatal(failure)
	}
	return program
}

// runSource compiles source and calls run. output is the value, or the error of either step.
func runSource(source, arguments string) (output string, failure *Error, stepCount int) {
	budget := Budget{Steps: MaxSteps}
	program, failure := Compile("c.star", []byte(source), &budget)
	var value []byte
	if failure == nil {
		budget.Steps = MaxSteps
		value, _, failure = program.Run(newCall(arguments), &budget)
	}
	if failure != nil {
		value = []byte(failure.Message)
	}
	return string(value), failure, MaxSteps - budget.Steps
}

func (r *memoryRecords) SendMessage(int, Key, []byte) SentEvent { return SentEvent{} }

func (r *memoryRecords) BindDiscoveredKey(Key, int) (int, error) { return 0, ErrKeyNotListed }

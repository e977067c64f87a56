// Package evaluation runs one call of a contract outside the ledger, on records that its caller has read. It does no I/O.
// The call has the limits of the current format, and its errors keep the interpreter's text.
package evaluation

import (
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/wire"
)

// Record is a declared key with its value.
type Record struct {
	script.Key
	Data   []byte
	Exists bool
	// IsChanged is set once the call has written or deleted the record, or sent its message.
	IsChanged bool
}

// Result is what executors would do with the call.
type Result struct {
	// Reason is unspecified if the call would apply. Otherwise only Message, Output and StepCount are set.
	Reason  wire.Reason
	Message string
	Value   []byte
	// Events omits those of ctx.send, whose IDs depend on the position.
	Events []script.Event
	// Changed holds the written records and the sent messages, in the order of their declaration.
	Changed []Record
	// Output holds the texts of print.
	Output    []string
	StepCount int
}

// ConvertFailure returns the result of a call that has ended with failure.
func ConvertFailure(failure *script.Error) Result {
	if failure.Kind == script.KindRefusal {
		return Result{Reason: wire.Reason_REASON_CONTRACT_REFUSED, Message: failure.Message}
	}
	return Result{Reason: wire.Reason_REASON_CONTRACT_FAILED, Message: failure.Message}
}

// Run runs call in the contract with name. programs holds that contract and, if the call declares a write, every other installed one.
// records is aligned with the call's declared keys, and Run modifies it.
func Run(programs map[string]*script.Program, name string, call *script.Call, records []Record) (result Result) {
	loadedBytes := 0
	for _, record := range records {
		if protector := findProtector(programs, record.Key); protector != "" && protector != name {
			return Result{Reason: wire.Reason_REASON_KEY_PROTECTED, Message: fmt.Sprintf("only contract %s can write the key %q", protector, record.Name)}
		}
		loadedBytes += len(record.Data)
	}
	if err := contract.CheckCallSizes(name, loadedBytes, 0, nil, nil); err != nil {
		return Result{Reason: wire.Reason_REASON_RESULT_TOO_LARGE, Message: err.Error()}
	}
	var output []string
	budget := script.Budget{Steps: script.MaxSteps}
	defer func() { result.Output, result.StepCount = output, script.MaxSteps-budget.Steps }()
	call.Records, call.Print = &recordList{programs[name], records}, func(text string) { output = append(output, text) }
	value, events, failure := programs[name].Run(call, &budget)
	if failure != nil {
		return ConvertFailure(failure)
	}
	writtenBytes := 0
	for _, record := range records {
		if record.IsChanged {
			result.Changed, writtenBytes = append(result.Changed, record), writtenBytes+len(record.Data)
		}
	}
	if err := contract.CheckCallSizes(name, loadedBytes, writtenBytes, value, events); err != nil {
		return Result{Reason: wire.Reason_REASON_RESULT_TOO_LARGE, Message: err.Error()}
	}
	hasChannels := len(programs[name].Channels) > 0
	result.Value, result.Events = value, slices.DeleteFunc(events, func(event script.Event) bool { return hasChannels && event.Name == script.SentEventName })
	return result
}

// findProtector returns the only contract that may write key, or "". No two contracts protect the same key.
func findProtector(programs map[string]*script.Program, key script.Key) string {
	if !key.IsWritten || key.Channel != "" {
		return ""
	}
	for name, program := range programs {
		if slices.ContainsFunc(program.ProtectedPrefixes, func(prefix string) bool { return strings.HasPrefix(key.Name, prefix) }) {
			return name
		}
	}
	return ""
}

// recordList implements script.Records.
type recordList struct {
	program *script.Program
	records []Record
}

// BindKeys gets the keys of l.records, since a key function depends only on the arguments.
func (l *recordList) BindKeys(keys []script.Key) error { return l.program.CheckChannels(keys) }

func (l *recordList) GetRecord(index int) (data []byte, exists bool) {
	return l.records[index].Data, l.records[index].Exists
}

func (l *recordList) PutRecord(index int, data []byte) {
	l.records[index] = Record{Key: l.records[index].Key, Data: data, Exists: true, IsChanged: true}
}

func (l *recordList) DeleteRecord(index int) {
	l.records[index] = Record{Key: l.records[index].Key, IsChanged: true}
}

func (l *recordList) SendMessage(index int, _ script.Key, data []byte) script.SentEvent {
	l.PutRecord(index, data)
	return script.SentEvent{}
}

// Package evaluation runs one call of a contract outside the ledger, and discovers its keys, on records that its caller provides.
// The call has the limits of the current format, and its errors keep the interpreter's text.
package evaluation

import (
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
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
	// Reason is unspecified if the call would apply. Otherwise Value, Events and Changed are empty.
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
	// DiscoveredKeys holds the keys under permitted prefixes that the call has used, also if it has failed.
	DiscoveredKeys []script.Key
}

// ConvertFailure returns the result of a call that has ended with failure.
func ConvertFailure(failure *script.Error) Result {
	if failure.Kind == script.KindRefusal {
		return Result{Reason: wire.Reason_REASON_CONTRACT_REFUSED, Message: failure.Message}
	}
	return Result{Reason: wire.Reason_REASON_CONTRACT_FAILED, Message: failure.Message}
}

// Run runs call in the contract with name. programs holds that contract and, if the call declares a write, every other installed one.
// records is aligned with the call's declared keys. cache serves the keys under permitted prefixes.
func Run(programs map[string]*script.Program, name string, call *script.Call, records []Record, cache *Cache) Result {
	return newRunner(programs, name, call, records, cache).runCall(call)
}

// runner runs one call, and the speculative runs of lookahead.go.
type runner struct {
	programs map[string]*script.Program
	name     string
	// input and staticRecords are those before the call.
	input         script.Call
	staticRecords []Record
	cache         *Cache
	prefetcher
}

func newRunner(programs map[string]*script.Program, name string, call *script.Call, records []Record, cache *Cache) *runner {
	return &runner{programs: programs, name: name, input: *call, staticRecords: records, cache: cache, prefetcher: prefetcher{samples: map[sampleID]Record{}}}
}

func (r *runner) runCall(call *script.Call) (result Result) {
	programs, name, records := r.programs, r.name, r.staticRecords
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
	list := &recordList{programs: programs, name: name, records: slices.Clone(records), loadRecord: r.loadRecord}
	defer func() {
		result.Output, result.StepCount, result.DiscoveredKeys = output, script.MaxSteps-budget.Steps, list.discoveredKeys
	}()
	call.Records, call.Print = list, func(text string) { output = append(output, text) }
	value, events, failure := programs[name].Run(call, &budget)
	if failure != nil {
		return ConvertFailure(failure)
	}
	writtenBytes := 0
	for _, record := range list.records {
		if record.IsChanged {
			result.Changed, writtenBytes = append(result.Changed, record), writtenBytes+len(record.Data)
		}
	}
	if err := contract.CheckCallSizes(name, loadedBytes+list.discoveredBytes, writtenBytes, value, events); err != nil {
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
	programs map[string]*script.Program
	name     string
	records  []Record
	// loadRecord serves each use of a discovered key. Its error ends the call.
	loadRecord func(key script.Key, prefixIndex int) (Record, error)
	// indexes is by record, and nil until the call uses a discovered key.
	indexes         map[recordID]int
	discoveredKeys  []script.Key
	discoveredBytes int
}

func (l *recordList) BindDiscoveredKey(key script.Key, prefixIndex int) (int, error) {
	if protector := findProtector(l.programs, key); protector != "" && protector != l.name {
		return 0, fmt.Errorf("only contract %s can write the key", protector)
	}
	if l.indexes == nil {
		l.indexes = map[recordID]int{}
		for index, record := range l.records {
			if record.Channel == "" {
				l.indexes[recordID{record.Collection, record.Name}] = index
			}
		}
	}
	record, err := l.loadRecord(key, prefixIndex)
	if err != nil {
		return 0, err
	}
	id := recordID{key.Collection, key.Name}
	index, isBound := l.indexes[id]
	if !isBound {
		index, l.indexes[id], l.records = len(l.records), len(l.records), append(l.records, record)
		l.discoveredBytes += len(l.records[index].Data)
	}
	if !isBound || key.IsWritten && !l.records[index].IsWritten {
		l.discoveredKeys, l.records[index].IsWritten = append(l.discoveredKeys, key), key.IsWritten
	}
	if len(l.records) > ledger.MaxKeysPerTransaction {
		return 0, fmt.Errorf("more than %d distinct keys", ledger.MaxKeysPerTransaction)
	}
	return index, nil
}

// BindKeys gets the keys of l.records, since a key function depends only on the arguments.
func (l *recordList) BindKeys(keys []script.Key) error { return l.programs[l.name].CheckChannels(keys) }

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

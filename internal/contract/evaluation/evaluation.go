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

	// isDeferred is set while the record has been neither loaded nor changed. isRead is set once the call has read its earlier value.
	isDeferred, isRead bool
	// prefixIndex is the index among the static keys of the record itself, or else of its permitted prefix.
	prefixIndex int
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

	// records holds the static and the discovered records after the call.
	records []Record
}

func (r *Result) exceedsKeyLimit() bool { return len(r.records) > ledger.MaxKeysPerTransaction }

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
	listed, failure := cache.prefetchListedKeys(programs[name], *call)
	if failure != nil {
		return ConvertFailure(failure)
	}
	r := newRunner(programs, name, call, records, cache)
	result := r.runCall(call)
	discoveryFailure := r.findDiscoveryFailure(call, result, listed)
	if discoveryFailure != 0 {
		result = Result{
			Reason: wire.Reason_REASON_KEYS_NOT_DISCOVERED, Message: contract.DescribeDiscoveryFailure(discoveryFailure), Output: result.Output, StepCount: result.StepCount,
		}
	}
	return result
}

// runner runs one call, and the speculative runs of speculation.go.
type runner struct {
	programs map[string]*script.Program
	name     string
	// input and staticRecords are those before the call.
	input         script.Call
	staticRecords []Record
	cache         *Cache
	// hint is nil until the call has reached a sorted set that has one.
	hint *hint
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
	list := r.newRecordList(r.loadRecord)
	defer func() {
		result.Output, result.StepCount, result.DiscoveredKeys = output, script.MaxSteps-budget.Steps, list.discoveredKeys
		result.records = list.records
	}()
	call.Records, call.Print = list, func(text string) { output = append(output, text) }
	list.onUse = func(script.Key) error { r.useCount++; return r.cache.Err }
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

package testrunner

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	starlarkjson "go.starlark.net/lib/json"
	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
)

// defaultTime is 2030-01-01T00:00:00Z, in Unix seconds.
const defaultTime = 1893456000

const defaultCompany = "company"

// recordKey has an empty collection for the contract's own, and a channel for an open message.
type recordKey struct{ collection, channel, name string }

// fixture is the parameter t of one test.
type fixture struct {
	contractName string
	program      *script.Program
	result       *Result
	records      map[recordKey]string
	position     uint64
	// ownNames are the empty name and the collection of every call so far. They share their records, which are stored under each.
	ownNames []string
	// declaredMembers is by collection.
	declaredMembers map[string][]string
}

type builtinFunc = func(*starlark.Thread, *starlark.Builtin, starlark.Tuple, []starlark.Tuple) (starlark.Value, error)

func newFixture(contractName string, program *script.Program, result *Result) starlark.Value {
	f := &fixture{contractName: contractName, program: program, result: result, records: make(map[recordKey]string), ownNames: []string{""}, declaredMembers: map[string][]string{}}
	members := make(starlark.StringDict)
	for name, run := range map[string]builtinFunc{
		"call": f.callContract, "expect_refusal": f.callContract, "expect_failure": f.callContract,
		"get": f.getRecord, "get_json": f.getRecord, "put": f.putRecord, "put_json": f.putRecord,
		"receive": f.receiveMessage, "expect_rejection": f.receiveMessage, "settle": f.settleMessage,
		"assert_equal": assertEqual, "assert_contains": assertContains, "set_members": f.setMembers,
	} {
		members[name] = starlark.NewBuiltin(name, run)
	}
	return &starlarkstruct.Module{Name: "t", Members: members}
}

// encodeJSON encodes a dict in insertion order, as a contract does. The json module sorts its keys.
func encodeJSON(thread *starlark.Thread, value starlark.Value, depth int) (string, error) {
	if depth > script.MaxValueDepth {
		return "", fmt.Errorf("value is nested more than %d levels deep", script.MaxValueDepth)
	}
	var parts []string
	var err error
	encodePart := func(part starlark.Value) (encoded string) {
		if err == nil {
			encoded, err = encodeJSON(thread, part, depth+1)
		}
		return encoded
	}
	switch v := value.(type) {
	case starlark.String:
		if !utf8.ValidString(string(v)) {
			return "", errors.New("string is not valid UTF-8")
		}
		script.WriteQuoted(string(v), func(part string) { parts = append(parts, part) })
		return strings.Join(parts, ""), nil
	case *starlark.Dict:
		for key, element := range v.Entries() {
			if _, isString := key.(starlark.String); !isString {
				return "", fmt.Errorf("the key of a JSON object must be a string, got %s", key.Type())
			}
			parts = append(parts, encodePart(key)+":"+encodePart(element))
		}
		return "{" + strings.Join(parts, ",") + "}", err
	case *starlark.List:
		for element := range v.Elements() {
			parts = append(parts, encodePart(element))
		}
		return "[" + strings.Join(parts, ",") + "]", err
	}
	encoded, err := starlark.Call(thread, starlarkjson.Module.Members["encode"], starlark.Tuple{value}, nil)
	text, _ := starlark.AsString(encoded)
	return text, err
}

func decodeJSON(thread *starlark.Thread, text string) (starlark.Value, error) {
	return starlark.Call(thread, starlarkjson.Module.Members["decode"], starlark.Tuple{starlark.String(text)}, nil)
}

func (f *fixture) getRecord(thread *starlark.Thread, b *starlark.Builtin, positional starlark.Tuple, named []starlark.Tuple) (starlark.Value, error) {
	var key recordKey
	if err := starlark.UnpackArgs(b.Name(), positional, named, "key", &key.name, "collection?", &key.collection); err != nil {
		return nil, err
	}
	switch text, exists := f.records[key]; {
	case !exists:
		return starlark.None, nil
	case b.Name() == "get_json":
		return decodeJSON(thread, text)
	default:
		return starlark.String(text), nil
	}
}

func (f *fixture) putRecord(thread *starlark.Thread, b *starlark.Builtin, positional starlark.Tuple, named []starlark.Tuple) (starlark.Value, error) {
	var key recordKey
	var value starlark.Value
	err := starlark.UnpackArgs(b.Name(), positional, named, "key", &key.name, "value", &value, "collection?", &key.collection)
	if err != nil {
		return nil, err
	}
	text, isString := starlark.AsString(value)
	if b.Name() == "put_json" {
		text, err = encodeJSON(thread, value, 0)
	} else if !isString {
		err = fmt.Errorf("put: value is a %s, expected a string; use put_json", value.Type())
	}
	f.storeRecord(key, text, true)
	return starlark.None, err
}

// storeRecord writes or deletes the record with key, under all of ownNames if it is in the contract's own collection.
func (f *fixture) storeRecord(key recordKey, text string, exists bool) {
	names := []string{key.collection}
	if key.channel == "" && slices.Contains(f.ownNames, key.collection) {
		names = f.ownNames
	}
	for _, key.collection = range names {
		if delete(f.records, key); exists {
			f.records[key] = text
		}
	}
}

// addOwnName makes the records under name and those under the empty name one collection. The former take precedence.
func (f *fixture) addOwnName(name string) {
	if slices.Contains(f.ownNames, name) {
		return
	}
	f.ownNames = append(f.ownNames, name)
	for _, collection := range []string{name, ""} {
		for key, text := range maps.Clone(f.records) {
			if key.collection == collection {
				f.storeRecord(key, text, true)
			}
		}
	}
}

func (f *fixture) newCall() *script.Call {
	f.position++
	return &script.Call{Collection: "collection", Position: f.position, Print: func(text string) { f.result.Output = append(f.result.Output, text) }}
}

// roleList is the argument role: a string, or a list of them.
type roleList []string

// Unpack implements starlark.Unpacker.
func (r *roleList) Unpack(value starlark.Value) error {
	list, isList := value.(*starlark.List)
	if !isList {
		list = starlark.NewList([]starlark.Value{value})
	}
	for element := range list.Elements() {
		role, isString := starlark.AsString(element)
		if !isString {
			return fmt.Errorf("got %s, expected a string", element.Type())
		}
		*r = append(*r, role)
	}
	return nil
}

// callContract implements t.call, t.expect_refusal and t.expect_failure.
func (f *fixture) callContract(thread *starlark.Thread, b *starlark.Builtin, positional starlark.Tuple, named []starlark.Tuple) (starlark.Value, error) {
	call := f.newCall()
	call.Caller = script.Caller{Company: defaultCompany, Client: "client"}
	var arguments starlark.Value = starlark.None
	unixSeconds := int64(defaultTime)
	err := starlark.UnpackArgs(b.Name(), positional, named, "function", &call.Function, "args?", &arguments, "company?", &call.Caller.Company,
		"role?", (*roleList)(&call.Caller.Roles), "client?", &call.Caller.Client, "time?", &unixSeconds, "collection?", &call.Collection)
	if err != nil {
		return nil, err
	}
	encoded, err := encodeJSON(thread, arguments, 0)
	if err != nil {
		return nil, err
	}
	call.Arguments, call.TimestampNs = []byte(encoded), unixSeconds*int64(time.Second)
	return f.runCall(thread, b.Name(), call)
}

// runCall fails unless call ends as the builtin with builtinName expects.
func (f *fixture) runCall(thread *starlark.Thread, builtinName string, call *script.Call) (starlark.Value, error) {
	f.addOwnName(call.Collection)
	records, maxSteps := &callRecords{fixture: f, call: call, stored: f.records}, script.MaxSteps
	if call.Records = records; call.Handler != "" {
		maxSteps = script.MaxHandlerSteps
	}
	budget := script.Budget{Steps: maxSteps}
	value, events, failure := f.program.Run(call, &budget)
	f.result.MaxSteps = max(f.result.MaxSteps, maxSteps-budget.Steps)
	// A ledger refuses the whole transaction for these failures, so they give a message no verdict.
	isOutsideCall := records.bindErr != nil || failure == nil
	if failure == nil {
		failure = f.checkSizes(records, value, events)
	}
	switch {
	case failure != nil && isOutsideCall && call.Handler != "":
		return nil, fmt.Errorf("%s: a ledger refuses this delivery, so the message stays open: %w", builtinName, failure)
	case failure == nil && !strings.HasPrefix(builtinName, "expect_"):
		records.commitWrites()
		return buildCallResult(thread, value, events, records.messages)
	case failure == nil:
		return nil, fmt.Errorf("%s: %s applied and returned %s", builtinName, call.Function, value)
	case builtinName == "expect_rejection":
	case failure.Kind == script.KindRefusal && builtinName != "expect_refusal":
		return nil, fmt.Errorf("%s refused: %w", call.Function, failure)
	case failure.Kind != script.KindRefusal && builtinName != "expect_failure":
		return nil, fmt.Errorf("%s failed: %w", call.Function, failure)
	}
	return starlark.String(failure.Message), nil
}

// checkSizes applies the limits that executors enforce outside a call.
func (f *fixture) checkSizes(records *callRecords, value []byte, events []script.Event) *script.Error {
	loadedBytes, writtenBytes := 0, 0
	for index, key := range records.keys {
		if loadedBytes += len(records.stored[key]); records.isWritten[index] {
			writtenBytes += len(records.declared[key])
		}
	}
	if err := contract.CheckCallSizes(f.contractName, loadedBytes, writtenBytes, value, events); err != nil {
		return &script.Error{Message: "result_too_large: " + err.Error()}
	}
	return nil
}

func buildCallResult(thread *starlark.Thread, encodedValue []byte, events []script.Event, messages []sentMessage) (_ starlark.Value, err error) {
	decode := func(encoded []byte) starlark.Value {
		value, decodeErr := decodeJSON(thread, string(encoded))
		err = errors.Join(err, decodeErr)
		return value
	}
	var pairs, triples []starlark.Value
	for _, event := range events {
		if event.Name != script.SentEventName || len(messages) == 0 {
			pairs = append(pairs, starlark.Tuple{starlark.String(event.Name), decode(event.Data)})
		}
	}
	for _, message := range messages {
		triples = append(triples, starlark.Tuple{starlark.String(message.Channel), starlark.String(message.Name), decode(message.data)})
	}
	fields := starlark.StringDict{"value": decode(encodedValue), "events": starlark.NewList(pairs), "messages": starlark.NewList(triples)}
	return starlarkstruct.FromStringDict(starlark.String("result"), fields), err
}

func assertEqual(_ *starlark.Thread, b *starlark.Builtin, positional starlark.Tuple, named []starlark.Tuple) (starlark.Value, error) {
	var actual, expected starlark.Value
	if err := starlark.UnpackArgs(b.Name(), positional, named, "actual", &actual, "expected", &expected); err != nil {
		return nil, err
	}
	areEqual, err := starlark.EqualDepth(actual, expected, 2*script.MaxValueDepth)
	if err == nil && !areEqual {
		err = fmt.Errorf("got %s, expected %s", actual, expected)
	}
	return starlark.None, err
}

func assertContains(_ *starlark.Thread, b *starlark.Builtin, positional starlark.Tuple, named []starlark.Tuple) (starlark.Value, error) {
	var text, part string
	err := starlark.UnpackArgs(b.Name(), positional, named, "text", &text, "part", &part)
	if err == nil && !strings.Contains(text, part) {
		err = fmt.Errorf("got %q, expected it to contain %q", text, part)
	}
	return starlark.None, err
}

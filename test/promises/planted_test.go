package promises

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"pinegate.example/cordon/client"
)

var exampleLayout = layout{ShardCount: 64, Members: map[string][]string{"a": {"a"}, "a+b": {"a", "b"}, "all": {"a", "b", "c"}}}

// buildExampleCalls returns a valid record of calls that do not overlap, by name.
func buildExampleCalls() map[string]*call {
	calls, owner := map[string]*call{}, &credential{Name: "a/0", Company: "a"}
	addCall := func(name, collection string, position uint64, dependencies map[string]uint64, outcome result, operations ...operation) *call {
		start := time.Duration(10 * len(calls))
		calls[name] = &call{
			Request: &request{Credential: owner, Collection: collection, IdempotencyKey: name, Operations: operations},
			Start:   start, End: start + 5, result: outcome, Position: position, Dependencies: dependencies,
		}
		return calls[name]
	}
	buildApplied := func(values ...value) result { return result{Status: client.StatusApplied, Values: values} }
	buildInteger := func(number int, position uint64) value { return newValue([]byte(strconv.Itoa(number)), position) }
	buildVector := func(all, pair uint64) map[string]uint64 { return map[string]uint64{"all": all, "a+b": pair} }
	addX, addY := operation{Kind: "add", Key: "x", Amount: 1}, operation{Kind: "add", Key: "y", Amount: 1}
	getX, getY := operation{Kind: "get", Key: "x"}, operation{Kind: "get", Key: "y"}
	getShared := operation{Kind: "get", Key: "x", From: "all"}

	addCall("first", "all", 1, nil, buildApplied(buildInteger(1, 1), buildInteger(1, 1)), addX, addY)
	timeout := addCall("timeout", "all", 0, nil, result{Status: client.StatusUnknown}, addX, addY)
	addCall("resolve", "all", 2, nil, buildApplied(buildInteger(2, 2), buildInteger(2, 2))).Request = timeout.Request
	addCall("retry", "all", 2, nil, calls["resolve"].result).Request = timeout.Request
	addCall("refusal", "all", 4, nil, result{Status: client.StatusRefused, Reason: client.ReasonConditionFailed, OperationIndex: 1},
		addX, operation{Kind: "require-unchanged-since", Key: "y", Position: 1})
	addCall("reuse", "all", 5, nil, result{Status: client.StatusRefused, Reason: client.ReasonIdempotencyKeyReused}, addY).Request.IdempotencyKey = "first"
	addCall("unsent", "all", 0, nil, result{Status: client.StatusNotSent}, operation{Kind: "get", Key: "x", From: "a"})
	addCall("forbidden", "all", 0, nil, result{Status: client.StatusUnknown, Reason: client.ReasonUnauthorized}, addX).
		Request.Credential = &credential{Name: "a/read-only", Company: "a", IsReadOnly: true}
	addCall("read", "all", 7, nil, buildApplied(buildInteger(2, 2), buildInteger(2, 2)), getX, getY)
	addCall("pair", "a+b", 1, map[string]uint64{"all": 7}, buildApplied(value{}), getX)
	addCall("dependent", "a", 1, buildVector(7, 1), buildApplied(buildInteger(2, 2)), getShared)
	addCall("delete", "all", 8, nil, buildApplied(), operation{Kind: "delete", Key: "x"})
	// Another Client has no receipt of the deletion, and may read before it.
	addCall("stale", "a", 2, buildVector(7, 1), buildApplied(buildInteger(2, 2)), getShared).ClientIndex = 1
	return calls
}

func listViolatedPromises(calls map[string]*call, queries ...*query) (promises []string) {
	for _, each := range checkHistory(exampleLayout, history{Calls: slices.Collect(maps.Values(calls)), Queries: queries}) {
		promises = append(promises, each.promise)
	}
	return promises
}

func TestCheckerDetectsPlantedViolations(t *testing.T) {
	if promises := listViolatedPromises(buildExampleCalls()); len(promises) > 0 {
		t.Fatalf("the valid record violates %q", promises)
	}
	type namedCalls = map[string]*call
	for _, c := range []struct {
		name, promise  string
		plantViolation func(namedCalls)
	}{
		{"lost write", promiseReplay, func(r namedCalls) { r["read"].Values = r["first"].Values }},
		{"half-applied write", promiseReplay, func(r namedCalls) { r["read"].Values[1] = r["first"].Values[1] }},
		{"effect of a refusal", promiseReplay, func(r namedCalls) { r["read"].Values[0] = newValue([]byte("3"), 4) }},
		{"effect without a receipt", promiseReplay, func(r namedCalls) { r["read"].Values[0] = newValue([]byte("3"), 6) }},
		{"wrong position of a value", promiseReplay, func(r namedCalls) { r["read"].Values[0].Position = 1 }},
		{"refusal without a cause", promiseReplay, func(r namedCalls) { r["refusal"].Request.Operations[1].Position = 2 }},
		{"wrong operation index", promiseReplay, func(r namedCalls) { r["refusal"].OperationIndex = 0 }},
		{"ignored bound", promiseReplay, func(r namedCalls) { r["timeout"].Request.Operations[0].Maximum = new(int64(1)) }},
		{"false reuse", promiseReplay, func(r namedCalls) { r["reuse"].Request.IdempotencyKey = "new" }},
		{"undetected reuse", promiseReplay, func(r namedCalls) { r["delete"].Request.IdempotencyKey = "first" }},
		{"second execution of a key on other records", promiseAtMostOnce, func(r namedCalls) {
			r["reuse"].Request.Operations = []operation{{Kind: "put", Key: "z"}}
			r["reuse"].result = result{Status: client.StatusApplied}
		}},
		{"refusal before the key's use", promiseReplay, func(r namedCalls) { r["reuse"].Request.IdempotencyKey = "delete" }},
		{"refusal of both uses", promiseReplay, func(r namedCalls) {
			r["reuse"].Request.IdempotencyKey, r["refusal"].result, r["refusal"].End = "refusal", r["reuse"].result, r["reuse"].End
		}},
		{"refusal of the key's own request", promiseReplay, func(r namedCalls) { r["reuse"].Request = r["first"].Request }},
		{"proof of a retry names another client", promiseProof, func(r namedCalls) {
			r["resolve"].ClientKey, r["retry"].ClientKey = []byte{1}, []byte{2}
		}},
		{"dependency read after its position", promiseReplay, func(r namedCalls) { r["stale"].Values[0] = value{Position: 8} }},
		{"dependency read before its position", promiseReplay, func(r namedCalls) { r["stale"].Dependencies["all"] = 8 }},
		{"fork", promiseOneOrder, func(r namedCalls) { r["reuse"].Position = 4 }},
		{"stale read", promiseRealTime, func(r namedCalls) { r["read"].Position = 3 }},
		{"second execution", promiseAtMostOnce, func(r namedCalls) { r["retry"].Position = 3 }},
		{"refusal of an applied retry", promiseAtMostOnce, func(r namedCalls) { r["retry"].result = r["refusal"].result }},
		{"unresolved", promiseResolved, func(r namedCalls) { r["delete"].Status = client.StatusUnknown }},
		{"HTTP status contradicts the outcome", promiseHTTPStatus, func(r namedCalls) { r["unsent"].UndocumentedAnswer = "HTTP status 504" }},
		{"read of a non-dependency is sent", promiseNotSent, func(r namedCalls) { r["unsent"].Status = client.StatusUnknown }},
		{"read-only write", promiseAuthorization, func(r namedCalls) { r["first"].Request.Credential = r["forbidden"].Request.Credential }},
		{"expired credential", promiseAuthorization, func(r namedCalls) { r["read"].Request.Credential = &credential{IsExpired: true} }},
		{"read outside the scope", promiseAuthorization, func(r namedCalls) { r["stale"].Request.Credential = &credential{Collection: "a"} }},
		{"false unauthorized", promiseAuthorization, func(r namedCalls) { r["timeout"].Reason = client.ReasonUnauthorized }},
		{"missing dependency", promiseCompleteID, func(r namedCalls) { delete(r["stale"].Dependencies, "a+b") }},
		{"decreasing dependency", promiseMonotonic, func(r namedCalls) { r["stale"].Dependencies["a+b"] = 0 }},
		{"effect before its cause", promiseClosed, func(r namedCalls) { r["dependent"].Dependencies["all"] = 6 }},
		{"future dependency", promiseCommitted, func(r namedCalls) { r["pair"].Dependencies["all"] = 8 }},
		{"own write is missed", promiseOwnWrites, func(r namedCalls) { r["stale"].ClientIndex = 0 }},
		{"observed position is missed", promiseOwnWrites, func(r namedCalls) { r["stale"].Request.Minimums = map[string]uint64{"all": 8} }},
		{"invalid proof", promiseProof, func(r namedCalls) { r["first"].ProofError = "invalid signature" }},
	} {
		calls := buildExampleCalls()
		c.plantViolation(calls)
		if promises := listViolatedPromises(calls); !slices.Contains(promises, c.promise) {
			t.Errorf("%s: the checker reports %q, expected %q", c.name, promises, c.promise)
		}
	}
}

func TestCheckerExemptsOnlyUnexecutedCallsFromOwnWrites(t *testing.T) {
	for _, c := range []struct {
		kind        string
		reason      client.Reason
		isViolation bool
	}{
		{"call", client.ReasonIdempotencyKeyReused, false},
		{"call", client.ReasonContractUpgraded, false},
		{"call", client.ReasonConditionFailed, true},
		{"get", client.ReasonIdempotencyKeyReused, true},
		{"get", client.ReasonContractUpgraded, true},
	} {
		stale := buildExampleCalls()["stale"]
		stale.Request.Operations[0].Kind, stale.Request.Minimums = c.kind, map[string]uint64{"all": 8}
		stale.result = result{Status: client.StatusRefused, Reason: c.reason}
		var check checker
		check.checkOwnWrites([]*call{stale})
		if isViolation := len(check.violations) > 0; isViolation != c.isViolation {
			t.Errorf("a stale %s refused with %s: violation is %t, expected %t", c.kind, c.reason, isViolation, c.isViolation)
		}
	}
}

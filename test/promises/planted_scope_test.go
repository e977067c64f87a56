package promises

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/client"
)

// buildScopedExample extends buildExampleCalls with a write by a client that may not read "all", and queries of that write.
func buildScopedExample() example {
	e := example{buildExampleCalls(), map[string]*query{}}
	unscoped := e.calls["first"].Request.Credential
	scoped := &credential{Name: "scoped", Company: "a", Collection: "a", ReadableDependencies: []string{"a+b"}}
	vectors := map[*credential]map[string]uint64{scoped: {"a+b": 1}, unscoped: {"a+b": 1, "all": 7}}
	addWrite := func(key string, author *credential, position uint64) {
		start := time.Duration(10 * len(e.calls))
		e.calls[key] = &call{
			Request: &request{Credential: author, Collection: "a", IdempotencyKey: key, Operations: []operation{{Kind: "put", Key: key}}},
			Start:   start, End: start + 5, result: result{Status: client.StatusApplied}, Position: position, Dependencies: maps.Clone(vectors[author]),
		}
	}
	addWrite("scoped", scoped, 3)
	addWrite("unscoped", unscoped, 4)
	for name, reader := range map[string]*credential{"scoped": scoped, "unscoped": unscoped, "second unscoped": unscoped} {
		version := item{
			Position: 3, Dependencies: maps.Clone(vectors[reader]), Author: scoped.getAuthor(), Time: time.Unix(3, 0), Writes: []record{{"scoped", newValue(nil, 3)}},
		}
		e.queries[name] = &query{
			Credential: reader, Kind: queryHistory, Collection: "a", Key: "scoped", Start: 200, End: 205, Positions: []uint64{4}, Items: []item{version},
		}
	}
	return e
}

func TestCheckerDetectsPlantedViolationsOfScopedIDs(t *testing.T) {
	listPromises := func(e example) []string {
		return listViolatedPromises(e.calls, slices.Collect(maps.Values(e.queries))...)
	}
	if promises := listPromises(buildScopedExample()); len(promises) > 0 {
		t.Fatalf("the valid history violates %q", promises)
	}
	getVector := func(e example, queryName string) map[string]uint64 { return e.queries[queryName].Items[0].Dependencies }
	setHiddenEntry := func(e example, position uint64) {
		getVector(e, "unscoped")["all"], getVector(e, "second unscoped")["all"] = position, position
	}
	for _, c := range []struct {
		name, promise  string
		plantViolation func(example)
	}{
		{"receipt without a readable entry", promiseCompleteID, func(e example) { clear(e.calls["scoped"].Dependencies) }},
		{"receipt with an unreadable entry", promiseCompleteID, func(e example) { e.calls["scoped"].Dependencies["all"] = 7 }},
		{"receipt with an unreadable new collection", promiseCompleteID, func(e example) {
			e.calls["scoped"].Dependencies = e.calls["scoped"].Request.Credential.selectCheckedEntries(map[string]uint64{"a+b": 1, "0x01": 1})
		}},
		{"receipt with a new collection of other companies", promiseCompleteID, func(e example) {
			each := e.calls["unscoped"]
			each.Dependencies[newCollection] = 1
			each.Dependencies = each.Request.Credential.selectCheckedEntries(each.Dependencies)
		}},
		{"query with an unreadable entry", promiseCompleteID, func(e example) { getVector(e, "scoped")["all"] = 7 }},
		{"queries with only the author's entries", promiseCompleteID, func(e example) {
			delete(getVector(e, "unscoped"), "all")
			delete(getVector(e, "second unscoped"), "all")
		}},
		{"scoped query differs from the receipt", promiseQueryContent, func(e example) { getVector(e, "scoped")["a+b"] = 2 }},
		{"unscoped query differs from the receipt", promiseQueryContent, func(e example) { getVector(e, "unscoped")["a+b"] = 2 }},
		{"queries differ in a hidden entry", promiseQueryContent, func(e example) { getVector(e, "unscoped")["all"] = 8 }},
		{"decreasing readable entry", promiseMonotonic, func(e example) { e.calls["scoped"].Dependencies["a+b"] = 0 }},
		{"decrease across a hidden entry", promiseMonotonic, func(e example) {
			clear(e.queries)
			e.calls["unscoped"].Dependencies["all"] = 6
		}},
		{"hidden entry above the next receipt", promiseMonotonic, func(e example) { setHiddenEntry(e, 8) }},
		{"hidden entry below an indirect entry", promiseClosed, func(e example) { setHiddenEntry(e, 6) }},
	} {
		e := buildScopedExample()
		c.plantViolation(e)
		if promises := listPromises(e); !slices.Contains(promises, c.promise) {
			t.Errorf("%s: the checker reports %q, expected %q", c.name, promises, c.promise)
		}
	}
}
